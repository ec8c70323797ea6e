# Memory and disk that follow the live state

All figures are single runs of three or four local processes on a machine that other work shared. They are sizes; no latency was measured.

## Deleted text

240 MB of text was written to a border and deleted.

| State | Resident MB of the three nodes | Disk MB of each |
|---|---|---|
| At the start | 26, 27, 28 | 1 |
| Before, 30 s after the delete | 1,554, 1,289, 1,528 | 664 |
| A snapshot and a checkpoint when the state has shrunk, smaller segments, and `debug.FreeOSMemory` | 429, 92, 291, and in another run 197, 141, 99 | 1 |
| The same, after allocating the heap's free space first | 52, 47, 44, within 10 s | 1 |

The guess that `FreeOSMemory` suffices was wrong. The heap had 15 MB in use, and 144 MB were huge pages that the runtime counted as released:
the prefaulter had populated them, or the runtime had used only a part. Allocating the free space makes the runtime release all of it, and touches nothing.
The remaining 20 MB above the start are buffers that keep their size and the runtime's metadata.

A checkpoint frees only whole segments, and the current one and its spare had 16 MiB each. A quiet node now switches to a small segment first.

## A backup that lags

The log of the earlier release grew by 4 GB in 50 s. The limit on delayed trims that came with the logs of single tiles had already
ended that: under the same load the log stayed below 28 MB. What was missing was the trim on the replicas of an idle tile, which
waited for the next write.

## Trains

The New York subway on four nodes, with 90 trains on three lines and 780 writes/s.

| A train changes tile | Change | Resident MB of the four nodes |
|---|---|---|
| each second | none | 491 to 659 |
| each second | all below | 150 to 235 after 42 s, and still rising |
| each 10 s | all below | 76 to 104 after 117 s; 38 when idle |

The live heap was 99 MB and the collector's target 462 MB, since a packed node aimed for one collection in 10 s whatever its heap. Each tile also logged the train's
whole register for every write, about 600 bytes; logging only the entries that it lacks cut the log pages that a node allocated from 0.71 to 0.11 GB. The first 48 MB of the heap
now stay on small pages, which took an idle node from 68 to 38 MB.

The target of 60 MB is missed. The history is the largest part of the heap, 11 MB and 43 MB in the last two rows. Not built: keeping replaced
states as differences, and keeping none for a strip that nobody reads.

## A packed node

A quarter of the city (500 tiles, 10,000 overlaps, 15,000 writes/s) on three nodes, which gives each the load that it has in the whole city.

| | Before | After |
|---|---|---|
| Resident MB of the median node | 691, 729, 688 | 302, 343, 281 |
| Log pages, MB | 62 | 38, compressed with S2 |
| The collector's target, MB | 560 to 940 | 190 to 230 |
| Collections in 30 s | 3 to 4 | 13 to 14 |
| Their CPU seconds | 0.9 to 1.4 | 3.8 to 4.1 |

The target of 250 MB is missed. The live heap is about 150 MB: logs 38, cells and states 45, the versions of overlaps 12, edges 10, topology 15.
The smaller headroom costs a tenth of a core for each node. Its effect on the p99 is not known: the machine was so overloaded that two of these three runs
fell behind their load, and in a side-by-side run both versions did. `GOGC=400` gives about the earlier headroom for that comparison.

## Memory that stayed after a purge

After a million keys were deleted and purged, the neighbour still had 273 MB resident with no cell. Its list of unlogged cells had only been resliced, so the array kept all of them.
A test with weak pointers showed that stale elements of scratch lists also kept every cell of an ended tenure. With the lists cleared, the three nodes
fall to 67, 44 and 32 MB instead of 85, 271 and 32 (`--purge-delay 2s`, 30 s after the last delete).

## The cost on a quiet machine

The packed city at 72e014e against dc5f4d6, three alternating runs: 290 MB against 482, 265 µs for each write against 226, and a p99 of 16.6 ms against 12.5. At 9c9d3ef, before
the controller, the purge and this change, it was 716 MB and 252 µs in another comparison. The three changes were not measured apart.
