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

## With request ticks

[Ticks](request-ticks.md) left a national node with 800 to 950 datagrams a second each way, and about 140 disk writes. The goal was again half of the datagrams and bytes, at the same commit latency.

A throwaway build dumped every datagram of six pinned nodes with forced pacing: ticks of 12 ms, three sites, and 1,200 writes/s each. The least is what the promises need
with such ticks if no message may wait. Each row counts the datagrams that such messages begin or fill.

| For one node and second | Before | The least |
|---|---|---|
| A tick's appends to the primary, and their acknowledgements | 225 | 180: 83 each way, and the bytes beyond one datagram |
| Commits of wide strips' cells, which follow a tick by a round trip, and their acknowledgements | 50 | 50 |
| The secondary's batches, and their acknowledgements | 135 | 70: its 80 kB, and few batches |
| Pushes to neighbours, rounds and their replies | 150 | 130 |
| Renewals and their replies alone | 30 | 30 |
| Probes, health checks, path checks and other batches | 50 | 10 |
| **Datagrams** | **640** | **470** |
| Disk writes | 208 | 125: one for each batch that the node acknowledges |

The division of shared datagrams among the rows is approximate. Half is out of reach: 490 of the 640 were the first of their flush to their node, so even datagrams of unlimited size
would save only a quarter. Of 370 kB, the logs' own bytes were half, the headers of appends and acknowledgements a fifth, and those of packets a seventh.

### Each change alone

The simulator was given the same ticks, cycles of 3 ms, and stalls of 8 ms on average in each 150. With nine nodes its counts by message were within about a tenth of the processes', except that it has more neighbours.
Each row includes those above it. Runs that differ in an irrelevant detail differ by up to 8 datagrams.

| | Datagrams | kB | Disk writes | Commit beyond the floor: p50, p99 in ms |
|---|---|---|---|---|
| Before | 711 | 376 | 223 | 4.7, 22.5 |
| A late acknowledgement is no loss (reverted) | 695 | 374 | 219 | 4.5, 22.7 |
| The owner's disk write waits | 702 | 375 | 154 | 4.5, 22.5 |
| The secondary gets a batch each 100 ms | 683 to 691 | 372 | 144 | 4.2, 21 to 23 |

- **Late acknowledgements.** Each tile's timeout counts as a loss, so one late batch starts a [health check](health.md) of 96 datagrams, about once in three seconds. Counting a timeout only once
  the repetition had been answered first, or had timed out too, saved 16 datagrams, or 0.1% of a core. It was reverted, because it delayed the verdict on a real loss, and `TestLossIsFoundInAClusterThatIsSlowEverywhere` failed.
  With round trips of 300 ms and 200 seeds, the verdict took 2.82 s on average and at most 6.3 s, against 2.72 and 4.5 s without it (5b7b50f2: 2.70 and 3.7 s). The later rows, and the pairs below, include it.
- **The owner's disk write.** A commit across sites waits a round trip anyway. The write now waits for one that a backup's acknowledgement needs, but at most for the shortest
  round trip, less 1 ms and twice the last write. To the protocol that is a slower disk. A cycle without a write also sends its appends sooner.
- **The secondary.** No tile lags more than about 200 ms, as before, but one busy tile may lag by 8 kB instead of 2. With a frozen machine, the last of 80 tiles had a new owner
  after 251 to 269 ms, against 254 to 270, in six simulated cases.

The last two apply only while the machine is more than half busy. Two pairs of real clusters ran side by side on a busy host, with seeds 1 and 2. The new build also had the
bundles of the next section, which account for most of its fewer packets and bytes.

| For each write | Before | After |
|---|---|---|
| Packets | 0.532, 0.564 | 0.506, 0.519 |
| Bytes | 309, 313 | 300, 298 |
| Disk writes | 0.173, 0.176 | 0.107, 0.119 |
| The nodes' CPU time, µs | 208, 198 | 203, 189 |

### Tried, and not kept

| Option | Datagrams saved of about 690 | Verdict |
|---|---|---|
| [Bundles](../prototypes/bundles.diff): the datagrams of one flush to a node are joined, compressed with Snappy and cut anew | 36, and 5% of the bytes | Built and removed. That is 0.4% of a core, of which the compression takes a quarter or more, for a new encoding. One lost part loses all, so they must also pause after a loss. |
| Bundles in datagrams of 1,452 bytes, after a padded probe and with acknowledgements | 18 beyond small bundles; 43 without compression | Built and removed. The measured machines' tunnel fragments any packet above about 1,330 bytes, which no probe can notice, and it then costs twice. |
| An append or an acknowledgement omits what the previous one has | 17, computed from the dump | Bundles save more, because Snappy also finds the cells that several tiles of a wide strip log. |
| zstd or Huffman codes for bundles | 6 more than Snappy, and 5 fewer | zstd takes four times the CPU time, which is more than those packets cost. |
| An append fills the first datagram that has room | 11 | Too little for a second order of messages. |
| A lazy batch that is nearly due leaves with other appends | at most 8 | Within the noise. |
| A push's acknowledgement waits 40 ms instead of 10 | 0 | The replies that leave alone are those of rounds and of busy overlaps. |
| After a lossless comparison, a path is first tested with direct probes alone | 10, with stalls of 20 ms | `TestLossyLinkIsBypassed` failed. Stalls still cause up to 35 datagrams of path probes a second. |
| The secondary's appends fill the acknowledgements that go to it anyway | about 30, on paper | Not built. Only one node in three has such datagrams, and the receiver would have to delay its write and its answer, which time the link. |
| Learned cells are logged only at a seal | up to 35, on paper | Not built: a failover would fetch them again. |

### With a site down

Ten simulated survivors of fifteen had ticks of 24 ms, cycles of 6 and stalls of 15 ms in each 100. Each sent 732 datagrams a second: 320 to its backup, of which 190 followed another in the same flush,
393 to about eight neighbours, and 19 to the dead site. It had 2.5 to 3.5 times the exchanges and broadcasts of a healthy node, since half of a failed node's tiles are on each side of the two sites' link.

| A message that waits for another datagram | Datagrams saved |
|---|---|
| A push's acknowledgement, 30 ms instead of 10 | 12 |
| A broadcast's acknowledgement, 20 ms | 8 |
| A renewal and its reply, 12 ms each | 32 |
| All three: 40, 30 and 20 ms | 58, or 0.6% of a core |

None was kept. The first two delay the repair of a loss, and the third takes a quarter of a watch's timeout when it is scarcest. The rest of the neighbours' datagrams carry a push, a round or its reply, for which a client waits.
