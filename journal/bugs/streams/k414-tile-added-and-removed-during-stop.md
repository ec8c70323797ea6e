# K414: a resumed stream lacked a tile that existed only during its stop

**Found by** an independent model-run test of the clients and connectors, on real processes. 0971154d has it too.

**Symptom.** A consumer of all tiles stopped for 2 s, in which a tile was added, wrote to a shared strip and was removed. `sheaf changes` resumed without an error, while that write was the overlap's agreed value.

**Cause.** Only a cursor made a node report a removal, and nothing recorded a removed tile's name or age.

**Fix.** From cluster version 7 the cluster state lists the removed tiles that an apply had added (`clusterstate/withdrawn_tiles.go`). A call fails with `out_of_range`, or reports `GAP_TILE_REMOVED` with `allowGaps`,
for each one in its token's scope that is younger than its cursors' revision. A running call does so too if its node has skipped a generation.
The list keeps the 1,024 that were added last. If all are younger than the cursors, every call of all tiles fails, or gets a gap without a tile's name.

Only the added tile's own cursor had carried the new revision while the others were idle, so `--drop-cursor` would have led to this error. A call now sends all cursors again once the tiles that entered it have theirs.

**Labels.** A second independent test showed that an existing tile could gain a token's label, be written and be removed, silently. Losing the label again did the same.
One rule now covers both: a tile that may have entered the scope after the cursors, and is not in it now, counts as removed. A second list holds the tiles that have lost a label which some token selects.
A revision of entry for each label of each tile would grow with the topology, so the state has only that of the last gain of any label. Without even that, `--drop-cursor` would have failed after any two applies.

**Cost.** An incremental section in the cluster state, and one part without changes for each tile after an apply that adds some.
A consumer that drops the cursor of a labelled tile needs `allowGaps` once, if another tile gained a label during the same stop.

**Still open.** Below version 7 a cursor has no revision, and 0971154d refuses both a wrapped cursor and the section. Failing on any removal that ever happened would end every consumer for good.
Refusing such applies until the finalization was not built: it would cover every tile that an apply has ever added, and a controller of 0971154d would still accept them.
A label that no token selects when its tile loses it is not recorded, so a token that is created later is not told.

**Tests.** `TestStreamReportsATileThatWasAddedAndRemovedWithoutItsCursor`, `TestStreamReportsATileThatHadItsLabelOnlyDuringTheStop`, and `resumed_stream_omits_temporary_tile.py`, which is expected to fail at version 6.
