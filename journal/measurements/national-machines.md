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
