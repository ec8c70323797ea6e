# Placing nodes by their load

## Problem

With four tiles on each of 50 one-core machines, the median machine was half idle and three had under 15% of idle time. Those held
the overlaps of 300 writes/s and more, and one held both tiles of the busiest. The p99 write-to-agreed was 143 and 204 ms in two runs.

## Where a machine's core goes

`perf record -a` on a machine that was half busy, with 2,200 datagrams and 440 fsyncs a second:

| | share of the busy time | for each operation |
|---|---|---|
| the four nodes, system calls included | 46% | about 65 µs for each packet |
| the network tunnel | 30% | about 50 µs for each packet |
| the kernel's disk workers | 22% | about 250 µs for each fsync |

The counts of packets include an estimate of the client's TCP segments. No function of the node had more than 1% of the core.

## What was tried

One run each, with the whole busiest overlap, unless a row says otherwise.

| change | p99 write-to-agreed, ms | verdict |
|---|---|---|
| none | 143, 204 | |
| the client leaves at least 12 ms between two batches | 164 | no gain: a full machine's round trip is already longer |
| the client leaves at least 20 ms between two reads of an overlap | 261 | no gain |
| both | 334 | no gain |
| **nodes moved by measured CPU, 32 moves** | 55, 80 | kept |
| the same, with both client delays | 91 | no gain |
| **measured and moved again, 19 more moves** | 48, with a floor of 36 | kept |

On that layout at 6,000 writes/s, where the p99 was 39 to 48 ms, two runs each:

| change | p99, ms | meaning |
|---|---|---|
| no tile reads | 40, 38 | not the tail |
| `GOGC=800` | 43, 39 | not the tail |
| no writes to strips of three or more tiles | 31, 31 | they are 4% of the writes and 17% of the packets |

The busiest node collects garbage every 2 s, for 10 to 35 ms, which looked like exactly the slowest 1%. With headroom for 10 s
between collections the p99 was 39 and 43 ms, against 29 and 40 in alternating runs, and that node held twice the memory. It was not kept.

`O_DIRECT` was tried in a throwaway program on five machines. It saved 0 to 32% of a durable write's CPU, 7% at the median, which would be
under 2% of a machine. It was not built.

## What replaced it

These runs led to an offline planner, `sheaf topology balance` (last in commit dc5f4d6), which moved whole nodes in a new generation and assumed
equal machines. The controller now moves tiles in the running cluster; see [controller.md](controller.md).

## A mistake

Three runs reported 18,000 lost writes each. The script rounded its start time on each machine, 30 of the 50 rounded the other way, and
they were wiped for the next run in the middle of the current one. Their logs showed the two start times, 10 s apart. The check was right.
