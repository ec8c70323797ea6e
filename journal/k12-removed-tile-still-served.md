# K12: a removed tile acknowledged writes under a reused name

**Found by** an independent model-run test of the limits that the journal admits.

**Symptom.** A tile's three nodes were cut off. The tile and the nodes were removed, and the name was reused. The old tile went on acknowledging writes, also 15 s
after the heal, and its successor accepted their sessions and answered without them.

**Cause.** The fence of a name ignored removed nodes. Their reports were dropped without an answer, so nothing showed them the revision. A successor took any session of its predecessor.

**Fix.** A removed node still counts as a holder, and `apply` does not remove two holders without `--abandon-writes`. They thus stay members, and learn of the removal at their
first contact. A tile that is removed together with its nodes moves off them first. A node answers a recently removed one with its revision. A predecessor's session is refused.

**Cost.** Removing a tile together with two of its nodes copies it once, and needs `--abandon-writes` if they are dead. A program that keeps sessions must drop one that is
refused, as both clients do.

**Second fix.** After a partition of over a minute, nodes that were removed with `--abandon-writes` were never told, and acknowledged writes for good. A member now answers
their handshake with an authenticated refusal that shows its generation. If a controller has confirmed that member, the node exchanges nothing but cluster states until it has that generation.
It does not exit, since it may have been [added again](k43-readded-node-exits.md).

**No fix during the partition.** Replicas that are cut off together still acknowledge writes that `--abandon-writes` loses. Take three executions with the same partition:

1. Nobody removes the tile. P8 requires it to acknowledge writes without a controller, for any length of time.
2. Its machines are destroyed, and the operator removes it with `--abandon-writes`. That must complete, or its strips could never be changed or purged again.
3. Its machines run, and the operator does the same.

The replicas receive the same messages in 3 as in 1, so they acknowledge. The other nodes receive the same as in 2, so they remove the tile. A lease from the controller gives up 1: every tile
would stop when two of the cluster state's machines do. Waiting for the tile gives up 2, and is what `apply` does by default. A second flag would only repeat the statement that the first one makes.

Handing the writes over after the heal fails too. The strip's watermark has passed them by then, so they look like writes whose deletes were purged, and accepting them revives deleted values (against P11).
Holding the watermark back gives up 2 again.

**Tests.** `TestNodesThatMayServeRemovedTileAreNotRemoved`, `TestRemovedNodeStillCountsAsHolderOfRemovedTile`, `TestAbandonedNodesStopAtTheirFirstContact`,
`TestAbandonedNodesServeNothingAfterALateNotice`, `TestRemovedPeerIsToldByAConfirmedNodeOfALaterGeneration` and
`TestSessionIsNotAnsweredFromRemovedTile`, which expected the successor to accept the session.
