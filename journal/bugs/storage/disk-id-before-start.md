# A checkpoint before the replicas' start stored disk ID 0

**Found by** a model's reading of the code. It was not shown on real processes.

**Cause.** An empty node draws its disk ID in `Host.Start`, but `Capture` stored the ID before that too. After a restart the node would
keep the 0, and so pass for the format 2 disk that it had replaced.

**Fix.** `Capture` stores no ID until there is one. This costs nothing.

**Test.** `TestCheckpointBeforeStartStoresNoDiskID`.
