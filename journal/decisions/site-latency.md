# What a write across sites waited for

## Problem

With round trips of 7, 15 and 20 ms and idle cores, write-to-agreed had a p50 of 13.1 ms and a p99 of 47, beside a floor of 7.9 and 24
(960 tiles on 12 pinned nodes, 14,400 writes/s). The simulator, which has no CPU cost and no client, gave 13.6 and 50.7. So the time was spent in waits of the protocol.

`go test ./internal/testing/experiment/citysim -run '^$' -bench RegionalLatency -benchtime 1x -v` repeats the simulated runs. It times a write until the
last watcher has it, which is stricter than `sheaf bench`. Real runs on a host with other load were useless: the floor's own p50 moved between 8 and 18 ms.

## Causes, and each change alone

Simulated milliseconds, seed 1. The floor has a p50 of 7.9 and a p99 of 23.4.

| Variant | p50 | p99 | p99 of a commit beyond its floor | Packets for each write |
|---|---|---|---|---|
| Before | 13.6 | 50.7 | 22.4 | 1.10 |
| A: no limit on the batches in flight | 9.1 | 42.9 | 13.6 | 2.47 |
| B: the nearest backup is the primary | 11.7 | 46.5 | 11.1 | 1.22 |
| A and B | 8.4 | 39.0 | 0.9 | 2.46 |
| **B, and eight further batches in each round trip** | 8.8 | 42.1 | 2.2 | 1.97 |

- Two batches in flight suit a round trip that is the backup's fsync. Across sites they made a record wait for up to half of one. They also left together,
  so the wait was often longer. Further batches are therefore spaced by time, once the *minimum* round trip is 5 ms. A mean would take a busy backup for a remote one.
- The primary followed the placement unless it was twice as slow as the other. A backup at 20 ms thus kept the role against one at 15, and one at 15 often against one at 7,
  because the estimate that was compared includes the node's queue.
- The Go client held its requests for a third of its round trip, which it took for the node's queue. It now subtracts its fastest commit.
  Refusals and repeated sequences do not count as one, since they involve no backup.

With these, writes to a border within one site still had a p99 of 34.8 ms, twice their floor. One write in 50 found its strip sealed at the neighbour, which
then committed it a second time. **A write notice** lets the neighbour open the strip during the writer's own commit. That p99 fell to 18.2 ms, and the whole p99 from 42.1 to 38.6.
Keeping every watched strip open would do the same, but a failed tile would then wait for all of its neighbours, and not only for those that have written lately.

The price of the batches is packets, which an idle core can afford. When the core is busy, the event loop spaces its admissions, and the batches grow again.

## What remains

| Writes | Share | p50, p99 | Their floor | Why |
|---|---|---|---|---|
| A border within a site | 92% | 8.6, 18.2 | 7.9, 15.9 | |
| A border between two sites | 4% | 23.9, 48.5 | 17.9, 25.9 | A watcher at the writer's own tile needs the neighbour's reply, which the floor leaves out. A push also waits for the previous exchange. |
| A junction | 4% | 17.8, 67.1 | 7.9, 25.9 | Every receiver commits the cell before it shows it. |

A third of the junctions are in the site whose nearest backup is 15 ms away. Their 1.3% of all writes take at least 31 ms, so the p99 cannot reach 1.25 times
a floor of 23.4 while a receiver commits first. Two ways around that were thought through and not built:

- Logging the cell at the receivers during the writer's commit. A receiver's next owner could not tell whether the write was shown or aborted without asking the writer's tile,
  so its overlaps would depend on a third tile, against P8.
- Several pushes in flight on one overlap. A participant numbers only one changed view for each version that it receives, so this helps only a watcher at the participant, of writes at the coordinator.
