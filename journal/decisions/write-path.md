# A faster write path

## Problem

Against Valkey, batched writes were 1.64 times as fast (target 2), the p99 acknowledgement at 60,000 writes/s was 0.84 of Valkey's (target
0.5), and the watcher's p99 1.45 (target below 1). page-faults.md has the largest cause of the tail and of the differences between runs.

All figures are from peerbench on an otherwise idle 32-core VM, with windows of 1.5 or 2 s. Each table is one VM, and VMs differ by a
fifth. Runs of one variant follow each other on one cluster, so a run may include a collection or a checkpoint, and the others not.

## Where the time went

A temporary build timed each iteration of the event loop, each append and each queue, and logged whatever took more than 2.5 ms next to
the collections, checkpoints and spare segments.

| stall | length | how often at 60,000/s | fix |
|---|---|---|---|
| a huge page's first touch | 9 ms | 4 times a second on a backup | page-faults.md |
| the audit of a strip with a million cells | about 120 ms (from a profile) | 10 s after the start, then rarely | 5,000 cells at a time |
| removing the files that a checkpoint replaces, on a file system mounted with `discard` | 3 to 9 ms, repeatedly for 60 ms, on every node of the disk | each checkpoint | truncate 1 MiB at a time; later logs showed no such burst at a checkpoint's end |
| the owner's collection | 3 to 12 ms, repeatedly for about 60 ms | every 10 to 30 s | **none**; it decides the p99 of the runs that contain one |

The median is a chain of wake-ups, not work: it is 1.6 ms at 5,000 writes/s and 1.8 ms at 60,000. An acknowledgement passes five wake-ups of
threads on halted cores, at about 70 µs each, and as many system calls that cause one. An append takes 0.34 ms when three nodes share the
disk, against 0.16 ms alone, and a write first waits for the append in flight. Without a stall, the p99 is 1.7 times the median.

## Throughput: each change alone

Batched saturation with 128 requests in flight, thousand writes/s, with one change removed from the nodes, shortly before commit 576eebd.
Two clusters for each variant, in mirrored order, with two runs each.

| removed | runs | mean |
|---|---|---|
| nothing | 642, 493, 454, 446 | 509 |
| a state shares its allocation with its register, and a cell with its key | 377, 435, 428, 386 | 407 |
| the backlog position is in the cell | 493, 368, 435, 391 | 422 |
| the loop does not yield when it has more than two processors | 447, 409, 434, 452 | 436 |
| the server reuses its request objects | 544, 420, 497, 405 | 466 |
| an arena for deltas | 565, 451, 544, 466 | 507 |

The arena gained nothing and was removed (commit 576eebd). The reuse of requests is within the noise. The unchanged node's first run is an
outlier; without it, its mean is 464, and only the first two rows clearly gain. Not timed alone: a fast path of the join for one writer,
prefetching a cell's neighbours in the order of changes, and trimming the history in batches.

**Rounds of 4 MiB.** At this rate one stall makes a round larger than 1 MiB. The overlap then fell back to gossip, and did not return while the
load lasted. The watcher's p99 was 1,877 and 315 ms with 1 MiB, and 95 and 94 ms with 4 MiB. With the default budgets, which limit a round to
500 kB, it kept up at 343,000 writes/s and not at 460,000.

**The packed city was limited by its generator.** Its senders drew writes under one mutex, and latency times rate showed a quarter of the
requests in flight. With two goroutines that only draw, saturation went from 487,000 to 625,000 writes/s (one run each, on two VMs).

## Latency: each change alone

Single writes at 60,000/s, in ms. The runs are in order.

| variant | acknowledgement p50 | acknowledgement p99 | watcher p50 | CPU per write, µs |
|---|---|---|---|---|
| commit 30f4c50 | 2.4, 2.6, 2.7 | 4.0, 43, 4.7 | 3.9, 4.0, 4.1 | 50, 45, 48 |
| the upgraded connection, always holding | 2.2, 2.3, 2.4 | 3.6, 7.0, 3.9 | 3.4, 3.5, 3.6 | 42, 44, 43 |
| the same, a batch every 300 µs at most | 2.1, 2.1, 2.2 | 3.7, 6.3, 4.4 | 3.7, 3.6, 3.8 | 52, 57, 51 |
| that, over HTTP/2 | 2.0, 2.1, 2.1 | 3.3, 7.3, 3.5 | 3.3, 3.4, 3.4 | 56, 59, 55 |
| the upgraded connection, never holding | 1.7, 1.7, 1.7 | 3.8, 5.2, 2.6 | 3.2, 3.2, 3.1 | 60, 59, 58 |

**Wrong guess:** HTTP/2's goroutine switches would be a fifth of the latency. Most stay on one thread and take microseconds, so the upgraded
connection saves only a tenth of the CPU. A chunked HTTP/1.1 version was written first, and replaced so that reads and writes share one
upgrade mechanism. The hold is what costs latency. The client now holds only while its node's round trip is long, which keeps the gain on
saturated one-core machines (batching.md). The limit was 2.5 ms for these runs, and is now 4 ms (packed-tail.md).

| variant, on a second VM | acknowledgement p50 | watcher p50 | append p50, µs |
|---|---|---|---|
| io_uring | 1.9, 1.8, 1.9 | 3.6, 3.4, 3.6 | 451 |
| a thread that blocks in `fdatasync` | 1.7, 1.8, 1.8 | 3.2, 3.5, 3.4 | 340 |
| that, and larger batches for the lazy backup | 1.7, 1.9, 1.7 | 2.9, 3.2, 3.0 | 314 |

So a node with more than two processors blocks a thread, and a quiet node keeps the ring. The packed city showed no clear difference (one run
each: 625,000 against 665,000 writes/s with the ring, and a p99 of 23 against 21 ms). The lazy backup's batches are now 8 ms apart; the
run above used 48 KiB instead, which is about the same.

**A quiet node on one core** is no worse. `taskset -c 9 sheaf bench --tiles 4 --overlaps 6 --rate 120 --duration 4s --warmup 1s`, three
alternating runs on a busy machine: 1.10 to 1.20 ms of CPU per write against 1.37 to 1.39 at commit 30f4c50, and about 27,500 context switches
for the whole run either way. That includes every other change since that commit.

## What failed

| option | result |
|---|---|
| spares and checkpoints in parts of 128 KiB with pauses (commit e9d5e12) | a spare took 200 ms instead of 35, and the p50 was 1.7 to 2.1 ms against 1.6 to 1.9. Reverted |
| sparse spares at this rate | appends took 580 µs instead of 340, and the p50 2.1 to 2.4 ms |
| `O_DIRECT`, in a throwaway program with three writers | 305 against 278 µs for 6 kB, and 211 against 253 µs for 300 bytes. Not built |
| eight appends in flight instead of two | the median of six p99s was 3.2 ms either way, with more packets |
| one or two client connections instead of four | the same latency; one connection saturates at 180,000 single writes/s |

## What is left

- Polling instead of sleeping would remove about half of the wake-ups, at the price of a core for each node. It was not built.
- Recycling segments would end the zeroing, which occupies the disk for 7% of the time at 60,000 writes/s.
- The owner compresses each record once for each backup and once for the neighbour, which is 13% of a saturated loop.
- A new watch lists a million cells in one iteration of the loop, which takes 40 to 90 ms.
