# K120: a tile's name was freed before its replicas had stored the removal

**Found by** an independent model-run test of disk faults.

**Symptom.** A tile whose three disks were full was removed and added again. Its former nodes restarted on larger disks, elected an owner of the old tile, and acknowledged a write that vanished.

**Cause.** The controller took the revision in a node's datagrams as evidence. A node shows a revision as soon as it is in memory.

**Fix.** A report carries the revision on the node's disk, and a holder of a removed tile reports as soon as that rises.

A node that exits as removed had the same fault, since it never stores that revision. If it was added again, it could elect together with a holder that had missed the removal.
It now gives its disk a new ID before it shows the revision. Its voters then count as wiped, and an election with one needs a controller to confirm the tile.

The evidence for removed strips and fields, departures and minimum epochs already follows a commit. The two other uses of a datagram's revision, for drains and for nodes that return after a gap, free no name and drop no data.

**Cost.** One more field in peer protocol 4. A name stays reserved while two holders have full or hung disks, and for up to 200 ms longer otherwise.

**Tests.** Those in `durable_removal_test.go`.
