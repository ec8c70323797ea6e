# K70: a large request travelled hop by hop

**Found by** an independent model-run test of agreement. A request of 700 keys took 3 s over 256 tiles, and one of 350 keys 0.1 s.

**Cause.** `Broadcaster.Flush` left a batch above 27 kB to the overlaps.

**Fix.** It splits the batch into several broadcasts, with each key once. A cell above 27 kB goes alone.

**Regression.** The first fix bounded a step for each tile only. A tester sent 455 kB to a strip with 32 tiles on each node: the nodes replicated 29 MB each over links of 100 Mbit/s, and other tiles' writes timed out.
A step now also broadcasts at most 3 MiB divided by the most tiles of the strip that one node owns, but at least 27 kB. A second test spread the request over seven strips, so all strips of a step now share that bound, beyond one datagram each. It is fixed, so slower links or several such requests at once can still delay other writes.

**Limits.** Every tile commits a broadcast at once, and nothing acknowledges that commit. The overlaps therefore still carry what exceeds that bound or 512 KiB in one step, or the gossip budget,
a cell above 132 KiB, and large purges.

**Not fixed.** The original request no longer travels hop by hop, but took 0.58 to 0.76 s in three runs, against its script's limit of 0.5 s. The cause was not diagnosed.

**Cost.** A large request uses the gossip budget, and the disks of all tiles, within a shorter time.

**Tests.** `TestLargeBatchIsSplitIntoBroadcasts`, `TestBroadcastBytesAreBoundedForEachNode`, `TestBroadcastBytesAreBoundedOverAllStrips`. `TestRepeatedWritesOfLargeCellAllocateAboutOneBroadcast` keeps its limit on allocation, and now expects one broadcast instead of none.
