# K297: a tile added while a site is down gets no temporary replicas

**Found by** an independent model-run test of replicas and sites, on real processes.

**Symptom.** One more failed machine stopped 3 of the 6 added tiles, and none of the older ones.

**Cause.** Such a tile is created with two replicas. Temporary ones follow only the failed repair of a third.

**Fix.** The controller places the third replica on a node of the site that is down. The tile is then like the older ones, also when the site returns.

**Test.** `TestTileAddedWhileASiteIsDownGetsTemporaryReplicas`.
