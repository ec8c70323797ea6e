# K97: an interrupted return after 32 missed restarts counted as another history

**Found by** an independent model-run test of the fix for [missed restarts](missed-restart-taken-for-fork.md).

**Symptom.** A replica missed 33 restarts, a second was declared lost, and the third restarted while it copied the log to the first. The tile waited, and reported `another history`.

**Cause.** The declaration makes the returning replica a voter before it has the log. It then shared no branch with a header that listed it, as beside a copy with 32 restarts in a discarded history.

**Fix.** The election that made it a voter has stored a fence on its disk. A replica whose log precedes all listed branches, but whose fence has reached the latest, is of that history.
A restored replica beside such a copy has a fence that is about 31 × 256 epochs lower, since no election fences it. A running owner's [appends did](k146-owner-of-discarded-history.md).

**Failed attempt.** Counting a voter that an incomplete change adds as no member. The declaration completes that change at once.

**Rejected.** Requiring two voters to contradict a full header. A copy with 32 restarts would replace the log of a tile with two voters.

**Model check.** A bounded model of three replicas, with lists of 2 branches, stalls without this rule. With it, nothing stalls or is lost within 7 steps after an exclusion and a restart
(5 million states; 4 elections, 3 restarts, 1 declaration). Nor is it in 200,000 random schedules with 12 elections, 8 restarts, a wipe and a declaration.
With two rollbacks, 200,000 schedules lose nothing and as many refuse no intact directory, but an old copy can make a tile wait for its wipe.

**Cost.** None.

**Test.** `TestInterruptedReturnIsNoFork`.
