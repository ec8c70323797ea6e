# K246: a tile waited after a second failure during a move

**Found by** the randomized simulator (seed 8000000005687). A sweep of each voter's failure over the first 2 s of a move then repeated it.

**Symptom.** A site was down, and a tile with four voters was moving. Its owner failed, a temporary replica was elected, and the tile committed nothing although three voters ran.

**Cause.** A temporary owner of four voters commits only with the permanent voter of the other site, so it must exclude that one if it has failed. It chose the first voter in the header that was due for exclusion,
which was the one that had moved. Every voter that stays must answer a change, so that election needed the failed one, and was repeated for ever.

**Fix.** A voter that is not ready is excluded before any other.

**What stays open.** No change leads from four voters to four others, since [the model found that unsafe](../../decisions/temporary-replicas.md). A move to a third machine therefore excludes the outgoing voter once the new replica has the log,
and adds that in the next epoch. In between, for 80 ms at a round trip of 14 ms, the site has one voter, and the tile waits if that fails. Closing this needs marks of temporary voters for each of a change's two sets.
Refusing such moves would bring back [K370](k370-move-waits-for-a-site.md). The sweep found no wait in a move to one of the four voters.

**Tests.** `TestOwnerMayFailDuringAMoveWhileASiteIsDown`. `failure_during_move` in `test/knownbugs` is expected to fail.
