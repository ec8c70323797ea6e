# The origin record stopped a restore

**Found by** an independent model-run test of the fix for [K13](../identity-and-addresses/k13-foreign-cluster.md).

**Symptom.** All disks were lost, and a start with `--bootstrap` created an empty cluster. After the restore every node stayed isolated, if the file still listed a removed node or one machine had no copy.
Status advised starting nodes that ran, and `declare-lost` for healthy machines.

**Cause.** An isolated node waited for every node of its directory and of its file to show the same origin. A removed node never does, and an empty one gets it only from a node that is not isolated.

**Fix.** The record also holds a digest of its cluster's node names. If the directory has the same nodes, one that only the file lists cannot be an absent member of the recorded cluster, and is not awaited.
An isolated node's status gives only the reason for the isolation.

**No fix for the empty machine.** The nodes see the same directories, files and records as when two of them have a wrong `--data-dir` and the third has a new disk, where
`TestDirectoriesOfAnEarlierClusterWaitForEveryNodeOrTheOperator` requires them to wait. Only the operator knows which case it is, so the restore has a further step: delete the records that status names.

This case is K96. Two narrower rules were considered, and not built:

- Ignoring one empty machine if at least three others show the origin. Three wrong directories and one new disk would then acknowledge writes that vanish at the correction, which is K13.
- Ignoring the record of a cluster that has taken no write. A host does not know the writes of tiles that have no replica on it, and a new cluster that has none yet would lose the protection.

**Cost.** The record is rewritten when a node is added or removed.

**Test.** `TestRemovedNodeInTheFileDelaysARestoreOnlyIfTheRecordedClusterHadIt`.
