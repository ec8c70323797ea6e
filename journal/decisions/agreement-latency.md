# From a commit to the agreed event

## Problem

On 50 one-core machines, writes to junctions had a p50 and p90 of 35 and 60 ms, against 21 and 34 for the rest, and each datagram to a further peer costs a machine 0.15 ms.

## The serial steps

| Write | Before | Now |
|---|---|---|
| Two tiles | commit, push; behind a read's confirmation on a busy overlap | commit, push |
| Junction | commit, broadcast, commit, round, reply | commit, broadcast, commit, push |

Two waits remain, and both follow from promises.

- **The second commit.** A cell of an agreed version must be in the log of one of its two tiles, and the farthest watcher's overlap usually does not include the writer ([open-wide-strips.md](open-wide-strips.md)).
- **One event in each round trip.** An event comes from a read that began after the previous event, and the neighbour learns of that half a round trip later. A second push in flight therefore could not be reported.

## Each change alone

`BenchmarkWriteCost`, one seed. *Dense* is 600 tiles on 15 nodes with 4 to 6 ms for a hop, and *sparse* 96 on 24 with 1 ms. A junction's write is timed until its last watcher.

| | Dense packets | border p50, p90, p99 | junction p50, p90 | Sparse packets | junction p50 |
|---|---|---|---|---|---|
| Before | 1.257 | 15.9, 24.4, 36.1 | 36.7, 49.7 | 4.90 | 9.9 |
| A read within a node confirms the neighbour before its round | 1.256 | 15.6, 23.6, 35.6 | 36.2, 50.2 | 4.89 | 10.1 |
| A push overtakes a round that waits for a confirmation | 1.277 | 15.6, 23.7, 34.4 | 36.4, 49.9 | 4.91 | 10.1 |
| Removed: the writer sends to each of up to 8 tiles itself | 1.250 | 16.1, 24.6, 35.9 | 36.3, 50.2 | 4.87 | 9.8 |
| A broadcast cell is pushed to a watcher, which begins no round | 1.265 | 16.1, 24.6, 35.6 | 33.8, 50.9 | 4.86 | 8.9 |
| Removed: a confirmation waits up to a round trip for the next append | 1.152 | 16.1, 24.5, 35.9 | 36.1, 50.4 | 4.87 | 10.0 |
| Those five together | 1.182 | 15.6, 23.6, 34.9 | 33.6, 48.8 | | |
| Removed: every acknowledgement of a broadcast waits 10 ms | 1.256 | 16.0, 24.5, 35.3 | 36.1, 50.5 | 4.88 | 10.1 |
| Removed: renewals and their replies wait 8 ms | 1.228 | 16.0, 24.4, 35.6 | 36.0, 49.9 | 4.80 | 9.9 |

The last saves 2% of the packets, but takes 16 ms of a heartbeat's 100, which a stalled machine needs.

Sending to all of a junction spends a scarce gossip budget at the writer: the energy integral after a heal rose by 3 and 12% on two seeds.

## On real machines

Four alternating runs of 15 s of the whole city on 50 one-core machines, in ms. The last two lack one of ten generators' results.

| | Acknowledgement p99 | Write-to-agreed p50, p90, p99 | Junction p50, p90 | Overlap read p90 |
|---|---|---|---|---|
| Before | 51.2 | 18.3, 33.5, 58.9 | 29.2, 51.2 | 40.4 |
| Those five | 55.6 | 18.8, 36.4, 62.7 | 28.3, 50.2 | 48.6 |
| Without the wait for an append | 51.2 | 18.2, 35.1, 61.4 | | |
| Before | 51.5 | 18.9, 34.8, 59.4 | | |

None of it shows in the p99, of which the acknowledgement alone is 51 ms. The wait for an append saved only 2% of the commit packets there, and slowed the reads.
The three changes that remain have a gain only in the simulator.

## Unencoded exchanges within a node

Passing the message and the registers by reference took sending and receiving from 4.3 and 4.1 to 4.1 and 4.0 CPU-seconds of a profile, in which the nodes took about 11. That is within the noise: the time goes
to cache misses on the other tile's cell and overlap, which remain. It was removed. Only the reuse of a received message's state stayed, which saves three allocations.
