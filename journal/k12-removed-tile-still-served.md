# K12: a removed tile acknowledged writes under a reused name

**Found by** an independent model-run test of the limits that the journal admits.

**Symptom.** A tile's three nodes were cut off. The tile and the nodes were removed, and the name was reused. The old tile went on acknowledging writes, also 15 s
after the heal, and its successor accepted their sessions and answered without them.

**Cause.** The fence of a name ignored removed nodes. Their reports were dropped without an answer, so nothing showed them the revision. A successor took any session of its predecessor.

**Fix.** A removed node still counts as a holder, and `apply` does not remove two holders without `--abandon-writes`. They thus stay members, and learn of the removal at their
first contact. A tile that is removed together with its nodes moves off them first. A node answers a recently removed one with its revision. A predecessor's session is refused.

**Cost.** Removing a tile together with two of its nodes copies it once, and needs `--abandon-writes` if they are dead. A program that keeps sessions must drop one that is
refused, as both clients do.

**What remains.** Replicas that are cut off together serve their tile until the heal, so with `--abandon-writes` they acknowledge writes that vanish. They cannot tell this from a
failure of the controller, during which they must go on serving; only a lease from the controller would stop them. Nodes that were removed that way are told only within a minute.

**Tests.** `TestNodesThatMayServeRemovedTileAreNotRemoved`, `TestRemovedNodeStillCountsAsHolderOfRemovedTile`, `TestAbandonedNodesStopAtTheirFirstContact` and
`TestSessionIsNotAnsweredFromRemovedTile`, which expected the successor to accept the session.
