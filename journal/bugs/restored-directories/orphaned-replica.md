# A replica of a discarded history kept redundancy from being restored

**Found by** an independent model-run test of backup and restore.

**Symptom.** A tile moved to a node after the backup. The cluster was restored while that node was down, and it returned on its own directory.
It was accepted, but `redundancy restored` stayed at `no`, and nothing said why.

**Cause.** The node kept the tile's log until its release. In the restored history the tile had never moved, so no release was due.

**Fix.** A replica that is not placed and awaits no release is dropped once a serving owner of a later epoch lists it neither as a voter nor as placed.
Without such an owner it stays, since it may be the best copy.

**Cost.** None is known.

**Test.** `TestReplicaThatADiscardedHistoryHasPlacedIsDropped`.
