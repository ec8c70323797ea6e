# Gossip storms

A tile with two replicas outside a partition fails over, and stays agreed with its neighbours there. When the partition
heals, every overlap that still crosses it disagrees, and every replica across it lags. If effort
simply follows disagreement, the repair fills the links and starves writes. `sheaf-experiment storm`
reproduces that with a naive policy, and measures the default on the same load.

## Results

The simulated figures are for 200 tiles and `--seed 1`, at commit fcd5975.

| Target | Result |
|---|---|
| No node exceeds a budget | Met. At most 5.7% of a default budget, and 96% of one that binds. |
| Peer traffic in any second after the heal is at most 1.5 times steady state | Met. At most 1.23 times. |
| p99 acknowledgement is at most 1.5 times steady state | Met with no cap (1.05 times), and on capped links with priority by DSCP (1.36). **Missed without priority:** 4.8. |
| Every overlap is agreed within 3 s | Met with no cap: 0.58 s. **Missed on capped links:** 6.1 s with priority, and 3.7 s without. |
| The default halves the energy integral of `uniform` | Met at a budget of 8,000 bytes/s: 0.44 of it. At commit d250a01 it was **missed** at 20,000 and above. |
| Repairing 10 keys of 100,000 costs under 2% of sending them all | Met. 0.03%, and 0.6% after both sides restart. |
| An idle node takes under 0.2% of a core | **Missed narrowly** on a busy machine at commit d250a01: 0.21%. |

