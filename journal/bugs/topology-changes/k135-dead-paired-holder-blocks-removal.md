# K135: removing a dead node needs `--abandon-writes` for a tile removal that it has stored

**Found by** an independent model-run test of [the fix of K129](../restored-directories/k129-old-copy-revives-removed-tile.md), which introduced it.

**Symptom.** A tile was down to the voters A and C. C died. The tile was removed, and then C, both without `--abandon-writes`. Later A died, and the controller restarted.
The generation that removed A waited with `may still serve the removed tile`, and asked for the flag. No data was lost.

**Cause.** C never reports, so A and C stay in `RemovedTile.Holders` until the name is reused. Only the controller's memory shows that A has stored the removal, so a new controller counts both as pending.

**Fix.** The controller commits `RemovedTile.PairedHolders`, which lists the holders that have stored the removal. A later controller does not count them as pending, and keeps them as paired until they report otherwise.
Dropping A from the list instead would free the name, and bring back K129.

**Cost.** One more list for each removed tile in stored format 5 and peer protocol 4, and one revision when a paired holder reports before its partner.

**Tests.** `TestDeadHolderThatHasStoredTheRemovalIsRemoved`. A first version also expected the list in the deltas of stored format 3, and could not open its directories (`TestRemovedTileOfFormat3HasNoPairedHolders`).
