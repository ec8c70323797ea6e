# The regional layout on separate machines

## Questions

One host with 32 cores cannot give 24 nodes a core each beside 12 cores of generators, and it has neither the machines' tunnel nor their steal.
Earlier imitations of both followed their guessed parameters ([needless-failovers](../decisions/needless-failovers.md)), and only 12 machines have run since.

1. On idle cores the p50 is 9 ms, and on one-core machines 35 ms beside a floor of 15. Is the difference the loop's pacing, or the queue for the core that the pacing avoids?
2. Do a killed site, its return, a surge and a reconnection meet their targets with 24 machines and 192 clients?

The smallest cluster with the layout is 24 one-core machines and one four-core generator in each site.

The first runs found every core saturated, by packets more than by the node. That leaves a further question, since one host has no such cost for a packet:

3. Do longer batching intervals, or fewer TCP acknowledgements, take the cores out of saturation by enough to shorten the tail? Six generators replace the three, which sent late.
