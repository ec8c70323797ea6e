# K473: overwrites fill a disk that has no space for a checkpoint

**Found by** a model-run test of an earlier tester's lead, on real processes. Open.

**Symptom.** Disks of 183 MiB held 80 MB of values and had 30% free. Overwriting a quarter of the keys filled them, and the tile refused writes until space was added. With 80% free no write failed.

**Cause.** Only a checkpoint frees segments, and it is a second copy of all the node's logs. Once that does not fit, nothing does, and a delete is a write too.

**Not fixed.** An earlier checkpoint does not help below twice the logs. A fix needs checkpoints of single logs, and segments that are freed in part, which is a new stored format.

**Attempt.** A node counted as out of memory while its free space was below its logs, so that its tiles accepted only deletes. Each build ran once on the disks above:

| Of 8,000 keys | Overwritten | Then deleted | Writable again |
|---|---|---|---|
| Unchanged | 1,220 | 980 | not within 12 s |
| Attempt | 0 | 8,000 | after 1 s |

Deletes worked, but the attempt was not kept. It refused the first write at 30% free, so an upgrade would stop every node whose logs exceed its free space, also one that only adds keys.
Its refusal named the memory, because backups have no other signal to their owners. The free space also falls that low during each checkpoint of a node that shares the disk.
Small values were not tried. A log shrinks only by a rewrite, so their deletes, purges and that rewrite must all fit first, and can exceed the logs themselves.

An ordinary repair does not cause this: with 25% free on each of four machines, the repair of one stayed `blocked`, no disk grew and no write failed.

**Test.** `checkpoint_needs_second_copy.py` is expected to fail.
