# K54: nodes were out of reach after a change of addresses

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** After a stopped cluster was renumbered, or a machine replaced, `apply` reached no controller. A node that was down while its peers' addresses changed never caught up.

**Cause.** A node never dialed the address of its file if the cluster state gave that to another node. The Go client sent commands to the nodes of the topology before its seeds. The peers of a restarted node kept their old session and left the handshake to it, but it had only their old addresses.

**Fix.** A node tries both addresses, and checks the name of the node that answers. A command tries each seed in turn. A node starts a handshake once a peer has sent nothing during two silences in a row.

**Cost.** Handshake packets go to a peer that has been silent for 4 s while this node sends to it.

**Tests.** `TestNodeIsReachedAtAFileAddressThatAnotherNodeHad`, `TestCommandReachesASeedThatTheTopologyLacks`, `TestRestartedPeerIsReachedAlthoughItLacksThisNodesAddress`.
