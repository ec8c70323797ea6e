# K46: a node filled its disk for good with its own files

**Found by** an independent model-run test of the storage.

**Symptom.** After one checkpoint had failed for lack of space, the log took the whole disk, although the space was freed at once.
A node that recovered from damage ended in the same state, beside its `damaged-*` files.

**Cause.** Only a checkpoint frees the log, and it needs space. A failed one was next tried after the log had grown by two more checkpoints' worth.
Nothing deleted the files that were set aside.

**Fix.** The daemon retries the same checkpoint until it succeeds, and meanwhile the log stays within its allocated segments.
A block that cannot be appended is stored through its checkpoint, if it has one. A shortage of space first deletes the `damaged-*` files, which no node ever reads.

**Failed attempt.** At first only a full disk suspended the log's growth. Another independent model-run test postponed a checkpoint with a shortage of file descriptors, and the log took its space.
Growth now also stops when less than a checkpoint and 64 MiB are free, and a block counts against the space of the checkpoint that begins with it.

A third such test removed a large tile while a checkpoint was postponed. The node went on retrying the old capture, and stopped as `full_disk` although its data had shrunk to 1% of the free space.
The capture is now renewed about every second. If an append is blocked meanwhile, a new capture replaces that write and the entries behind it.

**Cost.** A node without room for a checkpoint refuses writes sooner, and keeps that checkpoint's copy of the logs in memory. On a full disk, damaged files cannot be inspected.

**Tests.** `daemon/disk_test.go`.
