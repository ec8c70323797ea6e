# K130: a recalibration makes a tile refuse writes to a busy border

**Found by** an independent model-run test of topology changes, in 8 of 18 applies.

**Symptom.** A tile with 1,000,000 keys writes batches to the strip that it shares with a small tile. After an `apply` changes that strip's offset, the small tile refuses writes to it for 1.2 to 2.5 s.

**Cause,** from the code. The small tile reloads at once. With over 256 KiB of unlogged cells it leaves the strip open, so its new owner epoch must synchronize with the neighbour, which still has the old definition.

**Not fixed.** No fix has been tried. The refusal keeps P4; sealing the strip before the reload would avoid it.

**Test.** `test/knownbugs/journal/recalibration_refuses_writes.py` is expected to fail.
