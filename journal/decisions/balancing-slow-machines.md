# The balancer relieves only the slow one-core machines

## Problem

On 216 one-core machines with the national load, balancing added datagrams and removed no tail. At 0971154d it had 1.04 datagrams for each write against 0.73 without it, in runs at different times.
At 5b7b50f2 a healthy 30 s had 749 handovers, and the datagrams rose from 196,000 to 240,000 a second over three runs. The controller's log shows why.

- 45 machines gave tiles away within 83 s, many a single busy tile, which then had all its overlaps across the network.
- Others gave 46 to 65 tiles in one round. Within a site one backup owns all of them between their two handovers.
- No tile ever returned, although steal moves from machine to machine.

A run without balancing logged each machine's times once a second. These are means over 40 s, with part of the generators missing.

| Machines | Busy, % | Steal, % | A datagram waits, ms |
|---|---|---|---|
| The five at 92% and more | 92 to 96 | 17 to 56 | 8 to 43 |
| The one with the busiest overlap | 82 | 8 | 5 |
| Eleven typical ones | 55 to 78 | 3 to 21 | 1 to 3.5 |

In the run with balancing, the seven machines with the least idle time included six of the seven with most of the slowest 1% of the writes. The one of those with 6,650 writes/s had 36% of them.
So a busy share says nothing in its middle range, where the pacer spends the spare time, and identifies the slow machines near 1.

## Decision

`controller/balance_paced.go` has the rules, for a machine whose capacity is measured. It sheds only above a limit of 88%, which a busy tile lowers to about 75%.
The thresholds relative to the mean, the refinement, the backoff after one round and the special cases for a saturated and a half-idle machine no longer apply to it. Machines with several cores keep the earlier rules.

Without any backoff, a model-run test found that a machine which stays 90% busy whatever it loses gave away 38 of its 40 tiles, against O4. It now backs off to one round in 10 minutes if the loss of half of its tiles has not lowered its share by 5 points,
and keeps 20 (`TestMovesThatGainNothingBackOffOnOneCore`). A machine at 97% or more is exempt, since saturation hides a gain. This bound has not run on real machines.

The controller's model replayed the 216 logged series of busy shares for three minutes, with 20 tiles on each machine. A machine's share fell by half the share of the tiles that it had lost.

| | Machines that gave tiles | Tiles moved | Moves, with the copies |
|---|---|---|---|
| Before | 49, and rising | 308 | 1,298 |
| First version of the new rules | 11, all within a minute | 91 | 354 |

## The model

```sh
go test ./internal/testing/experiment/citysim -run '^$' -bench SharedCores/slow-machine -benchtime 1x -core-duration 60s
```

It has 15 simulated machines in three sites, each with 80 tiles and 1,200 writes/s. Datagrams, writes and tiles occupy a queue for the core, as do bursts of steal in proportion to that work. A typical machine is 65% busy.
Its costs are fitted to the real machines' totals, and it has no clients' packets. The healthy p99 is 78 to 91 ms. Each figure is the range over the intervals of 5 s from second 40 to 60 of one run.

| Case | Balancing | p99 write-to-agreed, ms | Writes over 150 ms, % | Datagrams for each write | Tiles left |
|---|---|---|---|---|---|
| One machine with 60% steal, seed 1 | off | 146 to 168 | 0.9 to 1.4 | 0.76 to 0.80 | 80 |
| | on | 99 to 104 | 0.1 to 0.2 | 0.81 to 0.85 | 26 |
| The same, seed 2 | off | 134 to 152 | 0.6 to 1.1 | 0.76 to 0.79 | 80 |
| | on | 106 to 114 | 0.2 to 0.4 | 0.83 to 0.88 | 32 |
| An overlap with 5,000 further writes/s on a machine with 29% steal, seed 2 | off | 129 to 152 | 0.5 to 1.1 | 0.68 to 0.73 | 80 |
| | on | 92 to 102 | 0.1 to 0.2 | 0.71 to 0.74 | 20 |

