# After 32 restarts, a replica that had missed one counted as another history

**Found by** an independent model-run test of the fix for [K9](k9-later-copy-after-restore.md).

**Symptom.** Tiles waited after an ordinary restart. A node that had been cut off even made both current replicas refuse their directories, and advise a wipe.

**Cause.** A full header drops its oldest branch, which a replica that is behind still lists. Since 58e094e1 that was a fork unless the later log's process had known an owner.

**Fix.** A dropped branch is also no fork if the two logs have a common branch, if the earlier replica is no member of the later epoch, or, in an election, if a second replica shares a branch
with the later log. A replica can miss a restart only while it is no voter, so this covers any number of missed restarts.

**Rejected.** Undoing 58e094e1. One copy with 32 restarts in a discarded history would win again.

That missed a [voter which has not received its log](k97-interrupted-return.md). An owner and a second replica [no longer count](k146-owner-of-discarded-history.md).

**Cost.** None.

**Tests.** `TestMissedRestartsAreNoFork`, `TestVoterThatIsOneBranchBehindIsNoFork` and `TestCopyFromBeforeManyRestartsRejoins`.
