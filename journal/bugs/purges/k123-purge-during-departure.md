# K123: a delete that was purged during a departure was forgotten

**Found by** an independent model-run test of joins and departures, on real processes.

**Symptom.** A tile deleted a key, and left the strip while a tile with the value was cut off. Its neighbour left in the next generation. After the heal the remaining tiles agreed on the deleted value.

**Cause.** The fix of [K6](k6-departure-loses-watermark.md) passes on the watermark of a leaving tile's last bound. The watermark could rise after that bound, and the tile then purged the delete.
The floor replaced the neighbour's copy of the delete, and has the digest of an absent key, so nothing passed it on. No remaining tile had a watermark that covered it.

**Fix.** A leaving tile purges nothing in the strip, just as it accepts no write. Its last bound thus covers all its purges. A remaining tile purges the other deletes.
The other sources of floors remove no delete: a write's floor is part of a live register, and the reply to a dead write repeats an earlier purge.

**Regression.** The first fix skipped the whole sweep of a leaving tile, and so also the removal of the cells that other tiles had purged. Those tiles go on writing, so the memory grew without bound while an apply waited.
An independent model-run test of the fix found it on real processes: after 500,000 deletes, a node with 96 MiB refused all writes. A leaving tile now sweeps, and defers only its own purges.

**Cost.** The keys that a leaving tile has deleted, or would purge for a former member, stay in memory until its departure ends. Their number cannot grow meanwhile.

**Tests.** `TestLeavingTileDoesNotPurgeAfterItsFinalBound` and `TestLeavingTileRemovesCellsThatOtherTilesPurge`.
Since the fix of [K140](k140-floor-above-watermark.md), the neighbour also passes on the floor, so the first test checks the delete during the departure as well as the final result.
