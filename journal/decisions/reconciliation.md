# Finding differing cells after a restart

## Problem

Backlogs live in memory. After a restart, unequal digests say that an overlap differs but not where,
and an overlap may have 100,000 keys.

## Options

1. **Send the overlap.** The cost is 100% in each direction, for any difference.
2. **Persist the backlogs.** It adds a disk entry for every acknowledgement, and does not help after a
   wipe or a rollback.
3. **A stored Merkle tree.** Every write updates each level, for a search that runs once per restart.
4. **Range digests computed on demand (chosen).** Each cell already has a digest and a key hash. One
   step is two scans of the overlap in memory, and writes pay nothing.

## Result

`go test -v -run Repair ./internal/reconcile`, on an overlap of 100,000 keys:

| Differing keys | Bytes | Share of the overlap |
|---|---|---|
| 10 | 6,723 | 0.14% |
| 200 | 97,511 | 2.0% |
| 100,000, half on each side | 10,587,517 | 188% |

The last row is the worst case: the digests do not say which side is ahead, so both send. A wiped
side is recognised by its cell counts, and only the fuller side sends.
