# K500: an empty node at an unapplied address acknowledged writes with copies of its backups

**Found by** an independent model-run test of the fix of [K443](k443-copy-at-an-unapplied-address.md), on real processes. 0971154d has the bug too.

**Symptom.** The replicas of the cluster state had an unapplied file that moved a tile's three machines. One original was down, and an empty node started at its new address. Copies of the other two then started at theirs,
beside their running originals. The empty node acknowledged a write and read it as agreed, while the originals read as agreed without it.

**Cause.** `isBarredFromFileAddress` admitted a process without an origin, since that is no copy. Its session with the controller then confirmed the tile's placement for the copies.

**Fix.** A node with a controller refuses an empty process there too. The manual's replacement applies the new address first, and is unaffected. So is a cluster of two machines or without a controller, which needs the new node for the `apply`.

**Cost.** An empty node that starts at a new address before the `apply` waits for it, even if its peers have the file. What stays open of K443 holds for an empty node too.

**Tests.** `TestEmptyNodeAtAnUnappliedAddressIsAdmittedOnlyWithoutAController` and `empty_node_serves_moved_copies.py`.
