# K52: a node whose state exceeded its memory limit was killed

**Found by** an independent model-run test of limits, from [the journal](memory-limit.md).

**Cause.** No limit covered the cells and logs, so a node accepted new keys while it collected garbage continuously.

**Fix.** While the live heap exceeds 80% of `GOMEMLIMIT`, an owner refuses every write with `resource_exhausted`, except deletes of existing keys. It forces a collection every 2 s meanwhile, since nothing else would measure the heap again.
A strip kept its purged cells in memory until they were more than half of it, so deleting half of the keys did not end the refusals. It now frees them from an eighth.

**Cost.** A node cannot use the last fifth of its limit for state, and a burst of client buffers that reaches it refuses writes for about 2 s. A mass delete compacts its strip more often.

**Not fixed.** A node still takes what it is sent as a backup or as a neighbour, and the tiles of a failed node. Owners usually fill first, because they hold the cells besides the log.

A key that 800 tiles have written within the purge delay still costs 2.1 to 3.3 times the CPU of another key, until a floor replaces its superseded entries. Every tile checks, joins and hashes the whole register.
Broadcasting only the change would let a tile that missed a write show an older value, and an earlier floor needs a second kind of watermark. Neither was built.
The 850 MB of that case are mostly the collector's headroom: under a limit of 256 MiB the node had 262 MB.

**Tests.** `TestNodeAtItsMemoryLimitAcceptsOnlyDeletesOfExistingKeys`, `TestMemoryIsExhaustedOnlyWhileTheLiveHeapIsNearTheLimit`, `TestRemovingAQuarterOfTheCellsFreesThem`.
