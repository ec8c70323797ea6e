# K471: a rotation with an outdated topology file cut off a node

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A node was added during a rotation. `switch` and `finish` succeeded with the earlier file, and the node kept a certificate of the old authority.

**Cause.** Both steps reissue and check the nodes of the file. Only the nodes that did not answer were compared with it.

**Fix.** Each step refuses at once a file that lacks any node of the cluster. With every node stopped and `--skip-check`, nothing can be compared. No cost.

**Test.** `TestRotationRefusesATopologyThatLacksARunningNode`.
