# The outage and the return of a site, second by second

## Problem

In [three runs](../measurements/site-kill.md) of 24 nodes on one host, the p99 during a site's return was 0.4 to 3.4 s, and node n23 answered no status call for over 1 s (K226).
While the site was down, 98.3 to 99.3% of the reads were agreed, against a target of 99.9%.

## The stall of n23

The first suspect was the controller's planning of 600 handovers. That was wrong: the controller plans no return, and a profile of n23 had no sample in it.
With the logs in memory, one run had a p99 of 57 ms in the return, and no write above 600 ms.

`--pin-nodes` gave the nodes the last cores, and the last core of such a virtual machine takes the interrupts of the disk's only queue: 42 million there and none elsewhere,
with up to 16% of that core in soft interrupts alone. So n23 paid for the fsyncs of all nodes, which explains why 12 nodes had not shown it. No node is pinned there now.
**That this was the cause is not confirmed.** Two runs with the old pinning, on a host with other load, did not single n23 out.

With all changes below, one run of 24 nodes with their logs on disk fell into a quiet minute. Its p99 was 40 ms when healthy, 65 ms without the site and 70 ms in the return. All reads of the outage were agreed,
the slowest write took 412 ms, and the return had 1.27 times the packets and 1.39 times the bytes. Two more runs had other load and a late generator: the p99 of the return was 618 and 848 ms, beside a floor of 283 and 253.
Both were slowest as the catch-up ended, when the floor's own fsyncs were slow too. Whether the nodes' simultaneous installs and checkpoints on the one disk caused that is not known.

The figures below are simulated, unless they say otherwise:

```sh
go test ./internal/testing/experiment/citysim -run '^$' -bench SiteFault/kill -benchtime 1x -site-batch-latency 4ms
```

That is 480 tiles on six nodes at the regional load, with 4 ms for each step of a node, and an outage of 8 s. The simulator charges no CPU time.

## The return

Each cell has the worst second of seeds 1 to 3. The p99 is 48 to 52 ms before the outage, and 77 to 82 ms in it, when every commit takes the longest round trip.

| Variant | p99, ms | Packets, over healthy | Bytes, over healthy |
|---|---|---|---|
| Before | 97 to 113 | 1.85 to 1.90 | 1.76 to 1.88 |
| **All three changes** | 84 to 88 | 1.62 to 1.76 | 1.47 to 1.62 |
| Without: a node returns one tile at a time, not four | 125 to 130 | 1.88 to 2.00 | 1.74 to 1.92 |
| Without: tiles return only once the node has caught up on all logs | 94 to 97 | 1.80 to 1.89 | 1.57 to 1.68 |
| Without: a resignation does not count as a lost tile | 83 to 109 | 1.64 to 1.76 | 1.49 to 1.65 |

A backup counts the tiles that it stops following, and the owner then asks about all of its others. For a resignation that made 5,500 empty appends a second instead of 550.

Afterwards 1c822ad1 made the healthy state 7% cheaper, and a return also began to wait until the previous tile has agreed again. On three nodes that wait lowered the worst second's bytes by 3 to 4%, and its p99 from 130 to 99 ms
in one run and from 78 to 71 in another. It doubles the time of the handovers, to 7 s. With both, the worst second has a p99 of 79 to 92 ms, 1.53 to 1.72 times the packets and 1.58 to 1.77 times the bytes.
The 20 s of the return have 1.23 to 1.33 times the packets and 1.26 to 1.37 times the bytes.

**The target of 1.5 is met only in part.** The p99 stays within 1.2 times that of the outage, and cannot be within 1.5 times the healthy one before the site has caught up.
In the worst second, all three pairs of sites replicate at once. With the packets of a busy machine, which mix their classes, and 6 ms for each step, that second had 1.48 times the packets and 1.50 times the bytes.
After an outage of 72 s the bytes are 2.2 times the healthy ones for 40 s, because the temporary replicas alone make them 1.55 times.

