# Copies from around an upgrade overwrote logs that had no branch

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** A tile lost 30 of 30 acknowledged writes, and `sheaf status` reported redundancy, in two cases:

1. A cluster was restored under 94a9312 and then upgraded. One node restarted on a copy from the discarded history.
2. An upgrade was abandoned, and 94a9312 ran again from the backup. At the next upgrade one node had its directory from the first.

**Cause.** Forks were recognised only by [branches](k9-later-copy-after-restore.md), which earlier stored formats lack. In the first case both histories used one epoch
number, so the copy kept its records as a common prefix. In the second, the converted log was 256 epochs ahead, and the others had no branch for it to omit.

**Fix.** A log's first branch also records the epoch that it adopts, by number and voters' nonces: the *root branch*.

- A replica without branches keeps its prefix only if it has exactly that epoch. This also holds for the candidate of that election.
- An election waits, and reports `another history`, if a voter without branches has a later epoch than the root, or another one with its number.
  A serving owner or a second replica with branches overrules them.

**Failed attempt.** Waiting if two voters have more records of an epoch than the greatest log's ancestors. A deposed owner and a disk that was rolled back look the same, so seed 1184 stalled.

A copy that is present at the upgrade itself needs [other evidence](k9-discarded-copy-at-upgrade.md).

**Cost.** About 20 bytes in a header. Once in a log's life, a replica that had missed an epoch at the first restart of all voters receives the whole log. No format changes.

**Tests.** `TestOnlyTheRootEpochKeepsItsPrefix`, `TestUnbranchedVotersContradictAForkedLog` and `TestSingleBranchDoesNotOverwriteLogsWithoutBranches`.
