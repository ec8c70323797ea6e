# K144: a removal during a repair reserves the tile's name

**Found by** an independent model-run test of tile removals, in 5 of 5 runs.

**Symptom.** A backup dies, and the tile is removed while a repair copies its log. The name stays reserved for the dead node, and needs `--abandon-writes` once that is removed.

**Cause.** Since 422d5247, a holder without a header reports all holders as paired voters, and the new replica has none yet.

**Fix.** The owner of two voters adds the third before the copy, so the first append carries a header that lists the new replica's process. The replica now uses that staged header,
under the conditions that [apply to an installed one](../restored-directories/k129-old-copy-revives-removed-tile.md).

**A move.** A new replica that no header lists yet reported all holders too, because it could not tell its disk from a replaced one. It can if its process has seen the placement: a controller had confirmed its state,
and that state had no replica of the tile on it, not even an unreleased one. Every later header can list only this process, so it is paired with none until one does.

**No fix** for the rest. A replica that has restarted since the tile last had an owner may run on an old copy, while its own disk is one of two voters with the absent node. If the absent node is one of two voters,
an old copy of the other gives it a quorum. In both cases a reused name [loses acknowledged writes](../restored-directories/k129-old-copy-revives-removed-tile.md). Deferring the removal would only move the wait, and stop the rest of that apply too.

An added tile that is removed before the controller has confirmed its log has never served, so it reserves no name (seed 7500000019944, `TestTileThatHasNeverServedReservesNoName`).

**Tests.** `TestRemovalDuringARepairReservesNoName`, `TestRemovalDuringAMoveReservesNoName` and `TestNameStaysReservedIfAnOldCopyReplaysItsPlacement`.
The case `removal_during_restart` in `test/knownbugs` is expected to fail.