| Other change | Before | After |
|---|---|---|
| A wiped replica in another site is copied in 30 s, not at the gossip budget | 8.6 times the bytes for 1 s | 1.45 times, and 1.6 with 20 s; 1.7 to 2.1 in the first second, which has an election for each log |
| No catch-up is paced beyond 40 s | a minute and the changes of voters | redundant 45 s after an outage of 72 s |
| A machine above 70% busy builds 6 temporary replicas at once, not 32 | 3.8 times the packets for 4 s | 1.5 times for 20 s, in which a second failure still stops tiles |
| The balancer waits for tiles that are about to return | 320 of 960 tiles moved in the controller's model, because a site that catches up looks idle | none |

## The controller

These are CPU times of the controller's model with 252 machines and 20,000 tiles, on a busy host.

| State | One plan, mean (worst) | Longest step now |
|---|---|---|
| Healthy | 36 (48) ms | 6 ms |
| Site down | 51 (64) ms | 7 ms |
| With temporary replicas | 104 (169) ms | 10 ms, before their visits were given more weight |

The worst exceeded the failure timeout, so the controller's node would have lost its tiles. One revision also removed all temporary replicas, which took each node 45 ms to install; 2,048 tiles at a time take 9.

| Option | Why not |
|---|---|
| Plan only the tiles that have changed | Delays, limits and the balancer depend on time and on all machines, so each would need its own index. Not built. |
| A task outside the event loop | It needs a copy of the reports, and each task changes GOMAXPROCS twice. The CPU time is the same on one core. Not built. |
| A list of passes, each with an index | The balancer's nested loops would stay in one piece: 84 machines times 20,000 tiles in the worst case. |

The plan is a coroutine instead. **Its work still follows the number of tiles:** 4% of a core when healthy, and 11% with temporary replicas.

## The unsettled reads

With the nearest site down, every read that timed out was of an overlap between the two others, 20 ms apart. The request for the neighbour's confirmation waited for one exchange, the answer
for another, and a cell on a sealed strip committed before the confirmation began. Asking in a message of its own, beside the round, lowered the p99 of those reads from 114 to 70 ms with 6 ms for each step,
and 28 of 884 reads above 100 ms to none. It adds about 1% to the messages.

## A receive that did not end

On 24 saturated one-core machines, survivors of a killed site spent 2 to 8 s in one iteration, with thousands of preemptions and no failover. The loop read its socket for as long as batches were full, up to twice 16,384 datagrams,
and a paced iteration does that inside its flush. It answered probes meanwhile, but synced and acknowledged nothing. With a site down it was also the only backup of its peers' tiles.

A receive now lasts at most as long as the socket has waited, or 50 ms, and once more. A fixed limit would run the timeouts after a pause before the queued acknowledgements. Reading only what was queued at the start would not shorten the cycle.
With six real nodes, and four busy loops on each survivor's core for 16 s, 5,048 writes failed instead of 45,420, in one run each. Its longest iteration was still 2 s. With two busy loops no write failed in either. The machines have not run it.

## A cut link, a stop and a drain

One run of each had 12 real processes with their logs in memory, on a busy host. With the link between two sites cut, the slowest write took 395 ms and the longest gap of a watch 539 ms, with no failover.
When a site was stopped, the slowest write was acknowledged after 281 ms and agreed after 510. The simulator gives 141 and 309 ms for the stop, and 129 and 293 for a drain: a write can meet
the handover of its own tile and then that of the watcher's. That was not shortened. With 24 nodes on a loaded host the stop took 886 and 1,267 ms.

The test of a wiped site was first given a higher limit for the seconds with handovers, because one had 1.51 times the healthy bytes. That was undone. A tile now waits 1.25 times the previous handover instead of once, which
passes at 1.48. With 1.5 times, the return outlasted the tests' 13 and 40 s.

## A shorter return

The two tests had been lengthened from 10 and 25 s to 13 and 40 s, and a wiped site's copy took a fixed 30 s (K236). The figures are from those tests: 240 tiles on three nodes, after an outage of 5 s.
Bytes are those of the worst second after the first, over the healthy ones.

