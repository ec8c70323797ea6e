# The time to restart a node

## Problem

At ten times the usual size, three things took seconds: a restart with its disk, a restart onto an empty disk, and loading the topology.
The first is the common one, and the node's tiles are not served meanwhile. With a million keys (a log of 61 MB) it took 1.3 to 2.1 s.

`perf record -g` over three restarts, on a busy machine, as shares of the process's CPU:

| step | share |
|---|---|
| reading the disk into memory | 13% |
| `PrepareLog`: decoding the log to check it against the topology, which creates the cells | 26% |
| `Activate`: decoding it again, and joining | 21% |
| the collector | 27% |

Onto an empty disk, 45% was in `HandleFetchReply`, which also adopts the log, and 44% of all samples were the kernel clearing new pages.

## Changes

A million keys, from the start of the process until it acknowledges a write, in seconds. The versions alternated on one cluster; the
machine's load average was 16 to 27.

| | with its disk | empty disk, gossip budget of 200 MB/s |
|---|---|---|
| before | 1.72, 1.27, 1.47 | 1.98, 1.71, 1.70 |
| keep the decoded cells of `PrepareLog` (257918c) | 1.15, 1.08, 1.16 | |
| start on four processors if the heap is large (1430b7a) | 1.33, 1.28, 1.32 | |
| both | 0.87, 1.00, 1.02 | 1.29, 1.18, 1.14 |
| collect the fetched log in pages, not in a growing slice | | 1.33, 1.44, 1.75 |
| all three | | 1.22, 1.33, 1.46 |

The tuner runs between iterations of the event loop, and recovery is two long iterations. The node therefore stayed on the one processor
that it starts with, and shared that with the collector. An earlier series gave 1.92, 2.11, 1.60 before and 1.46, 1.76, 1.36 with this change alone.

**Wrong guess.** The profile suggested that growing the fetch buffer was the cost of an empty disk. With the default budget, paging it
changed nothing (3.58, 3.25, 3.69 against 3.68, 3.65, 3.19), because the fetch takes 2.5 s at the gossip budget whatever the CPU does. It
also raised the peak memory by about 110 MB, and gained nothing on top of the other two, so it was dropped. The budget is the limit, by design.

## Left

- Recovery blocks the event loop for about half a second at this size, and the nodes that it backs up log it as silent meanwhile.
  After such an iteration the node may also log once that its disk is stalled, because the write's start time is that of the iteration.
- Loading the topology has a flat profile: 66% is JSON decoding and 32% validation, with no function above 6% of its own. Only a cache
  of the node's part, keyed by the file's hash, would gain a factor. It was not built: it would not help a new generation, a new version
  or an empty disk, and would be one more file that can be wrong.
