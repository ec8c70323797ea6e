# Comparing with etcd, NATS and Valkey

## Keeping the comparison fair

- **Only agreed events count** for Sheafstore's watcher, and the peers' watchers prove no agreement. Sheafstore also runs with TLS and
  the peers without. In its favour, the written tile is the overlap's coordinator; the other arrangement was not measured.
- **Missing writes are infinite.** The driver used to leave unacknowledged and unobserved writes out of its percentiles, which made an
  overloaded system look better the more it dropped.
- **A saturation rate whose watcher lags is marked.** It was meant for etcd, and also caught Sheafstore; see below.
- **Each peer gets its best configuration for each row**, because Valkey is fastest with `io-threads 4` and cheapest without.
- **Acknowledgements wait for two fsyncs.** With fsync delayed by 100 ms on all nodes but one, for each choice of that node, Sheafstore's p50
  acknowledgement was 104, 106 and 105 ms (`check_fsync.sh` with `-peer sheafstore -connections 1 -node-flags=--disable-io-uring`).

## First run

`peerbench/run.sh -d 2s -r 1` on a VM with 32 AMD EPYC vCPUs. It is **one run each, with 13 to 21 cores taken by other work**, and Valkey
reached only about half of what it does on that machine when idle. It shows that the comparison works, and settles no ratio.

| | Sheafstore | Valkey | etcd | NATS |
|---|---|---|---|---|
| saturation, one write in a request, writes/s | 99,105 | 28,746 | 20,029 | 16,966 |
| saturation, 64 writes in a request, writes/s | 162,464 | 136,960 | 65,248 | |
| server CPU per write, one in a request, µs | 32 | 62 | 235 | 204 |
| p99 acknowledgement at 60,000/s, ms | 20 | 92 | 69 | |
| p99 until the watcher has it at 60,000/s, ms | 29 | 87 | 196 | |
| p99 acknowledgement with 2% loss at 5,000/s, ms | 14 | 216 | 194 | 200 |

## What limits 64 writes in a request

The owner's event loop. At 203,000 writes/s it used a whole core, while the driver used 1.3 of its 8. The loop's time goes to cache misses
on a million cells, not to computation: the key map (21%), joining into the cell (25%) and the first read of a register. Snapshots,
compression and gossip share the same goroutine. Sending more from the client cannot help.

With 128 requests in flight, the watcher's p50 was 1.4 s. The guess was the gossip and agreement budgets, but budgets 20 times as large
did not help (1.9 s). With 32 in flight the watcher kept up (p99 71 ms) at 123,000 writes/s, against 159,000. The likely cause is that a round waits
behind the queued writes for longer than the watch's 100 ms timeout, so events stay unsettled; that was not confirmed.

## Two early comparisons

Commit a498ccc, Valkey 9.1.0, etcd 3.7.5, NATS 2.15.3.

```sh
sudo peerbench/run.sh -d 2s -r 3
```

| | Sheafstore | Valkey | etcd | NATS | ratio to the best peer | target |
|---|---|---|---|---|---|---|
| saturation, one write per request, writes/s | 108,876 (82,659) | 60,425 (58,437) | 44,684 (42,912) | 21,927 (21,723) | 1.80 | 2: missed |
| saturation, 64 per request, writes/s | 307,200 (235,616) | 188,032 (180,960) | 97,056 (92,928) | | 1.63 | 2: missed |
| server CPU per write, one per request, µs | 31.6 (34.0) | 29.8 (32.8) | 223 (226) | 166 (173) | 1.06 | 0.5: missed |
| p99 acknowledgement at 60,000/s, ms | 7.7 (31.2) | 6.7 (7.0) | 19.1 (33.0) | | 1.15 | 0.5: missed |
| p99 until the watcher has it at 60,000/s, ms | 12.2 (58.0) | 6.5 (6.5) | 52.6 (97.9) | | 1.88 | below 1: missed |
| p99 acknowledgement, 2% loss, 5,000/s, ms | 7.1 (10.6) | 211 (643) | 171 (195) | 182 (199) | 0.04 | 0.1: met |

In etcd's runs with one write per request, the watcher's p99 was above 1 s.

Sheafstore's single-write rows differ twofold between VMs of the same kind. Above, it ran first on a newly started VM. Below, it ran
against the best peer on a VM that had already been under load; whether that is the cause is not established. Commit 5efce63.

```sh
sudo peerbench/run.sh -d 2s -r 3 valkey valkey-io4 sheafstore valkey-batch64 sheafstore-batch64
```

