# K105: restarts without a controller lowered a reused overlap's version

**Found by** a model's review of the [earlier fix](epoch-gap-exceeds-margin.md), and reproduced in the simulator.

**Symptom.** A coordinator's replicas restarted 20 times without a controller. Its overlap was removed while it was down, and added again with another coordinator. That agreed on a lower version, against P3 (c).

**Cause.** The controller assumed that a tile is at most 4,096 owner epochs above its last report, and nothing enforced that.

**Fix.** A coordinator whose owner epoch is 4,096 or more above the highest in its cluster state suspends agreement, until a controller has recorded that epoch. A removal retires all versions below the same limit.

**Rejected.** A larger margin. It only moves the trigger, and each removal uses that many of the 2^29 epochs.

**Cost.** From about the 16th restart of all its replicas without a controller, a tile's overlaps are unsettled. Reads, writes and gossip continue.
A removal now retires the epochs of the cluster's highest tile, even if its coordinator's are lower.

**Tests.** `TestReusedOverlapNameExceedsTheVersionsOfRestartsWithoutAController` and `TestControllerRaisesTheOwnerEpochLimit`.
