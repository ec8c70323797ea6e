# K128: a new controller omitted an outgoing voter from a removed tile's holders

**Found by** an independent model-run test of the removal of tiles.

**Symptom.** During a move, a tile's owner and its outgoing voter were cut off together, and the controller restarted. The tile was removed and added again without
`--abandon-writes`. The old owner acknowledged a write beside the successor, and the write vanished at the heal. The two nodes could also be removed without that flag.

**Cause.** The controller knew the outgoing voter only from the owner's report, which was in the memory of the previous controller.

**Fix.** A placement stores its `FormerReplicas`, which count as holders until their release. If an earlier stored format began the move, every node counts.
After the release they have no quorum, since two of the old voters have stored the change. The nodes of an abandoned creation never served the tile.

**Cost.** An optional list in each placement of stored format 5 and peer protocol 4, 9 bytes after one move. The name of a tile that is removed during a move waits for three of four nodes.

**Tests.** `TestOutgoingVoterIsAHolderAfterTheControllerRestarts` and `TestDeltaKeepsTheReplicasRemovedSinceTheLastRelease`.
