# K108: a backup at its memory limit stops its tiles' writes

**Found by** a model-run review of the promises. P8 says that a full machine counts as failed.

**Symptom.** One backup has 64 MiB and the two other replicas 2 GiB. After 45 MB of new keys, the tile refuses every write but deletes until that backup is stopped or gets more memory.

**Cause.** The fix of [K52](k52-state-above-memory-limit.md) makes the owner refuse, because the backup otherwise grew until it was killed.

**Not fixed.** The owner would have to send that backup no records and exclude it, as for a full disk. That has these problems:

- Only deletes and a log rewrite free a backup's memory, and an excluded backup gets neither. A rewrite that briefly reaches the limit would cost a replica until an operator acts.
- A backup that lags makes the owner retain up to eight times the live data, which can take the owner to its own limit.
- Replicas with equal limits reach them together. If each counted itself as failed, the tile would lose its reads and the deletes that free it.

**Failed attempt.** 9763da25 treated a full backup as silent while the other two replicas had memory, and ended the lasting refusal. An independent model-run test of that change found two regressions, so it was reverted:

- The controller repaired the backup on one small node after another, and three unrelated tiles still refused writes 100 s later. A repair must first know that the log fits.
- Under overwrites, the backup copied each rewritten log, and the tile refused 56% of its requests instead of 37%.

**Test.** `test/knownbugs/limits/full_backup_stops_writes.py` is expected to fail.
