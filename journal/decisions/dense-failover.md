# The failover of a machine with 40 tiles

## Problem

A dense machine took 770 ms to fail over when killed, 1,274 ms when frozen and 458 ms after SIGTERM. A sparse one took 234, 268 and 92.
The figures below are from one-core machines under the city load, 20 of them unless stated, with a build that logs each step of an election.
An outage is that of the worst tile. Each variant ran once, with two to six faults, so a difference below a quarter may be noise.

## Where the time went

The first column is from six local nodes with a forced pacing interval of 8 ms, which reproduced the outage.

| Step, ms | At first | With all changes below, and standbys |
|---|---|---|
| From the last datagram to the verdict | 215 to 240 | 170 to 185 |
| Election | 40 to 170 | 10 to 35 |
| Loading the logs | up to 250 | under 5 |
| Commit of the epoch | 30 to 55 | 10 to 35 |
| Until the last overlap is synchronized | 130 to 150 | 55 to 145 |
| Until the clients' backlog is written | about 100 | 30 to 200 |

A successor is short of CPU time throughout. It gets about half of its core, the probes of the benchmark alone add 1,000 to 2,000 writes a second, and each of some 20 steps in series takes 10 to 15 ms.

## Changes

| Change | Effect | Kept |
|---|---|---|
| Load the logs from half of the failure timeout on | Locally the load after the verdict fell from 250 ms to at most 20. On real machines large logs still took 250 to 400 ms more. | Yes |
| Limit repeated queries for each election, not for each node | One tile's query had used up the limit, and the others waited 130 ms. | Yes |
| A backup follows the other's verdict if it has heard nothing for the failure timeout either | The two verdicts had been about 20 ms apart. | Yes |
| Fetch together with the fence | One round trip less for half of the tiles. | Yes |
| Send the writes of the last 2 s with the first answer | Slow overlaps needed 3 to 5 messages, not 5 to 9. Not timed alone. | Yes |
| Yield through the network poller | A saturated loop had seen 1 to 4 disk completions in 100 ms. 432 to 614 ms, against 417 to 779. | Yes |
| Four successors: the tiles share a first backup, and are divided among three second ones | 313 to 363 ms, against 410 to 642. Healthy: 6% more peer packets, and a p99 of 52 against 49 ms. | Yes |
| A successor's first epoch excludes a leaving owner | A second epoch had stopped commits just as the clients arrived. SIGTERM took 227 to 299 ms, against 438 and 527. | Yes |
| No pacing during an election | 393 to 863 ms, against 304 to 634 with pacing. Smaller batches cost more than the waits. | Removed in 13c857d |
| Send the fence before the candidate's own is durable | It saved one fsync, but needed two changes to the simulator's checker. | Removed in 2ca018e |
| Hold writes 150 ms longer before a refusal, if the neighbour answers | It broke the promised 50 ms for other strips. The run of 313 to 363 ms had it and the row above; without both, 400 to 565. | Removed |
| Standbys: a busy node keeps loaded the tiles that it would take | 50 machines: 444 and 466 ms, against 554 and 611. But the healthy p99 was 58 against 52 ms (52 against 48 on 20), for 4% more CPU time and 25 MB. | Removed in 89f48f5 |
| Two handovers at once, not four | 266 and 340 ms against 406 and 422, but the shutdown took 2 s and the slowest write was no faster. | No |

One election for all tiles was not built: their messages already share datagrams and fsyncs, and 20 tiles end each phase within a few milliseconds of each other.

The Go client stopped a whole tile while one strip refused or held a write. It now sends the other keys meanwhile.

## Results

| Outage, ms | Killed | Frozen | SIGTERM |
|---|---|---|---|
| Dense | 539, 457 | 606, 616 | 254, 260 |
| Dense, 50 machines | 611 | 554 | 294 |
| Sparse | 221, 220 | 235, 214 | 113, 68 |
| A node for each tile | 363, 366 | 293, 579 | 250, 223 |

The sparse and per-tile faults were 2 to 3 s apart, so they overlapped the returns of earlier ones. After SIGTERM a tile's own handover takes 50 to 140 ms; the worst tiles also wait for that of their neighbour.

The freeze that once took 8.2 s took 1,058 ms with the same topology file, which lists two backups, and the same seed. One successor was saturated for 600 ms. The original cause is not proved.
Another freeze took 1,046 ms, while the successor's loop had iterations of 50 to 140 ms.

With 2% of peer datagrams dropped and pauses of 500 ms, the p99 of all writes was 134 ms when sparse, and 207 ms with a node for each tile.

On eight quiet cores, a tile of a million cells had gaps of 55 to 77 ms in `topology apply` and 37 to 42 ms in `move-tile`, between writes that were 20 ms apart, and none failed.
Its failover took 1.2 to 1.6 s and stalled other tiles for 48 to 55 ms. Single iterations of the load took over 40 ms.
In a loop that only creates cells, the longest steps are the doubling of the strip's index at 786,000 cells, and the growth of its other arrays. Both would have to become incremental.

## What a wrong verdict costs

A wrong suspicion that lasts 75 ms costs the loading of logs until two probe intervals after the owner answers, and their memory for 2 s.
A wrong verdict of silence costs the outage of a freeze, and 2 s or more later one handover for each tile.

The one wrong verdict that was traced followed three consecutive iterations of 150 to 200 ms, in which the node sent nothing. No detector can tell that from a freeze.
After the collector had less to mark, 160 healthy seconds on 50 machines, in four runs, had no failover.
Pauses do not count towards a node's health: the return backoff already keeps tiles from a node that pauses often.
