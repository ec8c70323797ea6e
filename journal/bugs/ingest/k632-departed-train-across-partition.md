# K632: `ingest` keeps the reading of a train that has left the feed during a partition

**Found by** an independent model-run test of the fix of [K543](k543-reading-across-partition.md).

**Symptom.** As in K543, but the train was unlisted for `--max-age` before the cut ended. The earlier run's reading was never deleted.

**Cause.** The command forgets a vehicle that has left, and a later read adds readings only to known ones.

**Attempt, undone.** It kept the keys of the vehicles that had left, and deleted an earlier run's reading of such a key. That also deleted another command's live reading ([K640](k640-reading-of-other-command-deleted.md)), which is worse.
A reading does not name its writer, so a smaller margin would narrow that without ending it.

**Test.** `ingest_keeps_departed_train_after_cut.py`, an expected failure.
