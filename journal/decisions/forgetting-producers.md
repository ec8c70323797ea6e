# Forgetting producers

## Problem

A tile kept every producer, with the results of its last 128 requests, for ever. 60 producers that each sent 128 requests of 1,000
writes left the owner with 1,134 MB resident, and with 409 MB and 549 MB of disk after a restart. The live data was 1,000 keys.

## Decision

Results and identities are bounded separately, because almost all of the bytes are results and only the identity is needed for safety.

- **Results** are dropped oldest first across the tile, and a receipt without results stands for all that were dropped. That needs no record
  and no clock. The same run now has 277 MB before the restart, and 92 MB and 51 MB of disk after it (one run each).
- **Identities** are removed by a record that names them and raises a watermark of stamps. An unknown ID at or below the watermark is refused.
  The watermark is the highest stamp that was forgotten, so no clock enters the safety argument. The refusal names the watermark, and the
  Go client takes a stamp above it, so no clock can lock it out either.
- **IDs without a stamp** cannot be made safe. They are kept for at least 10 minutes of the owner's monotonic time, and a full table refuses
  new ones rather than shorten that.

## Options that were rejected by reasoning, not built

| Option | Why not |
|---|---|
| A watermark that follows the wall clock | One owner with a clock in the future would refuse every new ID for good. |
| Forgetting by omission from the next snapshot | A snapshot splits a producer over several records. A later owner could load the first part only, lack the highest sequence, and apply a retry twice. |
| Idle time from the records' wall clock | It would survive a failover, but a jump of the clock would end the retry window early. Idle times restart with each owner instead. |
| Dropping the results of the least recently used producer | With three busy bulk writers it drops results that are still in flight. |
| A linked list of all receipts | About 80 more bytes for each of a packed node's receipts. A byte offset in each gives the same order. |

A request between the record and its commit is refused as unavailable. Otherwise a later owner would see the producer return without
its receipts, and answer `aborted` for a sequence that had committed.

A stamp from the future is forgotten last, since it raises the watermark above the stamps of correct clocks. If most stamps
are such, or the owner's clock is behind, the size limit still applies.
