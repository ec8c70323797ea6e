# The stages of a write on a large machine

## Problem and method

On 32 cores, the packed city had a p99 write-to-agreed of 11.5 ms against a target of 7, and peerbench's p99 acknowledgement was 0.65 of Valkey's against 0.5. No profile said where the time went.

A throwaway build recorded 13 times for every fourth write, in the client, the owner and the backup that acknowledged first. Each column is the mean of a band of writes, ordered by their latency
from the client's queue to the acknowledgement: the 40th to 60th percentile, and the 98th to 99.8th. The figures are microseconds, from one run each at commit 7963f2f on an idle VM with 32 AMD EPYC cores.

| Stage | Packed, median | Packed, tail | peerbench, median | peerbench, tail |
|---|---|---|---|---|
| The client's batch delay and queue | 80 | 627 | 11 | 17 |
| TLS, TCP and decoding | 130 | 247 | 104 | 169 |
| Waiting for the event loop | 110 | 293 | 71 | 114 |
| Until the append leaves, mostly waiting for an earlier batch | 483 | **1,644** | 200 | 460 |
| Until the backup's loop has it | 169 | 510 | 116 | 158 |
| Until the backup starts its disk write | 422 | 852 | 142 | 322 |
| That write and its fsync | **686** | 799 | **375** | **617** |
| Until the backup's loop has the completion | 79 | 248 | 34 | 38 |
| Until the owner's loop has the acknowledgement | 225 | 630 | 99 | 123 |
| What remains of the owner's fsync, and the commit | 43 | 54 | 57 | 97 |
| Waiting for the connection's sender | 130 | 149 | 90 | 134 |
| TLS, TCP and the client's receiver | 149 | 764 | 134 | 198 |

- The backup's disk takes 40% of the median. Twelve nodes share one disk, whose median append is 551 µs, against 318 with three.
- Seven hand-offs between threads take a third, at 80 to 225 µs each.
- The tail has no single cause. In that run, write-to-agreed had a p50 of 3.18 ms and a p99 of 9.86, and the acknowledgement 2.91 and 7.81. The push and the watch were not split further.
  The 4% of writes to strips of three to eight tiles had 5.3 and 11.8 ms.
- Neither the wide strips nor the tile reads decide the p99. Without them it was 10.5 and 9.4 ms, in one run each, against 10.2.

## Each change alone

The host's other tenants moved the p99 between 10 and 100 ms within minutes, which spoiled a series of separate runs. The build therefore switched its variant every 200 ms, in all processes at once and in a
shuffled order. The table has three runs of 42 s. A few stalls decide the p99 of a variant's 6 s, so it gives the median of the intervals' p99, which is lower than the p99 of a run.
The CPU time is divided by the timed writes only, and so is 5% above the usual figure.

| Variant | p50, ms | Median interval's p99, ms | CPU per write, µs | Verdict |
|---|---|---|---|---|
| None | 3.48, 4.05, 3.61 | 8.5, 9.5, 8.7 | 262, 258, 263 | |
| A: six batches of appends in flight instead of two | 3.04, 3.47, 3.20 | 7.3, 8.5, 7.6 | 265, 263, 267 | A gain here, and none [on one core](dense-tail.md). The wait falls to 108 µs, and to 576 in the tail. |
| The loop wakes each connection once for an iteration | 3.40, 3.89, 3.60 | 8.2, 9.4, 8.2 | 251, 252, 250 | Kept |
| B: the client delays batches from a round trip of 10 ms instead of 4 | 3.42, 3.97, 3.63 | 8.7, 9.1, 8.4 | 265, 260, 262 | Not kept |
| C: appends leave before the iteration's agreement work | 3.26, 3.79, 3.52 | 7.5, 9.3, 8.4 | 264, 262, 264 | Not kept: 0.2 ms for a second order of flushing, which the simulator would have to cover |
| A and B | 3.04, 3.47, 3.24 | 7.5, 8.0, 7.9 | 266, 264, 267 | |
| A, B and C | 2.89, 3.39, 3.12 | 6.5, 8.6, 7.5 | 268, 268, 266 | |

The single wake-up also raised peerbench's saturation with single writes, from 213, 238, 220 and 220 thousand a second to 240, 258, 239 and 223.

These were tried once each, and not kept:

| Guess | Result |
|---|---|
| The loop polls for 200 µs before it sleeps | peerbench's p50 rose from 1.77 to 2.26 ms. |
| The loop sleeps in `ppoll` and keeps its thread | It rose from 1.7 to 2.1 ms. The disk writer started after 149 µs instead of 35, probably because another thread must steal it from the loop's processor. |
| At least 600 µs between iterations | On a busy host, 203 µs of CPU instead of 235, for a p50 of 6.9 ms instead of 5.0. |
| Direct I/O, a timer slack of 1 µs, or uncompressed responses | No change. |

## Three earlier optimisations

| Removed | With | Without | Verdict |
|---|---|---|---|
| Huge pages: packed saturation, thousands of writes/s, alternating | 707, 724, 737 | 641, 664, 597 | Kept |
| Time slices: peerbench's single writes, thousands a second, switched within a run | 213, 238, 220, 220 | 228, 238, 216, 225 | |
| The same: overload, p50 write-to-agreed in seconds, median of eight pairs | 2.4 | 3.6 | Kept. Agreement otherwise waits behind new writes. |
| The request pool: overload, pairs of 16 with the higher goodput | 8 | 8 | |
| The same: peerbench's single writes, alternating | 238, 232, 222 | 190, 229, 237 | |
| The same: batches of 64 | 434, 556, 509 | 582, 537, 627 | |
| The same: packed p99, ms | 10.9, 9.3, 12.7 | 13.1, 13.2, 15.1 | Kept, on weak evidence |

The overload is six nodes on one core, offered 150,000 writes a second. Each pair ran side by side on a busy machine.
The pool gains no throughput and no CPU time. The p99 was higher without it in every pair, but so was the generator's own send delay, and in two pairs the wait for the host.

## The result

With A, the single wake-up and the pool, three ordinary runs gave:

| | Runs | Target |
|---|---|---|
| Packed p50, ms | 3.01, 2.98, 3.12 | |
| Packed p99, ms | 10.9, 9.3, 12.7 | 7: missed |
| Packed CPU per write, µs | 241, 242, 239 | 175: missed |
| peerbench's p99 acknowledgement at 60,000 writes/s with 128 workers, ms | 3.3, 3.0, 2.9 | Valkey did not run beside it. |
| Its watcher's p99, ms | 4.0, 3.6, 3.4 | |

The packed p99 of a whole run is 2 to 5 ms above that of a typical interval. Across six runs it rose with the p99 of the generator's send delay, from 9.3 ms at 1.1 to 15.1 at 2.6.
Whether those stalls come from the generator's collector or from the host is not established.
