# K591: `sheaf archive --tiles` did not restart after the removal of one of its tiles

**Found by** an independent model-run test of the connectors, by reading. It was shown on real processes.

**Symptom.** Each start with the same flags failed with "the cluster has no tile", so the other tiles were not archived either.

**Cause.** The start required every named tile, and the archive deleted a removed tile's cursor, as in [K541](k541-cursor-of-named-tile-deleted.md).

**Fix.** The archive keeps the cursor of a named tile. The archiver's own check is deleted, since the nodes refuse an unknown name that has no cursor.

**Cost.** Each start adds a row of kind `gap_tile_removed` while the flag names that tile ([K641](k641-archiver-repeats-or-omits-removal.md)). A misspelled name is refused only after the directory has been opened.

**Test.** `TestArchiverRestartsAfterTheRemovalOfANamedTile`.
