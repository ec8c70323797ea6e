# K246: a tile waited after a second failure during a move

**Found by** the randomized simulator (seed 8000000005687). A sweep of each voter's failure over the first 2 s of a move then repeated it.

**Symptom.** A site was down, and a tile with four voters was moving. Its owner failed, a temporary replica was elected, and the tile committed nothing although three voters ran.

**Cause.** A temporary owner of four voters commits only with the permanent voter of the other site, so it must exclude that one if it has failed. It chose the first voter in the header that was due for exclusion,
which was the one that had moved. Every voter that stays must answer a change, so that election needed the failed one, and was repeated for ever.

**Fix.** A voter that is not ready is excluded before any other.

**A second cause.** No change leads from four voters to four others, since [the model found that unsafe](../../decisions/temporary-replicas.md). A move to a third machine therefore excluded the outgoing voter once the new replica had the log,
and added that in the next epoch. In between, for 80 ms at a round trip of 14 ms, the site had one voter, and the tile waited if that failed. Closing that window needs marks of temporary voters for each of a change's two sets.

**Its fix.** The controller moves no running replica that has a temporary one in its site. `move-tile` is refused, and a pin, a drain, a removal or a move that has begun waits for the third site. A failed replica is still repaired.

**Cost.** During the outage a tile moves only among its permanent replicas, and a machine must stop before it can be removed. [K370](k370-move-waits-for-a-site.md) had the same waits without a reason or a remedy.

**A third cause.** An independent model-run review of the tests found the same window in the removal of a running machine that holds a temporary replica, which `reviewTemporaryReplicas` unplaced at once.
Such a replica now stays while its owner reports it ready or its node reports itself healthy, and the status names the wait. The removal of that machine therefore also waits for the third site.

A temporary replica whose node stays unhealthy for the repair delay is still replaced through three voters. That counts as a failure, so the permanent replica's would be the site's second.

**Tests.** `TestRunningTemporaryReplicaStaysDuringItsRemoval` and `TestOwnerMayFailDuringTheRemovalOfATemporaryReplica`. `TestFailedVoterIsExcludedBeforeOneThatHasMoved` reaches the first fix through such an unhealthy replica. `TestRemovalOfARunningMachineCompletesOnceTheSiteReturns`,
`TestMoveWithinASiteIsRefusedWhileAnotherIsDown`, `TestAnyVoterMayFailDuringAMoveThatPrecedesTheTemporaryReplicas` and `TestMachineIsRemovedWhileAnotherSiteIsDownOnceItStops`.
