# Making a packed node faster

roofline.md has the profile. The packed city is `sheaf bench --tiles 2000 --overlaps 40000 --machines 4`, on an otherwise idle 32-core VM
whose host has other tenants. Runs of one commit differ by a factor of up to four in p99, so only large differences mean anything.

| commit | nodes | write-to-agreed p99 at 60,000/s, ms | saturation, thousand writes/s |
|---|---|---|---|
| a9e0843, before | 16 | 139; 270 at 77c640d | 291 |
| an earlier form of f39a0d7: huge pages, timers, local confirmation, paced fsyncs | 8 | 64 | 248, with four processors |
| 7464ef5, with everything below | 12 | 36, 83, 22 | 402, 426, 519 |

Three further runs of an earlier form of 6c2a675, in which the VM's cores waited for the host for about half of the time, gave 101 and 161 thousand writes/s
and a p99 of 5.6 s. A fourth, without that waiting, gave 26 ms.

## Each change alone

Commit 5efce63 with one change removed from the nodes, 12 nodes, `--saturate --batch 64 --in-flight 32768 --duration 3s`. **One run each**, in this order.

| removed | thousand writes/s | CPU per write, µs | write-to-agreed p99, ms |
|---|---|---|---|
| nothing (the first run on a new VM) | 321 | 53 | 481 |
| huge pages | 449 | 39 | 336 |
| local confirmation | 342 | 50 | 688 |
| time slices | 461 | 37 | 344 |
| paced fsyncs and sparse spares | 458 | 36 | 354 |
| nothing | 419 | 38 | 469 |

Only local confirmation shows a gain here. **Huge pages, time slices and the disk changes show none at saturation**, and may cost a little;
huge pages were expected to gain the most. The two runs of the unchanged node differ by more than those effects. None of the three was
timed alone at 60,000 writes/s, where the disk changes aim at the p99. Later alternating runs kept the huge pages (packed-tail.md).

## Huge pages

With the kernel policy `madvise`, the Go heap has only 4 KiB pages. The runtime maps new heap with `MAP_FIXED`, which would drop earlier
advice, so the node grows its heap once at start, advises it and frees it. A one-tile node keeps its first 96 MiB on small pages and stays at
25 MB resident. Collapsing pages later was not built, because it would keep the first fault of each small page.

## Processors and collections

One run each, 8 nodes, an earlier form of commit f39a0d7: the p99 was 64 ms with the tuner's choice, 38 with `GOMAXPROCS=4`, and 28 with `GOGC=400` as well.
With 4 nodes and six processors it was 66. A node of 16 or more tiles therefore gets at least four processors and up to 4 MiB of headroom a
tile. That cost 8% more CPU and 45% more memory.

## Local confirmation

Exchanges of a node with itself took 18% of its CPU, most of them heartbeats. An unchanged overlap with both sides on one node is now
confirmed by comparing the two digests (internal/agreement/local.go). Changes still take the ordinary path, so the versions' chain needs
no new argument.

## Time slices

At saturation one iteration of the loop ran every queued write, while acknowledgements and disk completions waited. Requests now get 500 µs
of each iteration, and disk completions come first.

## Disk bursts

Each spare segment was 16 MiB of zeros behind one fsync, on a disk that serves all nodes in turn. Zeros and checkpoints are now synced every
512 KiB. When blocks average 32 KiB, spares are sparse files instead, since `fallocate` costs an append little on this disk (171 against 162 µs)
and zeros double the bytes written.

## Prefetching

On a million cells, the key map and the first reads of a cell were a third of the owner's loop. A table with linear probing replaced the Go
map, so that a batch can take each pointer step for 64 cells at once. In profiles of the busy machine, accepting writes fell from 41% to 23%
of the loop, prefetching included.

The gain in throughput is **not proven**. peerbench with `-batch 64`, alternating, gave 218, 224 and 307 thousand writes/s without
the loads, and 121, 270 and 322 with them (209, 317 and 314 with another client; see batching-loopback.md).

## Small changes

These were not timed alone:

| change | its share of the profile before |
|---|---|
| deadlines inside the timer heap | 1.8% of a packed node |
| no allocation for an exchange without cells | not separable |
| the history of changes in chunks | regrowing slices took 27% of a watched neighbour's CPU at saturation |

Buffering the table of `sheaf get`, the slowest read, took 10,000 cells from 225 ms to 80 (the worst of three each).

Ten times the gossip and agreement budgets gained nothing with single writes: 212, 201 and 221 thousand writes/s, against 214, 201 and 218.
