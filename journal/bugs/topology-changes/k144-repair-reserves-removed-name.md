# K144: a removal during a repair reserves the tile's name

**Found by** an independent model-run test of tile removals, in 5 of 5 runs.

**Symptom.** A backup dies, and the tile is removed while a repair copies its log. The name stays reserved for the dead node, and needs `--abandon-writes` once that is removed.

**Cause.** Since 422d5247, a holder without a header reports all holders as paired voters, and the new replica has none yet.

**Fix.** The owner of two voters adds the third before the copy, so the first append carries a header that lists the new replica's process. The replica now uses that staged header,
under the conditions that [apply to an installed one](../restored-directories/k129-old-copy-revives-removed-tile.md).

**Limit.** A replica that no header has listed yet still reports all holders, because it cannot tell its disk from a replaced one. That lasts until its first append in a repair,
and until it becomes a voter in a move.

An added tile that is removed before the controller has confirmed its log has never served, so it reserves no name (seed 7500000019944, `TestTileThatHasNeverServedReservesNoName`).

**Test.** `TestRemovalDuringARepairReservesNoName`.
The case `removal_during_move` in `test/knownbugs` shows the limit, and is expected to fail.
