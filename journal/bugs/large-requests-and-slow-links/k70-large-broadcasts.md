# K70: a large request travelled hop by hop

**Found by** an independent model-run test of agreement. A request of 700 keys took 3 s over 256 tiles, and one of 350 keys 0.1 s.

**Cause.** `Broadcaster.Flush` left a batch above 27 kB to the overlaps.

**Fix.** It splits the batch into several broadcasts, with each key once. A cell above 27 kB goes alone.

**Regression.** The first fix bounded a step for each tile only. A tester sent 455 kB to a strip with 32 tiles on each node: the nodes replicated 29 MB each over links of 100 Mbit/s, and other tiles' writes timed out.
A step now also broadcasts at most 3 MiB divided by the most tiles of the strip that one node owns, but at least 27 kB. A second test spread the request over seven strips, so all strips of a step now share that bound, beyond one datagram each. It is fixed, so slower links or several such requests at once can still delay other writes.

**Three further causes.** The original request then took 0.58 to 0.76 s on one host, against its script's limit of 0.5 s. The nodes' counters and a simulation of 256 tiles showed why, and found two more ways off the tree.

| Cause | Fix | Before | After |
|---|---|---|---|
| A node sent all deliveries at once, with the timeout of a small message. They timed out in its own queue, were sent up to three times, and healthy relays were bypassed. | Broadcasts from 8 KiB that are in flight add up to 250 ms to each timeout. | 274 ms (172 to 325) | 173 ms (153 to 182) |
| A request of 3,000 keys spent the gossip budget of a node with a few tiles, which left the rest to the overlaps. | While large broadcasts are leaving, a delivery waits for the budget. | 2.6 s | 89 ms |
| One text of 60 kB exceeded the bound for 64 tiles on a node. | A step's first cell may exceed that bound by half. | 2.5 s | under 250 ms |

The first row is the script's median and range on a 32-core AMD EPYC: five runs before, on the idle host, and three after, on a busy one. The others are simulated. For 350 keys, 94a9312 and the first fix sent the same bytes and used the same CPU time within the noise, so that fix had not slowed small requests.

**Not fixed.** Every tile commits a broadcast at once, and nothing acknowledges that commit. The overlaps therefore still carry what exceeds the bound or 512 KiB in one step, what waits over 1.5 s for the budget,
a cell above 132 KiB, and large purges. `large_request_bypasses_shortcuts.py --double` in `test/knownbugs` shows it.

**Failed attempt.** Broadcasting the excess in further steps, one a second, took 1,400 keys from 2.6 s to 1.0 s. But 455 kB with 32 tiles on each node, on links of 96 Mbit/s, again failed 21 writes to other tiles.
Further steps need to be paced by the receivers' commits.

**Second regression.** That fix first also limited a node's large broadcasts in flight to one window. An independent model-run test of the change showed that large writes on one strip then delayed
a write on another from 0.2 s to 1.6 s, at a round trip of 100 ms. The window is deleted (`TestLargeBroadcastsDoNotWaitForEachOther`).

**Cost.** A large request uses the gossip budget, and the disks of all tiles, within a shorter time. While large broadcasts are in flight, each attempt on a dead relay takes up to about 250 ms longer.

**Tests.** `TestQueuedBroadcastsAreNotRetransmitted`, `TestLargeRequestUsesTheShortcuts`, `TestLargeBatchIsSplitIntoBroadcasts`, `TestBroadcastBytesAreBoundedForEachNode`, `TestBroadcastBytesAreBoundedOverAllStrips`. `TestRepeatedWritesOfLargeCellAllocateAboutOneBroadcast` keeps its limit on allocation, and now expects one broadcast instead of none.
