# The memory behind a write

## Problem

The packed city saturated at 480,000 writes/s, against 690,000 for dc5f4d6. No function of the event loop had more than 4% of the profile, and the top ones only load a field, so the cost is cache misses.
A node of 150 tiles also collected every 1.3 s, for 170 ms of CPU each time. Its cells were two objects and ten pointers each, and 42% of its live objects.

## Options for the cells

| Option | Verdict |
|---|---|
| Handles into arrays without pointers | Not built. Messages and views keep removed cells, so every user would need generations, and a mass deletion would have to move cells. |
| Cells in blocks of 32 | Not built. One surviving cell would keep its whole block. |
| **One object for each cell, and integers between cells** | Chosen (47bd721). The hash table holds positions, an array of sequences replaces the list of recent changes, and the history is a queue with indexes. A register is kept as it was decoded, and its digest is computed again when it is replaced. |

## Each change alone

The method of the first two rows is that of [log-compression.md](log-compression.md). Figures are thousands of writes/s at saturation.

| Change | Without | With | Verdict |
|---|---|---|---|
| The new cells, with a strip's hot fields copied into it | 43, 48, 46 | 56, 55, 62 | Kept |
| 10 ms of each iteration for requests, instead of 0.5 | 64, 88, 69 | 64, 81, 61 | Not kept |
| Prefetching cells, on peerbench's million keys with batches of 64 | 245, 267, 257, 269 | 301, 261, 332, 295 | Kept. On the city's 25 keys for each strip it shows no gain. |
| The custom hash table instead of a Go map, there, without prefetching | 261, 279, 247, 263 | 245, 267, 257, 269 | No faster by itself. Kept, because prefetching needs it and it holds no pointers. |
| A collection every 10 s, on the packed city and an idle machine | 673, 667, 684, 742 | 693, 714, 726, 747 | Kept. A node grows from 235 to 460 MB at 60,000 writes/s. |
| Prefetching the edges and cells of 24 exchanges within a node, there | 693, 714, 726, 747 | 726, 674, 740, 764 | Not kept: 2% for 90 lines, and nothing in seven runs side by side. |

Allocations were counted over 5 s of the city load on 400 tiles, once each. They include the reads, the watches and the server, and one run between the last two rows counted 40.

| | Allocations for each write | Bytes |
|---|---|---|
| e8af78c | 38 | 6,300 |
| New cells and compressed records | 38 | 5,100 |
| Queues that reuse their memory (9476e8a) | 30 | 4,600 |
| Reused cell lists for reads (fb4b005), and the server's changes meanwhile | 30 | 3,100 |

The last two were not timed alone for throughput or latency.

## The packed p99

| | p50, ms | p99, ms |
|---|---|---|
| e8af78c, from [earlier runs](../measurements/dense-city.md) | | 18.4, 18.7 |
| bb6f8ac | 3.3, 4.3, 3.6, 3.4 | 10.2, 13.8, 12.0, 13.5 |
| and a collection every 10 s | 3.7, 4.5, 3.7, 3.3 | 11.7, 23.8, 11.7, 11.3 |

In the run of 23.8 ms, the cores waited 27 s for their host. Other changes to the server and the placement lie between the first two rows.

Logging every iteration above 3 ms found one cause in the node. Every 10 s it probed all overlaps between its own tiles at once, which is 5,800 exchanges and 22 ms. Those probes are now spread.
The other long iterations had no work in common, and many had lost their core. The earlier difference of 2 ms from c8d0076 was not explained.

## What remains

- **Saturation** is the event loop of the busiest node: the nodes use 15.5 of 32 cores, and the acknowledgement's p50 is 25 ms against a p99 of 160. More than half of a loop is agreement, mostly
  between tiles of the same node, which at the city load exchange three encoded messages for each write. Accepting and committing the write takes about a tenth.
- **CPU at 60,000 writes/s** stays near 247 µs although a saturated write takes 21. What is saved goes into smaller batches: the p50 fell, and system calls, wake-ups and fsyncs are a third of the profile.
  A host that took cores away gave 197 to 205 µs with a p50 of 7 to 10 ms. The targets of 175 µs and 7 ms thus pull in opposite directions.
- **The p99** of an overlap read, which waits for no disk, is as high as that of a write. The generator's own send delay has a p99 of 1.3 ms. The rest is not attributed.
