# Against etcd, NATS and Valkey

Each system runs one replication group on one machine: a million keys, fsync on two copies before the acknowledgement, and a watcher on
another node. Only Sheafstore uses TLS, and only its watcher proves agreement. peerbench (`peerbench/README.md`) has the method and its limits.

## The loss of a leader

```sh
sudo peerbench/run.sh failover
```

Commit 9c9d3ef, on an otherwise idle VM with 32 AMD EPYC cores, on loopback at 2,000 writes/s, with no preloaded keys. A cell gives the longest gap in milliseconds:
the median of three runs, and the worst in parentheses. The peers' clients are connected to a member that survives, and Sheafstore's to the one that is lost.

| | killed: writes | watcher | frozen: writes | watcher | failed writes in a run | idle CPU of a member |
|---|---|---|---|---|---|---|
| Sheafstore | 163 (165) | 169 (170) | 185 (186) | 193 (195) | 0 | 0.2% |
| Sheafstore, `--failure-timeout 20ms` | 34 (34) | 39 (40) | 33 (34) | 40 (41) | 0 | 0.2% |
| etcd 3.7.5 | 1,060 (1,158) | 1,060 (1,158) | 1,092 (1,162) | 1,092 (1,162) | 2,032 to 2,317 | 1.5 to 2.2% |
| etcd, `--election-timeout=100 --heartbeat-interval=10` | 117 (139) | 117 (139) | 155 (160) | 155 (160) | 184 to 313 | 7.3 to 9.3% |
| NATS 2.15.3 | 4,842 (5,958) | 4,842 (5,953) | 5,573 (8,311) | 5,569 (8,306) | 7,130 to 16,621 | 0.6% |

