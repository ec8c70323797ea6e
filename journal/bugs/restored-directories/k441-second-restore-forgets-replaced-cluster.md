# K441: a second restore forgot the first replaced cluster

**Found by** an independent model-run test of the fix of [K252](k252-earlier-cluster-serves.md).

**Symptom.** Cluster A was restored as B with `--replace`, and B later as C. A's machines then started on a healthy network, and acknowledged writes without end.

**Cause.** The cluster state named one replaced cluster, and a restore did not take that from the snapshot. B's halted nodes announce only their own replacement.

**Fix.** A restore with `--replace` also replaces the clusters that the saved one had replaced, up to the latest seven, [if the command names them](k449-restore-stops-unnamed-cluster.md). Each gets its own round of notices, so a starting node listens no longer than before.
The list is a section of the cluster state that needs version 7. A restore without the flag still affects no other cluster.

**Cost.** Up to 640 more small datagrams a second for each earlier cluster, from each replica of the cluster state, and its addresses in each delta.

**Not fixed.** C cannot know of A if its snapshot is not B's, and is not told to stop A if it has `--keep-earlier`. A's machines then get no notice, which is K252.

**Test.** `second_restore_forgets_replaced_cluster.py`.
