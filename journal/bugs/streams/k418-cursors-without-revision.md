# K418: a consumer without a revision missed the gap of an added tile

**Found by** an independent model-run test of the first fix of [K256](k256-stream-omits-first-changes.md), on real processes.

**Symptom.** After a stop beyond the retention, `sheaf changes` exited with 0 and lacked an added tile's first writes, at cluster version 7.

**Cause.** Only a cursor holds the revision up to which the consumer knows the tiles. It had none if `--drop-cursor` had deleted its last cursor, as the error advised, or if its tiles had been idle since the finalization.

**Fix.** Cursors without a revision cover no added tile, as K256 describes. `--drop-cursor` refuses to delete the last cursor of a call of all tiles, and the error advises `--allow-gaps`, which then reports each gap.

**Limit.** A request without any cursor cannot be told from a first one. The manual says so for callers of the API.

**Tests.** `TestCLIChangesDropTheCursorOfARemovedTile`, and both forms of `cursors_lack_revision_at_version_7.py`.
