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
