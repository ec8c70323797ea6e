# The regional layout on separate machines

## Questions

One host with 32 cores cannot give 24 nodes a core each beside 12 cores of generators, and it has neither the machines' tunnel nor their steal.
Earlier imitations of both followed their guessed parameters ([needless-failovers](../decisions/needless-failovers.md)), and only 12 machines have run since.

1. On idle cores the p50 is 9 ms, and on one-core machines 35 ms beside a floor of 15. Is the difference the loop's pacing, or the queue for the core that the pacing avoids?
2. Do a killed site, its return, a surge and a reconnection meet their targets with 24 machines and 192 clients?

The smallest cluster with the layout is 24 one-core machines and one four-core generator in each site.

The first runs found every core saturated, by packets more than by the node. That leaves a further question, since one host has no such cost for a packet:

3. Do longer batching intervals, or fewer TCP acknowledgements, take the cores out of saturation by enough to shorten the tail? Six generators replace the three, which sent late.

## The healthy load, and the pacing

The machines had an MTU of 1,500 and round trips of 7, 15 and 20 ms. Their speeds differ, and their steal was 7 to 19% at the median and up to 43%. No write failed and no checked value was wrong in any run. Times are in ms.

At a2e7bba4, 30 s had a p50 of 67 and a p99 of 338, beside a floor of 22 and 78, with 96.5% of the reads agreed. The three generators sent up to 34 ms late at the p99.
A profile of one machine, without its steal, had 61% in the node, 25% in the tunnel, 9% in kernel workers and 4% idle. It received about 1,300 datagrams and 1,700 TCP segments a second, and sent as many.

The settings below alternated every 5 s within one run. The figures are medians over the seconds.

| Run | Admission, iteration and output intervals | p50 | p99 | Reads agreed, % | Idle, % | Packets received a second |
|---|---|---|---|---|---|---|
| a2e7bba4, 3 generators | 12, 6, none: the longest that the pacer chooses | 81 | 413 | 91 | | |
| | no pacing | 87 | 383 | 94 | | |
| | 6, none, none | 86 | 272 | 94 | | |
| d67317ee, 6 generators | 12, 6, none | 63 | 279 | 96 | 16 | 2,694 |
| | the same with [delayed acknowledgements](../decisions/delayed-acknowledgements.md), as below | 59 | 215 | 97 | 17 | 2,510 |
| | 12, 6, 12 | 61 | 300 | 98 | 20 | 2,416 |
| | 24, 6, 18, and fewer batches of appends | 65 | 182 | 99 | 27 | 2,158 |
| | 20, 10, 20, likewise | 66 | 225 | 98 | 30 | 2,129 |
| | 16, 2, 16, likewise | 72 | 680 | 94 | 15 | 2,482 |

1. The difference from the floor is the queue for the core. A saturated loop batches by itself, so removing the pacing changed little.
3. Longer intervals free a tenth of the core. Chosen by each machine's busy share, in a third run, they gave a median p99 of 308 and 262 against 251 without, so they were not kept.

Over the whole second run the p99 was 791, and over the third 1,425, with 168 and 252 failovers. Two thirds of that tail were at the one machine with the busiest overlap,
which [the balancer](../decisions/balancing-regions.md) did not relieve. The second question was not reached in these runs.

## Faults

The next runs ask the second question, and whether fewer peers for each node, the overload changes and the new balancer remove that tail.

At 9b8e77ea a killed site collapsed the cluster, and the causes that were found have been fixed since. One host cannot say whether the outage is now shorter: equal runs there differ threefold.

Each row is one run with six generators, and each commit ran on other machines. At least one generator sent late in every run. No checked value was wrong. Times are write-to-agreed, in ms.

