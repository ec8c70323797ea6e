# K252: old machines acknowledged writes after a snapshot restore

**Found by** an independent model-run test of the manual's caveats.

**Symptom.** A cluster lost power, and was restored elsewhere with the manual's commands. Its machines returned, and acknowledged 330 writes in 10 s that the new cluster never got. With `--replace` they acknowledged 29, in their first second.

**Cause.** Stopping the earlier cluster was an optional flag that the manual's commands lacked. Its notices left once a second, and a node served until one arrived.

**Fix.** With credentials, `snapshot restore` is refused until it has `--replace` or `--keep-earlier`, and the manual's commands keep the credentials that `--replace` needs. It cannot be the default, since a restore must not affect another cluster.
A cluster without credentials is confined to loopback, and needs neither flag. Nor does one that could stop no node: it has another `cluster_id`, or the snapshot is of stored format 1.
Notices leave every 200 ms, and a node with a stored state listens for 400 ms before it starts its event loop.

**Cost.** Every restart takes 0.4 s longer. Each replica of a replacing cluster's state sends five small datagrams a second to each old machine ([K358](k358-machines-without-a-notice.md)). A script that restores with credentials needs one of the flags.

**What stays open.** An old machine that no notice reaches cannot tell this from a partition, in which it must serve (P8). That includes one that is cut off, and one with another `cluster.key`.
`replaced_cluster_serves_while_cut_off.py` is expected to fail.

The same holds for a tile's replicas that run on through a restore of directories, while they are cut off.

**After the heal.** Such replicas also acknowledged writes after the partition had ended, for all 50 s that were tried. Both sides were confirmed, and
[K136](k136-discarded-nodes-serve-after-heal.md) had found no order of the histories. The cluster state has since come to [record a restore](k286-restore-revives-tokens.md), which is the operator's choice of one.
The node that has both states now looks for restores since the fork, and tells the other. A confirmed node stops if only its peer's history has one.

- The peer must have just heard from its controller, or one directory from a drill would stop a running cluster.
- If both histories have a restore, both go on. [Wall clocks must not decide](k442-clock-orders-two-restores.md), and nothing else orders two restores of one backup.
- If the replicas of the cluster state are started on copies by mistake, and elect while they are cut off from all others, the others stop at the heal. Before, both sides served. The message names both remedies. [K444](k444-stray-copy-stops-original.md) says why the fix stays.
- The two flags need cluster version 7, since an earlier release ignores them. A restore that nothing shows leaves no record, and so no order.

**Tests.** `TestReplacedNodesAcknowledgeNoWriteAfterTheirStart`, the refusal in `test/token_rotation_test.go`, `missed_restore_test.go` in the scenarios, and `group_runs_on_through_restore.py`.
