# K13: cells and writes crossed between two clusters

**Found by** a model acting as a tester, on real processes.

**Symptom.** An empty node that was cut off from its own cluster joined another that listed its address, and passed it its clients' writes. A node on
another cluster's directory answered `allowStale` reads from it. Two such nodes elected owners, reported AGREED and acknowledged writes.

**Cause.** After 5 s an empty node accepted any peer with a later generation than its file's. A handshake between two origins was dropped in
silence, so the node on the wrong directory never learned of it.

**Fix.** An empty node joins only through the addresses in its file. A node answers a foreign handshake from a listed address with an authenticated
refusal, which says whether a controller has confirmed it since its start. A node that has no such confirmation itself then serves no replica read, and if
the peer is confirmed, it ignores all peers until it restarts. The refusal takes one round trip, and an election at least two and an fsync.

**Without a peer.** Directories that held a quorum of another cluster still ran as that cluster while the right nodes were down. Their files, credentials and directories are
then those of that cluster's own restart, so the evidence has to be elsewhere. The host now records each node's origin outside the data directory, once a controller has confirmed it.
A node whose directory contradicts the record exchanges only handshakes and serves nothing, until every node has shown the directory's origin or the operator deletes the record.

**Rejected.** The origin in the topology file: two clusters from one file would both lack it by default. A majority of the machines: the two wrong
directories are a majority of three. Waiting for every node at each start without a controller: a power cut while one machine is dead would stop its tiles, against P8.
Exiting on a contradiction: a deliberate return to an earlier cluster would need a step on every host.

**Not fixed.** Hosts without a record, as new ones or containers with a new network namespace, cannot tell such a quorum from a right cluster with one machine down, which must be served.
Nor can hosts on which the other cluster ran last. If every node has the other cluster's directory, that cluster runs. So does an empty node join the cluster whose file and credentials it is given.

**Failed attempt.** Treating a missing record as a contradiction, so that the node waits for every node. `foreign_directories_form_quorum.py` passed, because the two nodes served nothing.
Their directories, files and hosts are equally those of a right cluster that has lost its third machine. That would stay down for good, with no record to delete, in new containers and after an upgrade from a release without records.

**Cost.** An empty node needs a file with at least one present peer, as the manual always said. Two tests that relied on less were changed.
A right node that restarts beside a running foreign cluster on a peer's address also gives way.
A node writes one file outside its data directory, and warns if it cannot. After another cluster has run on the same hosts and addresses, the first start needs every node.

**Test.** `TestEmptyNodeJoinsOnlyTheClusterAtTheAddressesOfItsFile`, `TestForeignPeerIsToldOnlyAtItsListedAddress`,
`TestDirectoriesOfAnEarlierClusterWaitForEveryNodeOrTheOperator` and `TestTwoDirectoriesOfAnEarlierClusterServeNothing`.
