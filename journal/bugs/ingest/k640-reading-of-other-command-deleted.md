# K640: one `ingest` deleted another's live reading

**Found by** an independent model-run test of the attempt at [K632](k632-departed-train-across-partition.md), on real processes. That attempt had caused it, and no release has it.

**Symptom.** Two commands served one line each. Soon after their start, a train left the first line and appeared on the second. The first command deleted its reading there, although the second feed listed it.

**Cause.** A departed key's reading counted as an earlier run's if its version was from up to 30 s after the command's start, on any line and whatever its `observedAtMs`.

**Fix.** The attempt is undone.

**Cost.** K632 is open again.

**Test.** `ingest_deletes_train_of_other_program.py`.
