# K14: a client moved to another cluster

**Found by** an independent model-run test of the clients. A second cluster without credentials took a dead node's ports, and received 50 of a Go client's 51 writes.

**Cause.** `adoptTopology` compared only generations. Neither client told a node which cluster it meant, so a node at a reused owner's address also accepted writes directly.

**Fix.** A node sends its `cluster_id` in `Sheaf-Cluster-Id`, and refuses a request or an upgrade that has another. The Go client takes the ID from its first topology
and rejects other topologies; the TypeScript client takes it from its first response. A check in the client alone would come after the write.

A second test showed `sheaf put --topology` writing to the other cluster, whose node answered first. The commands now pass the file's `cluster_id` as `Config.ClusterID`.

**Cost.** One header in each direction. A program must create a new client for a cluster with a new `cluster_id`.

**Limit.** Two clusters with one `cluster_id` look like one that was created anew, which clients follow on purpose. A node of an earlier release checks no header.

**Test.** `TestWriteDoesNotReachAnotherClusterAtTheOwnersAddress`, `TestTopologyOfAnotherClusterIsNotAdopted`, `TestClientOfAnotherClusterIsRefused`, `TestTopologyFlagRejectsAnotherCluster`, and
"a client stays with the cluster that answered first" in TypeScript.
