# The outage of a killed machine, and of a lost site

## Problem

A killed machine's 40 tiles were out for 457 to 611 ms (target 250). A killed site's tiles were out for up to 4.3 s on real machines (target 1 s), and stopping a site cleanly ended in 102 failovers of 320 tiles.

## Changes, and the gain of each

Simulated by `go test ./internal/testing/experiment/citysim -run '^$' -bench Outage -benchtime 1x`. Times are in ms, for the worst tile. Each row includes those above it.

| Site loses power | Owned | Write acknowledged | Watch gap |
|---|---|---|---|
| Before | 400 | 502 | 700 |
| A node's tiles are split evenly between the two other sites (it was 60 to 20) | 353 | 465 | 598 |
| A load's steps are sized by elapsed time, and continue through the election | 289 | 424 | 496 |
| A watch that has timed out is checked again after the synchronization | 289 | 424 | 405 |
| The processes are killed instead, so their hosts refuse a connection | 203 | 308 | 311 |

| Other change | Effect |
|---|---|
| A refused connection ends the wait for a killed machine | owned 220 → 165, write 249 → 189 |
| A new owner finds the recent writes of a small strip by a scan | 3 to 8 searches → 0, refusals 562 → 331 |
| A stopping node doubles its concurrent handovers and preloads | last tile of a site 2,282 → 1,023, write 323 → 160, watch gap 778 → 541 |

A refusal only shortens the verdict. Leases, votes and commits are unchanged, so the ownership model, which has no time, was not run again.

## Real processes

The worst tile's outage in ms, by the [new method](outage-method.md).

| Where | Fault | Before | After |
|---|---|---|---|
| One quiet host with 32 cores, three runs | machine killed, twice in each run | 272 to 315 | 216 to 323 |
| | machine frozen | 306 to 441 | 299 to 320 |
| | site killed | 784 to 1,542 | 707 to 1,114 |
| 12 one-core machines, the same for both builds, one run | site killed | 1,404 | 1,613 |
| | its p99 and agreed reads from 2 s on | 303, 92% | 177, 96.8% |
| The same machines | site frozen | | 1,023 |
| | site stopped with SIGTERM | | no failover; writes paused for 443 |
| | three faults of a machine with 40 tiles | 525 to 551, on other machines | 465 to 597 |

No write failed. **On real machines the targets are missed, and the worst outage shows no gain.** The verdict takes 90 to 160 ms there, the load 100 to 160 ms and the synchronization 70 to 150 ms.
The last two are CPU time on one shared core, in iterations of 100 to 200 ms, and their profile is flat.

## Rejected, or not built

| Idea | Reason |
|---|---|
| A query round during the failure timeout | It equals a shorter timeout, and loses as much tolerance of stalls |
| Keeping recent writes for 3 s | No effect |
| ICMP errors instead of a TCP connection | A refusal at the client port needs nothing new from the network |
| One digest list for each pair of nodes | Not built |
| Standby replicas that stay loaded | Not built. They would remove the load, and cost each tile's memory twice |
| Two first backups for each node in a cluster with sites | Not built. It would halve what a successor loads after the loss of one machine |

## Which tiles go together

Each backup took a run of a failed node's tiles in the order of their names. In a generated region of 54 nodes, that divided 234 of a node's 1,406 inner overlaps between the two
surviving sites, where each then needs messages and a round trip of 20 ms. The run now grows from the first tile by always taking the adjacent one that adds the fewest such overlaps, which divides 121.
The best of all 80 starting tiles would divide 89, for 80 times the work, and one moved tile could then swap the halves.

Six simulated survivors of nine nodes, with ticks of 24 ms and stalls, for seeds 1 to 3:

| For one node and second | By name | By overlaps |
|---|---|---|
| Datagrams | 627, 625, 657 | 601, 573, 648 |
| Pushes and rounds to other nodes | 487, 605, 539 | 454, 475, 497 |
| Renewals, kB | 25, 28, 26 | 21, 22, 22 |
| Writes to borders between the sites, % | 9.7, 12.6, 6.9 | 8.4, 8.1, 6.5 |

The simulator charges no CPU time, and its p99 did not change. The order ignores the overlaps' rates, which a backup does not know. It needs cluster version 7, since two backups with different orders would
both wait or both campaign. They differ likewise while one compiles the definition of a tile that has just moved.
