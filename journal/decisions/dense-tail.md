# The tail of the dense layout

## Problem and method

At commit e8af78c the whole city on 50 one-core machines had a write-to-agreed p50 of 30 ms and a p99 of 109 to 168, against a target of 50.

Separate runs of one binary differ by a quarter in the p99. A throwaway build therefore switched its settings every 3 to 5 s within one run of three or four minutes, with
balancing off unless a row says otherwise. It recorded each collection, each large file and each stall on every node, and matched them to a sample of the writes. Each row below is 10 to 35 s of
such a run. Compare rows only within a series, because the core changed between them. A p99 within 10% of another means nothing.

## Where the time went

| A write was under way on a node during | Share of writes | Share of the slowest 1% | p50, p90, p99 in ms |
|---|---|---|---|
| a garbage collection | 5% | 33% | 36, 78, 185 |
| a checkpoint | 3% | 24% | 38, 88, 154 |
| the zero-filling of a segment | 3% | 17% | 33, 74, 167 |
| another stall above 12 ms | 12% | 15% | 33, 60, 95 |
| none of these | 76% | 8% | 27, 43, 66 |

The median write spent 8 ms until the node admitted it, and 14 ms in its commit. Its latency is about 10 ms plus four intervals of the paced loop.

**The other stalls look like a CPU quota of the host.** On each machine, a third to two thirds of them end at one phase of a period of 100 ms. They last 15 to 50 ms, and become frequent
above 70% use. The machines differ twofold in speed, so with the same load their idle shares range from 16 to 50%. The slowest five hold about half of the tail.

## Series

| Series | Variant | p50, p90, p99 | Idle |
|---|---|---|---|
| 1 | e8af78c with small pages | 28, 49, 92 | 33% |
| | A: a fixed primary backup, lazy batches every 200 ms, retries after 40 ms | 27, 50, 98 | 34% |
| | A, and the loop keeps the processor while it sleeps | 26, 48, 100 | 34% |
| | A, and it waits for the disk before it sends | 26, 49, 89 | 33% |
| | all three at an interval of 9 ms | 38, 60, 97 | 47% |
| | the same with direct I/O and paced large files | 37, 58, 92 | 48% |
| 2 | compressed log records, paced files, and both changes of the loop at 4 ms | 22, 37, 63 | 38% |
| | without keeping the processor | 23, 38, 64 | 39% |
| | without waiting for the disk | 25, 39, 63 | 39% |
| | sending both before and after the disk write | 22, 37, 68 | 34% |
| | direct I/O | 22, 36, 61 | 39% |
| | datagrams of 1,472 bytes | 22, 37, 62 | 38% |
| | the client sends every 12 ms | 25, 38, 63 | 42% |
| | a fixed primary backup, lazy batches every 200 ms | 23, 39, 65 | 39% |
| | for diagnosis: no overlap reads | 21, 34, 60 | 40% |
| | no tile reads | 21, 34, 57 | 40% |
| | no strips of three or more tiles | 20, 32, 53 | 42% |
| 3 | rare collections, and the earlier interval of up to 14 ms | 21, 42, 93 | 32% |
| | a fixed 2 ms | 18, 40, 88 | 26% |
| | a fixed 3 ms | 20, 36, 63 | 33% |
| | a fixed 3 ms and a nice value of -15 | 20, 39, 81 | 32% |
| 4 | a fixed 3.5 ms | 23, 44, 78 | 33% |
| | every record to both backups | 21, 39, 74 | 33% |
| | five batches in flight instead of two | 22, 42, 74 | 32% |
| | pairs of nodes are each other's primary backup | 23, 42, 76 | 34% |
| | acknowledgements wait 30 ms, and timeouts 60 | 24, 44, 77 | 33% |
| 5 | seed 72, 0 to 6 ms between 50 and 67% busy | 22, 38, 63 | 37% |
| | B: the same with both backups and five batches | 20, 36, 62 | 36% |
| | B, up to 4 ms | 18, 35, 68 | 32% |
| | B, and the client sends six batches in a round trip instead of three | 20, 36, 64 | 35% |
| | B, and two | 21, 36, 60 | 37% |
| 6 | seed 73 with balancing, between 50 and 67% | 22, 37, 63 | 35% |
| | C: the client also delays its TCP acknowledgements | 22, 38, 66 | 35% |
| | C, between 60 and 75% | 20, 36, 63 | 31% |
| | C, **between 65 and 80% (chosen, without C)** | 19, 36, 60 | 28% |
| 7 | sparse on 20 machines, between 50 and 67% | 7, 13, 20 | 64% |
| | no pacing | 6, 10, 17 | 64% |
| | the same with six batches in flight, and with almost no hold in the client | 6, 10, 17 | 63% |

Pacing from 50% caught the busiest sparse machines, which are up to 62% busy, and so it now starts above that. The floor of series 7 was 6.1, 9.2 and 14.8 ms over all its variants.
What remains above it is mostly strips of three to eight tiles, whose writes commit twice and have a p50 of 11 ms.

These are ordinary runs of 15 s with balancing, at commit e117524 with the recording built in. The client delayed its acknowledgements for half of each run.

