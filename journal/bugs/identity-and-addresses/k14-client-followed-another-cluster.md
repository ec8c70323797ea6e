# K14: a client moved to another cluster

**Found by** an independent model-run test of the clients.

**Symptom.** A second cluster without credentials took a dead node's ports, and received 50 of a Go client's 51 writes.

**Cause.** `adoptTopology` compared only generations. Neither client told a node which cluster it meant, so a node at a reused owner's address also accepted writes directly.

**Fix.** A node sends its `cluster_id` in `Sheaf-Cluster-Id`, and refuses a request or an upgrade that has another. The Go client takes the ID from its first topology
and rejects other topologies; the TypeScript client takes it from its first response. A check in the client alone would come after the write.

A second test showed `sheaf put --topology` writing to the other cluster, whose node answered first. The commands now pass the file's `cluster_id` as `Config.ClusterID`.

Two clusters with one `cluster_id` still looked alike. Both clients now also keep the first `Sheaf-Cluster-Origin`, the cluster state's random ID, and send it with each request.
A node without a state refuses such a request, except for status and recovery calls: a connection could last until it has joined the other cluster.
A node sends the origin only once it has heard from a replica of its state, so a lone node on another cluster's directory binds no client. `GetNodeStatus` is exempt, since it explains such a node.
The server first checked that only when a request came, so a watch that was a node's first request got no origin, as an independent model-run test showed. It now polls until it is confirmed (`TestFirstResponseHasTheOrigin`).

**Cost.** Two headers in each direction. A program must create a new client for a cluster that was created again, which it used to follow.

**Limit.** A client that has had no response with an origin checks only the `cluster_id`. A node of an earlier release checks no header.

**Test.** `TestWriteDoesNotReachAnotherClusterAtTheOwnersAddress`, `TestTopologyOfAnotherClusterIsNotAdopted`, `TestClientOfAnotherClusterIsRefused`, `TestClientOfAnotherOriginIsRefused`,
`TestClientStaysWithTheFirstOrigin`, `TestTopologyFlagRejectsAnotherCluster`, and "a client stays with the cluster whose … it received first" in TypeScript.
