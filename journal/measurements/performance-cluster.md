# Performance on many machines

The reference layout runs one process for each of the city's 2,000 tiles. [Performance](performance-packed.md)
has the figures for one machine. **The figures on this page predate failover.** [Performance of failover](performance-failover.md) has later ones, for 50 machines.

## Method

- **Machines.** One-core AMD EPYC virtual machines with 4 GiB, MTU 1500 and a round trip of 2 ms or more. Their
  traffic passes through a tunnel that runs on the same core. Their speeds differ by up to a factor of two.
- **Load.** The [city load](../../docs/internals/testing.md#benchmarks) from 64 four-core machines, with TLS, encrypted datagrams and
  fsync. Every run checked all 2,129,575 final cells and every agreed value, and found nothing wrong.
- **Floor.** In the same runs, [probes](../../docs/internals/testing.md#benchmarks) took the least path that any correct system needs, through the same loaded machines.
- **Placement.** *As generated* is by geography. *Balanced* is a new cluster on the result of
  that commit's offline planner, `sheaf topology balance --steps 10000`, measured under the same load: twice for 500 machines, with 384 and 144 moves,
  and once for 936, with 438. It holds only while the same borders stay busy.
- **Version.** Commit `d250a01`, default settings.

```sh
sheaf topology generate --tiles 2000 --overlaps 40000 --machines 500 --hosts "$hosts" > city.json
sheaf bench --topology city.json --credentials credentials --shard "$index/64" --start-at "$start" \
  --duration 20s --warmup 3s --floor-rate 600 --output "shard$index.json"
sheaf bench merge shard*.json
```

## Healthy

Each cell is the median of three runs, with the worst in parentheses. Every write was acknowledged. Times are in milliseconds.

| Machines | 500, balanced | 500, as generated | 936, balanced | 936, as generated |
|---|---|---|---|---|
| Acknowledgement p50 | 6.2 (6.4) | 6.6 (6.7) | 6.5 (6.5) | 6.6 (6.7) |
| Acknowledgement p99 | 24 (27) | 48 (51) | 36 (58) | 55 (69) |
| Write-to-agreed p50 | 9.5 (9.7) | 10.0 (10.1) | 10.1 (10.1) | 10.1 (10.2) |
| Its floor | 7.2 (7.6) | 7.6 (7.7) | 7.8 (7.9) | 7.8 (7.8) |
| **Write-to-agreed p99** | **30.5 (34.3)** | **60 (60)** | **44 (66)** | **65 (80)** |
| Its floor | 21 (23) | 32 (34) | 25 (30) | 31 (31) |
| The p99 of the busiest 1% of tiles | 35 (44) | 84 (85) | 56 (89) | 96 (119) |
| The p99 of the busiest overlap | 43 (53) | 101 (105) | 69 (106) | 136 (152) |
| Overlap reads agreed, % | 99.998 (99.996) | 99.99 (99.98) | 99.999 (99.996) | 99.97 (99.97) |
| The same, busiest overlap | 100 (100) | 100 (100) | 100 (100) | 99.69 (99.67) |
| Node CPU on the median machine, cores | 0.14 | 0.14 | 0.08 | 0.08 |
| Writes per CPU-second, with reads and watches | 844 | 844 | 753 | 753 |
| Resident memory, median node, MB | 31 | 31 | 31 | 31 |

The aim of 30 ms is missed: one balanced run on 500 machines met it, with 26.9 ms. The limit is the core of the busiest overlap's
writer, which takes 4,500 writes/s and had 56 to 89% of the writes above the p99 in the runs examined. The 936 machines do not
help that node: it ran on another machine there, and used 0.26 cores instead of 0.22 for the same writes.

Higher rates on the balanced 500 machines, one run of 10 s each:

| Writes/s | Write-to-agreed p50 | p99 | Floor p99 |
|---|---|---|---|
| 90,000 | 10.8 | 47 | 28 |
| 120,000 | 11.6 | 65 | 31 |
| 180,000 | 15.7 | 1,753 | 42 |

The p99 passes 100 ms between 120,000 and 180,000 writes/s. At the latter the busiest overlap's writer falls behind 13,600
writes/s, and every write above the p99 is its own.

`sheaf status` surveyed the 2,000 idle nodes on 936 machines twice in 0.30 to 0.55 s, in three calls, and missed none.

## Faults

On the balanced 500 machines under the full load. An nftables rule on each machine made the loss and the partition.

| Fault | Result |
|---|---|
| 2% loss, and each node paused for 500 ms in every 20 s (`--pauses`, three runs) | Write-to-agreed p99 is 440 ms (442) for all writes, and 42 ms (44) for those whose own tiles ran. 99.99% of the reads whose two tiles ran were agreed. No write failed. |
| A machine with five nodes destroyed, and replaced by an empty one a minute later (`--retry-timeout 0`, one run of 70 s) | Acknowledgement p99 is 22 ms, counting the 0.1% of writes that failed as infinite, against 24 when healthy. No acknowledged write was lost. |
| A district of 302 tiles cut off for 60 s (`--cut-at 10s --heal-at 70s --retry-timeout 0`, one run) | Every overlap was agreed 0.94 s after the heal. The busiest second then had 1.05 times the steady bytes and packets, and the acknowledgement p99 was 1.12 times the steady one. During the cut 1.2% of the writes failed, almost all refused for lack of a reachable backup. |

## Against the baseline

A tenth of the city with the whole busiest overlap, on 50 machines as generated: `--tiles 200 --overlaps 4000`, and
`--rate 5500 --busiest-rate 5000 --duration 12s` from six generators. Both tiles of that overlap share a core. The versions
alternated three times, each with its own client.

| | `e8f4e55` | d0b58e1 |
|---|---|---|
| Write-to-agreed p50, ms | 12 (14) | 49 (62) |
| Write-to-agreed p99, ms | 63 (76) | 471 (692) |
| Overlap reads agreed, % | 100 (99.98) | 99.1 (98.4) |
| Writes per CPU-second | 1,312 (1,294) | 780 (771) |
| Node CPU on the median machine, cores | 0.16 | 0.27 |

The median machine's node CPU does not grow with the cluster: it is 0.16 cores on these 50 machines, also at a plain 6,000 writes/s, and 0.14 on 500.
