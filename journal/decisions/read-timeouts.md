# When a read's timeout takes effect

## Problem

On busy one-core machines, 0.4 to 2.5% of the overlap reads were unsettled. Nine in ten reads have both tiles on one node, and need nothing but one reply of a backup.

A read waits for the confirmation of its own tile beyond its timeout, since it may not answer without. Its round timed out meanwhile. The reply that ended the wait also
confirmed the other tile, and the read still came back unsettled. A node that had been stalled likewise ran its timers before the rounds that the waiting replies allowed.

## Change

The round continues until the read's own confirmation has ended, and a timeout takes effect after the rounds of the same flush. No answer comes later than before, and no message is added.

It is safe because P3 needs only that both views and both confirmations follow the start of the read. A read with `allowStale` or a `session` does without its confirmation at the timeout, as before.
Watches, whose events have a bounded age, are not concerned.

The reads do not get faster. A slow one that had all the evidence now says so.

## Gain

The simulated regional city had 480 tiles on 12 nodes and cycles of 5 ms. Each node stalled for 18 ms after every 60, in the mean.

| Unsettled reads | Within a node, of 8,580 | Between nodes, of 1,632 |
|---|---|---|
| Before | 32 | 27 |
| After | 1 | 27 |

## What remains

A read between two nodes takes four hops in sequence: to the neighbour, to its backup and back, and the reply. In each of 16 sampled failures, stalls of those machines filled most of the timeout.
In a run on 54 real machines, 370 of 1.17 million reads were unsettled. 358 of them were between two nodes, and 291 at two machines.

| Option | Why it was not built |
|---|---|
| The reader asks the neighbour's backup itself, beside the round | It would have saved about half of those 16. It needs a new rule of confirmation, more partners and about 100 more packets a second at each node. |
| The timeout omits the time for which the reader's own node was stalled | That is a longer timeout. |
| The neighbour's lease replaces its confirmation | Reads would then depend on clocks, against the fault model. |