| Commit | Run | Failed writes | Failovers | p50, p99 | Floor's p99 | Reads agreed, % |
|---|---|---|---|---|---|---|
| 9b8e77ea | Healthy, twice | 0; 0 | 0; 15 | 48, 303; 52, 430 | 147; 110 | 98.9; 97.3 |
| | Site killed, seconds 2 to 20 | 123,070 in the run | 779 in the run | 1,499, infinite | 383 | 14 |
| | The same at half the writes | 3 | 646 | 183, 8,028 | 119 | 60 |
| ff718d43 | Healthy | 0 | 0 | 49, 680 | 85 | 97.2 |
| | Site killed, seconds 2 to 20 | 0 | 639 | 138, 3,883 | 110 | 69 |
| | The 25 s after its restart; the next 25 | 0 | 0 | 125, 1,638; 65, 602 | 69; 82 | 82; 95 |
| | Twice the writes for 10 s | 0 | 0 | 87, 1,434 | 97 | 92 |
| | The 5 s after that | 0 | 0 | 50, 186 | 65 | 98.9 |
| | 192 clients disconnected for 2 s | 0 | 0 | the last overlap agreed 5.9 s after the end | | |

- At 9b8e77ea the median tile's outage was 16.6 s, and 10.4 s at half the writes. At ff718d43 it was 1.8 s, and the slowest tile's 10.0 s. Redundancy was restored 37 s after the restart.
- The collapse had three known causes, whose fixes were not measured one by one on these machines: [clients fetched the whole topology](../decisions/failover-load.md), the event loop received without a bound, and
  writes that expired in the queue left their connection full for ever. None had shown with one client on one host.
- Peer packets fell from 1.00 for each write at a2e7bba4 to 0.86 at 9b8e77ea and 0.72 at ff718d43. The p50 fell from 67 to 49, and the p99 did not fall.
- The healthy tail at ff718d43 was at two machines, one with 60% steal. Two thirds of the kill's tail were at the tiles with the busiest overlap. The balancer still made 74 moves in the healthy 30 s, and no run had it off.

## On one host

These ran alternately on an otherwise idle 32-core AMD EPYC virtual machine, with one client and pinned nodes. No write failed. The candidate is 15cfbed6 with logs in memory, and 5176b0d4 with logs on disk.

| Figure | 4d507953 | Candidate |
|---|---|---|
| Logs in memory: p50; its floor | 9.2, 9.6, 9.3; 8.1 to 8.3 | 9.7, 9.8, 9.7; 8.5 |
| p99; its floor | 36, 36, 36; 24 | 37, 36, 36; 24 to 25 |
| Peer packets for each write | 2.07, 2.21, 2.04 | 1.77, 1.84, 1.75 |
| Logs on disk: p50 in the 2 s before the kill | 16, 11, 11 | 16, 24, 20 |
| p99 in those seconds | 2,818, 52, 328 | 42, 59, 58 |
| Outage of the slowest tile | 4,801, 905, 3,719 | 630, 668, 713 |
| p99 from 2 s after the kill | 721, 93, 684 | 65, 807, 73 |
| Reads agreed then, % | 96.4, 99.4, 96.3 | 100, 73.8, 100 |
| p99 in the 14 s after the restart | 717, 289, 1,417 | 68, 72, 78 |
| Failovers, of 640 | 714, 721, 753 | 640, 640, 640 |

In the candidate's second run the floor's own p99 was 143 while the site was down. Its higher p50 on disk did not recur on another idle host, which had 9.0 to 9.6 in the runs below.

These are single runs of `tools/measure-sites.sh` at 5945505f, with seed 51 and logs on disk. No write failed, no value was wrong, and there was no needless failover. The healthy p99 was 35, beside a floor of 19 to 20.

| Fault | Outage of the slowest tile | p99 from 2 s on | Reads agreed then, % | p99 after its end | Other |
|---|---|---|---|---|---|
| Frozen site | 594 | 59 | 100 | 56 | |
| Site cut off | 539 | 58 | 100 | 56 | |
| Wiped site | 576 | 58 | 100 | 54 | redundant 38 s after its return |
| Drained site | 220 | 48 | 100 | 40 | |
| Stopped site | 403 | 58 | 100 | 55 | |
| One link cut | 588 | 52 | 100 | 43 | |
| A further machine killed 70 s after a site | 634 | 78 | 99.8 | 61 | |
| Moving rush hour | | 34 | | | |
| 1,920 clients disconnected for 1 s | | | | 2,671 in the next 2 s | all agreed 3.1 s after the end; the generator was late |

## Common send times

A busy node can tell its clients common send times, which saves TCP segments and adds half an interval of latency. One host has no cost for a packet, so it cannot say
which interval is best, or whether any gains. The regional layout with six generators is the smallest that can.
