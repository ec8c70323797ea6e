# K148: `--trust-local-disk` did not keep a later directory after a stop with SIGTERM

**Found by** an independent model-run test of backup and restore, on real processes.

**Symptom.** One of three machines kept its later directory at a restore, and was restarted with the flag, as the status and the manual advised.
If it had stopped first at the restore, no tile got an owner. If it had stopped first at the backup, it was refused, and the status advised an empty directory without a warning.

**Cause.** A node that stops first is excluded as a voter. In the first case it could not be elected, and the voters did not know of its flag. In the second, the restored copies were all the voters of their header, and elected while it restarted.

**Fix.** An election's answer carries the flag, so the voters adopt the later log. The status advises only a second restore, which works in both cases, and says that the directory may hold the only copy of some writes.

**Still open.** In the second case the flag does not keep the later data. The restored replicas have a quorum and may have acknowledged writes, so a log that replaced theirs would lose those.
They cannot wait for the absent node either: their disks are those of a cluster whose third machine has failed. The later directory and the backup stay intact.
`test/knownbugs/upgrade/trusted_later_directory_is_refused.py` shows it.

**Cost.** One more flag in peer protocol 4.

**Tests.** `TestTrustedLaterCopyWinsAlthoughItHasLeftTheVoters` and `TestAdviceAboutALaterCopyWorksAfterEveryStop`.
