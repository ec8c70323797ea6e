# K149: agreed versions fell after `--recreate-lost-logs`

**Found by** an independent model-run test of the operator's tools, on real processes.

**Symptom.** All machines lost power, and the three with one tile lost their disks. After the tile's recreation, an intact neighbour agreed on lower versions than before, and on other values at the same version.

**Cause.** A version begins with its coordinator's owner epoch, and the new log began at epoch 1. Only the memory of running neighbours raised it above the lost one.

**Fix.** A coordinator issues versions only below the cluster state's [owner epoch limit](k105-versions-beyond-margin.md), so a recreated log begins at that limit.
The node first waits until a controller has confirmed its state. The tile's overlaps agree once the controller has recorded the new epoch, which also covers the next recreation.

**Limit.** If the cluster state's own log is recreated too, the limit is that of the state which its preferred node has fetched. That suffices unless the state is older than the last 15 restarts of all of the tile's replicas.

**Cost.** Each recreation takes one revision, and 4,096 of a tile's billion epochs. A copy that turns up after the recreation has a lower epoch than the new log.

**Test.** `TestVersionsRiseAfterRecreationInAStoppedCluster`. `TestRecreationAfterLosingEveryCopyRejoinsTheNeighbours` now recreates the log twice, and hides the first time from the controller, to get an owner epoch that the neighbour has seen.
