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

The next runs ask the second question, and whether fewer peers for each node, the overload changes and the new balancer remove that tail.

At 9b8e77ea a killed site collapsed the cluster, and the causes that were found have been fixed since. One host cannot say whether the outage is now shorter: equal runs there differ threefold.
