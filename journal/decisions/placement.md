# Placing tiles so that overlaps lie inside a node

## Problem

The tools gave each node a run of tiles along a Hilbert curve. That ignores the overlaps, of which some borders have ten times as many as others.
An overlap between two nodes costs packets for each write, read and renewal, and its writes take about 5 ms longer in the dense layout.

## Options

Each cell has the share of overlaps that join two nodes, and the mean number of neighbouring nodes, for the city with seed 4101.

| Search | 2,000 tiles on 50 nodes | 200 on 50 | 2,000 on 12 |
|---|---|---|---|
| none | 30%, 5.6 | 73%, 6.5 | 14%, 4.8 |
| annealing over single moves, with a penalty for unequal nodes | 15%, 5.1 | | |
| annealing over swaps | 16%, 6.8 | 60%, 6.1 | 7%, 7.2 |
| **the same, if both tiles have a neighbour on their new node** | 16%, 5.2 | 61%, 6.1 | 8%, 4.5 |

Single moves leave some nodes with one tile more than others, which is a quarter of a sparse node. Unrestricted swaps leave islands.
The chosen search takes under a second for the city. It knows nothing of the load. No maintained Go library partitions graphs without cgo.

## Gain

One pair of dense runs at commit e8af78c with seed 71, which has the busiest overlap inside a node either way:

| | Agreement packets for each write | All peer packets | Write-to-agreed p50, p90, p99 in ms |
|---|---|---|---|
| Hilbert curve | 0.26 | 0.95 | 28, 56, 139 |
| annealing over single moves | 0.19 | 0.88 | 30, 55, 123 |

The guess was that halving the cut would halve the exchanges. It removes a quarter, because the remaining overlaps of two nodes still need a datagram.
The difference in latency is within the noise.

## Closed groups of three against two wider placements

With sites, a node has one region of 80 tiles, and three machines back up only each other. A slow or dead machine's load thus falls on two others, and a district of the rush hour on one.

| Placement | |
|---|---|
| Triples | The default. |
| Spread | A node's tiles share a first backup and have three second ones, so it has four successors. |
| Interleaved | Triples, but a node has two regions of 40 tiles, half a site apart. |

These are single runs on the 15 simulated machines of [balancing-slow-machines](balancing-slow-machines.md#the-model), with seed 1 and without balancing. `-core-placement` selects the row.
Each figure is the range over intervals of 5 s.

| | Triples | Spread | Interleaved |
|---|---|---|---|
| Healthy: datagrams for each write | **0.75** | 1.05 to 1.06 | 0.91 to 0.92 |
| p99 write-to-agreed, ms | **78 to 91** | 96 to 108 | 94 to 114 |
| One machine with 60% steal: p99 | **136 to 178** | 152 to 170 | 165 to 178 |
| A lost site, from 5 s on: datagrams | **0.55** | 0.71 | 0.64 to 0.66 |
| p50; p99 | **39; 147 to 155** | 48; 202 to 206 | 45; 186 to 204 |
| 24,000 further writes/s to a moving district of 80 tiles: p99 | 556 to 2,900 | 825 to 3,685 | **176 to 1,878** |
| Failed writes, of 840,000 | 11,216 | 4,511 | **0** |

**Triples stay the default.**

- The guess that more successors would help with a lost site was wrong. Every survivor inherits 40 tiles in either placement, and the further pairs cost datagrams when no core has time for them.
- A slow machine keeps its tiles, so its successors do not matter. The balancer chooses its targets from the whole site.
- The rush hour saturates the owners, which only interleaving relieves. It costs 22% more datagrams and a fifth of the p99 all day, and still leaves a saturated core. The model omits a further cost: each client would reach more nodes.
  An operator who expects such a district can interleave the `node` of the tiles in the file.
