# Where the national load's time goes

## Questions

One host has neither the cost of a packet nor the stolen time of small machines, and 24 machines have neither the busiest overlap nor the few very slow machines that make the tail.
The smallest cluster with both has 216 one-core machines and 36 four-core generators.

1. Where does the time go before any change, and how does the typical write's wait divide among ticks, admission, cycles and queues?
2. Is the default still worse than balancing off?
3. What do the rush hour and a killed site cost, now that overload no longer sustains itself?

The pacing is then tried on 54 machines and nine generators, which have about six slow machines, at a quarter of the cost.

4. Which ticks and cycles give a machine with headroom the shortest typical write?
5. Do longer ones take a saturated machine, or the survivors of a site, out of saturation?
