# K136: nodes that ran on through a restore serve a removed tile after the heal

**Found by** an independent model-run test of [the fix of K12 after a restore](../topology-changes/k12-removed-tile-still-served.md).

**Symptom.** A tile's three nodes were cut off and kept running while the others were restored, although a restore must stop every node. They and the tile were removed with `--abandon-writes`.
The tile acknowledged writes for about 15 s after the heal, and they vanished. If a generation added the nodes and the tile again before the heal, it still did so after 90 s,
and confirmed reads at the two sides differed.

**Cause.** `mustObeyNotice` ignores a removal notice of another history while `HasController` holds, which is for 24 s after the discarded controller's last answer.
Nodes that were added again are members and get no notice, and `handleConflict` stops only a node that no controller has confirmed.

**Still open.** Stopping the nodes that missed the restore ends the loss.

**Failed attempts.** Two builds answered the handshake of a member with a removal notice if `hasDiscardedHistory` held. Both stopped correctly restored nodes, so neither was kept.

| Members that get the notice | Last lost write with `--add-again` | Restored tile in the reverse case |
|---|---|---|
| None, as now | At the end of the 90 s run | Served for all 45 s, in 3 of 3 runs |
| All | 9.4 s after the heal | Stopped after 20 to 21 s, in 2 of 2 runs |
| Those whose removal the process saw, until a handshake shows them unconfirmed or in its history | 9.6 s after the heal. At the end of a 60 s run if the restored nodes had a rolling restart first. | Stopped after 24 to 26 s, in 3 of 3 runs |

The reverse case uses nine processes, with a tile on n3 to n5 and the cluster state on n6 to n8:

1. After a backup, one generation moves everything to n0 to n2 and removes the other nodes. The next adds them again.
2. n0 to n2 are cut off and keep their controller. n6 to n8 are restored, and n3 to n5 4 s later.
3. n7 and n8 are killed, and the network heals. P8 requires the restored tile to serve without a controller.

The first build ran with an overlap between the two sides' tiles and all six nodes restored together. The second passed that variant,
probably because a retransmitted initiation still showed its sender as unconfirmed.

After a backup of a stopped cluster, both histories have a gap from the same revision. A confirmed node without a controller then meets a peer that has one and that has removed it and added it again,
both in the bug and in the reverse case. A flag in `wire.StateConflict` would carry the same evidence, and a shorter wait than 24 s would stop the restored nodes sooner.
A fix needs an order of the histories, such as a restore counter that the operator supplies. That was not built.

**A related defect.** `removeIfExpired` called `hasDiscardedHistory` without a conflict handler, and panicked if the removed peer was confirmed. The daemon always sets a handler, so no node was affected.
`hasDiscardedHistory` now checks for nil. The test is `TestRemovedPeerHasAGracePeriodWithoutAConflictHandler`.

**Test.** `discarded_nodes_serve_after_heal.py` in `test/knownbugs/journal` is expected to fail, with and without `--add-again`.
