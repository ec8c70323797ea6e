# K108: a backup at its memory limit stopped its tiles' writes

**Found by** a model-run review of the promises. P8 says that a full machine counts as failed.

**Symptom.** One backup had 64 MiB and the two other replicas 2 GiB. After 45 MB of new keys, the tile refused every write but deletes until that backup was stopped or got more memory.

**Cause.** The fix of [K52](k52-state-above-memory-limit.md) made the owner refuse, because the backup otherwise grew until it was killed.

**Fix.** A backup at 90% of its limit reports how many bytes of the log it retains. If the owner's log is longer, and the owner and another ready voter have memory, the owner treats the backup as silent and sends it only empty appends.
No rule of commits, elections or exclusions changes, and the cluster state's log is exempt.

- The backup catches up once it has memory, or once the log is no longer than its copy. Deletes and rewrites therefore still free it.
- A trim does not wait for a silent backup, so the owner retains nothing for it.
- The controller replaces it after the repair delay, if another node has memory.
- If the owner or the other backup is full too, or that backup is down, the tile accepts only deletes, as before. Replicas that fill together thus keep their reads and deletes.

**A failed first version** let the controller choose any replacement. Two full nodes then replaced each other 13 times in 55 s.

**Cost.** Peer protocol 4 has a further field in the acknowledgements of such a node. The figures are from single runs on real processes, with a limit of 64 MiB.

- The tile has two current replicas meanwhile. If one of them fails while the full backup lags by over 256 KiB, the tile waits for it, also for reads, or until the backup has memory. Sending the lag could get the backup killed.
- A repair can take a spare node to its own limit, as after any failure.
- Writes are refused while a full backup copies a shorter log. Under overwrites of 20 MB of live data, the longest wait rose from 2.9 to 4.2 s, and the backup's peak from 103 to 112 MiB.

**Not fixed.** Those refusals still break P8, and last longer than before: with 40 MB of overwritten keys and a limit of 128 MiB, 204 of 800 requests were refused instead of 85.
Accepting writes during the copy was not tried, because each copy could then end longer than the last. `test/knownbugs/limits/full_backup_refuses_overwrites.py` is expected to fail.

**Tests.** `TestFullBackupCountsAsFailedUntilItHasMemory`, `TestDeletesFreeAFullBackup`, `TestFullBackupDoesNotGrowAfterASecondFailure`, `TestExcludedFullBackupDoesNotGrowWhenItReturns` and `TestFullBackupIsReplacedOnlyByANodeWithMemory`.
`TestBackupAtItsMemoryLimitMakesTheOwnerRefuseWrites` required the bug, and now requires the refusal when the other backup is full or down.
