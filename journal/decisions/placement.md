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
