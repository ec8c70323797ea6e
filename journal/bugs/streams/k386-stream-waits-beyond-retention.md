# K386: a stream without a cursor waited beyond the retention

**Found by** an independent model-run test of the fix of [K315](k315-cursor-fails-although-backup-retains.md), on real processes. That fix caused it.

**Symptom.** One backup was dead for ten retention periods while the owner kept evicting. A new stream had no part and no error. It began once the writes stopped, or the machine was declared lost or replaced.

**Cause.** `searchRemotely` waited for every offset from `expiredEnd` up to the floor while a replica was silent. `expiredEnd` trails the moving floor, so that range never emptied, although the dead node could not have its later bytes.

**Fix.** The owner notes every 250 ms which backups do not follow its log. One that has not done so for `--change-retention` without a break has only expired changes, and is no longer asked. A new owner counts again from its start.

A restarted owner had also forgotten `expiredEnd`, and waited for changes that had expired long before. From cluster version 7 it is stored in the spare `Offset` of `EntryRetainOnly`. Below, such a stream can wait for an absent backup in the first `--change-retention` after a restart.

**Tests.** `TestStreamWaitsForADeadBackupOnlyUntilItsChangesHaveExpired`, `TestRestartedOwnerDoesNotWaitForExpiredChanges` and `stream_waits_beyond_retention.py`.
