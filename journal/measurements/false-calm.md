# False calm

No node sees the residual of the whole city, and its estimate for one overlap is as old as the last message. A store that
takes an estimate of 0 for agreement reports borders as agreed while they differ. Sheafstore uses estimates only to schedule
gossip: `AGREED` comes from a [round](../../internal/core/README.md#gossip-and-agreement) that began after the read.

`sheaf-experiment calm` lets both policies answer the same reads, and exits with status 1 if the default is ever wrong.
`sheaf-experiment calm --tiles 12 --duration 3s` is a first run of about a second.

| Policy | Answers a read with |
|---|---|
| naive | the tile's own cells, as agreed if its last `residual` is 0 |
| default | the result of a round, or `UNSETTLED` after 100 ms |

*Degraded* is 2% loss between nodes, and each node paused for 500 ms about every 20 s. A pause makes the node's tiles
fail over. Real processes ran at commit d250a01, which had no failover, unless a figure names another, and
on loopback on a 32-core AMD EPYC that other work kept busy (load average 55 to 270).

## Simulator

```sh
sheaf-experiment calm --tiles 200 --duration 25s --plot false-calm.svg   # under 2 minutes on 2 cores
```

The city has 200 nodes, 4,000 overlaps, 6,000 writes/s, 1,000 overlap reads/s and 50 tile reads/s. Every overlap is written
and watched on both sides, and the busiest takes 5,000 writes/s. A datagram takes 0.4 to 1.2 ms and an fsync 0.5 to 1.5 ms. CPU time
is not modelled, and the figures depend only on `--seed`. They are for seed 1 at commit fcd5975.

Each agreed read and watch event is compared with the acknowledged writes and with the cells inside both nodes. It is false unless:

| Rule | Requires |
|---|---|
| fresh | it includes every write that either tile acknowledged before the read began |
| held | the owners of both tiles hold each of its cells; a tile that has changed its owner during the read is exempt |
| identical | it has the same cells as every other result with its version, on either side |
| ordered | no higher version was reported before the read began |

| Network | Target | Degraded | Healthy |
|---|---|---|---|
| Reads and watch events | 10 million, which takes `--tiles 2000` | 1,202,208 | 1,214,130 |
| **False `AGREED`, default** | 0 | **0** | **0** |
| False `AGREED`, naive, of about 21,000 | | 982 (4.7%) | 868 (4.0%) |
| Overlap reads agreed, both tiles running | 99%; healthy 99.9% | 99.66% | 100% |
| The same on the busiest overlap | the same | 99.96% | 100% |
| Overlap reads agreed, paused tiles included | | 98.3% | 100% |
| Write-to-agreed p99, both tiles running, strips of two tiles | degraded 60 ms | 20.1 ms | 8.1 ms |

A tile counts as running unless its preferred node is paused, even while another node owns it. The degraded p99 counts 182 writes
that failed or were never seen as agreed as infinite; the simulated client retries only a refusal by a node that is not the owner.

![False AGREED results under each policy, and the reads that the default leaves unsettled](false-calm.svg)

The naive policy answers only the overlap reads. It needs no fault to be wrong: a write is acknowledged before it reaches the
neighbour, whose estimate is still 0.

About 98% of the results are watch events, most of them heartbeats, so the 25,000 overlap reads of a run are the harder cases. The
check can fail: before tiles failed over, it reported each of four [planted bugs](../decisions/false-calm.md#the-whole-city-against-ground-truth) in the agreement round.

## Real processes

```sh
sheaf-experiment calm --processes --seed 1
```

This runs 12 one-tile nodes for 20 s under the clients and the checker of [`sheaf verify`](../../docs/internals/testing.md#verification), with 5,000 further writes/s
to one overlap, half from each side. That checker sees only the client API, so the naive policy's count is a lower bound.

| Seeds 1, 2 and 3 | Degraded | Healthy |
|---|---|---|
| Reads and watch events, in all | 1,240,335 | 1,500,666 |
| **False `AGREED`, default** | **0** | **0** |
| False `AGREED`, naive | 2,068 of 24,922 (8.3%) | 1,788 of 28,277 (6.3%) |
| Overlap reads agreed, both tiles running: median (worst) | 99.94% (99.92%) | 100% (100%) |
| The same on the busiest overlap | 99.97% (99.75%) | 100% (100%) |

Longer runs of `sheaf verify --faults degraded --write-rate 1200 --watchers 12 --heartbeat 20ms` had no violation either:

| Further flags | Commit | Reads and watch events | Agreed, both tiles running |
|---|---|---|---|
| `--duration 100s --read-rate 3000`, seeds 9101 to 9103 side by side | 1c4589a | 13,648,297 | 99.966% at worst |
| `--duration 8m --read-rate 2000 --busiest-rate 5000 --seed 1`, at low priority on 8 oversubscribed cores | d250a01 | 3,113,828 | 65.7% |

The last row shows what a shortage of CPU costs: a process that waits for a core counts as running, and its reads are unsettled.

## The whole city

`GetClusterStatus` reports `settled` if two consecutive waves find every overlap agreed at the same version ([API](../../docs/develop/api.md)).
This experiment runs the `sheaf` on `PATH`, or the one that `--binary` names, with `--failure-timeout 1m`, so that a paused node
keeps its tiles. The figures are from commit d250a01.

```sh
sheaf-experiment calm status --tiles 2000 --trials 7            # 2,000 processes with TLS, about 25 GB
sheaf-experiment calm status --tiles 300 --trials 5 --degraded
```

Each trial surveys the idle cluster, pauses one node, writes a new key across each of its overlaps, surveys again, and resumes the node
while `sheaf status --wait` runs. The command fails if the cluster is reported as settled before that node has every key, if the
node is not listed, or if the energy is above the true one. No trial did.

| | 2,000 nodes, 7 trials | The same, 5 trials | 300 nodes, degraded, 5 trials |
|---|---|---|---|
| Load average of the host at the start | 111 | 64 | 139 |
| Convergence to the exit of `--wait`: median (worst), target 1 s | 1.04 s (1.17 s) | 0.32 s (0.78 s) | 2.4 s (4.0 s) |
| Single surveys of the idle city that found it settled | 0 | 3 | 4 |
| Running nodes listed as unreachable, first trial | 17 | 3 | 0 |
| The same, all later trials | 0 | 0 | 0 |

The first survey opens every TLS connection, which the 2,000 processes do on the same 32 cores.

| Limit | Reason |
|---|---|
| With pauses the target of 1 s is missed | each of the two waves waits out the pauses that it meets |
| One survey may find a settled city unsettled, or list running nodes | it gives each round 200 ms and each node 450 ms, which loss or a shortage of CPU can exceed. `--wait` gives them 1 s and 1.25 s, and repeats |
| `energy` was about half of the true energy | only an overlap's coordinator reports it. Overlaps whose coordinator is silent count in `unknownResidualCount` |
| Overlaps that merely timed out can fill `worstOverlaps` | unknown residuals come first |
