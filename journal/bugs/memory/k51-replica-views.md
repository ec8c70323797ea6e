# K51: reads at a backup kept a copy of the tile each

**Found by** an independent model-run test of limits.

**Symptom.** Reads of one key at a backup of a busy tile took the node far beyond its memory limit.

**Cause.** Each commit makes the next read build a new view of the replica. The replaced view left the node's list, but its timer kept it in memory for 5 s.

**Fix.** A replaced view stops its timer, or does not set it again once its waiting reads are answered. No cost. Each such read still loads the whole log.

**Test.** `TestBackupKeepsOnlyTheLatestViewOfAReplica`.
