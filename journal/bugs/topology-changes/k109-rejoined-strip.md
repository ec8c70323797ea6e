# K109: a tile that joined a strip again showed its older value over its newer write

**Found by** an independent model-run test of topology changes.

**Symptom.** A tile wrote 30 to a `min` field, left the strip, joined it again and acknowledged 80 while the cells were being copied. The key settled at 30. A read with the first write's session missed it.

**Cause.** A new membership has a new origin and none of the old cells. It accepted writes once it had a cutoff, and reads at once. The simulator's checker kept its records by origin, and so saw two unrelated tiles.

**Fix.** A tile whose name is among the strip's former members refuses writes, deletes and reads of the strip until it has the cells. It collects them from every member along the strip's spanning tree. A first join is unchanged.
The checker applies P4 by the tile's name, and finds the bug in the earlier code.

**Failed attempt.** Waiting for one neighbour's cells is not enough. A departure leaves the writes with one member, and they may not have reached the tile's present neighbour.

**Cost.** Two flags in peer protocol 4. Until the copy ends, a read of the whole tile fails unless it has `allowStale` and no `session`. The copy needs every tile of the strip, where it needed one neighbour;
the simulator's availability probe allows for that. A watch is not refused, and shows the incomplete strip as unsettled.

**Tests.** Those in `rejoined_strip_test.go`.