Both targets are met. The default's gaps are at least 5.6 times shorter than those of etcd's default, against a target of 5. With 20 ms they are at most a third of tuned etcd's, at 3% of its idle CPU,
against targets of a half and a tenth. That setting needs idle cores: [on busy one-core machines](performance-failover.md#healthy) even 150 ms causes a few needless failovers. The peers' clients do not retry a write.

## A leader's slow disk

```sh
sudo peerbench/run.sh slow-disk
```

Commit c11662e, on a VM with 32 AMD EPYC cores, at 2,000 writes/s for 10 s. From the first second on, each fsync of the leader takes 200 to 800 ms. Times are in milliseconds: the median of three runs, and the worst. No write failed.

| | longest gap between acknowledgements | p50 acknowledgement | p99 |
|---|---|---|---|
| Sheafstore | 625 (626) | 1.5 (1.5) | 527 (559) |
| etcd 3.7.5 | 884 (1,018) | 1,068 (1,112) | 1,770 (1,776) |

## Against 0971154d

```sh
sudo peerbench/run.sh -d 2s -r 2 sheafstore-batch64 sheafstore valkey-batch64 valkey-io4
```

The driver ran with the flags of those configurations, for three rounds of alternating commits on an otherwise idle VM with 32 AMD EPYC cores. Each round has two runs of Sheafstore's batches, and one of the others.
The present code is 90f7fb06 with the standby's steps during disk writes. Each system has its best number of workers. A ratio divides the medians.

| Figure | 0971154d | Now | Valkey | Ratio, before and now | Target |
|---|---|---|---|---|---|
| Batches of 64, 1,000 writes/s | 344, 332; 330, 375; 383, 325 | 562, 486; 446, 414; 390, 332 | 173, 220, 187 | 1.8, 2.3 | 3: missed |
| Their watcher's p99, ms | 804, 1,251; 805, 1,039; 624, 1,610 | 149, 554; 105, 231; 92, 1,105 | 69, 63, 61 | | below 1,000: 5 of 6 runs |
| Single writes, 1,000/s | 359, 348, 320 | 411, 408, 357 | 58, 53, 57 | 6.1, 7.1 | |
| Their watcher's p99, ms | 251, 291, 219 | 57, 62, 55 | 10, 11, 10 | | |
| p99 acknowledgement at 60,000/s, ms | 5.8, 4.2; 4.4, 7.3; 4.2, 4.1 | 3.5, 3.3; 3.8, 3.8; 4.2, 4.3 | 6.2, 6.3, 6.8 | 0.68, 0.60 | |
| p99 until the watcher has it at 60,000/s, ms | 7.0, 4.7; 5.2, 8.2; 4.9, 5.0 | 4.1, 3.9; 4.7, 4.5; 5.0, 5.4 | 5.9, 6.6, 6.0 | 0.85, 0.77 | 0.6: missed |

Without `io-threads`, Valkey took 34,000, 26,000 and 35,000 single writes a second. The ratios to that, which the last section uses, are 10.1 and 11.8.
With 32 workers, which run directly after the preload, the present watcher's p99 was 4.7, 4.9; 6.5, 12.5; 5.7 and 922 ms. One of 25 such runs on another VM had 656 ms. The driver used half a core more in both, and the cause is unknown.
[saturated-overlap.md](../decisions/saturated-overlap.md) has each change's gain, and what stands in the way of the targets.

## Throughput and latency with default budgets

```sh
sudo peerbench/run.sh -d 2s -r 3
```

Commit c11662e, Valkey 9.1.0, etcd 3.7.5 and NATS 2.15.3, on that VM. A cell gives the median of three runs, and the worst.

| | Sheafstore | Valkey | etcd | NATS | ratio to the best peer | target |
|---|---|---|---|---|---|---|
| saturation, one write per request, writes/s | 211,366 (188,619) | 57,801 (54,140) | 44,236 (42,404) | 28,695 (27,220) | 3.66 | 4: missed |
| saturation, 64 per request, writes/s | 476,160 (395,072) | 170,432 (164,448) | 95,968 (88,704) | | 2.79 | 4: missed |
| server CPU per write at saturation, one per request, µs | 15.8 (19.2) | 31.4 (33.6) | 223 (233) | 125 (132) | 0.50 | |
| p99 acknowledgement at 60,000/s, ms | 4.5 (4.8) | 7.0 (7.0) | 10.8 (20.8) | | 0.65 | 0.5: missed |
| p99 until the watcher has it at 60,000/s, ms | 5.5 (5.6) | 6.6 (6.7) | 25.9 (32.1) | | 0.83 | 0.5: missed |
| p99 acknowledgement, 2% loss, 5,000/s, ms | 3.6 (6.4) | 195 (198) | 193 (195) | 143 (194) | 0.02 | |

Sheafstore's watcher stayed within a second at both saturations; etcd's did not with one write per request. The sections below describe an earlier commit.

## Throughput and latency before failover

```sh
sudo peerbench/run.sh -d 2s -r 5
```

Commit d250a01, before failover, Valkey 9.1.0, etcd 3.7.5 and NATS 2.15.3, on a newly started and otherwise idle VM with 32 AMD EPYC cores and ext4 on one
virtio disk. A cell gives the median of five runs, and the worst in parentheses. Each system has its best configuration for each row.

| | Sheafstore | Valkey | etcd | NATS | ratio to the best peer | target |
|---|---|---|---|---|---|---|
| saturation, one write per request, writes/s | 253,142 (214,193) | 59,805 (52,388) | 44,296 (43,600) | 25,698 (24,222) | 4.23 | 2: met |
| saturation, 64 per request, writes/s | 435,872 (389,376) | 207,008 (185,984) | 82,816 (80,832) | | 2.11 | 2: met, narrowly |
| server CPU per write at saturation, one per request, µs | 12.1 (17.7) | 32.6 (36.9) | 218 (220) | 142 (156) | 0.37 | 0.5: met |
| p99 acknowledgement at 60,000/s, ms | 3.4 (4.3) | 6.2 (7.4) | 12.2 (25.1) | | 0.55 | 0.5: missed |
| p99 until the watcher has it at 60,000/s, ms | 5.7 (7.4) | 5.8 (7.3) | 31.6 (134) | | 0.99 | below 1: a tie |
| p99 acknowledgement, 2% loss, 5,000/s, ms | 4.6 (4.8) | 350 (409) | 197 (198) | 172 (207) | 0.03 | 0.1: met |

## Reading the table

- **Budgets.** The rows with one write per request, and the row with loss, use the default gossip and agreement budgets. The others use ten
  times those, because one overlap takes the whole load. With the defaults, agreement does not keep up with the batched saturation.
- **At 60,000 writes/s**, every system's best configuration sends the writes that are due together. With one write per request, Sheafstore's
  p99 is 4.1 ms (6.2) for the acknowledgement and 7.9 ms (10.0) for the watcher.
- **CPU below saturation is higher than Valkey's**: 44 µs per write at 60,000/s, against 16. A node that answers quickly gets small
  batches, and Sheafstore runs three processes to Valkey's two.
- **The watcher keeps up at saturation.** Its p99 is 51 ms (59) with single writes and 99 ms (167) with batches. In etcd's runs with one
  write per request it was above 1 s.

## What limits Sheafstore

| measure | limit |
|---|---|
| batched saturation | The owner's single event loop, at about 2 µs per write. |
| acknowledgement | The median is 1.9 ms, and 1.6 ms at 5,000 writes/s: thread wake-ups on a VM, and an fsync of 0.35 ms on a disk that three nodes share. A garbage collection of the owner raises the p99 of the run that contains it. |
| watcher | An agreed event needs one more message and the neighbour's fsync, about 1.4 ms. Valkey's replica notifies before its fsync. |

The journal has [each change's gain](../decisions/write-path.md) and [the earlier comparisons](../decisions/peer-comparison.md).

## At 55f0312b

These are three runs of `peerbench/run.sh -r 1`, alternating with 6f7d712 on an otherwise idle 32-core AMD EPYC virtual machine. NATS was not run.

| Figure | 6f7d712 | 55f0312b | Valkey | etcd |
|---|---|---|---|---|
| Single writes, 1,000/s | 237, 210, 240 | 314, 306, 326 | 33, 34, 34 | 45, 42, 44 (lagging) |
| Batches of 64, 1,000 writes/s | 452, 474, 515 | 377, 384, 376 (lagging) | 215, 217, 175 | 85, 91, 91 |
| CPU for each single write, µs | 15.2, 14.9, 13.2 | 9.4, 9.6, 8.8 | 35, 33, 33 | 229, 247, 234 |
| p99 until the watcher has it at 60,000/s, ms | 3.8, 4.2, 3.6 | 4.9, 5.2, 5.0 | 6.5, 6.2, 5.8 | 32, 86, 68 |

*Lagging* means that the watcher's p99 was above a second. Single writes are 7.0 to 7.4 times the better peer's. Batches are 1.8 to 2.2 times, and worse than at 6f7d712;
[the bound on unlogged cells](../decisions/bounded-unlogged-cells.md#cost) explains the lag, and [saturated-overlap.md](../decisions/saturated-overlap.md) the higher p99.
