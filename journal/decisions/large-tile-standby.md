# One backup keeps a large tile loaded

**Problem.** A new owner decodes its whole log, about a microsecond for each cell. At 6f7d712 a tile with a million keys failed over in 1.7 s,
and one with five million in 11.7 s. The target is 0.5 s, of which the failure timeout takes 0.15.

| Option | Result |
|---|---|
| Load faster | Not built. Creating five million cells, with no decoding or digest, took 3.0 to 4.4 s. The target needs a third of that, on a core that also serves other tiles. |
| Serve while loading | Not built. A write must supersede the key's earlier writes, and a read needs the strip's digest, so both need the whole log. |
| Standbys for all tiles | Removed in 89f48f5: they cost a healthy city 4% of its CPU time, and raised its p99. |
| **A standby only for a log above 2 MiB (chosen)** | The longest write across a kill was 0.15 s, with one and with five million keys. No tile of the city load is that large. |

The figures are from `go test ./test -run '^$' -bench LargeTileFailover -benchtime 3x`, on 16 cores of a busy host: three kills each for a private
and a border strip of a million keys, and one for five million. The backup's own tile waited at most 28 ms during a failover.

## Memory

Counting a standby like a preload would refuse a handover or a write for memory that can be dropped at once. It is therefore not counted, and may only use
what is free above the ledger's low mark. A preload takes it over together with the usual reservation.

A standby cannot purge. Loading ignores the watermark, since a log rewrite may restate that before a cell, so a removed cell could return. It is rebuilt
instead, after a trim, if it exceeds the owner's footprint by a quarter or has read eight times the present log. A failover in those seconds loads the rest.

A preload was dropped at every generation. It now depends on its definition and on the revision that last added a field, so an unrelated apply costs it nothing.

## What remains

A strip's arrays and index grow in one step, at the owner and in a load alike. In a loop that only creates cells on one core, the longest step was
57 ms up to 1.2 million cells and 117 ms up to five million. The backup's own tile waited up to 124 ms while the standby was built.
Paged arrays would add a cache miss to every lookup of every strip, so they were not built.