The first round comes 15 to 20 s after the onset, and no interval with moves had a p99 above the range without balancing. The earlier balancer relieved that one machine as well, to 101 to 115 ms. Its harm was to the others, which this small model lacks.

## Each change, and what failed

The first three rows are from the first case at an earlier commit, whose figures without balancing were 156 to 182 ms and 0.79 to 0.81 datagrams.

| Variant | Result | Verdict |
|---|---|---|
| The limit and the small rounds, with tiles from 5% of the load moving singly | 101 to 137 ms and 0.88 to 0.91 datagrams. The p99 was below 115 ms from second 45. | |
| Regions instead, unless a tile has 20% | 99 to 102 ms and 0.79 to 0.84, and below 115 ms from second 20 | Kept |
| And no backoff | 91 to 99 ms and 0.83 to 0.85 | Kept. A round of one tile had made another simulated machine back off at 87%. |
| 40 tiles handed to the two backups | 107 to 113 ms and 0.76 to 0.78, within 5 s. The backups were 80 to 90% busy. | Not built |
| All 80 handed to them | 104 to 107 ms, with both backups 89 to 100% busy | Not built |
| A report of each node's lag | The busy share already finds those machines. | Not built |

A handover to the backups is quicker and needs no copy. But the documents promise that balancing keeps an owner in its site, each write would take a further 7 to 20 ms, and two given machines may have no room.

- **A target is filled to 10 points below its own limit at most.** A saturated donor reports too little load for each tile, so two targets of a simulated site ended at 84% and the donor at 67%.
- **A tile's share counts the backups' load.** Otherwise the last tiles of an emptied machine counted as busy ones, and moved for good.
- **The first model had a fixed cost for each tile.** A machine near saturation then lagged all the time and [shed](../bugs/overload/k293-slow-owner.md) all its tiles again and again, which real machines rarely do, since their batches grow.

## The first run on 216 machines

That cluster was slower: its machines were 77% busy on average, and the floor's p99 was 150 ms. No run on it had balancing off, so the gain in the p99 is unknown. The rules above made too many moves, and missed the worst machines.

- 43 machines gave 1,393 tiles away in two minutes, and the datagrams rose from 175,000 a second to a mean of 208,000 in the last 32 s. Those at 93% and more gained: a datagram's wait fell from 9 to 15 ms to 2 to 4 on four of them. About half had only 4 to 6 ms, beside a median of 2.3, and gained little.
  The limit had been at least 1.1 times the mean. **It is now at least 18 points above it.**
- The two machines with most of the tail, and two more, gave nothing. They kept losing and regaining tiles, by failovers and for their lag, and each change restarted their rest. **A machine above its limit now rests only after its own rounds,** except for a minute after a mass failure.

The replay of that cluster's busy shares has 17 donors and 166 tiles instead of 34 and 378, if a machine's share falls by a quarter of the share of its lost tiles. That of the first cluster is unchanged. The simulated results above precede these two changes.
With them and seed 3, the slow machine's case has a p99 of 96 to 114 ms against 132 to 153 without balancing, and the busy overlap's 90 to 108 against 156 to 187. The healthy case moves nothing in 45 s.
The interval with the slow machine's first two handovers had 229 ms, which is above every one without balancing.

The controller's node spent 12% of its core on plans, and 6% on loading the neighbours of machines that were briefly above their limit. Those are now loaded only for a round. The plans' 9% outside the balancer remain.

## Costs and limits

- A relieved machine costs the cluster about 1,000 datagrams a second until its tiles return, which is nearly one node's traffic.
- A target can end 6 points above its prediction. On three of seeds 1 to 12 of `TestSaturatedMachineShedsConnectedRegions` one is 82 to 83% busy, just over the test's 20% above the mean.
- The busy limit cannot see a machine with much steal and little work, nor a slow disk.
- The return is in the controller's memory, so tiles stay where they are after its failover. A busy pair that has gone to a stronger machine stays there too.
- The rush hour passes before a round would begin; see [placement](placement.md#closed-groups-of-three-against-two-wider-placements).
