# K106: a deleted value returns after `--abandon-writes`

**Found by** a model that compared the manual with the promises, and then shown on real processes.

**Symptom.** Two tiles purged a key while a third, which had its value, was cut off. A new tile joined, and agreed that the key was absent. The first two were lost and
removed with `--abandon-writes`. The remaining tiles then agreed on the value.

**Cause.** Only the watermarks of the lost tiles recorded the delete. A [departure](k6-departure-loses-watermark.md) passes them on, and the flag skips it.

**Why the strip cannot stay.** Let a tile acknowledge a delete while it is cut off, as P8 requires, and then lose all its machines. Every remaining node has the state that it would have
without the delete, in which P1 requires it to keep the value. Only a removal that keeps no such value avoids this.

**Partial fix.** Every bound carries its sender's watermark. A joining tile adopts that of the neighbour which gives it the cells, as the neighbour of a leaving tile does, before it first agrees.
That covers the symptom, in which a joined tile has shown the key as absent. [K140](k140-floor-above-watermark.md) describes a tile that has the purge's floor but no watermark.

Since the fix of [K158](k158-purge-loses-conflict.md), a key is purged only once every tile holds its delete. What remained was a delete that only abandoned tiles had received.

**Fix.** Once the running tiles have stopped writing the strips that they leave, `apply` reads each strip of a lost tile at all other tiles, and refuses to keep one that has a value or a tile that cannot be read. The operator removes or renames it.
Emptying it under its name was rejected, since an empty border reads as free. The refusal comes after 13 s, and `--dry-run` does not show it, because the controller must first learn which tiles are lost.
The read is the server's, so the simulator still reaches the states that 0971154d has left.

**No fix for the rest.** `--recreate-lost-logs` and `accept-data-loss` keep the tile and its neighbours' cells, so the argument above applies: the remaining disks are those of an execution without the delete, which must keep the value.
Dropping every shared value would lose acknowledged writes that still exist, and refusing both commands would leave no way to keep a strip. Waiting for a neighbour before a delete is acknowledged would break P8.
Both commands are the operator's statement that acknowledged writes may be lost, and a delete is one. `recreated_log_revives_value.py` is expected to fail.

**Cost.** A join of a strip that has a watermark agrees only after its cells are in the log, and one more exchange. A bound grows by up to 8 bytes, in peer protocol 4.

**Tests.** `TestJoinedTileRejectsValueThatAbandonedTilesHavePurged` and `TestJoinEndsOnlyAfterAdoptedWatermarkHasCommitted` show the partial fix. `TestForcedRemovalKeepsNoValueThatALostTileMayHaveDeleted` and `abandoned_purge_revives_value.py` show the refusal.

**Measured cost.** An independent model-run test of the change timed a first join of 1,000 tiles at 2% loss, on a busy host: 15 to 23 s until agreement if the strip has a watermark, against about 4 s before.
