# K280: removing a tile ended a label token's streams

**Found by** an independent model-run test of access control.

**Symptom.** `sheaf changes --allow-gaps` and the archiver exited with `permission_denied`. A consumer of all tiles without `--allow-gaps` failed at every restart.

**Cause.** A tile that the topology lacks counted as one without labels. The cursor file kept the removed tile, and only `--allow-gaps` got past it.

**Fix.** For a label token such a tile is `not_found`, as for any other, and ends no open stream. `sheaf changes --drop-cursor TILE` gives up one tile, and the error names it.

**Rejected.** Dropping the cursor when the command fails. A service manager's restart would then hide that the tile's last changes may be missing.

**Tests.** `TestRemovedTileEndsNoStreamOfALabelToken`, `TestCLIChangesDropTheCursorOfARemovedTile`.
