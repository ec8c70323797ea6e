# K158: a purge removed a delete that conflicted with a value

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** On the line a - b - c, tile c deleted a key while it was cut off. Two purge delays later a was cut off too, and wrote the key. If c returned first, it purged the delete,
and no tile ever listed the conflict. If a returned first, every tile listed it.

**Cause.** A tile purged as soon as its own watermark covered the delete. That proves that it holds the other tiles' earlier writes, and not that they hold the delete.
b had kept a bound of a from before the second cut, and passed it to c.

**Fix.** A purge waits for the common watermark, the minimum of all tiles' committed watermarks, which takes a second pass along the spanning tree. It counts only in an exchange whose digests match, so the purging tile
also holds every write that a tile made before it had the delete. The change only delays purges. The other uses of the watermark need no such proof: they drop writes that are superseded or already purged.

**Cost.** A bound grows by up to 8 bytes, in peer protocol 4. No stored format changes. Simulated lines of 2 to 60 tiles with one delete each second, at up to 2% loss, sent 0.3 to 6% more gossip packets.
Their slowest purge came at most 0.6 s later than before, and within 44 s.
Lines of 200 to 1,000 tiles sent 23 to 55% more gossip packets. A purge can exceed 45 s after a bulk write ([K170](k170-bulk-write-delays-purges.md)) and on a long strip ([K171](k171-long-strip-delays-purges.md)).

**Tests.** `TestDeleteIsNotPurgedBeforeEveryTileHoldsIt` and `TestLostCommonWatermarkIsRequestedAgain`.

Directories of stored formats 2 and 3 can still hold a purge whose delete some tile lacks, so the guards in joins and departures remain.
Their scenarios produce that state with `node.Config.IgnoresCommonWatermark`, which no program sets.
