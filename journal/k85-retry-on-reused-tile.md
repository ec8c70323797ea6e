# K85: a retry committed again on a tile that was added again

**Found by** an independent model-run test of topology changes.

**Symptom.** A tile was removed and added again. The retry of a request that the removed tile had committed then replaced a neighbour's later write.

**Cause.** The strip kept the removed tile's writes, but its successor began without producers, so every sequence looked new.

**Fix.** The lineage lists the names of removed tiles, and the controller's wall clock when each was reused. The successor treats the producers of its predecessor as
forgotten at that time: it refuses the IDs with an earlier timestamp, and for 10 minutes those without one.

**Rejected.** Passing the producers on needs the removed tile to be reachable, and up to 65,536 IDs of each kind in the cluster state.

**What remains.** The rule depends on clocks. It misses an ID whose timestamp is later than the reuse by the controller's clock, and some tiles that were [removed before the upgrade](removals-before-upgrade.md).

**Cost.** About 25 bytes of lineage for each removed name. A program without timestamps in its IDs cannot write to a reused name for 10 minutes.

**Test.** `TestRetryDoesNotCommitAgainOnTileThatIsAddedAgain`.
