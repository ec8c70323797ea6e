# After 32 restarts, a replica that had missed one counted as another history

**Found by** an independent model-run test of the fix for [K9](k9-later-copy-after-restore.md).

**Symptom.** Tiles waited after an ordinary restart. A node that had been cut off even made both current replicas refuse their directories, and advise a wipe.

**Cause.** A full header drops its oldest branch, which a replica that is behind still lists. Since 58e094e1 that was a fork unless the later log's process had known an owner.

**Fix.** A dropped branch is also no fork if the two logs have a common branch, if the earlier replica is no member of the later epoch, or, in an election, if a second replica shares a branch
with the later log. A replica can miss a restart only while it is no voter, so this covers any number of missed restarts.

**Rejected.** Undoing 58e094e1. One copy with 32 restarts in a discarded history would win again.

**Not fixed (K97).** A second test let a replica miss 33 restarts, declared another lost, and restarted the third while it copied the log to the first. The header already
listed the returning replica as a voter, so the tile waited as for a fork. Emptying the returning replica releases it with every write. The status now advises
an empty directory only after a restore, and to keep the old one.

**Failed attempt.** Counting a voter that an incomplete change adds as no member. The script still failed, because the declaration completes that change at once.
The header would have to record which voters have ever held the log.

**Cost.** None.

**Tests.** `TestMissedRestartsAreNoFork`, `TestVoterThatIsOneBranchBehindIsNoFork` and `TestCopyFromBeforeManyRestartsRejoins`.
