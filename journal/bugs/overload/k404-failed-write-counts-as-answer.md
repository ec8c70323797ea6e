# K404: failed writes kept forwarded reads waiting for an unreachable owner

**Found by** an independent model-run test of real processes: three sites under load, with one node isolated.

**Symptom.** Reads at the isolated node took 3 s, or were unanswered when their callers gave up at 4 s, against FW2. An idle cluster ended them after 1.1 s. No release has the bug.

**Cause.** A read waits beyond its timeout while its owner answers probes. Since the fix of [K226](k226-work-for-each-tile.md), the answer to any call counts as the result of the shared probe, which `confirmOwner` records.
`attemptWrites` also called `confirmOwner` after a failure, which had been harmless before. Each failed write thus reported the owner as responsive, and restarted the record of its silence.

**Fix.** `attemptWrites` confirms the owner only after a response, which may be a refusal as late. The budgets of K226 are unchanged.
Of the other callers, reads and watches record only responses. A relayed watch does so when it passes one on, so a slow client's buffered responses could extend a read too. Only the code shows that.

**Result.** On a busy host, with one seed, 11 of 2,209 reads exceeded their timeout by over 2.5 s before, none of 2,385 after, and none of 2,386 with 0971154d. After the fix, a second seed had none of 2,728.

**Test.** `TestFailedWritesDoNotExtendAReadAtAFrozenOwner` in `internal/server/forward`: without the fix the read takes 8 s of simulated time, instead of at most 1.1 s.
