# K39: a format 1 copy stopped the healthy nodes

**Found by** an independent model-run test, on real processes.

**Symptom.** After an upgrade, one machine that was restored from a format 1 copy put two others into a crash loop. The backups of a removed machine
refused to start with the cluster's own topology.

**Cause.** The migrator judged frozen replicas by the node's file even after a cluster state existed, and only their former owner could release them.

**Fix.** The file is judged only while the node has no state, and the migrator then follows the state. A frozen replica is dropped once a later
generation lacks its owner. A recovery that refuses its replicas waits and reports that, instead of stopping the node.

**Cost.** None.

**Test.** `TestCopyFromBeforeTheUpgradeRejoinsAfterTilesHaveMoved` and `TestFrozenReplicaOfARemovedNodeIsDropped`.
