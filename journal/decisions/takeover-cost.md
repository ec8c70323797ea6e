# What a survivor spends on the loss and the return of a site

## Problem

On 216 one-core machines at 5b7b50f2, no write failed when a site was killed for 20 s. But the survivors were saturated from the kill until their extra tiles had returned, 45 s later.

| Seconds from the kill | Write-to-agreed p50, p99, ms | Floor's p99 | Peer datagrams/s | A survivor's process, ms of CPU/s |
|---|---|---|---|---|
| Before | 47, 213 | 71 | 236,000 | 270 |
| 0 to 2 | 253, 6,357 | 165 | 181,000 | 328 |
| 2 to 20, site down | 114, 1,720 | 86 | 166,000 | 300 |
| 20 to 45, catch-up | 117, 918 | 78 | 246,000 | 308 |
| 45 to 70 | 54, 360 | 81 | 243,000 | |

The process got no more than a third of the core in any phase, since packets and the host took the rest. Any extra work therefore becomes a queue.
Half of the verdicts came within 0.22 s of the kill, half of the tiles had an owner after 0.6 s, and half were agreed after 1.3 s. A failover has about ten round trips in series,
each with two iterations of a saturated loop.

## The takeover's own work

Six pinned processes on a busy host, paced like those machines, give a survivor's CPU time in the first 0.8 s. The simulator with 36 nodes gives its datagrams, sent and received.

| Work | CPU, ms | Datagrams | Least that the promises need |
|---|---|---|---|
| The extra tiles' ordinary load | 65 | 300 | all of it |
| Loading 40 logs, a third of it page faults | 53 | | none with standbys, which would hold every tile twice |
| Starting 1,600 sides of overlaps, and their first exchanges | 35 | 100 | most of it |
| The benchmark's polls for the new owners | 21 | about 500 TCP segments | none |
| Path probes and relay requests | not measured | 420 | about 30 |
| Elections, with their answers | under 5 | 120 | about 60 |
| A check of the node's own links | not measured | 130 | none |

## Changes, and the gain of each

