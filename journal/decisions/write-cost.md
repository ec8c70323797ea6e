# What a healthy write costs

## The profile

A *dense slice* is four nodes of 40 tiles, each pinned to a core, with the loop's pacing fixed at that of a busy one-core machine. Two builds ran side by side on
one busy host, which repeats within 1%. These figures omit the kernel's work outside the process, so they are about half of those from real machines.

At 61a23d2c a write took 127 µs at 1,200 writes/s for each node, and 60 µs at 7,200. That is 46 µs for a further write, and 96 ms in each second for the loop's cycles.
Without pacing it took 331 µs at 1,200. The profile at 7,200 is flat, and mostly cache misses:

| Share | Work |
|---|---|
| 30% | Reads, of which 13 points encode the responses |
| 25% | Agreement between two tiles of one node |
| 11% | Admission of writes |
| 6% | Replication messages |

## Each change alone

| Change | CPU at 1,200/s | At 7,200/s | Verdict |
|---|---|---|---|
| A cache of encoded strips for reads | −3% | −5% | Kept. It holds up to 24 MB. |
| Two tiles of one node agree in one step, without messages | −5.5% | −7.5% | Kept. The border is still stored and logged twice. |
| Reused objects, and statuses encoded directly | −2% | −2% | Kept. Allocations fell from 28 to 19 for each write, and from 24 to 15. |
| Prefetching an overlap's endpoints | | −1% | Removed |
| Later: prefetching the endpoints of a renewal, 60 at a time | −1 to −2% | | Kept. Renewals fell from 4.2% to 3.1% of one profile. |
| Profile-guided compilation | | 0 | Removed. Allocations rose from 25 to 39. |
| Huge pages on one core | | −5.5% | Not kept, since a first use stalls the only core for up to 9 ms. |

The cache is keyed by each cell's change number. Keyed by a strip's digest it would miss where it matters, since the busiest overlaps are read most and change between any two reads.

Not built: one replication stream for each pair of nodes, which could save about 4 µs, and several event loops in one node. No loop of the packed city was busier than the others,
and 32 nodes were no faster than 20.

## Why the packed city collapsed at 240,000 writes/s

The generator was the first limit. Its goroutines spent 45% of their time waiting for the mutex of a client connection, because each wrote to every node, and because each fragment of a response woke
every waiting call. A call now has its own mutex, and each pacer writes to few nodes.

The next limit is the busiest key. Its writes must share a producer to stay ordered, and a producer has 128 requests in flight. At 240,000 writes/s, that window is full, by calculation, from a commit latency of about 50 ms,
and the tile's other writes queue behind it in the client. The window is part of the API, so it stayed.

## Results

These ran on an otherwise idle virtual machine with 32 AMD EPYC cores. The nodes of 61a23d2c alternated with those of 89429217 plus the reused objects, under the newer generator and client.
The cells list seeds 9100 to 9102, and no run had a wrong value. The host's other tenants disturbed the first pair.

| Layout | Figure | Before | After | Target |
|---|---|---|---|---|
| Packed, 12 nodes, 60,000/s | p50, ms | 10.1, 4.9, 4.0 | 7.1, 3.3, 3.2 | |
| | p99, ms | 30, 21, 15 | 28, 14, 12 | 7: missed |
| Packed, 16 nodes, 240,000/s | p50, ms | 107, 42, 28 | 46, 26, 21 | |
| | p99, ms | failed, failed, 97 | 3,326, 1,253, 114 | 25: missed |
| | Refused writes, of 1.9 million | 68,420, 29,144, 0 | 338, 0, 0 | |
| Regional, 24 pinned nodes, logs in memory | p50, ms | 13.4, 13.9, 13.7 | 9.4, 9.5, 9.2 | 1.15 times 8.3, 8.3, 8.1: met |
| | p99, ms | 48, 46, 47 | 36, 35, 35 | 1.25 times 26, 19, 23: [missed](site-latency.md#what-remains) |
| | CPU for each write, µs | 247, 244, 249 | 305, 306, 289 | |
| | Packets for each write | 1.41, 1.41, 1.38 | 2.09, 2.06, 2.06 | |
| | Handovers | 0, 0, 0 | 19, 0, 2 | |

Of 480,000 writes/s, single runs acknowledged 371,000 on 12 nodes and 402,000 on 20, and the client refused a tenth. The generator alone took 9 to 10 cores.

## Tried at 240,000 writes/s on 16 nodes, and not kept

| Variant | p50 of two runs, ms | p99 |
|---|---|---|
| None | 17, 17 | 98, 73 |
| The client holds no request for a batch | 27, 22 | 1,442, 852 |
| A: six batches of appends in flight | 20, 19 | 385, 72 |
| B: an iteration runs requests for 3 ms instead of 0.5 | 19, 15 | 72, 69 |
| C: at least 1 ms between iterations | 19, 15 | 146, 52 |
| A, B and C | 15, 16 | 49, 50 |
| Two processors for each node instead of four | 19, 17 | 90, 75 |

Larger batches help. A, B and C together deserve more runs, but B and C need a rule for when they apply: [earlier runs](write-stages.md) show their cost under overload and at 60,000 writes/s.
At that rate, one run without garbage collection, also in the generator, had a p99 of 15 ms instead of 25.
