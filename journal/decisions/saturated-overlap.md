# One overlap at saturation

## Problem

In `peerbench`, batched writes had fallen from 2.7 times Valkey's at 6f7d712 to 2.2, and the watcher was over a second behind. Its p99 at 60,000 writes/s had risen from 0.65 of Valkey's to 0.92.
The targets are 3 and 0.6. [The final figures](../measurements/performance-peers.md#against-0971154d) miss both. The watcher keeps up in most runs.

Unless a figure says otherwise, it is from an otherwise idle VM with 32 AMD EPYC cores. Each table is one VM. A window with a log rewrite or a collection is up to a quarter slower than one
without, so single runs resolve no gain below a tenth. The shares of the event loop come from `perf record -g` at 2 kHz.

## Why the watcher lagged

1. **Steps of 16 KiB** logged about 4 MB/s of a neighbour's cells. A busier overlap stayed at [the bound](bounded-unlogged-cells.md), and each of its messages committed first.
2. **Each large message** first spent a commit on measuring the latency, and entered all of its cells into a map. The map took 14% of the neighbour's loop, on a busy host.
3. **A backlog above one round,** 4 MB, fell to the gossip budget. That permits about 140,000 cells a second, and the writes change twice as many, so the overlap stayed there while the load lasted.

The bound is unchanged. A step now also takes the cells beyond half of it, as far as the maintenance window permits, and those count against the bound until their commit. A measurement of the latency lasts
for a second, and the map is built only if a write or a purge asks for it. A healthy overlap with readers sends a large backlog in parts within the agreement budget, if that exceeds the gossip budget.
A node with one core has equal budgets, and is not affected.

| Build | Thousand writes/s | Watcher's p99, ms |
|---|---|---|
| 5b7b50f2 | 378 | 2,221 |
| 1 and 2 | 369, 363, 318 | 170, 376, 2,983 |
| The same with [prefetching](cache-misses.md), on a second VM | 416, 388 | 1,620, 106 |
| 3 too, and the changes below, 17 runs on four VMs | 332 to 565 | 91 to 561, and once 1,105 |

In the simulator, a stream of requests of 30 kB had 198 of 200 requests wait for the neighbour's commit before 1, and none after it. Without 3, an overlap whose writes take half of the agreement budget is not agreed again after one burst.

| Option | Why not |
|---|---|
| Several parts in flight | Not built. Parts of 256 KiB keep up with the owner, and leave the neighbour's loop 55% busy. |
| Slow the writer down while its backlog is large | Not built. A neighbour's slow disk would then refuse a healthy tile's writes. A round carries each key once, so longer rounds carry less for each write, and the watcher's median settles at about 60 ms. |
| A reply timeout that grows with the message | Removed. The guess was that the sender repeats a round while its receiver logs it. In the simulator, a coordinator sent 1 and 3 MB once either way. A participant sent 1.57 MB for 1 either way, because it answers the reader's repeated round. |

## The owner's event loop

The loop is 90% busy, so its time for each write is the limit. Three times Valkey's 208,000 writes/s leave 1.45 µs. It took 2.4 µs, and now takes 1.6 in the fastest windows and about 2.3 in those with a log rewrite.

| Change | Thousand writes/s, two runs each | ns of the loop for each write, before and after |
|---|---|---|
| Before, with prefetching | 416, 388 | |
| The request's digest is computed by its connection | | 80, 0 |
| Shorter paths for a register with one value | | 610, 400 |
| Prefetching for large acknowledgements and lists of changes | | 155, 90 |
| Those three | 469, 492 | |
| Each page of a large append is compressed once, on another core | 476, 498 | 255, 165 |

The two profiles are from different VMs, and the first has no prefetching, so they overstate the second and third gains.
On another VM, four runs with the compressed pages had a mean of 491,000 writes/s, and four without 404,000. That exceeds what the profile explains.
A page is compressed without the text of earlier pages, so large values that resemble each other shrink less than before. It applies from eight cores and appends of 48 KiB on.

| What remains, with a log rewrite in part of the window | % of the loop |
|---|---|
| Waiting for memory: the request, the key's slot, the cell and its register, at the acceptance, the commit, the round and its acknowledgement | 22 |
| Joining, digests, history and backlog | 13 |
| Building the delta and the result | 11 |
| Compressing the record | 9 |
| Sending appends | 7 |
| The log rewrite's records | 7 |
| Encrypting and `sendmmsg` | 6 |
| Encoding and compressing rounds | 5 |
| Many smaller parts | 20 |

A write touches about nine cold pages, at 50 ns each, which alone would limit one thread to 2 million writes/s. No further change that was found is worth more than a few percent.
The target probably needs a second thread for one tile, which would own the backlog and the rounds, or the compression and the socket.

| Tried | Result |
|---|---|
| Prefetching a fixed distance ahead, instead of in bursts of 64 | 23% of the loop in prefetch instructions, against 21%, on a busy host. They seem to wait for the page walk, so the work between them hides little. |
| Passing the prefetched cell to the write, which saves a second lookup | The lookup's 4.6% moved to the prefetching and to the first read of the register. |
| Leaving large appends uncompressed | Not built. They shrink to 47%, so a link of 1 Gbit/s would become the limit. |

## The latency at 60,000 writes/s

A throwaway build timed each record from its append to its commit. The figures are µs: the means of the 40th to 60th percentile, and of the 98th to 99.8th, of one run each.

| Stage | 6f7d712, median | Tail | With the changes above, median | Tail |
|---|---|---|---|---|
| Until the append leaves | 93 | 325 | 130 | 454 |
| Until the backup's loop has it | 135 | 209 | 210 | 480 |
| Until its disk write begins | 231 | 438 | 284 | 536 |
| That write | 398 | 625 | 411 | 630 |
| Until the acknowledgement leaves | 43 | 56 | 75 | 88 |
| Until the owner's loop has it | 148 | 285 | 177 | 496 |
| The rest of the owner's own write | 164 | 712 | 178 | 734 |
| **All** | 1,215 | 2,653 | 1,468 | 3,422 |
| The first backup's loop is busy | 20% | | 40% | |
| Commits by the other backup | 13% | 9% | 52% | 42% |

The client and the connection add about 1 ms, and the agreed event 0.45 ms. The client of 6f7d712 was no faster against the present node. Four commits in between had median acknowledgements of 1.9, 2.1, 2.2 and 2.4 ms, in the order in which they ran.

The first backup was twice as busy because it keeps [the standby](large-tile-standby.md) of both tiles, which 6f7d712 did not have. A step of loading takes half a millisecond, and ran whenever its timer fired.
With several cores, a step now begins with each disk write, for which the next appends wait anyway, and the rate of loading is the same.
The table has the watcher's p99 in ms, with 32 workers, in the third to fifth run of 1.5 s on one cluster. The first two runs are slower in all variants but the first, at 4.7 to 7.5 ms: they begin seconds after the preload, while its checkpoints are written.

| Variant | Runs |
|---|---|
| 6f7d712 | 6.4, 3.3, 3.9 |
| Steps by the timer | 5.6, 4.1, 4.2 |
| No standby | 3.8, 3.9, 3.7 |
| Steps during disk writes | 4.0, 3.7, 3.9; and 7.1, 10.0, 4.4 as the first cluster of the VM, with stalls of 8 to 10 ms |

Steps of an eighth of the size, by a timer that fires eight times as often, did not lower the p99 and cost 3 µs of CPU for each write.

What remains is the chain itself: two waits for a disk that three nodes share, and seven hand-offs between threads ([write-stages.md](write-stages.md)). A second disk write in flight could remove most of
the third and the last stage, about 0.4 ms of the median and 1 ms of the tail. It needs a log whose later block may be durable before an earlier one, and was not built.
