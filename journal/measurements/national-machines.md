# The national load on 252 machines

## Questions

One host cannot carry 300,000 writes/s on 252 nodes, and [24 machines](regional-machines.md) show neither the costs that grow with the cluster nor the national load's busiest overlap.

1. Where does the time go at full size, and which machines are last? That decides what to speed up.
2. Does a node's cost grow with the cluster: more peers, more clients, and the controller's traffic?
3. Do the rush hour, a killed site and an apply under load meet their targets, with every answer right?

The smallest cluster with the layout is 252 one-core machines and 42 four-core generators.

## Where the time goes

This is one run of `tools/measure-machines.sh` at 1f99503a: 30 s after 60 s of warm-up, with an MTU of 1,500 and round trips of 7, 15 and 20 ms. The machines differ
in speed by up to a factor of two, and their traffic passes through a tunnel on the same core. The cluster acknowledged 299,590 writes/s from 2,000 clients. No measured write failed,
and no checked value was wrong. In the warm-up 39,795 calls failed, the first because a client's queue for one tile was full. Four of 42 generators sent over 10 ms late at the p99.

The limit is the *floor*, measured in the same run: probes that make only the messages and fsyncs that the promises need, over plain UDP.
It includes their wait for the busy cores. On idle machines it would be the round trip to the nearest other site, 7 or 15 ms, and about 2 ms for the client's hop and the fsync.

| Write-to-agreed, ms | p50 | p99 |
|---|---|---|
| Measured | 37.1 | 258 |
| Floor | 18.0 | 89 |
| Ratio | 2.1 | 2.9 |

The next table ranks the 252 machines by the writes to their tiles, and gives the figure that half, 90% and all of them stay within.

| Phase, ms | p50: half | 90% | last | p99: half | 90% | last |
|---|---|---|---|---|---|---|
| Send to acknowledgement | 31.7 | 45.1 | 86.0 | 102 | 295 | 1,704 |
| Acknowledgement to agreed | 0.6 | 1.7 | 21.5 | 47.1 | 102 | 786 |
| Both | 34.8 | 51.2 | 94.2 | 127 | 344 | 1,769 |
| Floor | 14.3 | 23.6 | 41.0 | 45.1 | 106 | 623 |

These shares of a machine's time are from the kernel's counters. Each column is ranked by itself.

| % of the core | Computing: the node | Sending: its system calls | Sending: tunnel and other processes | Interrupts | Waiting for the disk | Stolen by the host | Idle |
|---|---|---|---|---|---|---|---|
| Median machine | 21 | 9 | 31 | 6 | 1 | 5 | 26 |
| 90% | 24 | 10 | 33 | 7 | 2 | 18 | 33 |
| Highest | 28 | 10 | 37 | 8 | 4 | 52 | 42 |

So a machine spends twice as long on packets as on the node's own work. The median node took 912 writes/s, sent and received 950 datagrams/s, and answered a write in 27 ms.
Its costs were those of the regional layout, so they do not grow with the cluster.

The last machines were last for two reasons:

- **More work.** Five machines with 2,000 to 10,700 writes/s had 42% of the slowest 1% of the writes, with a p99 of 377 to 1,769 ms beside floors of 37 to 115.
- **A slower machine.** Those with 40 to 50% steal had floors of 160 to 620 ms. There were 157 failovers without a fault.

The guess that the busiest overlap would set the p99 was wrong: at 19,000 writes/s it had 125 ms, because its writes batch well.

## A killed site, at 1f99503a

The run collapsed, and the collapse began before the kill. The balancer made 4,934 moves in 11 minutes, many of tiles with almost no load, to the few nodes that
reported the least CPU. Those became backups of most other nodes. With no client load one of them sent and received 4,100 packets a second, and its peers took it for silent.
Its node's share of the core was only 14%, because the tunnel took the rest, so it attracted further moves.

In the 30 of 42 shards that finished their checks in time, 6.4% of the writes failed. The median tile's outage was over 2 s, and 44 tiles had no owner four minutes after the load.
The final checks of those shards failed 7,471 times. Of the 249 examples that they kept, 239 are tiles that did not answer, and 10 are strips whose tiles still differed. The rush hour and the apply were not run.

## A third of the nation

The balancer now bounds each node's partners, and an overloaded node's probes back off. Does a cluster with many machines then survive the kill, and what do the rush hour
and an apply do? On 24 machines no node can become a hub. 84 machines and 15 generators have seven times the new limit of partners, at a third of the national cluster's cost.

These are single runs at 97acc4ff, in this order on one cluster, at 100,800 writes/s. No checked value was wrong.