**On a link with little spare capacity, give the classes priority by [DSCP](../../docs/operate/security.md#ports).**

## What limits a repair

| Mechanism | Effect |
|---|---|
| A backlog holds each key once | A partition of any length costs an overlap at most its own size. |
| One unanswered message for each overlap, with backoff | A slow reply does not multiply the traffic. |
| Paced catch-up | A backup that returns with its disk receives the log at about twice its steady rate. |
| Paced snapshots | A tile that is being written adds twice the written bytes, or else 640 bytes each 50 ms. |
| Congestion window | Backlogs and catch-up yield to a queue on the node's link. |
| Credit | The backlogged neighbours of a node together gossip to it at about its own budget. |
| Budgets | They are the ceiling for each node, whatever the disagreement. While overlaps wait for the gossip budget, paced catch-up gets a tenth of it. |

Pacing has a cost. A replica catches up in about the length of its outage, at most a minute, and longer at a gossip budget that
binds. Until then the owner commits with its other replica alone, cannot hedge and reports no redundancy, and the tile does not
return to its preferred node. If that other replica fails meanwhile, and the returning one had been excluded, the tile
[refuses writes](../../docs/reference/promises.md) until it is back.

## Congestion control

It has no settings, and sends no packet in the steady state. [The journal](../decisions/congestion.md) has the alternatives.

| Rule | Detail |
|---|---|
| What waits for the window | An overlap's backlog, from its neighbour's return after 1 s or more until the digests agree, and catch-up that no commit needs. A read that times out meanwhile has reason `BACKLOG`. |
| What does not | New writes, broadcasts, the log that an elected owner fetches, and catch-up that commits need. |
| Signal | A ping follows each flight. A pong later than the peer's usual round trip halves the window, and timely ones increase it. |
| Slow start | One datagram in eight round trips, doubled after each timely flight. |
| Minimum rate | A datagram every 250 ms, to the waiting overlaps in turn. A delay that persists at the smallest window is tolerated. |
| Timeouts | They allow for a queue that the node's other round trips show, so a queue causes few repeats. |

## The experiment

Each tile has its own node, four to a machine, under the [city load](../../docs/internals/testing.md#benchmarks) with a
watcher on every overlap. After 5 s, the preferred nodes of 15% of the tiles are cut off for 60 s, and 10 s follow the heal.
Clients are never cut off, and follow each tile's owner. With a `--repair-delay` below `--cut`, the controller also [replaces replicas](performance-control.md) meanwhile.

| `--faults` | Partition |
|---|---|
| `district` | Adjacent machines. |
| `scattered` | Random machines. Most of their tiles fail over. |
| `flapping` | `scattered`, cut for 6 s and healed for 1 s in turn. |
| `one-way` | `scattered`, and only what the machines send is lost. |
| `capped` | `scattered`, and each machine sends at most twice its steady traffic. The classes have strict priority, and 200 ms of queue each. |
| `capped-fifo` | `capped` with one queue for all classes. |

The default policy is `residual`. The naive one, `unbudgeted`, repeats an overlap's whole backlog at a
rate proportional to its residual, with no budget, credit, pacing or window.

Each ratio divides the worst second after the heal by the mean of the steady seconds. The p99 covers
acknowledged writes; only a change of owner causes a retry. *Failed* counts the writes after the heal that were refused or
timed out. With no cap, these come from tiles that the partition had left unable to accept a write.

## Simulator

It models latency, fsyncs and link rates, and no CPU time.

```sh
sheaf-experiment storm --faults district,scattered,flapping,one-way --parallel 4 --plot storm-faults.svg
sheaf-experiment storm --faults capped,capped-fifo --policies residual,unbudgeted --parallel 4 --plot storm-capped.svg
sheaf-experiment storm --faults scattered --policies unbudgeted
```

| Fault | Policy | Bytes | Packets | Steady p99 | Peak p99 | Agreed after | Failed |
|---|---|---|---|---|---|---|---|
| `scattered` | naive | 1.81× | 1.14× | 4.7 ms | 1.05× | 0.33 s | 9 |
| `capped` | naive | 4.37× | 1.96× | 16 ms | 10.9× | over 10 s | 1,181 |
| `capped-fifo` | naive | 3.36× | 1.67× | 30 ms | 24.7× | over 10 s | 19,929 |
| `district` | default | 1.20× | 1.04× | 4.8 ms | 1.02× | 0.37 s | 0 |
| `scattered` | default | 1.23× | 1.06× | 4.8 ms | 1.05× | 0.32 s | 12 |
| `flapping` | default | 1.21× | 1.05× | 4.8 ms | 1.04× | 0.41 s | 0 |
| `one-way` | default | 1.21× | 1.07× | 4.8 ms | 1.04× | 0.58 s | 11 |
| `capped` | default | 1.21× | 1.14× | 16 ms | 1.36× | 6.1 s | 162 |
| `capped-fifo` | default | 1.17× | 1.07× | 22 ms | 4.82× | 3.7 s | 90 |

The ten seconds after the heal have 300 writes per tile. They end before the tiles return to their preferred nodes; a test
holds that return to the same targets at 24 tiles. `--tiles 2000` has not been run since tiles fail over.

On uncapped links even the naive repair ends within a second, because an overlap has only 25 keys. On capped links
its repeats lengthen the queues that cause them. A cap is twice the traffic from before the partition, so the tiles that a
machine takes over can fill its link until they return. **Size each link for those tiles too.**

![Traffic and p99 on capped links, for the naive and the default policy, seed 1](storm-capped.svg)

![Traffic and p99 of the default policy through four partitions, seed 1](storm-faults.svg)

## Processes: 100 tiles, counted by the kernel

```sh
storm="sheaf-experiment storm --processes --tiles 100"
sudo $storm --cut 20s --healed 5s --faults scattered,capped,capped-fifo --plot storm-processes.svg
sudo $storm --cut 20s --healed 5s --faults capped-fifo --policies unbudgeted
sudo $storm --steady 2s --cut 5s --healed 3s --faults scattered --gossip-bytes-per-second 20000
```

The command runs in a network namespace of its own and needs `ip`, `nft` and `tc`. nftables counts
each node's datagrams by DSCP and makes the cut, and HTB caps the links, so the counts omit what a full
queue dropped. The final cells and the agreed events are checked as in [`sheaf bench`](../../docs/internals/testing.md#benchmarks).

These figures are from commit d250a01, which had no failover. Each is the worst of seeds 1, 2 and 3, on a 32-core AMD EPYC virtual machine with a load average of 13 to 430
from other work. That noise exceeds the p99 target, so only a large ratio means anything.

| Fault | Policy | Bytes | Packets | Steady p99 | Peak p99 | Agreed after | Highest use of a budget |
|---|---|---|---|---|---|---|---|
| `capped-fifo` | naive | 1.59× | 1.17× | 16 ms | 33.9× | 5.8 s | |
| `scattered` | default | 1.17× | 1.08× | 13 ms | 1.65× | 0.48 s | 3.4% |
| `capped` | default | 1.17× | 1.08× | 18 ms | 1.87× | 0.61 s | 3.3% |
| `capped-fifo` | default | 1.13× | 1.08× | 26 ms | 1.36× | 0.62 s | 3.3% |
| `scattered`, 20,000 bytes/s | default | 1.06× | 1.03× | 22 ms | 2.12× | 0.55 s | 86% |

A budget includes its burst. A node charges for an IPv6 header, and the check allows for the time that
reading the counters takes.

![Traffic and p99 on node processes, capped-fifo, seed 3](storm-processes.svg)

## Schedulers

```sh
sheaf-experiment storm schedulers --parallel 3 --plot storm-energy.svg
```

This is the `scattered` partition at 200 tiles with writes alone, and a gossip budget of 8,000 bytes/s that binds.
The energy ‖δx‖² is computed every 100 ms from the cells of both sides of every overlap, and integrated
over the 10 s after the heal.

| Policy | Order | Highest use of the budget | Integral, of `uniform` |
|---|---|---|---|
| `uniform` | First come, first served. | 96% | 1 |
| `residual` | The most energy first; one message in eight to the oldest cells. | 95% | 0.44 |
| `unbudgeted` | Everything at once. | 4,510% | 0.01 |

The gain is smaller at a higher budget, which binds on fewer nodes. The
congestion window admits overlaps in order of arrival under both policies. The gain needs differences of uneven
size, as the city's fields have.

![The energy after the heal under the three policies, seed 1](storm-energy.svg)

## Other measurements

`go test -v ./internal/testing/experiment/storm` runs small versions of the above, and these, with one seed of the simulator:

| Case | Result |
|---|---|
| 10 keys of 100,000 differ | 439 bytes in both directions, against 1,298,123 to send the overlap compressed. |
| The same after both sides restart and must search | 8,020 bytes. |
| 4 of a node's 20 overlaps are rewritten with values near 10³⁰⁸, at a budget of 20,000 bytes/s | Notes on all 20 arrive within 14 s, the time that the minimum rate gives. |
| 40 neighbours have a backlog of 4,000 keys each for one node | It receives at most 0.6 times its budget in any 250 ms, and 11 times under the naive policy. |
| A node repairs 40 overlaps of 200 keys over 200 kB/s | 1.4 s, with a p99 acknowledgement of 36 ms; 213 ms under the naive policy. |
| A node repairs 100,000 keys with no cap | 0.4 s, also at 2% loss; 0.6 s with a busy CPU; 3.7 s if the route has become 40 ms longer. |

At commit d250a01, an idle city of 100 processes with 53,000 keys took a mean of 0.206%, 0.201% and 0.203% of a core for each node
in three runs on the same busy machine:

```sh
sheaf bench --tiles 100 --rate 0 --wide-rate 0 --overlap-read-rate 0 --tile-read-rate 0 --watch none --warmup 10s --duration 20s
```