| Change | Measured by | Before | After |
|---|---|---|---|
| A busy node [returns tiles first](site-return.md#busy-survivors) | Simulator, 15 s outage: the median tile's return | 19 s | 6 s |
| [Twice the collector's headroom](rare-collections.md#while-a-node-has-extra-tiles) while a node has extra tiles | Starved real processes: the outage's p99, median of five | 795 ms | 191 ms |
| A client [remembers a refused dial](failover-load.md#dials-of-a-killed-node) | Dials of two killed nodes in 0.75 s | 2,098 | 400 |
| A check of a path probes through a node that shares tiles, and through another only each eighth round | Relays that one node uses for a dead site of 20; each new one costs two handshakes | 19 | at most 6 |
| Announcements of owners start no check of a path, and queries count twice a second | Datagrams of path probes a second while 20 tiles return | 103 | 18 |
| A new relay's round trip applies at once | Longest time without agreement behind a cut link, seeds 1 to 3 | 879 ms | 746 ms |
| A round's timeout allows for a remote commit at a nearby neighbour | Simulator, nine nodes, seeds 1 and 2: a survivor's datagrams a second from 0.3 to 0.5 s | 2,475, 2,345 | 1,845, 1,865 |
| | The same from 3 s on | 1,593, 1,759 | 1,527, 1,629 |
| Routine reports have a budget that follows the cluster's size | Reports of one node in 4 s of returns, with 5,000 tiles | 17 | at most 6 |
| A small tile records its changes from its activation on | Cells in the first events of 1,650 resumed watches, real processes | 2,379 | 572 |
| The same, for the return of those tiles | | 1,757 | 181 |
| The benchmark watches the owners instead of polling | Calls at a survivor | about 100 | 1 |

**Timeouts.** With the nearest site down every commit takes 20 ms, but the timeout of a round that waits for one allowed only a second round trip to the neighbour. Rounds within a site or a node
timed out about 100 times a second at each survivor. Each was repeated, and many started a search for the owner and a comparison of the path with a relay. The cost is that such a round, if it is really lost,
is repeated up to 30 ms later. A cluster without remote backups is unchanged.

**Reports.** Each node sent all of its 120 tiles, in five datagrams, five times a second while any tile changed. With 17,280 tiles it now sends three reports at once, and then one in 3.5 s.
That is about 370 datagrams a second at the controller by calculation, where 3,400 were measured. A report is exempt for 10 s after a revision has changed one of the node's tiles, and if the node's
health or state has changed, so moves, repairs and applies do not wait: the simulated repair of a third of 60 machines with 9,000 tiles took 88.4 s instead of 88.2. Reports of differences would need a new encoding, and would still take 700 datagrams a second.

## The busier backup takes fewer tiles

Each survivor took 33 to 46 tiles, whatever its load. The eighth of the survivors that had been busiest when healthy logged 139 stalls in the 38 s after the takeover, and the least busy eighth 31.
The worst was 94% busy, and had 22% of the run's slowest writes; the other backup of those tiles was 67% busy. The four next pairs with a node of 88% or more had a partner of 60 to 73%.

| Option | Verdict |
|---|---|
| The balancer or shedding moves tiles afterwards | The busy node first pays for the takeover, and then for the handovers. Shedding also needs two backups with room. |
| The busy share is part of an election's answer | Both backups load their tiles before the election, and would load the wrong ones. |
| The owner divides its tiles beforehand | It could weigh them by their load too, but needs two new messages. Not built. |
| **Busy nodes announce their share to the other replicas** | Chosen. It is two bytes in a datagram that leaves anyway, and an idle cluster sends none. |

Three real processes ran on a busy host, and three busy loops shared the core of one backup. The other node was killed for 8 s. These are five pairs of concurrent runs, in ms.

| | Even division | By the busy shares |
|---|---|---|
| Tiles that the slow backup took, of 80 | 40 | 10, 16, 23, 10, 21 |
| Outage of the median tile | 1,348, 1,563, 4,497, 2,557, 1,528 | 935, 689, 3,433, 624, 1,380 |
| Outage of the worst tile | 1,810, 2,155, 6,557, 6,940, 3,652 | 1,265, 914, 4,674, 909, 2,108 |
| p99 of the first 2 s | 1,335, 1,688, 5,472, 3,326, 1,933 | 1,065, 668, 3,817, 627, 1,597 |
| p99 of the rest of the outage | 140, 163, 3,097, 1,475, 647 | **3,097, 397,** 1,442, 659, 254 |

The takeover was faster in every pair. The rest of the outage was slower in two; in the first a collection stalled the slow node, which remains the only backup of all tiles.
The cost of a tile, 0.5% of a core, is an estimate from the national run. **The national layout has not run this yet.** A tile with a standby keeps its backup, since the other would have to load it.

## No gain, or not built

| Idea | Reason |
|---|---|
| Recording the changes of small tiles during their load too | It saved a further 330 cells of 1,650 watches, and slows every load. |
| The first bypass of a dead node by a broadcast asks about all of its tiles on that strip | Stale shortcuts cause about 45 bypasses at each survivor. With 18 simulated nodes the datagrams and the p99 did not change. |
| No check of the node's links after the timeouts of one silent peer | Not built. It would save 130 datagrams once, and needs new evidence for a lossy machine. |
| A faster load | Its profile on the real machines is flat: a third each for decoding, for creating cells, and for decompression with the rest. |
| Standbys for small tiles | They would remove 53 ms from a failover, and add the cells of 80 tiles to every collection of a healthy node. |
| A better division of a dead node's tiles between its two backups | A survivor's exchanges grow by 1.65 for 1.5 times the tiles, so there is a tenth of them to gain. |

## What stands in the way

A second national run, at 135981bb, had the early returns and the division by busy shares. Its machines were more contended, and only 13 of its 36 generators reported, so it shows no gain or loss of latency.
The first tiles returned 3 s after the restart instead of 22. But 20 writes failed, and some tiles were not agreed for over 10 s.

The worst survivor lost 43% of its time to its host. It had stalled for 350 ms before the kill, and then did so for 1 to 1.6 s four times in 23 s, with about 200 ms of CPU time in each. The other backup of those tiles
had been 95% busy in the preceding run, so the two divided them 33 to 50. With a site down, **each commit of both needs the slow machine**, and it can shed no tile, because that needs two backups with room.
The pair logged 278 aborts in the run. Only a third replica helps such a pair, and temporary replicas wait for the repair delay. Placing one sooner beside a survivor that lags was not tried.
