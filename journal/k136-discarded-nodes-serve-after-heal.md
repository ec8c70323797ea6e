# K136: nodes that ran on through a restore serve a removed tile after the heal

**Found by** an independent model-run test of [the fix of K12 after a restore](k12-removed-tile-still-served.md).

**Symptom.** A tile's three nodes were cut off and kept running while the others were restored, although a restore must stop every node. They and the tile were removed with `--abandon-writes`.
The tile acknowledged writes for about 15 s after the heal, and they vanished. If a generation added the nodes and the tile again before the heal, it still did so after 90 s,
and confirmed reads at the two sides differed.

**Cause.** `mustObeyNotice` ignores a removal notice of another history while `HasController` holds, which is for 24 s after the discarded controller's last answer.
Nodes that were added again are members and get no notice, and `handleConflict` stops only a node that no controller has confirmed.

**Still open.** No fix has been built. The candidate for nodes that were added again is a flag in `wire.StateConflict`, by which a node without a controller yields to a peer that has one.
It would leave the 24 s. It would also stop a node of the restored cluster that is cut off from its controller, if the discarded side still has one.
Stopping the nodes that missed the restore ends the loss.

**Test.** `discarded_nodes_serve_after_heal.py` in `test/knownbugs/journal` is expected to fail, with and without `--add-again`.
