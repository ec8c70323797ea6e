# Prefetching each step of a write

## Problem

In the rush hour a one-core node takes 24,000 writes/s over 1,600 overlaps. Its profile is flat by function. By source line, about half of the samples are on a line that only loads a field:
a write is accepted, committed, agreed and encoded at four different times, and each step follows 10 to 40 pointers into memory that has left the cache.

## Decision

Each step takes one pointer for a whole batch before the next, with the processor's prefetch instruction. In pairs of clusters that shared their cores on a busy host, the node's CPU fell by 9%.