**The order of the returns.** In random order, half of the overlaps between the returning tiles cross the network midway. Exchanges rose from 90 to 300 kB a second, which is why the returns had been slowed.

| Killed site, seed 1 | Bytes | p99, ms | Seconds with handovers |
|---|---|---|---|
| Random order, a wait of 1.25 handovers (before) | 1.41 | 57 | 8 |
| Random order, no wait | 1.49 | 78 | 4 |
| Order of the tile IDs, no wait | 1.48 | 84 | 4 |
| The tile that separates the fewest neighbours, no wait | 1.37 | 86 | 4 |
| The same, a wait of 0.25 handovers | 1.40 | 80 | 5 |
| **The same, one each 105 ms** | 1.37 | 68 | 5 |

Seeds 2 to 4 went from 1.54, 1.38 and 1.28 to 1.45, 1.34 and 1.26, and their p99 from 69, 70 and 68 ms to 69, 70 and 76. The test has its 10 s again.

**The rate of the copy.** Each log had its own rate, at least that of its growth. The short ones ended early, so the traffic fell from 1.45 to 1.25 and the first seconds set the limit.
All logs of a node now take one duration, which follows from their bytes and a multiple of their growth.

| Wiped site, seeds 1, 2 and 3 | Bytes | Last handover, s |
|---|---|---|
| 30 s for each log (before) | 1.48, 1.68, 1.56 | 40, 40, 40 |
| 1.3 times the growth | 1.44, 1.62, 1.48 | 32, 31, 29 |
| **1.4 times** | 1.45, 1.62, 1.49 | 31, 29, 27 |
| 1.5 times | 1.49, 1.63, 1.52 | 29, 28, 26 |
| 1.7 times | 1.54, 1.69, 1.57 | 26, 25, 23 |

Appends of 4 KiB instead of 1 KiB saved 3%, but their remainders all left in the last second, which had 1.77. That was not kept.

**Both limits cannot hold.** The logs have about 9 MB. Copying them within the outage takes 1.8 MB a second, and 1.5 times the healthy traffic is 1.7 MB a second in all, of which the two sites use 0.76.
A return in 25 s needs 1.55. So the test allows 32 s, and K236 remains for logs that exceed 1.4 times what the outage added. Those of a cluster that has run for minutes are at least
128 KiB each, and take the full 30 s at a higher rate.

K236 also said that the tiles wait if a second replica fails during the copy. They do not: the wiped replica is a voter again at once, and its copy is no longer paced when commits need it.
With a second site killed 2 s into the copy, the slowest acknowledgement took 370 ms, and that second had 8.4 times the bytes.

## Busy survivors

"Tiles return only once the node has caught up on all logs" came from a simulator that charges no CPU time. On [216 real machines](takeover-cost.md) it kept the survivors saturated for 22 s after the restart,
with 48% more datagrams than in the outage, while the restarted machines had no tile. The p50 stayed at 117 ms until the tiles returned, and then fell to 54.

A third of a survivor's logs are those of the returning tiles. At the same total rate they are current after a fifth of the time, if the other logs wait. A node whose machine is over half busy now does that,
and the other logs end when they did before. An idle node keeps the old order, which has the lower peak of bytes.

| Simulated, six nodes, 15 s outage | Before | After |
|---|---|---|
| Seconds from the restart until half of the tiles, and all, have returned | 19, 21 | 6, 9 |
| A survivor's datagrams a second, sent and received, in the worst 2 s | 2,143 | 2,288 |
| The same from second 7 to 15 | 2,135 | 1,850 |
| The worst p99 of 2 s, ms, with no CPU time charged | 81 | 88 |

Three real processes ran on a busy host, with two busy loops on each survivor's core and an outage of 13 s. In three pairs of concurrent runs, the tiles returned 5 to 10 s after the restart instead of 14 to 20.
The 20 s after the restart had a p50 of 55, 55 and 62 ms instead of 68, 65 and 69, and a p99 of 151, 150 and 155 instead of 334, 313 and 165. Collections may explain the two high ones.