| Build | Seed | p50, p90, p99 | The busiest overlap's p99 | CPU per write, µs |
|---|---|---|---|---|
| small pages | 73 | 19, 32, 56 | 60 | 241 |
| small pages, profile-guided optimisation | 71 | 21, 35, 60 | 46 | 251 |
| huge pages | 71 | 21, 37, 99 | 106 | 245 |
| huge pages, profile-guided optimisation | 73 | 22, 41, 97 | 120 | 254 |

Commit 5b2ca16 has the chosen settings. It ran unmodified on 20 machines, with the same load for each. The floor's p99 rests on only 720 probes.

| Layout | Seed | p50, p99 | Floor | CPU per write, µs |
|---|---|---|---|---|
| dense | 71 | 18.9, 63.5 | | 253 |
| sparse | 72 | 5.8, 16.4 | 5.9, 13.3 | 978 |
| sparse | 73 | 6.6, 17.7 | 6.4, 14.5 | 996 |
| sparse, a node for each tile | 72 | 7.5, 43.3 | | 1,533 |

The targets for latency and CPU are all still missed. A sparse node runs eight iterations, two fsyncs and eight sends for each write, and nearly half of its CPU time is in the kernel.

## Kept

| Change | Gain by itself | Cost |
|---|---|---|
| Large files are written in steps of 128 KiB with pauses (`storage/bulk.go`) | In series 1, where direct I/O came with it, the p90 during a checkpoint fell from 85 to 58 ms, against 53 outside one. | A checkpoint takes 3 s instead of 0.3. |
| A collection about every 25 s instead of 9 | The share of writes that meet one fell from 6% to 2 or 3%. | The median node has 256 MB instead of 150. |
| Small pages on one core | a p99 of 56 and 60 ms instead of 99 and 97 while the heap grows; the earlier setting, huge pages above 48 MB, was not compared | about 3% more user time |
| The loop waits for the disk before it sends | 3 ms of the p50 and 2 of the p90 | up to 3 ms for each step on a slow disk |
| The loop keeps the processor while it sleeps | 1 ms of the p50 and the p90, and a quarter fewer voluntary context switches | |
| Direct I/O (`storage/direct_linux.go`) | A sparse node uses 12.4% of its core instead of 13.7%. The machine gains one point of idle time. | |

Submitting the direct write without a worker thread saved another 3% of a sparse node's CPU. It was not kept, because the submission can block on a frozen file system.
The fsyncs of large files now also use io_uring, which was not timed alone.

## Wrong guesses

- *Pace only the admission of requests, and let everything else run at once.* With a tick of 14 ms in the node or in the client, the loop ran 900 to 1,100 times a second
  instead of 300. The machines were 79 to 82% busy instead of 67%, and the p99 was 146 and 133 against 123. Commits were faster at the median and no faster at the p90.
- *Zero-filling does not stall commits* ([dense-edge.md](dense-edge.md)). It did, but removing it alone left the checkpoints and the collections to decide the p99.
- *The primary backup changes four times a second for each tile, which must waste packets.* It saves time instead, by avoiding a stalled machine.
- *The generator stalls.* Its collections and stalls met less than 1% of the tail.

## The runtime's tuning, one part at a time

The packed city at commit e117524, with one part removed. Each cell is one run of 7 s, or of 3 s at saturation. The host became busy during the runs with a dash, and the repeats were lost to that too.

| Removed | p99 at 60,000 writes/s, ms | Saturation, thousands of writes/s | Its p99, ms | Median node, MB | Verdict |
|---|---|---|---|---|---|
| nothing | 14.8 | 660 | 232 | 268 | |
| avoiding the disk's interrupt core | 41.7 | | | 262 | kept |
| huge pages | 18.0 | 639 | 240 | 236 | kept; this is within the noise, but agrees with three earlier pairs ([packed-tail.md](packed-tail.md)) |
| the collector's tuner | 12.2 | 708 | 227 | 312 | kept for one core; on a packed node its headroom was too small |
| (a collection every 5 s instead) | 12.4 | 758 | 204 | 438 | |
| time slices | - | 728 | 381 | | kept, for the p99 under overload |
| the pool of write requests | - | | | | kept; see below |

Six nodes on one core of that machine, offered 150,000 single writes a second without retries, acknowledged 86,600 a second. Without time slices they reached 90,700, and without the pool 93,200.
The pool thus gains no throughput. It saves 450 of 1,100 allocated bytes for each write, and collections still hold a seventh of the dense tail. That effect was not timed.

## Direct I/O only on one core

Direct appends harm an overloaded host that runs many nodes. Five runs of `sheaf verify --faults loss,partition,isolate`, with one seed and eight
nodes each, shared 16 cores and one disk at a load of about 100:

| Nodes | Agreed reads | Acknowledged writes | Commit timeouts |
|---|---|---|---|
| e8af78c | 26% | 10,787 | 256 |
| b81430e | 9% | 8,155 | 481 |
| b81430e without the yielder | 10% | 8,275 | 357 |
| b81430e without the gossip class's round trip | 13% | 8,696 | 349 |
| b81430e without direct I/O | 34% | 10,738 | 231 |

Two earlier comparisons of the first two rows gave 46% against 26%, and 39% against 18%. The mechanism in the kernel was not examined.
The gain was measured only on one-core machines, so only those use direct I/O.
With that rule, a further comparison gave 73%, against 67% for e8af78c and 54% for b81430e.
