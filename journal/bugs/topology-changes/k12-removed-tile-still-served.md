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
It does not exit, since it may have been [added again](../identity-and-addresses/k43-readded-node-exits.md).

**No fix during the partition.** Replicas that are cut off together still acknowledge writes that `--abandon-writes` loses. Take three executions with the same partition:

1. Nobody removes the tile. P8 requires it to acknowledge writes without a controller, for any length of time.
2. Its machines are destroyed, and the operator removes it with `--abandon-writes`. That must complete, or its strips could never be changed or purged again.
3. Its machines run, and the operator does the same.

The replicas and their clients receive the same messages in 3 as in 1, so the tile acknowledges. The other nodes and the operator receive the same as in 2, so they remove it.
This assumes nothing about the protocol or the clocks. Any fix gives up 1 or 2.

- A lease from the controller gives up 1. A build in which a tile refused writes 24 s after the controller's last answer, and the removal waited 30 s, passed the script.
  It also stopped every tile 24 s after the loss of two of the cluster state's machines. `TestTileIsWrittenLongAfterTheControllerIsLost` fails on it.
- Waiting for the tile gives up 2, and is what `apply` does by default. A second flag would only repeat the statement that the first one makes.
- A probe of the nodes from the operator's host separates 3 from 2 only if that host reaches both sides. It was not built.

Nor can the writes be recovered in general. After the removal, the remaining tiles must purge (P11). Let the tile send a write and get no acknowledgement. In one execution the message was lost,
and P1 requires the write after the heal. In another it arrived, and its key was deleted and purged, so P11 forbids it. Both sides have the same state in both, unless the strip keeps a record of
the tile's purged writes for good, against P11. A protocol that hands over only the writes above the tile's highest timestamp at any remaining tile would save the later ones. It was not built:
they lie below the strip's watermark, and so would need new versions.

**The waits of `apply`.** Without `--abandon-writes`, neither the name nor two of the holders can go during the partition, since the old tile still acknowledges writes.
On real processes, both changes completed within 1 s of the heal.

**Tests.** `TestNodesThatMayServeRemovedTileAreNotRemoved`, `TestRemovedNodeStillCountsAsHolderOfRemovedTile`, `TestAbandonedNodesStopAtTheirFirstContact`,
`TestAbandonedNodesServeNothingAfterALateNotice`, `TestRemovedPeerIsToldByAConfirmedNodeOfALaterGeneration` and
`TestSessionIsNotAnsweredFromRemovedTile`, which expected the successor to accept the session.

**After a restore.** An independent model-run test of the removal notices found that nodes which run on through a restore served the removed tile for up to 65 s after the removal, even if the network healed sooner.
During the grace period they were still admitted, so they got no notice, and they refused the new state as another history. A removed peer whose latest handshake showed a discarded history now has
no grace period, so its next handshake gets the notice. That costs one stored introduction per peer. The test is `TestRemovedPeerOfADiscardedHistoryHasNoGracePeriod`.
