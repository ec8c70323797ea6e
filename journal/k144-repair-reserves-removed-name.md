# K144: a removal during a repair reserves the tile's name

**Found by** an independent model-run test of tile removals, in 5 of 5 runs.

**Symptom.** A backup dies, and the tile is removed while a repair copies its log. The name stays reserved for the dead node, and needs `--abandon-writes` once that is removed.

**Cause.** Since 422d5247, a holder without a header reports all holders as paired voters, and the new replica has none yet.

**Not fixed.** No fix has been tried. That commit stays, because it prevents a [lost write](k129-old-copy-revives-removed-tile.md).

**Test.** `test/knownbugs/journal/repair_reserves_removed_name.py` is expected to fail.
