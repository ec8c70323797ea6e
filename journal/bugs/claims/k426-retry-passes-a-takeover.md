# K426, K428, K481: a retry passed the bound of a takeover

**Found by** an independent model-run test on real processes (K426, K428; 0971154d has both), and by a model that read the code for their fix (K481).

**Symptom.** The deciding tile left a strip, and the retry of a claim committed at its successor.

| Bug | Why the successor admitted it |
|---|---|
| K426 | It knew the producer from a removed strip with the same name and count of takeovers. |
| K428 | The stamp was ahead of its clock, and the cell that would have raised its bound had gone with a removed field. |
| K481 | The stamp was ahead of its clock, and the first attempt had failed its precondition, which leaves no cell. |

**Cause.** The called tile saw that the route had changed, but trusted the successor to refuse every ID with a timestamp.

**Fix.** That exception is deleted. The called tile refuses each sequence that it has routed before a takeover, as an expiry with the age 0. A client whose attempts
were all refused therefore still renews its ID. After a takeover, a route also ends with its strip, whose bound a duplicate would otherwise escape.

**Rejected.** The strip's ID in the name of the receipts changes a stored name, and fixes only K426.

**Cost.** A claim that is in flight during a departure takes up to two renewals instead of one. Claims from below cluster version 7 have no route (K255).

**Tests.** `TestRetryCommitsOnceAcrossAChangeOfTheDecidingTile`, `TestRefusalOfAForwardedClaimOutlastsATakeover`.

`TestRandomRetriesCommitAtMostOnce` states the invariant of this family, and checks it under random departures, reused names, moves, failovers, the finalization,
duplicates and renewals. It failed on 11 of 24 seeds before these fixes, and then found [K480](k480-duplicate-of-expired-write.md). Run more with `-retry-seed-count`.
It has no restarts, restores, preconditions or wrong clocks of nodes, and ends within the retention.
