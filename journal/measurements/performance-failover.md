# Performance of failover

An outage runs from the fault until a write to the tile is acknowledged and a dispatcher's watch has it agreed.
[Benchmarks](../../docs/internals/testing.md#benchmarks) describes how it is timed, and [Peers](performance-peers.md#the-loss-of-a-leader) compares it with etcd and NATS.

## Method

- **Machines.** 50 one-core virtual machines with 4 GiB, MTU 1500 and a round trip of 2 ms or more. Their traffic passes through a tunnel that runs on
  the same core, and their speeds differ by up to a factor of two. Under the load the mean core is 45% busy with a process for each tile, and the busiest 80%.
- **Load.** A tenth of the [city load](../../docs/internals/testing.md#benchmarks), which gives a machine as much as the whole city does on 500: 200 tiles placed by geography and 6,000 writes/s
  from six four-core machines, with TLS, encrypted datagrams and fsync. Every run checked all 214,900 final cells and every agreed value, and found nothing wrong.
- **Layouts.** *For each tile* runs four processes on a machine, and *for each machine* one process with four tiles.
- **Version.** Commit 9c9d3ef with default settings. It alternated with dc5f4d6, which has no failover; each had its own client.

```sh
sheaf topology generate --tiles 200 --machines 50 --hosts "$hosts" > city.json   # or with --nodes 50
sheaf bench --topology city.json --credentials credentials --shard "$index/6" --start-at "$start" --warmup 3s --duration 42s \
  --fault kill:m23@2s-5s --fault cut:m10@12s-15s --fault stop:m31@17s-20s --output "shard$index.json"
sheaf bench merge shard*.json
```

## One machine fails

Each row is eight faults of 3 s on eight machines, the busiest included. A fault counts with the worst of its machine's four tiles. A cell gives the median
fault, and the worst in parentheses, in milliseconds. **No write failed in any of the 64 faults.**

| Fault | A process for each tile | For each machine | Target |
|---|---|---|---|
| Killed: SIGKILL | 384 (490) | 235 (313) | 250: missed |
| Powered off: a packet filter drops all of its traffic, and then SIGKILL | 305 (493) | 244 (293) | 250: missed |
| Silently cut off from peers and clients: the filter alone | 353 (443) | 268 (326) | 250: missed |
| Stopped: SIGTERM | 275 (374) | 90 (201) | 30: missed |
| The busiest machine, in that order | 297, 279, 283, 175 | 262, 223, 256, 112 | |
| The same measure in the second before a fault, at worst | 171 | 97 | |

Of the 24 faults in the first three rows, 2 met the target with a process for each tile, and 14 with one for each machine. With dc5f4d6, an outage lasts until the machine returns.

The failure timeout accounts for 150 ms. The rest is the election, the load of the log, and the new owner's first exchange with its neighbours, all on cores that
have just inherited the failed machine's load. The timing probes add 400 writes/s to that. Prefer one process for each machine where outages matter.

## Other faults

A cell gives the median of three runs, and the worst in parentheses. The layout is a process for each tile, unless the row says otherwise.

| Fault | Measure | 9c9d3ef | dc5f4d6 | Target |
|---|---|---|---|---|
| 2% loss, and each process paused for 500 ms in every 20 s | write-to-agreed p99 of all writes, ms | 184 (184) | 436 (436) | 150: missed |
| | the same, writes whose own tiles ran | 80 (84) | 48 (50) | |
| The same, with a process for each machine | write-to-agreed p99 of all writes, ms | 135 (142) | 383, one run | 150: met |
| A machine is down for 30 s and returns, and 1 s later the busiest, which shares replicas with it, is killed for 5 s | outage, ms | 500 (540) | 6,336, one run | 1,000: met |
| Eight machines are cut off from the others for 1 s, with no reader | until every strip is identical, ms | 700 (717) | 6,062 and 6,488 | 1,000: met |
| Seven scattered machines are cut off for 7 s; two are killed for 2 s | the same, one run of each | 606; 498 | | 1,000: met |

No write failed in the first four rows with 9c9d3ef. The cuts ran with `--retry-timeout 0`, so their writes in flight failed. Identical strips are found by reading them, which takes about 300 ms of those times.

## Healthy

Three runs of 20 s.

| | For each tile | dc5f4d6 | For each machine | dc5f4d6 |
|---|---|---|---|---|
| Write-to-agreed p50, ms | 8.0 (8.4) | 8.3 (8.6) | 6.9 (7.2) | 7.4 (7.7) |
| **Write-to-agreed p99, ms** | **42.0** (44.3) | 36.6 (37.1) | **20.0** (20.7) | 21.0 (22.5) |
| CPU per write, with reads and watches, µs | 1,379 (1,406) | 1,300 (1,311) | 996 (1,006) | 956 (961) |
| Peer packets per write | 9.5 | 8.1 | 6.2 | 5.2 |
| fsyncs per write | 2.5 | 3.0 | 2.1 | 2.6 |
| Resident memory of the median node, MB | 33 | 29 | 40 | 36 |

The target is at most 10% above dc5f4d6. CPU meets it in both layouts. The p99 meets it with a process for each machine, and is 15% above with one for each tile.

**The target of no failover in 10 minutes is missed.** In one such run with a process for each tile, six tiles failed over in three episodes, in each of which a node left its backups'
probes unanswered for more than 150 ms. All six returned, no write failed, the p99 was 46 ms, and the slowest write took 1.0 s. At least two more failed over just after the measured interval.
A longer `--failure-timeout` tolerates such stalls, and adds as much to each outage.
