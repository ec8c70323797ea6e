# K38: a request that repeated one key allocated 1.4 GB

**Found by** an independent model-run test of the limits.

**Symptom.** A request of 296 KB wrote one key of a wide strip 10,000 times, the last time with 64 KiB. Its owner exceeded its memory limit.

**Cause.** `Broadcaster.Flush` encoded the key's final register once for each write, and compared the size with its limit only afterwards.

**Fix.** Each key is encoded once, and the size is checked before the encoding ([K70](../large-requests-and-slow-links/k70-large-broadcasts.md)). No cost.

**Test.** `TestRepeatedWritesOfLargeCellAllocateAboutOneBroadcast`.
