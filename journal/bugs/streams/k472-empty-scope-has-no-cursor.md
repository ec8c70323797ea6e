# K472: the consumer of an empty scope resumed like a new one

**Found by** an independent model-run reading of the fix of [K414](k414-tile-added-and-removed-during-stop.md).

**Symptom.** A token's label selected no tile at the consumer's first run. The next run skipped an added tile's changes with `--from-now`, and was told of no removal.

**Cause.** The revision travels in the tiles' cursors, and there was none.

**Fix.** From cluster version 7, a call without tiles sends a cursor that has only the revision and the origin ([K505](k505-scope-cursor-outlasts-restore.md)), under the empty name. Every client stores and returns it like another. A call that gets it back keeps it current,
or dropping the last tile's cursor would fall back to an old revision.

**Cost.** A part whose tile has no name. A consumer that has dropped all of its cursors still counts as new, and so does this one below version 7.

**Test.** `TestConsumerOfAnEmptyScopeResumesWithACursor`.
