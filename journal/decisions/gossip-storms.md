# The traffic after a partition heals

## Problem

The first run of `sheaf bench storm` (100 tiles, simulator, seed 1) missed the traffic target with the
default settings: 1.82 times steady state for a district and 1.85 for scattered machines. On links capped
at twice their steady traffic, with one queue, p99 acknowledgement rose 14.5 times and agreement took 4.0 s.
No node used more than 10% of a budget. A node's steady traffic is about 45 kB/s and its budget 10 MB/s.

I expected the overlaps to be the storm. They were about a tenth of it: a backlog holds each key once, and an
overlap has 25 keys. The rest was the logs of the returning backups, which hold every write of the minute.
The epochs that exclude and include a backup did not show in the counts.

All figures below are single runs at 100 tiles unless stated; the simulator is deterministic.

## Catch-up

| Option | Verdict |
|---|---|
| A lower default budget | Not tried. The busiest owner writes hundreds of times what a quiet one does, so no constant suits both, and a wiped node needs the full rate. |
| A share of the node's measured traffic | Not tried. It needs an estimator, and a floor for a node that is idle after a burst. |
| Reduce the lag at the rate at which it grew (chosen) | It needs no setting and doubles one backup's stream. Scattered: 1.85 to 1.14 times. District: 1.82 to 1.22. Capped with one queue: 2.37 to 1.30 times, and agreement from 4.0 s to 1.9 s. |

The price is up to a minute with one current backup after an outage. Wiped backups, and backups that commits
need, are not paced.

On links with priority the paced stream was at first sent about twice. Its timeout came from round trips in the
commit class, and a heartbeat in that class could overtake it and report a gap. With one paced append in
flight and a timeout of at least 250 ms, the peak fell from 1.36 to 1.24 times and p99 from 1.24 to 1.11.

## The naive policy

Lifting the budgets changes nothing, since they do not bind. `unbudgeted` now repeats an overlap's whole
backlog at 10⁻⁴ messages a second for each unit of residual. I chose that gain so that a healthy uncapped
network sees few repeats; a higher one would give a larger storm and a worse steady state. The policy still
stops sending to a silent neighbour.

It does not reach ten times the traffic. Uncapped, it peaks at 1.7 times at 2,000 tiles, most of it
unpaced catch-up, as the first default did. The storm needs a queue: on capped links the repeats delay the
replies that would stop them, and with one queue the traffic stays at 2.5 times and 19% of the writes fail.

## What still misses: p99 on capped links

A quiet machine's capped link carries about 100 kB/s, so one full datagram takes 12 ms, and the steady p99 is
12 to 25 ms. With one queue, the backlogs of the overlaps all leave in the 500 ms in which the pings find the heal.

| Attempt | p99, one queue | Agreed, one queue | Cost |
|---|---|---|---|
| None | 16.2× | 1.5 s | |
| Pings 1.5 to 2.5 s apart after a long silence, to spread the reconnections | 10.1× | 3.3 s | Agreement on links with priority went from 1.3 s to 2.2 s. |
| Hold each overlap's first message, so that backlogs leave at 60% of the node's mean traffic | 4.8× | 1.9 s | Agreement on uncapped links went from 0.4 s to 2.1 s, and p99 with priority to 1.65×. |
| The same at 30% | 4.3× | 3.7 s | |
| The same at 15% | 4.5× | 7.4 s | |

None meets 1.5, and each slows every heal to help one kind of link, so none is kept. Even the seconds that
carry only the paced catch-up are at 1.3 to 2.2 times. A limit on repair bytes in flight that reacts to queueing
delay would cost a fast network nothing, and is what I would try next. It was built: see [congestion.md](congestion.md).

With priority by DSCP, a commit still waits for the datagram on the wire. The result depends on the seed
and the size: 1.11 times at 100 tiles, 1.28 and 1.56 at 200 (seeds 2 and 3), and 2.09 at 2,000, where the first
second after the heal is the worst. The test at 24 tiles passes this target and therefore says little about it.

The same two seeds at 200 tiles gave at most 1.18 times the traffic, 1.04 times the p99 and 0.78 s for the
four uncapped faults.

## Measuring

- The partitions at 2,000 tiles ran before credit became a rate and before the scheduler's floor selected by
  age. The runs at 200 tiles, on processes and of the schedulers at 2,000 tiles include both.
- The output hook of nftables comes before UDP segmentation. The counters are in prerouting, with
  `gso_max_segs 1` on the loopback interface: a message of five segments then counts as five packets.
- The first second under a cap had a p99 of 155 ms while the timeouts adapted, which doubled the steady
  mean and flattered the ratio. The cap now begins a second before the measurement.
