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

The price is packets, which an idle core can afford. When the core is busy, the event loop spaces its admissions, and the batches grow again.
