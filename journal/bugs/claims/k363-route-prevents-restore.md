# K363: the route of an undecided claim prevented a restore

**Found by** the randomized simulator, in one fresh seed. It came with the fix of [K255](../claims/k255-retry-after-route-change.md), so no release had it.

**Symptom.** A client sent a claim to a new cluster just as a restore closed its tiles. The claim was refused, and the restore was too, with "a tile has been written".

**Cause.** The called tile logs a claim's route as a receipt before it forwards the claim. A loaded log with any receipt counted as written.

**Fix.** `restore.Summary` ignores routes. A claim that was decided has a receipt of its own at the deciding tile, which still prevents the restore.

**Cost.** None.

**Test.** `TestRouteOfAnUndecidedClaimDoesNotPreventARestore`.
