# Retention for the stream of changes

## Problem

A tile's log holds each request, but a rewrite trims it within seconds. A consumer must be able to stop for 10 minutes, and resume
after failovers and moves. A cluster without consumers must be no slower, and retention must not refuse a write or fill a disk.

## What is kept

| option | verdict |
|---|---|
| Do not trim the log for 15 minutes | Simplest, but every load, catch-up and election then handles the whole backlog, and it counts against P11 |
| A second log that holds only changes | Smallest, but each replica would decode and compress every record again, at an estimated three times the CPU |
| Keep the trimmed bytes as immutable segments, outside the commit path | Chosen. A trim hands its pages over without a copy |

The price is size: segments also hold the rewrites and the neighbours' cells. They are not in the memory count, and take only what that
leaves free, so a node under pressure loses changes (`out_of_range`) and never writes. A new replica copies the segments in the background.

## When it is kept

| option | verdict |
|---|---|
| Always | Free in CPU, but every cluster would pay 15 minutes of memory, and write it again in each checkpoint |
| A cluster setting | One more command and one more way to find out too late. It cannot be limited to some tiles |
| Named consumers, as PostgreSQL's replication slots | Needs the controller and a write right, and a forgotten one retains for ever |
| A lease in the tile's log, taken by the first reader | Chosen. It needs only a read token, and ends by itself |

With the lease, changes from before the first read are missing. The stream says so with `GAP_BEFORE_START`.
A reader with a read token can make the nodes use memory, but only what is free.

## Cursors

A header lists only 12 ancestors, so an epoch cannot validate a cursor after many elections. A cursor has the lease's random log ID and a
checksum of the bytes since the last reset of the compression, which the decoder has to read anyway.

## Polling

A source polls its tiles every 10 to 100 ms, so a write does not look for readers. The called node opens one call to each other node.

## From now

At first each owner fixed its tile's start when the subscription arrived. If the called node could not reach it for 2.5 s, 18 to 20 of 40
writes that followed the first response were missing without a gap. A filter by time would trust the clocks, and waiting for every owner would
let one tile stop all. The first response then waited up to 0.9 s, and a later tile began with its oldest retained change. That could still
[omit changes](../bugs/streams/k256-stream-omits-first-changes.md), so it now needs `allowGaps`.

## What the simulator found

| seed | failure | change |
|---|---|---|
| 3641 | Two moves and a lost disk left no copy | A voter is replaced only once the others have copied; redundancy waits for the copies too |
| 4015 | All voters restarted, and the two that held the segments had an older epoch than the new root branch | A replica keeps the prefix that it shares by way of its ancestors |
| 24530, 26884 | A disk that was full for a moment dropped all segments, and even a live consumer lost its cursor | Only the check of the free space, once a second, halves them |
| 45409 | A checkpoint left out a half-copied segment, so its later parts were ignored after a restart | The checkpoint includes the received part |

That check accompanies a disk write, so it pauses while one is blocked. If something else fills the disk at once, the checkpoint that would
free it still includes the segments. Halving them after some seconds of a blocked write is not built.

The wait for the copies has a price (K231): in seed 8830000015641 each replaced voter took 50 s, and redundancy missed its minute.
In seed 7500000001252, polls for a watermark behind a frozen clock kept a budget of 100 packets a second busy, and the copy got the tenth of a paced catch-up.
It now gets half, and that run is redundant 8 s after its faults instead of missing the minute.

The wait itself has no fix within the promises: P15 needs the copy before the source is dropped, and P6 holds the copy to the budget. Replacing the voter first would end a move sooner, but not the wait for redundancy.

With default budgets the minute holds at the city's load for a machine. This simulates 15 minutes of 3,600 writes a second on three nodes in three sites, and then wipes one:

```sh
go test ./internal/testing/experiment/citysim -run '^$' -bench RetainedCopy -benchtime 1x -timeout 0 -retained-seconds 900
```

| Retained at the wipe | Redundant after | Worst second, over the healthy bytes | p99 during the copy |
|---|---|---|---|
| 298 MiB | 32 s | 17 | 63 to 73 ms |
| Nothing, after 2 minutes of writes | 35 s | 1.8 | 61 to 74 ms |

Each log's segments are copied as soon as that log is installed, so they overlap the paced catch-up and add no time. They are not paced themselves: within 1.5 times the traffic they would need over 7 minutes.
The two fetches of a node carried about 10 MB a second each, at round trips of 7 and 15 ms. At that rate a single log of more than about 300 MB, which the busiest overlap's tile may have, could miss the minute. That was not run, and the simulator charges no CPU time.

A replica that misses more than 12 epochs still drops its segments, and copies them from the others. If they have none, the cursor fails
with `out_of_range`. An owner that has evicted its segments [reads them from a backup](../bugs/streams/k315-cursor-fails-although-backup-retains.md).

## Measurements

All are from a VM with 32 vCPUs under a load average of 100 to 450, so only CPU times and counts mean much.

A cluster without a consumer, `BenchmarkWriteStream` with `GOMAXPROCS=1`, five alternating runs:

| | CPU µs for a write | median | allocations |
|---|---|---|---|
| before | 10.00, 9.49, 9.69, 9.96, 9.63 | 9.69 | 8 |
| after | 10.03, 9.45, 9.55, 10.32, 10.04 | 10.03 | 8 |

Six further pairs gave medians of 8.98 before and 9.06 after, each from 7.1 to 10.0. None of this resolves a difference below about 5%.

48 tiles on 6 nodes at 2,000 writes a second, with a kill, a freeze and a partition (24 failovers, 73 handovers): a consumer that stopped for
610 s then got 1,253,027 writes, the same as one that never stopped. The nodes retained 430 MB, or 114 bytes for a write on each replica.

The city (2,000 tiles, 16 nodes, 60,000 writes a second): `sheaf changes` had its 2,000 cursors after 0.67 s. After a stop of 40 s, it
printed 3.38 million changes in 17.8 s, at 2.9 µs of its own CPU for each. Nothing was evicted, and no write was refused.

A ring of 20,000 tiles on 12 nodes at 10,000 writes a second: all cursors after 0.83 s, in a file of 640 kB. After a stop of 15 s, the
159,068 changes took 0.91 s.

`go test ./test -run '^$' -bench 'BenchmarkChanges$' -benchtime 5x` reads one tile's retained changes. Medians in ms:

| interface | 1 change, before | 1 change | 50,000 changes | 200 changes of 1,000 writes |
|---|---|---|---|---|
| Go | 12.7 | 4.4 | 86 | 189 |
| gRPC at the owner | 11.4 | 1.9 | 102 | 241 |
| gRPC, forwarded | 12.4 | 2.9 | 95 | 242 |
| JSON, decoded by protojson | 12.9 | 2.7 | 532 | 1,176 |
| TypeScript | 24.8 | 8.8 | 186 | 462 |
| `sheaf changes` | 36.6 | 30.6 | 155 | 417 |
| `sheaf changes --json` | 33.8 | 25.8 | 208 | 481 |

A short call waited a whole poll interval for the owner's confirmation; the first polls now begin at 0.5 ms. A direct decoder halves the Go
client's time for a change, from 10.5 allocations to 3.2. A backlog is now limited by the source, which pauses for half of its time.
The nodes spend 110 ms of CPU on the JSON of 50,000 changes, against 57 ms for gRPC; the rest of that row is the test's decoder.
