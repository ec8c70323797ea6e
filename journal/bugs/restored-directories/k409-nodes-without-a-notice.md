# K409: `--replace` notified one node of each machine

**Found by** an independent model-run test of the fix of [K252](k252-earlier-cluster-serves.md).

**Symptom.** Three replaced machines with three nodes each started again on a healthy network. They acknowledged 195 to 258 writes in their first 1.5 s, none of which the new cluster got.

**Cause.** The cluster state listed one node of each machine, which was to tell the others. `sheaf machine` starts its nodes in turn, so the earlier ones had finished listening, and elected owners, before that one ran.

**Fix.** The state lists every node, and a starting node listens for a round among all nodes. The encoding is unchanged.

A node kept its turn in `sheaf machine` while it listened, so the longer delays would have added up. It now reports that it has loaded its directory, and the next one starts.

**Rejected.** More notices in each interval, which would keep the delay. They go to dead addresses for as long as the new cluster runs.

**Cost.** Above 128 nodes, a start takes longer if machines have several: 3.8 s instead of 1 s for 2,000 nodes on 500 machines. Each delta of a replacing cluster's state has about 20 bytes for each old node.

**Not fixed.** The new cluster cannot notify an address that the snapshot lacks. Such a node learns of the replacement from any notified one that it dials, and otherwise falls under K252.

**Tests.** `TestReplacedClusterListsEveryNode` and `replaced_machine_with_several_nodes_serves.py`.
