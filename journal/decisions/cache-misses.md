# Prefetching the steps of a write

## Problem

In [the rush hour](rush-hour.md) a one-core node takes 24,000 writes/s over 1,600 overlaps, for 20 to 28 µs each. Its profile is flat by function. By source line, about half of the samples
are on a line that only loads a field: a write is accepted, committed, agreed and encoded at four different times, and each step follows 10 to 40 pointers into memory that has left the cache.
The same write to one busy overlap, whose memory stays in the cache and whose events coalesce, takes 6 to 8 µs.

## Method

The host was busy, so two clusters ran at the same time with their nodes pinned to the same cores, and both were profiled. Pairs of nearly equal builds differed by about 2%. Runs on separate cores
differed by a third, and showed nothing. The node had 15,000 writes/s.

## Each change alone

A step takes one pointer for its whole batch before the next, with the processor's prefetch instruction. The figures are the samples of that step, of 18,700 in all without prefetching.

| Step | Without | With | Verdict |
|---|---|---|---|
| Accepting writes: the strip, its name, the index, the cell and the register | 2,717 | 2,022 | Kept. Before, only the last three were loaded, by reading them. |
| Exchanges: both endpoints, their strips, subscriptions, histories and cells | 4,491 | 3,921 | Kept |
| Encoding events: the topology's strip, members and maps | 1,119 | 690 | Kept |
| Trimming the history | 281 | 137 | Kept |
| Commits: the cell, its strip and its endpoint, for all writes that were accepted together | 1,318 and 1,216, of 13,000 in other pairs | 1,380 and 1,446 | Removed. The write was accepted only 20 ms earlier. |
| All | 0.470 and 0.514 cores | 0.426 and 0.472 | |

At the national load of 1,200 writes/s the batches are small. Beside the decoding of requests, accepting then took 12 to 15% less, events 9 to 14% less, and exchanges 2% more.
That adds up to a gain below 1% of the node, which its total did not show: in four pairs it was 1 to 6% higher with prefetching, and in the profiled pair that differed most, the steps without any prefetch rose as much.

## Not kept

| Option | Result |
|---|---|
| Huge pages on one core | 0.434 cores instead of 0.464. That is under 2% of a real machine's core, and [those had a worse p99](dense-tail.md) while the heap grew. |
| Profile-guided compilation, from a profile of this load | 0.505 cores instead of 0.489, for 4 minutes of CPU in each clean build |

**Wrong guess:** the misses would nearly vanish, and the cost fall by a third. A prefetch waits too once the core's miss buffers or page walkers are full: the prefetches of one exchange,
about 100 cache lines, take 1.5 µs. What is left is to touch fewer lines. An endpoint has 34, of which an exchange reads 20, and reordering its fields could save 1% by estimate.