| | Sheafstore | Valkey | ratio | target |
|---|---|---|---|---|
| saturation, one write per request, writes/s | 217,239 (195,429) | 51,449 (46,423) | 4.22 | 2: met |
| saturation, 64 per request, writes/s | 304,224 (229,952) | 152,064 (144,192) | 2.00 | 2: at the limit |
| server CPU per write, one per request, µs | 16.7 (18.0) | 33.4 (37.1) | 0.50 | 0.5: at the limit |
| p99 acknowledgement at 60,000/s, ms | 6.4 (12.7) | 8.2 (9.3) | 0.77 | 0.5: missed |
| p99 until the watcher has it at 60,000/s, ms | 9.5 (22.3) | 7.9 (9.1) | 1.21 | below 1: missed |
| p99 acknowledgement, 2% loss, 5,000/s, ms | 6.7 (7.3) | 206 (403) | 0.03 | 0.1: met |

## The comparison before the write path's changes

Commit 1c4589a, `sudo peerbench/run.sh -d 2s -r 3`, on a VM that had already been under load.

| | Sheafstore | Valkey | ratio |
|---|---|---|---|
| saturation, one write per request, writes/s | 238,428 (189,320) | 56,990 (55,341) | 4.18 |
| saturation, 64 per request, writes/s | 333,984 (219,584) | 203,968 (188,736) | 1.64 |
| server CPU per write, one per request, µs | 14.4 (17.1) | 30.5 (33.1) | 0.47 |
| p99 acknowledgement at 60,000/s, ms | 5.4 (5.5) | 6.4 (7.8) | 0.84 |
| p99 until the watcher has it at 60,000/s, ms | 8.4 (8.7) | 5.8 (6.7) | 1.45 |

The difference between new and used VMs was the first touch of memory (page-faults.md). At commit d250a01 Sheafstore ran first on a new VM,
the case that had given 1.80 and 1.06 above, and its single-write ratios were 4.23 and 0.37. write-path.md has the other changes.

Three changes to the driver apply to every system. It collects its own garbage before each run, and it and the servers avoid the core
that takes the disk's interrupts, as a node does by itself. Valkey also runs 60,000 writes/s with 8 workers: in a sweep of two runs each, its
p99 acknowledgement was 6.3 and 5.5 ms with 8, 6.1 and 5.2 with 32, 7.6 with 128, and 24 to 28 with 512.

## Default budgets, and why dc5f4d6 looked better

The ratios had fallen between dc5f4d6 and c8d0076. The guess was a slower write path. Alternating on one 32-core VM, both with default budgets, three runs of 2 s:

| | dc5f4d6 | 6a3080a | Valkey, just after 6a3080a |
|---|---|---|---|
| saturation, one write per request, thousand writes/s | 110, 193, 185 | 143, 161, 215 | 52, 50, 74 |
| saturation, 64 per request | 271, 326, 500 | 294, 321, 370 | 132, 139, 231 |
| its watcher's p99, s | 2.3, 2.4, infinite | 2.2, 2.4, 2.3 | 0.08, 0.08, 0.06 |
| p99 acknowledgement at 60,000/s in batches, ms | 16.1, 4.2, 4.3 | 9.7, 4.6, 3.2 | 8.2, 7.2, 5.8 |
| p99 watcher, ms | 21.6, 7.1, 7.3 | 11.6, 5.7, 3.8 | 7.7, 6.9, 5.5 |

These runs show no regression: the VM's speed changed by more within five minutes than the commits differ. The published batched figure of dc5f4d6 had ten times the default budgets. With the defaults, both
commits' watchers fell seconds behind, because 10 MB/s of agreement carries only part of one event loop's writes. peerbench now always uses the defaults.

| Batched saturation, three runs of 5 s | thousand writes/s | watcher's p99, ms |
|---|---|---|
| All budgets at 10 MB/s | 382, 306, 324 | infinite, 1,644, 1,466 |
| Agreement at 80 MB/s | 479, 318, 349 | 477, 80, 77 |
| Gossip at 80 MB/s too | 567, 315, 342 | 52, 88, 90 |

So the default agreement budget now grows with the cores, up to eight. Agreement follows the write rate, which the unbudgeted commit traffic already exceeds. The gossip budget bounds a storm, and stays.

Two changes for single writes were tried and not kept. Against 258, 130 and 141 thousand writes/s, ending the search for completed requests at the last one gave 255, 150 and 140; prefetching the cells of
consecutive single writes at their commit gave 202, 137 and 138; both gave 139, 158 and 151.

The limit is still the owner's event loop, which is 95% busy at about 2.8 µs for each batched write. Appending takes 32% of that, publishing the commit 20%, compressing messages 13%, the neighbour's
acknowledgements 10% and prefetching 9%. Four times Valkey's batched rate needs about half that time, and so a second thread for one tile.
