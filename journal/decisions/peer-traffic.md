# The peer datagrams of the regional layout

## Problem

On 24 one-core machines in three sites, the regional load saturates the cores. A datagram costs about 55 µs outside the process, at each end,
and a write sent 0.84 of them with the placement of the file, and 1.0 to 1.2 after the balancer had moved 100 tiles.

`go test ./internal/testing/experiment/citysim -run '^$' -bench RegionalTraffic -benchtime 1x -v` counts them in the simulator, by message and distance.
*Idle* nodes flush at once. *Busy* nodes run in cycles of 6 ms and stall for a third of the time. Twelve real processes with forced pacing
sent 0.64 packets and 363 bytes for each write, so the model is near enough.

| Busy, for each write | Datagrams that it begins | Messages | Bytes |
|---|---|---|---|
| Appends | 0.22 | 1.59 | 190 |
| Their acknowledgements | 0.12 | 1.59 | 41 |
| A further datagram to the same node in one flush | 0.13 | | |
| Exchanges | 0.08 | 0.40 | 32 |
| Renewals | 0.05 | 0.07 | 11 |
| Broadcasts | 0.03 | 0.12 | 8 |
| Probes | 0.04 | 0.06 | 2 |
| Health queries | 0.03 | 0.04 | 1 |

So the number of nodes to which a flush sends matters more than the size of its messages. Each node replicated to four others and for four others.
In the site whose nearest neighbour held the *second* backups, three nodes were primaries.

## Each change alone

Seed 1. Each row includes those above it.

| | Busy packets | bytes | p50, p99 in ms | Idle packets | bytes | p50, p99 |
|---|---|---|---|---|---|---|
| Before | 0.72 | 353 | 28.2, 111 | 2.38 | 526 | 8.8, 34.3 |
| Triples | 0.53 | 334 | 28.7, 106 | 1.84 | 475 | 8.8, 34.8 |
| A tile's lazy appends are 200 ms apart | 0.51 | 312 | 28.6, 112 | 1.84 | 454 | 8.8, 34.9 |

The simulator charges no CPU time, so its latencies show only that nothing waits longer.

- **Triples.** With sites, a node has one backup in each other site, and those have it as theirs. Appends and acknowledgements of both directions then share datagrams.
  [Four successors](dense-failover.md) had shortened a failover without sites. With sites, the first backup already took half of a failed node's tiles, so the largest takeover is
  unchanged. The price is that two machines take 40 tiles each, where one took 40 and three took 13.
- **Lazy appends.** The second backup got a batch every 40 ms, which held 48 writes of 80 tiles: nearly one append and one acknowledgement for each. Batches still leave every 40 ms,
  so they are no larger, but each omits the tiles that were in a recent one. Appends fell from 1.59 to 1.25 for each write. 400 ms saved only 4 bytes more,
  and doubles what a hedge must send first.

## Real processes

24 pinned nodes on an idle VM with 32 AMD EPYC cores, logs in memory, seeds 9200 to 9202. 117dc070 alternated with 4a3f5e2d, which has other changes too.

| | Before | After |
|---|---|---|
| Packets for each write | 1.90, 1.95, 1.95 | 1.72, 1.63, 1.47 |
| Write-to-agreed p99, ms, beside the floor's | 47, 39, 38 (30, 24, 26) | 37, 39, 50 (22, 24, 33) |
| A killed machine's worst tile, ms | 283, 330, 353 | 301, 373, 331 |
| A frozen machine's worst tile, ms | 567, 455, 418 | 561, 467, 464 |

The outages differ by less than their spread. Saturated successors were not compared. An idle core's CPU time did not fall.

## A moved tile takes its new owner's backups

The balancer left a tile's backups where they were, so each pair of a donor and a target added two streams. At the end of its move the tile now gets the target's backups as its
[intended placement](intended-placement.md). That costs two further copies of its log and two epochs. It needs sites, and a target whose own tiles use those backups.

In the two simulated loads of [balancing-regions](balancing-regions.md), one seed each:

| | Sum of the nine busy shares | Highest |
|---|---|---|
| The tiles keep their backups | 6.33, 6.53 | 0.82, 0.84 |
| They take the target's | 6.16, 6.23 | 0.82, 0.79 |

The first version also gave backups to overloaded machines. Their own moves then seemed useless, so they backed off, and an overloaded site still had a machine at 1.35 times the mean
after three minutes. Such a machine now gets none, which leaves 1.20, against 1.24 without the whole mechanism. The table predates that rule.

## Not kept, or not built

The goal of half the packets and half the bytes is missed. Of the 0.51 packets, 0.29 replicate and 0.2 go to neighbours.

| Option | Gain on busy nodes | Verdict |
|---|---|---|
| Learned cells are logged every 500 ms instead of 100 | 6 bytes, 0.006 packets | Not kept: a failover would fetch more again. |
| An append or an acknowledgement omits what the previous one in its datagram has | About 24 bytes and 0.02 packets, on paper | Not built: a second encoding of both. |
| A border within one node is logged once | At most 33 bytes, which all learned cells take | Not built: the next owners of its two tiles would depend on each other's logs. |
| Renewals and their replies wait for another datagram | At most 0.05 packets | Not built: the wait comes out of a watch's timeout. |

## What does not grow on a slow node

A wrong guess was that unsettled overlaps multiply the work after the loss of a site. Four surviving simulated nodes ran in cycles of 10, 60 and 110 ms, at which about 97%, 50% and none of the reads
were agreed. Rounds replaced the renewals, and at 60 ms there were twice as many requests. But the packets fell from 1,900 to 1,500 and 1,200 a second, and four seconds took 2.4, 2.4 and 2.5 s
of the simulator's CPU time. So the protocol adds no load there, but longer cycles do not shed any either.
