# A load above the capacity

## Problem

The target is that twice the peak causes only refusals, and that the healthy p99 returns within 5 s. On one host with a fast core for each node, twice the peak fits, and so do twelve times. Real one-core machines are nearly full at the peak.
To imitate them, a real-time process took 75 or 80% of each node's core, in bursts of about 2 ms. The peak then needs about 80 or 100% of what is left.

Four times the peak then collapsed the cluster, and it stayed down after the surge: 86 writes/s were acknowledged during it, none afterwards, and 250,000 ended with an unknown outcome. K225 was the same state, entered through the loss of nodes.

## The feedback loops

| Loop | Evidence | Change |
|---|---|---|
| A request waited in the event loop's queue beyond its deadline, was answered as unknown, ran anyway, and was retried | The limits admit 8,192 reads and 8 MiB of writes, which is many seconds on a slow core | A request that has waited 800 ms is refused |
| Write streams have flow control and reads have none, so reads took the queue, and then timed out | Starting writes had 2.7% of the CPU, and under 6% of the reads were agreed | While the queue's delay is 50 ms or more, it holds 16 reads, and 64 KiB of each stream |
| A refused read was repeated at once without its session, and then every 200 ms | From the code | Both clients give a node 200 retried reads a second |
| A late owner raised a doubt for each tile, whose probes and moves went through gateways to the same owner | HTTP/2 and forwarding had 15% of the CPU | The Go client's tiles share one probe in 2.5 s while the owner and a backup are in reach |
| Backlogs grew the heap to 200 MB, where the collector's interval falls from 60 s to 3 s. That interval assumed a whole core | Iterations of 2 to 5 s, each with a collection | The interval is divided by the share of the core that the process can get |
| A late node lost its tiles to others that were as late, which first loaded their logs on suspicion | 25 to 34 failovers | [Lag notices](needless-failovers.md#lag-notices) |
| Connection goroutines kept the loop from running | Status calls failed after 1 s | [The gate](reconnection.md) |

The changes were measured in two groups and not one by one, because each loop alone sustains the collapse. The first group was the refusal, the gate and the lag notices.

## Results

Six nodes in three sites, and four times the peak unless stated. Each cell is one run on a shared host.

| Core taken, surge | Build | Refused, unknown | Failovers | After the surge |
|---|---|---|---|---|
| 75%, 6 s | first group | 14,645, 2,664 | 25 | p50 still seconds after 7 s |
| | all | 0, 0 | 0 | p99 as before after 4 s |
| 80%, 10 s | none | 111,845, 249,684 | not counted: no status call succeeded | no write acknowledged |
| | first group | 252,428, 79,039 | 34 | no write acknowledged |
| | all | 19,269, 0 | 0 | no failed write after 1 s; the backlog took over 9 s |
| 78%, 10 s at twice the peak | all | 0, 0 | 0 | p99 of 348 ms from 5 s on, against 222 ms before the surge |

At 80% the peak alone fills the core, and only larger batches let the backlog drain.

K225 was repeated with 60% of each core taken, a repair delay of 6 s, a site killed for 20 s and a further machine for 4 s. Before, 59,220 writes failed, the last 12 s after the site's restart. After, 6,360 failed,
all of them sent before that restart. Some tiles had lost two of their replicas, so not all failures can be avoided.

## Wrong guess

The first backpressure counted all pending bytes of a stream, including those that wait for their commit. At a commit latency of 500 ms that allowed a connection 320 requests a second, and left the rest of the core to the reads.

## A defect of the first version

On 24 real machines, 1,870 writes/s still failed 48 s after a killed site had returned. The first guess was a client queue that stood at its timeout. The failing tiles were instead those of the only three nodes
whose event loop had stalled for more than 1.9 s, and they failed again on returning to those nodes. Writes that expired in the queue were answered but still counted as queued. Their connection stayed full with no answer left to
resume it, and its watch events kept the client from replacing it. A stream now waits only while it has 64 KiB of unanswered writes (`TestConnectionWritesAgainAfterItsQueuedWritesExpired`).

## Not changed

- The clients retry a refusal for `RetryTimeout`, so a backlog can be 10 s old and must drain before latency returns. Giving up sooner would bound that, and would fail writes during a site's failover that now succeed. An application that prefers fresh writes sets a shorter timeout.
- While the overload lasts, some overlaps stay unsettled for its whole duration.
- K92 is not of this kind. Its refusals are for a strip whose neighbour has not been heard yet, on links and not cores that are full.
