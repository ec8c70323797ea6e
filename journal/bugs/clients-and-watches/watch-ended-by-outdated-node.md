# K32: an outdated node ended a watch with not_found

**Found by** an independent model-run test of the clients.

**Symptom.** After a power cut, a node that had missed a tile's addition started first, and ended that tile's watch for good.

**Cause.** The node answered from its stored cluster state.

**Fix.** Every request with an unknown name gets `unavailable` until the node has heard from another replica of the cluster state and knows of no later revision.
For a watch, which `not_found` ends for good, a `Write`, whose first delivery may have committed, and the tile of a read, it also needs the word of a majority of those replicas. That covers a running node that was cut off, and two outdated nodes that start together.

**Cost.** A misspelt name is retried at such a node. Such a call with an unknown name costs a call to each replica, and waits up to 1 s for a silent one.

**Streams and the Go client (K32).** A write on a stream and a multiplexed read still got `not_found` at a node that was cut off, and the Go client concluded it from
three topologies, possibly all of that node. They now need the same majority. A stream confirms in a goroutine, once for each batch, so later requests
commit meanwhile; on a `WriteStream` their responses wait up to 1 s. The Go client asks with a read of the tile, and prefers another node after a failure.
A later test found the same for `LocateTile` and for the overlap or strip of a read, which are now confirmed too. Asking once for each tile of a batch ran
into the timeout at 300 names, so a replica now reports its generation with `not_found`.

**Lost disks.** An independent model-run test wiped a replica beside one that was cut off. It took that one's old state, and the two were a majority. A replica now counts only once a controller
has confirmed its state since its start. An unknown name is therefore `unavailable` while restarted nodes have no controller. `TestWipedReplicaDoesNotConfirmAnUnknownName` shows it.

**Limit.** A streamed write with a sequence and an unknown strip or field is answered by the tile's confirmed owner, without that majority.

**Tests.** `TestStateIsUnconfirmedAfterARestartWithoutPeers`, `TestUnknownNameIsUnavailableUntilTheNodeHasCaughtUp`, `TestWatchOfAnUnknownNameIsUnavailableAtANodeThatIsCutOff`,
`TestUnaryCallOfAnUnknownTileIsUnavailableAtANodeThatIsCutOff`, `TestStreamedCallOfAnUnknownTileIsUnavailableAtANodeThatIsCutOff`, `TestUnknownTileIsUnavailableAtANodeThatIsCutOff`.
