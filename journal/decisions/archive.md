# The archive journals two streams, and seals them into Parquet

**Problem.** A node keeps 5 s of an overlap's history. After an incident nobody could say what a border held, whether it was agreed, or who wrote it.
An archiver must keep up with 60,000 writes/s on 40,000 overlaps with two cores, and a replay must take under 1 s however large the archive is.

## Where a border's cells come from

| Option | Result |
|---|---|
| Join the tiles' changes again | Not built. A change does not say when it reached a neighbour, or which version has it, and it needs every change since the tile's creation. |
| One district watch | Not built. All events pass through one node, and a wide strip only includes an overlap's version, in another tile's coordinates. |
| A watch at each tile's owner, of the overlaps that it coordinates | Chosen. An agreed event is exactly its version. A wide strip's write is stored once for each overlap: the city has 1.26 events for each write. |

The writer is looked up at replay, by the value's version. Copying it into the border's rows would need a join that waits through a catch-up of minutes.

## What "agreed at a time" means

A live watcher shows the last agreed event for up to two heartbeats after a partition. The archiver knows the next event, so a time is agreed only between
two agreed events. It stores no heartbeat that changes nothing, which would be 160,000 rows a second. It backdates the end of agreement instead, and each
batch has a horizon before which nothing will be backdated. After a kill, the times beyond the last horizon are unknown without any recovery step.

Two agreed events were not enough. A black-box test cut a border between two heartbeats of 1 s, and wrote at the tile that was not watched. The replay showed the old value as agreed.

| Option | Result |
|---|---|
| Watch both tiles, or always use 250 ms | The city has no CPU to spare for either; see below. |
| Date the write by its timestamp | Not built. A later write to the key hides it, and a clock may be wrong. |
| Date it by the neighbour's changes, at replay | Not built. It would be exact for correct clocks, but the partition also delays that stream. |
| Call the time before another tile's write `unverified`, from 350 ms after the previous event | Chosen. The error is that of a default watch at any heartbeat. In the city, up to 650 ms before such a write are lost. |

Times are the archiver's wall clock, since no node's is trusted. Forcing it to rise would stop the archive for ten years after one wrong reading. A step
back therefore begins a new run, and a time that two runs cover is ambiguous. A constant error is only logged.

## The files

| Option | Result |
|---|---|
| SQLite | Not built. An index by overlap and time means 140,000 inserts a second at scattered pages, through a translation of C. |
| A Parquet file each second, merged later | Not built. Every row is encoded twice, and a reader of `*.parquet` sees duplicates during each merge. |
| A journal, converted once | Chosen. Recovery and the normal path are the same code. Analysts see a row up to 10 minutes late, and a replay at once. |

Parquet has checksums for pages but not for the footer, whose bounds decide which rows a replay skips. A segment's descriptor therefore has one for each
64 KiB. A checkpoint of all cells in every segment would be 1,000,000 rows beside 500,000 new ones, so each segment has those of a 32nd of the overlaps.

## Measured

The host ran other work on all of its 32 cores, so these are CPU times and upper bounds. `BenchmarkCity` in `internal/tooling/archive/store` has one change and one event
for each write, and includes making them.

| Journal's encoding | CPU for each write | Bytes for each write |
|---|---|---|
| Protobuf messages | 15.3 µs, of which 0.9 were the benchmark's `t.Helper` | 34 |
| Flat rows | 7.4 µs | 31 |

| Replay | Time |
|---|---|
| 2 cells, from the command line | 24 ms |
| 19 million writes in 73 segments: busy, quiet and absent overlaps | median 82 ms, at most 329 ms |
| An overlap of 50,000 cells, just before its checkpoint | 700 ms |
| A catalog of 750,000 segments, which is a month of the city | 410 ms |

**A collapse.** The first run against the real city never caught up. A watcher that lags gets snapshots, and writing those whole made it lag more: 6.6 million
of 9.2 million rows were snapshots, and the changes, which yielded to events, stood still. Three changes were measured only together. A snapshot is stored as its
difference, changes and events have separate limits, and the heartbeat is 1 s for 40,000 overlaps.

| Real processes, heartbeat of 1 s | The archiver's cores | Memory |
|---|---|---|
| A quarter of the city: 15,000 writes/s, 10,000 overlaps | 0.6 | 340 MB |
| Half of it | 0.7 | 660 MB |
| The city, one run of 40 s with `tools/measure-archive.sh` | 1.1 to 1.5 | 1.0 GB |

In the last run the changes were archived within 0.9 s at the p99, and ten replays of the busiest overlap took 44 to 124 ms. In three earlier ones the host
gave the nodes too little CPU, so that they refused writes. With a heartbeat of 250 ms, one run fell 14 s behind, and its busiest overlap was unknown for 35 s.

**Checked.** An archiver ran beside `sheaf verify` with 13 kinds of faults, and was itself paused and killed 8 times. DuckDB 1.5 found each of 74,782 acknowledged writes
exactly once. Of 1,200 replays, 873 were agreed. The 510 whose version a recorded read also had were equal to it, and none trailed a read by over 29 ms.
pyarrow reads the files too.
