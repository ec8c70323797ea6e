# K135: removing a dead node needs `--abandon-writes` for a tile removal that it has stored

**Found by** an independent model-run test of [the fix of K129](k129-old-copy-revives-removed-tile.md), which introduced it.

**Symptom.** A tile was down to the voters A and C. C died. The tile was removed, and then C, both without `--abandon-writes`. Later A died, and the controller restarted.
The generation that removed A waited with `may still serve the removed tile`, and asked for the flag. No data was lost.

**Cause.** C never reports, so A and C stay in `RemovedTile.Holders` until the name is reused. Only the controller's memory shows that A has stored the removal, so a new controller counts both as pending.

**Still open.** No fix has been built. The candidate is to mark in the cluster state which holders are only paired. That changes the encoding of deltas, and needs a commit when a holder's evidence arrives.
Dropping A from the list instead would free the name, and bring back K129.

**Test.** `dead_paired_holder_blocks_removal.py` in `test/knownbugs/journal` is expected to fail.
