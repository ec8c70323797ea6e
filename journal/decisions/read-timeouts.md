# Fewer unsettled reads within the same timeout

## Problem

On busy one-core machines, 0.4 to 2.5% of the overlap reads were unsettled. Nine in ten reads have both tiles on one node, and need nothing but one reply of a backup.

A read waits for the confirmation of its own tile beyond its timeout, since it may not answer without. Its round timed out meanwhile. The reply that ended the wait also
confirmed the other tile, and the read still came back unsettled. A node that had been stalled likewise ran its timers before the rounds that the waiting replies allowed.

## When the timeout takes effect

The round continues until the read's own confirmation has ended, and a timeout takes effect after the rounds of the same flush. No answer comes later than before, and no message is added.

It is safe because P3 needs only that both views and both confirmations follow the start of the read. A read with `allowStale` or a `session` does without its confirmation at the timeout, as before.
Watches, whose events have a bounded age, are not concerned.

The reads do not get faster. A slow one that had all the evidence now says so.

The simulated regional city had 480 tiles on 12 nodes and cycles of 5 ms. Each node stalled for 18 ms after every 60, in the mean.

| Unsettled reads | Within a node, of 8,580 | Between nodes, of 1,632 |
|---|---|---|
| Before | 32 | 27 |
| After | 1 | 27 |

**Wrong guess:** that this covers most reads. The Go client adds a session to each read of a tile that it has written, and such a read ends at its timeout with `OWNER_UNCONFIRMED`. It gains only from the order within a flush.

## The other backup's answers (not kept)

An owner listens only to its primary, until its own confirmation is late and it asks the other backup. With 80 tiles on a node, another tile has usually asked by then, and
that answer confirms all tiles of the pair. In a trial, `Owner.Confirm` also added the owner to `confirming` of each other backup that is not silent.
It asks no more often, and the rule for a valid answer is the same.

| 960 tiles on 12 nodes, stalls of 22 ms after every 60, reads with a session; two seeds | Unsettled, of about 30,000 | p90 within a node, ms |
|---|---|---|
| Before | 137, 215 | 68, 66 |
| With it | 100, 150 | 64, 61 |

With it, the seed of `TestSlowFailoverOnBusyCoresIsNotFollowedByAPacedRepair` exceeded that test's limit of 2.5 s, by 20 to 95 ms. Over 24 seeds the mean was 2.22 s with it and 2.23 s without,
and 2 and 1 seeds exceeded the limit. So the limit is near the system's spread, and the synchronization after a failover must get faster first. In a trace, two new owners on one node took
three commits in sequence after their confirmation, since each sent its recent cells of wide strips only after it had committed the other's. Letting both send them at once did not help: 2.24 s either way, over 16 seeds.

## What remains

A read between two nodes takes four hops in sequence: to the neighbour, to its backup and back, and the reply. In each of 16 sampled failures, stalls of those machines filled most of the timeout.
In a run on 54 real machines, 370 of 1.17 million reads were unsettled. 358 of them were between two nodes, and 291 at two machines.
On 54 slower ones, some of which lost a third to a half of their time, 0.48% were unsettled: 0.27% between nodes, and 0.09% because the reader's own backups took over 100 ms.
The rest were timeouts of overlaps that the topology file puts on one node. Failovers had probably parted their tiles.

| Option | Why it was not built |
|---|---|
| The reader asks the neighbour's backup itself, beside the round | It would have saved about half of those 16. It needs a new rule of confirmation, more partners and about 100 more packets a second at each node. |
| The timeout omits the time for which the reader's own node was stalled | That is a longer timeout. |
| The neighbour's lease replaces its confirmation | Reads would then depend on clocks, against the fault model. |
