# K543: after a restart in a partition, `ingest` left a train at its previous tile

**Found by** an independent model-run test of the connectors.

**Symptom.** `ingest` restarted while a line was cut in two, and the train crossed the cut. It then had two readings for good, and its overlaps were agreed with a conflict.

**Cause.** A new process read each line once, at one tile. That tile lacked what the earlier run had written beyond the cut.

**Fix.** With `--interval`, the background reads repeat every 10 s. They add only a reading that was written before the run, with a margin of 30 s, and that is no later than its vehicle's latest one.
Without these conditions, two commands with one feed would keep deleting each other's readings.

**Rejected.** An agreed read covers one tile's overlaps, and not the rest of the line, so no read shows that the load is complete.

**Cost.** One local read of each line every 10 s.

**Remainders.** [K632](k632-departed-train-across-partition.md) and [K634](k634-fast-tile-hides-earlier-reading.md).

**Test.** `ingest_keeps_reading_across_cut.py`.