| Run | Failed writes | p50, p99, ms | Floor's p99 | Reads agreed, % | Other |
|---|---|---|---|---|---|
| Healthy | 0 | 36, 115 | 54 | 99.8 | no failover, 27 moves |
| Site killed, seconds 2 to 20 | 21,197 in the run | 85, infinite | 140 | 88.6 | the median tile's outage was 1,056 ms |
| The 25 s after its restart; the next 25 | | 73, 934; 37, 125 | 57; 47 | 95.8; 99.7 | redundant after 44 s |
| Two applies | 0 | 37, 115 | 58 | 99.8 | they took 2.1 and 1.8 s; 63 failovers |
| Rush hour | 0 | 49, 1,196 | 45 | 99.1 | |

The cluster no longer collapsed. The failed writes came from one machine with 42% steal. After a stall its event loop lost most of the core to its clients' connections,
so it acknowledged nothing as the only backup of other tiles. In the rush hour the district's machines had no idle time, at up to 24,000 writes/s each.

## The final code

Do the fixes hold at full size, and which targets does the nation meet? This repeats the first cluster, with another seed for the topology and the load.

These runs are at 609033b0, with 30 s measured unless the scenario needs more. The first five ran in this order on one cluster, and the rush hour on a new one. In each, 4 to 12 generators sent late.

| Run | Failed writes | p50, p99, ms | Floor | Reads agreed, % | Failovers | Moves | Peer datagrams for each write |
|---|---|---|---|---|---|---|---|
| Healthy | 0 | 36.9, 138 | 16.1, 48 | 99.6 | 50 | 179 | 0.78 |
| Healthy, 41 of 42 generators | 0 | 38.4, 166 | 16.2, 54 | 99.5 | 119 | 344 | 0.83 |
| Healthy | 0 | 39.2, 168 | 16.5, 64 | 99.6 | 33 | 349 | 0.87 |
| Two applies, of 7.8 s each | 0 | 39.2, 177 | 16.6, 70 | 99.6 | 2 | 288 | 0.90 |
| A site killed for 20 s, of 80 | 737,424, or 3.1% | 107, infinite | 18.6, 91 | 77.8 | 6,680 | 1,047 | 1.09 |
| Rush hour | 854,087, or 9.5% | 115, infinite | 17.7, 97 | 82.8 | 105 | 1,130 | 1.17 |

Every target for the p99 is missed. The healthy p99 fell from 258 ms, but so did the floor's, from 89, so this is no proof of a gain; the alternating trials on 24 machines are in [request-ticks](../decisions/request-ticks.md).

No check failed in five of the runs. In the kill, two generators reported 13,483 violations. They were still checking when a rush hour began, by a mistake in the schedule, and wrote to their strips.
Each of the 20 examples that they kept is a version from after that start, or a value missing from such a key. The other violations could not be examined. The other 40 generators found none.
A second rush hour on that cluster left it so overloaded that only two generators finished in time.

### Where the time goes

This is the third healthy run, whose p50 and p99 are 2.4 and 2.6 times the floor's.

| Phase, ms | p50: half | 90% | last | p99: half | 90% | last |
|---|---|---|---|---|---|---|
| Send to acknowledgement | 34.8 | 45.1 | 90.1 | 86 | 213 | 819 |
| Acknowledgement to agreed | 0.9 | 3.8 | 22.5 | 39 | 74 | 1,049 |
| Both | 38.9 | 49.2 | 102 | 102 | 246 | 1,573 |
| Floor | 12.3 | 20.5 | 36.9 | 37 | 82 | 246 |

| % of the core | Computing: the node | Sending: its system calls | Sending: tunnel and other processes | Interrupts | Waiting for the disk | Stolen by the host | Idle |
|---|---|---|---|---|---|---|---|
| Healthy: median machine | 21 | 9 | 29 | 6 | 1 | 3 | 29 |
| Healthy: 90% | 24 | 10 | 34 | 7 | 2 | 9 | 40 |
| Killed site: a survivor with 8% of the failed writes | 16 | 6 | 36 | 6 | 0 | 35 | 0 |
| Rush hour: the machine with 30% of them | 10 | 3 | 53 | 9 | 0 | 25 | 0 |

Eight machines had half of the slowest 1% of the healthy writes. Four of them had floors above 100 ms, so they were slower machines. The other four had floors of 41 to 74 ms, and 8 to 11% steal where it is known; their cause was not traced.

### What stands in the way

- **The cost of a packet.** Packets take 44% of the median core, and the node's own work 21%. The node batches to keep a core from saturating, and that wait is probably most of the 27 ms between the median machine's p50 and its floor.
  Without it, [the latency was no better](regional-machines.md#the-healthy-load-and-the-pacing).
- **No way back from an overload by clients.** On six machines with failed writes, packets and steal took 74 to 90% of the core. A node can refuse a request only after its packets have been paid for,
  and its clients then retry and probe. The next step is for clients to send less to such a node.
- **Balancing loses locality.** It made 180 to 350 moves in each healthy run. Over four runs the datagrams for each write rose by 15%, the floor's p99 from 48 to 70 ms and the p99 from 138 to 177.
  One machine already failed writes before the kill. On 24 machines with balancing off, the figure was 0.66 datagrams and the p99 110 ms. No national run had it off, and that is the first thing to try.
