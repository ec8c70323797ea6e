# K443: a copy at the address of an unapplied file acknowledged writes

**Found by** an independent model-run test of the fix of [K252](../restored-directories/k252-earlier-cluster-serves.md), on real processes. 0971154d has the bug too.

**Symptom.** A file moved three of six machines, and was not applied. Copies of their directories ran at the new addresses beside the originals, and one unmoved node had the file.
One original was down for 4 s. Its copy then acknowledged a write and read it as agreed, while the original read as agreed without it. Copies that held only a tile, and had no marker, did the same.

**Cause.** A node tries the file's address for a silent peer, and gave the name to any process there. The copy counted that session as its acceptance, even if the two had different histories.

**Fix.** Both sides check, since either may run the previous release.

- A node with a controller gives no session at an address that only its file has, since the operator can apply that address. The exceptions must share its latest gap: a process that is confirmed or has applied a
  later generation, and a name that has not reported since the cluster's restart, as after the renumbering of a stopped cluster.
- A confirmed node without a controller, or with only two machines, refuses a process of another history there.
- A moved node counts only a session in its own history. It repeats the handshake every 0.5 s while datagrams arrive, because a restored peer with a slightly later copy takes its history.

A test of the histories alone was rejected: copies that hold no cluster state never get a history of their own.

**Cost.** In a running cluster, a node that is moved with its directory waits for the `apply`. So does a renumbered one that restarts before it, unless the cluster has no controller.
An empty node waits too ([K500](k500-empty-node-confirms-moved-copies.md)).

If most replicas of the cluster state move while the other nodes run with the new file, those nodes count on their last controller for `maxReportAge`, and refuse the moved ones meanwhile. An independent model-run test saw `apply`
fail or wait for about 24 s, where 0971154d took 1 s. The moved nodes' error now says to wait. A shorter interval was not tried, since every failover of the controller that outlasts it would admit copies.

**What stays open.** A node without a controller must admit moved peers, or a cluster whose state's replicas have moved could never apply their addresses. With two originals silent, it sees exactly what it would after a real move,
so no rule is complete. With one, the copies could be kept from each other until each is accepted. That was not built: they would then elect only after their acceptance, when no history shows that they are copies.

**Tests.** `TestAddressOfAnUnappliedFileGivesNoCopyTheName`, `TestRelocatedNodeIsAcceptedOnlyInTheSameHistory` and `moved_copy_beside_original.py`, which is expected to fail with `--tile --no-controller`.
`TestStaleFileIsNotDialed` now has a judge without a controller, since one with it refuses the file's address.
