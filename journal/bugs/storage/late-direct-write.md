# K1: a killed node's direct write overwrote its successor's records

**Found by** an independent model-run test of the storage, with a disk that delays one write.

**Symptom.** A one-core node was killed during a slow write, and restarted. The write then completed and overwrote
acknowledged records, with no damage reported.

**Cause.** One-core nodes appended with `O_DIRECT` through io_uring. The kernel queues such a write and does not wait for it when the
process exits, so the directory's lock was free while the write was outstanding.

**Fix.** Direct I/O is removed. The remaining ring operations, buffered appends and the fsyncs of checkpoints and spares, run to their end
on a worker thread that shares the process's descriptors, and so its lock. Their pages are also those that a successor
writes, and the kernel never has two writes of one page outstanding. Checkpoints are written with ordinary system calls.

**Cost.** By dense-tail.md, a sparse one-core node uses 13.7% of its core instead of 12.4%. A killed process of the previous release can still leave such a write, so stop it with SIGTERM for the upgrade.

**Test.** `TestRingWritesThroughThePageCache` checks the descriptors' flags. The delayed write itself needs root and a FUSE disk, and is not in the suite.
