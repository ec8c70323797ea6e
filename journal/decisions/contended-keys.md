# A key that all tiles write at once

## Problem

Each write to a wide strip is broadcast to every tile. When n tiles write one key at once, that is n² deliveries, and each is joined into a
register of up to n writes and leaves a copy of it in the history.

## What was tried

Three local processes, with all tiles on one strip. Single runs on a shared machine, so only the large ratios mean anything.

| Design | Tiles | CPU seconds | Peak resident MB |
|---|---|---|---|
| Broadcast each write | 600 | 70 | 1,446 |
| Relays withhold what exceeds 8 writers, and a collector broadcasts the join | 600 | 25 | 1,050 |
| the same | 1,000 | 146 | 2,324 |
| the same, and the four changes below, measured only together | 1,000 | 8.8 | 521 |

The collector alone was enough in the simulator, where processing takes no time, and the guess that it would be for real nodes was wrong. A node with 333 tiles
can exceed its 4,096 deliveries and its budget, and needs longer than the 400 ms after which overlaps compare digests. Each of these hands the cell to the
overlaps, where every tile commits and sends the whole register once for each hop to the farthest writer. So:

- The overlaps treat a cell as lazy for 2 s after a tile has seen contention for it.
- A report or a merged broadcast waits for the budget, and the limit on deliveries grows with the node's replicas.
- The collector waits until reports stop, for at most 500 ms.
- A tile logs only the entries that it lacked.

## Rejected without building

- Each origin reports its own write when it sees contention. A relay can withhold a write whose origin has seen none.
- Slowing every cell with many siblings. Without a collector, as after a partition, it would move one hop in 400 ms.
