# K632: `ingest` kept the reading of a train that had left the feed during a partition

**Found by** an independent model-run test of the fix of [K543](k543-reading-across-partition.md).

**Symptom.** As in K543, but the train was unlisted for `--max-age` before the cut ended. The earlier run's reading was never deleted.

**Cause.** The command forgot a vehicle that had left, and a later read added readings only to known ones.

**Fix.** It keeps the keys of the first 100,000 vehicles that leave, and deletes an earlier run's reading of such a key. That includes a line whose first read succeeds late.

**Cost.** The memory of those keys.

**Test.** `ingest_keeps_departed_train_after_cut.py`.
