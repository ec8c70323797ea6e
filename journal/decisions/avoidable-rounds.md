# The rounds that a push still caused

## Problem

On 54 busy one-core machines the p99 was 74 ms to the acknowledgement and 83 ms to the agreed event. Which part of the gap can the protocol avoid?

| Write | Share | The least that the promises need after its commit | Simulated p50, p90 on idle cores, ms |
|---|---|---|---|
| A border within a node | 86 to 89% | nothing | 0, 0 |
| A border between nodes of a site | 3 to 7% | one hop | 0.2, 0.4 |
| A border between sites | 1 to 4% | one hop; two at the watcher's own tile; on a busy one, up to a round trip more | 10, 23 |
| A junction | 4% | a hop, the receivers' commit, and a hop | 9, 18 |

A count of the pushes that reached a watcher on another node showed that 12% led to no event, and with stalls 19%. Each then cost a round of two more hops.

| Why, of about 13,000 pushes | Idle | Long stalls |
|---|---|---|
| Its view preceded a heartbeat | 448 | 591 |
| It preceded the event of the previous push, or the participant had no number for a second view | 894 | 763 |
| It was older than half of the timeout | 36 | 806 |
| It was older than the timeout | 9 | 155 |
| It crossed a view of the coordinator | 241 | 102 |

## Changes, each on top of those above it

The runs are simulated, with a variant of `BenchmarkRegionalLatency` that times only the watcher which `sheaf bench` times. *Short stalls* has cycles of 4 ms, and each node pauses for 12 ms after
every 100, in the mean. *Long stalls* has 5, 22 and 60 ms. The stalls are the same in every run of a seed. The cities have 720 tiles on 24 nodes, so more borders cross nodes than in the national layout.

| Seed 1, all writes, ms | Idle p99 | Short stalls p99 | Long stalls p99, p99.9 |
|---|---|---|---|
| Before | 39.8 | 76.8 | 151, 236 |
| An unsettled event with new cells begins a round at once, and not at the next heartbeat | 39.8 | 76.8 | 151, 223 |
| A changed view may be 0.8 timeouts old, and not 0.5 | 39.7 | 75.3 | 147, 210 |

| Seed 2, quiet borders between sites, p90 in ms | Idle | Short stalls | Long stalls |
|---|---|---|---|
| With those two | 37.6 | 59.0 | 112 |
| A push asks for its acknowledgement at once if another write is pending | 36.8 | 58.7 | 111 |
| A second push waits for an acknowledgement that is about to arrive | 35.9 | 58.3 | 112 |
| A renewal counts a pending write as a change | 31.1 | 56.1 | 108 |

With 960 tiles on 12 nodes and seed 3, all five took the p99 of all writes from 35.3, 71.3 and 137 ms to 35.1, 70.6 and 132. The packets stayed within 1.5%.

None changes what makes a view agreed. They only move a message, add a round, or use more of the age that a watch allows, which the server checks again when it sends the event.
An event that expires there arrives as unsettled and is repeated at once. The simulator has no such queue, so that cost is not in the figures.

**The age of 0.8 timeouts was therefore removed again.** On 54 real machines, builds with it had 0.18 and 0.38% of their events unsettled, against 0.08% for 5b7b50f2, and a starved local node 37% against 14 to 24%.
Those builds had other changes too, so the cause is not isolated, but a simulated 2% of the p99 is not worth a healthy border that shows as unsettled.

## What failed

| Attempt | Result |
|---|---|
| A writer also delivers a broadcast directly to the tiles on its own node whose relay is on another | No change in any percentile. Removed. |
| Tiles on the writer's node show a junction's cell without their commit. This is unsafe, and only bounds the gain. | p99 of 33.2, 68.9 and 130 ms, against 35.1, 70.6 and 132 |

**Wrong guess:** that the second commit within a node was the large part of the gap. It is 2 to 5% of the p99, and halves only the junctions' median.

A safe form would log the cell at the receivers during the writer's commit. A receiver's next owner must then ask the writer's tile whether the write took effect. Even if both
have the same replicas, that is a new exception to P8, a new record and a new recovery. It was not built.

## What remains

- **Junctions.** Those in the site whose nearest backup is 15 ms away are 1.3% of all writes, and take two commits of 16 ms. The p99 on idle cores therefore cannot fall below about 32 ms, beside a floor of 23.4.
- **Busy borders between sites.** A watch gets at most one event in each round trip; see [agreement-latency.md](agreement-latency.md).
- **Stalls.** With them, the acknowledgement's own p99 is 64 of the 71 ms, and 120 of the 132.
- **A machine whose queues exceed the timeout.** A busy border to it gets no agreed event until they shrink. Only a move of its tiles helps.
