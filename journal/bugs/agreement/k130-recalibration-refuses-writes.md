# K130: a recalibration makes a tile refuse writes to a busy border

**Found by** an independent model-run test of topology changes, in 8 of 18 applies.

**Symptom.** A tile with 1,000,000 keys writes batches to the strip that it shares with a small tile. After an `apply` changes that strip's offset, the small tile refuses writes to it for 1.2 to 2.5 s.

**Cause.** The small tile reloads at once. With over 256 KiB of unlogged cells it leaves the strip open, so its new owner epoch must synchronize with the neighbour, which still has the old definition.

**Fix.** A reload logs a further 256 KiB whenever the previous record has committed, for up to `handoverTimeout` (100 ms), and seals the strip after the last.
A higher fixed limit would make the records miss the commit timeout on a slow link.

**Cost.** The reload of a tile with over 256 KiB of unlogged cells takes up to 100 ms and one commit longer.

**Limits.** If the backups cannot take the cells within 100 ms, the strip stays open as after a failover, and the refusal keeps P4.

**Test.** `TestReloadSealsAStripWhoseUnloggedCellsNeedSeveralRecords`. With real processes, the finder's script showed refusals in 2 of 2 runs before the fix, and in 0 of 3 after it.
The case `recalibration_after_large_writes` in `test/knownbugs` shows the limit with 10 MB on a simulated local network, and is expected to fail.
