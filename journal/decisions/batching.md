# Batching on one-core machines

## Problem

The first rehearsal of the reference layout (200 tiles on 50 one-core VMs, MTU 1500, 5,500 writes/s plus
5,000/s on the busiest overlap) gave right answers and a p99 write-to-agreed of 320 to 500 ms, against a
target of 30 ms. The median machine was half idle. About ten were saturated.

Parts of the load, run alone, showed where the CPU goes (one 7 s run each):

| Load | Busiest machine's CPU | p50 | p99 |
|---|---|---|---|
| 30 writes/s and the watchers' heartbeats | 20% | 13 ms | 33 ms, with connections still opening |
| the busiest overlap alone | 83% | 12 ms | 61 ms |
| 5,500 writes/s, no reads | 93% | 13 ms | 129 ms |
| the same without strips of three or more tiles | 87% | 12 ms | 91 ms |

A machine that sends and receives 2,100 to 3,500 datagrams a second is full, so a datagram with its
share of client traffic and fsyncs costs about 300 µs. The profile is flat. Sheafstore's processes have
35 to 45% of such a core, and the network tunnel, the kernel's disk and network workers and the
hypervisor have the rest. Steal time is about 1% below 70% use and 10 to 25% above it, so the host
seems to throttle a VM before the guest sees it as full, and the tail follows from that.

## What was tried

p99 write-to-agreed in ms for the whole rehearsal load, in the order of the changes. Runs are 7 to 15 s
and vary by a third, so only large differences mean anything.

| Change | p99 | Verdict |
|---|---|---|
| none | 504, 319 | |
| the client holds writes while earlier ones are unanswered, and shares reads | 328 | no gain while other costs saturated the machines |
| fewer wake-ups in the daemon (wake-ups.md) | 146 | the largest gain |
| `SCHED_BATCH` for the nodes | 145 | not adopted |
| S2 compression of large messages, snapshots from 1 MiB instead of 256 KiB | 125, 130 | kept: with the busiest overlap alone, commit packets per write fell from 0.83 to 0.59 and the p99 from 44 to 31 |
| at least 1, 2 or 4 ms between iterations of a busy event loop | 168, 117, 118 | rejected: the p50 rose from 18 to 25, 26 and 39 ms, and CPU by 22 to 38% |
| one append in flight instead of two | 157 | rejected |

The 2 ms run also had `SCHED_BATCH`. The client's hold was then measured by itself, alternating:

| Longest hold | p50 | p99 |
|---|---|---|
| none | 17, 20, 27 | 120, 113, 137 |
| 8 ms | 13 | 88 |
| 50 ms | 15, 14 | 98, 95 |

Three further runs of this series were lost to the fault below. The hold gains about a fifth, and 50 ms
looked no better than 8, so 8 ms was kept at first.

That was wrong near saturation. One later run in three had a p50 of 183 ms on the busiest overlap: once the round
trip exceeds the limit, the client keeps sending 125 batches a second however far the node is behind. With that
overlap at 7,500 writes/s, alternating:

| Longest hold of writes, reads | p99 | Overlap reads agreed |
|---|---|---|
| 8 ms, 8 ms | 157, 1,147, 438 | 99.79, 99.60, 99.63% |
| 100 ms, 50 ms (chosen) | 183, 150, 206 | 99.77, 99.94, 99.98% |

Answers come in order anyway, so the longer limit costs a write at most one more round trip.

## Wrong guesses

- *The busiest tile's packet rate is the problem.* It was one of ten saturated machines. The others
  carry overlaps of 100 to 600 writes/s, too slow for a batch to form within a round trip.
- *A delay in the event loop batches everything at once.* It cut packets per write by 3 to 10%, because
  the packets go to different peers, and each sleep is one more wake-up.
- *The busiest tile's packets are requests.* Most were log bytes: 115 bytes a write, to two backups, plus
  half again for snapshots.

## A fault that the measurements found

Between runs every machine was wiped and bootstrapped, not quite at the same moment. Some runs then did not
converge within 30 s. A new node had taken incarnation 1 again while a neighbour still knew the old one by that
number, and the neighbour dropped its messages as duplicates. Losing all three copies of a log is outside
the fault model, but `--bootstrap` exists for it. Each datagram now carries a random number for the
sender's start, and a neighbour that sees it change within an incarnation makes the node recover again.
