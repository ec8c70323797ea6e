# K298 and K300: a full tile learns too little for a purge, and any larger value

**Found by** an independent model-run test of data volumes.

**Symptom.** On full nodes, 90,000 of 130,000 keys were deleted and none was purged. After a failover there, 4 of 24 deletes were refused.
A neighbour's overwrites with 16 kB each took nodes with a limit of 150 MiB to 823 MiB.

**Cause.** At 85% of the limit, a tile dropped each message with a new key, and took every other. A purge and a new owner's first write both need matching
digests, and so the dropped keys. Only the purge could free their memory.

**Fix.** The tile compares bytes. It remembers its size when it ran out of memory, and drops a message that would make its values larger, with 1/64 of slack for overwrites.
A deleted key counts as freed at once, so the tile learns as much as was deleted, within the node's whole limit. After a change of either owner it may grow by a quarter
and 2 MiB, within 110% of the limit. The three scripts now give 88,000 of 88,000 purged, no refused delete, and 180 MiB.

**Rejected.** Using the last 15% whenever a purge is pending: trains are deleted all the time, so nodes would stay at 100%, and nothing would bound a small backup's log.
Learning only a message's deletes: a view with a part of a message could be agreed, which splits a request.

**Cost.** Each change of a cell updates two sums. A full node may exceed its limit by a tenth after a failover.

**Deletes behind new keys.** The first script still failed in about half of its runs, with three equal nodes and no fault. The full tiles had learned none of the deletes: the neighbour's backlog began with the new keys, so each message was dropped and chosen again.
After a timeout, a partial message now says whether a sample of the backlog is mostly deletes, from cluster version 7. The tile then learns within its node's whole limit. Six of six runs purged every key.
Sending the deletes first was rejected, because a wide strip's stage holds acknowledged new keys that join with every later message. Raising the allowance to 110% changed nothing.
With or without this fix, a node that recovered had a peak resident size of 172 to 189 MiB under a limit of 100.

**Deletes of keys that the tile lacks** were always learned, although each creates a cell. In a simulation they took a node to 12 times its limit. They now stop where a failover does, at 117% in that run.
In return, deleting all of those keys no longer ends the wait below by exceeding the limit, which had worked only on a machine with that memory to spare.

**Still open.** A deleted key keeps its cell until the purge, so the keys that a tile lacks must fit into the last 15% of the limit. Nothing slows a writer on a node with more room, so they need not.
A purge without the missing keys would need a watermark that digests do not prove, and slowing the
writer would let one full tile stop its neighbours. Forgetting a deleted cell before its purge gains nothing, because the digests match only once the neighbour has sent it again.

**Tests.** `internal/testing/sim/scenario/learning_limit_test.go`. `test/knownbugs` has the open part as K298.
