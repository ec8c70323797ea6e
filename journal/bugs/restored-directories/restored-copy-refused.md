# Copies of the restored backup were refused after a second start

**Found by** two independent model-run tests of backup and restore.

**Symptom.** After a restore from a rolling backup, the cluster state's machines started first and lost power once. The other machines were then refused as
`another history`, and their tiles had no owner.

**Cause.** Their revisions were inside the first of two gaps. A node that had not returned since was tolerated only inside the latest one.

**Fix.** The cluster state counts, for each such node, the gaps since its last confirmation, and tolerates a revision inside any of them.

**Cost.** One byte for each node in a delta, until that node is confirmed.

**Test.** The case `after power cuts` of `TestCopiesOfOneMachineAtATimeRestoreTheCluster`.
