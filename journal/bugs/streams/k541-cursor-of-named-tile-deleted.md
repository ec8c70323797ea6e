# K541: `sheaf changes` deleted the cursor of a named tile at its removal

**Found by** an independent model-run test of the connectors. 0971154d has it too.

**Symptom.** After `GAP_TILE_REMOVED`, each later run of the same command failed with `not_found`, despite `--allow-gaps`. If it was the only tile, `--from-now` applied again:
once the tile had been added again, a run printed none of its 20 changes, without a gap or an error.

**Cause.** The cursor file dropped the cursor of every removed tile. A name outlasts its tile only together with its last cursor, as the Go client has it.

**Fix.** The file keeps the cursor if the command names its tiles.

**Cost.** To take such a tile out of the arguments needs `--drop-cursor` once, as for any other tile. The error says so.

**Test.** `TestCursorOfARemovedTileIsKeptOnlyIfTheTileIsNamed`.
