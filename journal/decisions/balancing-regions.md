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

## At national size

In the [first national run](../measurements/national-machines.md) the balancer made 4,934 moves in 11 minutes, and built nodes with up to 200 partners, which collapsed the cluster. The logs of the 252 nodes show four causes.

| Cause | Evidence | Change |
|---|---|---|
| A machine that had shed load was refilled by count as soon as the load ended, from every other machine in turn | In one second ten donors gave 129 tiles, with 0.02 cores in all, to three machines each | No refill for a day after a machine has shed load. No move gives a one-core node more than 12 partners. |
| A saturated machine seemed to have room | A node that got 0.14 of a full core counted as 56% busy, since a capacity is at least 0.25 | Its load rises to match the busy share. |
| A tile's load counted requests, and the busiest tile's are merged | Its 18,000 writes/s were reported as 0.018 cores. It moved in the warm-up, and 39,795 writes were refused | Each further write counts as a quarter of a request. |
| A move within a site takes two handovers, and the first backup owns the tile between them | That backup had 44% steal, and kept the busiest tile for 6 s | The first backup is passed over if it is 88% busy. If both are, a busy tile stays. |

The same run shows what a move can gain. These are means over the machines, for 15 s. "Own" is the busy share without steal, and a slow request took over 100 ms in the node.

| Machines with under 15% steal, by writes/s | Count | Own, % | Slow, % | All machines, by steal | Count | Own, % | Slow, % |
|---|---|---|---|---|---|---|---|
| under 500 | 14 | 64 | 0.4 | under 4% | 97 | 67 | 0.3 |
| 750 to 1,000 | 84 | 69 | 0.6 | 4 to 8% | 76 | 70 | 0.5 |
| 1,500 to 2,500 | 16 | 70 | 0.9 | 8 to 15% | 44 | 70 | 1.2 |
| 2,500 to 5,000 | 9 | 69 | 0.4 | 15 to 25% | 18 | 63 | 3.6 |
| 5,000 and more | 5 | 72 | 0.8 | 35% and more | 9 | 48 | 5.3 |

**A machine's latency follows its steal, and hardly its writes.** The first plan, to give the busiest tile a machine to itself, would therefore gain nothing: it ran beside 93 other tiles, with 1% of slow requests.
The balancer instead moves a busy tile, with the neighbour across its busy overlap, to a machine that is 1.35 times as strong. With sites it no longer moves small backups, each of which added a pair of partners and ended none.

| Model | Before | After |
|---|---|---|
| An empty machine joins 63: the most partners of a node, idle and under load | 42, 38 | at most 12 |
| Moves after a load has ended | 167 | 0 |
| A one-sided busy pair on a machine with much steal | the written tile stays, and its neighbour leaves | both move to one machine |
| The nine simulated nodes above, seeds 1 to 6: highest busy share with twice the writes | 0.79 to 0.81 | 0.78 to 0.81 |
| The same with a busy pair | 0.79 to 0.93 | 0.80 to 0.81 |

The changes were not measured one by one. Two first versions failed: the backups of an added machine used up its partners, so that it got no tile, and a wait of 20 s before every region's move left a saturated machine 23% above the mean.
A move within a site still takes two handovers, since an election can choose only a voter, and two voters never share a site.

## The rush hour

**The balancer does not relieve the moving rush hour, and one core does not carry it.** Its 24,000 writes/s on each of five nodes are spread over 80 tiles, so few merge, and nearly each causes an event. Three pinned nodes with that load, which also backed each other up, used
0.71 cores each, in a flat profile. The owner's 7,500 packets a second would add 0.4 cores on a real machine, whose cores are slower too.

On 84 real machines at 97acc4ff its p99 was 1,196 ms, beside a floor of 45. The three worst machines were 10, 12 and 24% idle over the 30 s. At the median machine's 33% outside the district, that leaves about none inside it.
Over 17 s with a mean of 10,700 writes/s, one node used 0.39 cores, and a request spent 174 ms in it. No function of the node had 2% of the profile. Five times as long for the requests of each iteration gave no consistent gain on a shared host.

The district stays on a node for about 12 s. A move within a site pauses its tile twice, and took 3 to 10 s in the national run. In the controller's model the balancer followed the district with 362 moves in 40 s, each as the load ended.
A saturation must now last 15 s before a region moves, and there are none. On seeds 1 to 8 of the nine simulated nodes, the highest busy share is then 0.76 to 0.83, and once 0.88.
What could carry the load is a placement that deals each district's tiles to more nodes beforehand. That splits more overlaps all day; [placement](placement.md#closed-groups-of-three-against-two-wider-placements) has its price.

One-core machines have since got [other thresholds](balancing-slow-machines.md).
