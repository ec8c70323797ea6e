# The balancer keeps neighbours together

## Problem

On [24 one-core machines](../measurements/regional-machines.md) the balancer added load and removed no tail.

- In six minutes, peer packets rose from 27,800 to 36,000 a second, over about 270 moves and a restart. It moved the busiest tiles first, each to the least busy machine, so it separated neighbours.
- The machine with the busiest overlap had two thirds of the tail, and still 3,700 writes/s at the end. Its busy share could not exceed 1, so its deviation looked small, and moves that left it saturated looked useless.
- A preload of 15 s and a restart moved 180 tiles, most with a load of 0.0001 to 0.0005 cores.

## Decision

The controller reads a donor's neighbours from the topology, in a task. `balance_regions.go` has the three kinds of tile. A saturated machine counts as a large deviation and does not back off.

The simulated cluster has nine nodes in three sites, each with an arc of 30 tiles of a ring and a busy share of 0.6. A datagram costs 150 µs, a write 1 ms, and both 1.5 times as much again outside the node.
The figures are the ranges over seeds 1 to 6, 80 s after one node's load has risen to more than its core. The rules were not measured one by one.

| Load | Balancer | Highest busy share | Overlaps between nodes, from 9 |
|---|---|---|---|
| The node's tiles get twice the writes | before | 0.82 to 0.85 | 25 to 32 |
| | now | 0.81 to 0.85 | 11 to 16 |
| Two neighbours get 16 times the writes | before | 0.88 to 0.95 | 24 to 49 |
| | now | 0.84 to 0.90 | 13 to 15 |

With only datagrams charged, six nodes and no sites, the earlier balancer raised the highest share from 0.59 to 1.02, and the sum from 2.1 to 3.8.

## What failed

- Changing only how a donor sheds was not enough. A machine below the mean still took the busiest tile of each donor in turn, and split 35 overlaps and the busy pair.
- On two of six seeds the donor stayed at 0.97. Not judging a saturated machine's moves fixed one. In the other, the site's other machines were just above the mean and the site just below its threshold, so a region now fills them up to the site's mean.
- The onset of a load moved 28 tiles to another site on the real machines. A site's deviation must now last 20 s. That made the small simulated sites slower to even out: the first version of the tests asked for 20% above the mean within a minute, and got 21 to 39%.
- The weight of an overlap is unknown to the controller, so each counts as one, and a busy pair is recognized by its two loads. A report of each overlap's traffic would be exact, and needs a new format.
- Tiles do not return when the load ends.
