# K72: a catch-up under writes exceeded the budget

**Found by** an independent model-run test of the budgets.

**Symptom.** A wiped backup copied 5 MB at a gossip budget of 250 kB/s, beside writes of 250 kB/s. The copy ended with 18 MB in one second.

**Cause.** A log is sent in order, so new records queued behind the copy and used its budget. When a pass did not reduce the lag by a quarter, the owner sent the whole
remainder as ordinary records. It did the same when a trim overtook the copy.

**Fix.** The lag has a limit, at first a quarter above it, which falls with each budgeted append. What new records add beyond the limit is sent at once and outside the budget, as it is
to a current backup. Passes and the exception for a trim are gone. A trim does not wait for such a backup if a new copy is shorter than the rest of the present one.

**Rejected.** Exempting new records from the start is simpler, but adds their whole rate to a link just after a heal.

**Cost.** Under writes near the budget or above, redundancy returns later: after 47 s instead of 30 s in this case. That also holds while the tile waits for this backup.

**Test.** `TestCatchUpUnderWritesKeepsWithinTheBudget`.
