# An outdated node ended a watch with not_found

**Found by** an independent model-run test of the clients. After a power cut, a node that had missed a tile's addition started first, and ended that tile's watch for good.

**Cause.** The node answered from its stored cluster state.

**Fix.** A watch of an unknown tile gets `unavailable` until the node has heard from another replica of the cluster state and knows of no later revision.

**Cost.** A misspelt tile is retried at such a node.

**Not fixed.** Reads, writes and multiplexed watches still get `not_found` there, as does a watch at a running node that is cut off during the addition.

**Test.** `TestStateIsUnconfirmedAfterARestartWithoutPeers` covers the node's judgement, but not the server's use of it.
