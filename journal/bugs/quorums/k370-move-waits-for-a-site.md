# K370: `move-tile` waits while a site is down

**Found by** a model-run simulated test, while expected-failure cases were being written. Only the simulator has shown it.

**Symptom.** Nine machines were in three sites. One site went down, and a tile got a temporary replica in each of the others. A move to the third machine of its owner's site had not ended after 5 minutes.
The owner had handed the tile to its backup, and the replicas were unchanged. In a second run, the move ended 1.1 s after the site's return.

**Cause**, from the code. `plan.replace` requires two ready voters that stay. `countKeptTemporaryReplicas` counts no temporary replica in the site of the added node, and none in a site whose other replica already counts. That leaves one.

**First fix.** A temporary replica counts unless the new replica is on its own machine, the only case in which it ends. The removal of a machine had the same wait. A repair and the removal of a stopped machine rely on that count.

**Fix.** Such a move had three voters for a moment ([K246](k246-moved-voter-is-excluded-first.md)), and one to the temporary replica was undone ([K492](k492-move-to-temporary-replica-is-undone.md)).
`move-tile` therefore refuses both at once, and a removal names its wait and the remedy.

**Tests.** Those of K246.
