# An outdated node ended a watch with not_found

**Found by** an independent model-run test of the clients. After a power cut, a node that had missed a tile's addition started first, and ended that tile's watch for good.

**Cause.** The node answered from its stored cluster state.

**Fix.** Every request with an unknown name gets `unavailable` until the node has heard from another replica of the cluster state and knows of no later revision.
For a watch, which `not_found` ends for good, a `Write`, whose first delivery may have committed, and the tile of a read, it also needs the word of a majority of those replicas. That covers a running node that was cut off, and two outdated nodes that start together.

**Cost.** A misspelt name is retried at such a node. Such a call with an unknown name costs a call to each replica, and waits up to 1 s for a silent one.

**Not fixed.** A write on a stream and a multiplexed read still get `not_found` at a running node that was cut off during the addition, and at one that has heard only an
equally outdated replica. A confirmation would delay every request behind them.

**Tests.** `TestStateIsUnconfirmedAfterARestartWithoutPeers`, `TestUnknownNameIsUnavailableUntilTheNodeHasCaughtUp`, `TestWatchOfAnUnknownNameIsUnavailableAtANodeThatIsCutOff`,
`TestUnaryCallOfAnUnknownTileIsUnavailableAtANodeThatIsCutOff`.
