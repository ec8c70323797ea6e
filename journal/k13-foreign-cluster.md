# K13: cells and writes crossed between two clusters

**Found by** a model acting as a tester, on real processes.

**Symptom.** An empty node that was cut off from its own cluster joined another that listed its address, and passed it its clients' writes. A node on
another cluster's directory answered `allowStale` reads from it. Two such nodes elected owners, reported AGREED and acknowledged writes.

**Cause.** After 5 s an empty node accepted any peer with a later generation than its file's. A handshake between two origins was dropped in
silence, so the node on the wrong directory never learned of it.

**Fix.** An empty node joins only through the addresses in its file. A node answers a foreign handshake from a listed address with an authenticated
refusal, which says whether a controller has confirmed it since its start. A node that has no such confirmation itself then serves no replica read, and if
the peer is confirmed, it ignores all peers until it restarts. The refusal takes one round trip, and an election at least two and an fsync.

**Rejected.** The origin in the topology file: two clusters from one file would both lack it by default. A majority of the machines: the two wrong
directories are a majority of three.

**Not fixed.** Directories that hold a quorum of another cluster run as that cluster if they start while no confirmed node is in reach. Their input is
then the same as that of a right cluster with one wrong directory, or one machine down, which must be served. The same holds for an empty node that is
given another cluster's file and credentials.

**Cost.** An empty node needs a file with at least one present peer, as the manual always said. Two tests that relied on less were changed.
A right node that restarts beside a running foreign cluster on a peer's address also gives way.

**Test.** `TestEmptyNodeJoinsOnlyTheClusterAtTheAddressesOfItsFile`, `TestForeignPeerIsToldOnlyAtItsListedAddress` and
`TestTwoDirectoriesOfAnEarlierClusterServeNothing`.
