# K40: a minimum epoch of format 2 stopped a tile with a reused name

**Found by** an independent model-run test, on real processes.

**Symptom.** A tile whose name had been removed and added again under c8d0076 had no owner after a move, for good.

**Cause.** Format 2 reused tile IDs, and a former replica kept the minimum epoch of the earlier tile. That value outranked the cluster state's.

**Fix.** The stored value counts only while the cluster state has no minimum epoch for the tile. The controller commits one only for an epoch
that needs none of the removed replicas, so it covers the releases of format 2.

**Cost.** None.

**Test.** `TestCommittedMinEpochReplacesThatOfFormat2`.
