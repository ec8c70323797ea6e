# A node runs a window of elections

**Problem.** Three processes with 20,000 replicas each did not become ready. Each began all its elections at once, and a tile costs its new owner
over a millisecond: the section, 40 sides of overlaps and their first exchanges. One iteration of the event loop took up to 12 s. The peers then took the
node's tiles, which stopped their own loops for as long. After 70 s each node had counted 3,333 failovers, and none was ready.

| Option | Result |
|---|---|
| A longer failure timeout | With 10 s, two nodes were ready after 110 s. Every failover is then as slow. |
| A fixed rate of elections | Not built. It must suit the slowest machine. |
| A limit for each iteration of the loop | Not built. The first phase is cheap, so all elections would have begun before the expensive work arrives. |
| A limit on winners only | Not built. A waiting winner loses its turn to the next candidate after one failure timeout. |
| **A window of 128, from the first query until the tile serves (chosen)** | The pace follows the slowest of the three nodes, also in a failover. A node with 80 tiles never fills it. |

The first version continued a queued election with its earlier answers. Those were seconds old, so candidates deposed owners that had begun meanwhile:
4,843 in one run. An election that has waited now begins a new round.

## The other causes

They were found by logging each iteration above 40 ms, with a sample of the loop's stack.

| Cause | Cost | Change |
|---|---|---|
| The gossip scheduler compared all waiting overlaps for each datagram | Iterations of 3 to 7 s, and half of the loop's time | A queue above 128 is ranked once for several datagrams |
| Two replicas waited 5 s for the third, which was still compiling its definitions | Tiles began on a backup, and returned four at a time | The wait grows by 2 ms for each tile of the cluster |
| Each gained or lost replica rebuilt the indexes of all overlaps | 0.7 s at 10,000 replicas | Only the changed definitions are visited |
| Reports and the memory count visited every tile 5 and 10 times a second | 27% of the loop's time | Their intervals grow with the tiles |
| All overlaps towards one node were probed at once | 0.4 to 0.8 s | One phase for each 512 neighbours |
| A free handover slot woke every waiting owner | Quadratic in the returning tiles; not measured | It wakes 256 |

## Result

In one run on a busy host, the three nodes were ready 17 s after the first had the cluster state, without a failover, in 3.0 to 3.7 GB each.
With 10,000 replicas each they took 7 s. Creating and validating the state took 45 s before that. When one node was killed, another owned
its share of 3,333 tiles 5.4 s after the silence.

Each node still stalls once for about 1.8 s, when it opens its replicas before it owns any. Later iterations took up to 0.9 s and caused no failover.
