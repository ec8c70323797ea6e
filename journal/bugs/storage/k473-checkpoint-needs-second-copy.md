# K473: overwrites fill a disk that has no space for a checkpoint

**Found by** a model-run test of an earlier tester's lead, on real processes. Open.

**Symptom.** Disks of 183 MiB held 80 MB of values and had 30% free. Overwriting a quarter of the keys filled them, and the tile refused writes until space was added. With 80% free no write failed.

**Cause.** Only a checkpoint frees segments, and it is a second copy of all the node's logs. Once that does not fit, nothing does, and a delete is a write too.

**Not fixed.** An earlier checkpoint does not help below twice the logs. A fix needs checkpoints of single logs, and segments that are freed in part, which is a new stored format.

Accepting only deletes while no checkpoint fits, as a node without memory does, was rejected on reading. A log shrinks only by a rewrite, so the deletes, their purges and that rewrite must all fit first, and for small values they exceed the logs themselves.
The reserve would therefore be about the logs' size, and refuse writes on disks that take them today. The free space also falls below it during each checkpoint of a node that shares the disk, and backups would need a new signal to their owners.

An ordinary repair does not cause this: with 25% free on each of four machines, the repair of one stayed `blocked`, no disk grew and no write failed.

**Test.** `checkpoint_needs_second_copy.py` is expected to fail.
