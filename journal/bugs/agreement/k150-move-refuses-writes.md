# K150: a planned move refuses writes to a border with many unlogged cells

**Found by** an independent model-run test of planned moves.

**Symptom.** After a neighbour had written 54 MB to a strip, `move-tile` made the tile refuse writes to that strip for 1.5 to 2.4 s.

**Cause.** A handover logs at most 256 KiB of learned cells. With more, the strip stays open, and the successor must fetch them all from the neighbour.

**Fixed in part.** A move, a drain or a return waits until the rest fits into the handover, while the tile serves and logs its cells.
The wait ends after 2 s in which the number of unlogged cells has reached no new minimum, or after 1 minute. A node that is stopping or unhealthy does not wait.

**Cost.** Such a move takes up to 1 minute longer.

**Not fixed.** Writes are still refused if the neighbour's cells change faster than the tile logs them, about 180 kB/s at round trips of 30 ms.
Committing new cells before they are shown would make the queue shrink. That has not been tried, because it adds the neighbour's whole traffic to the commits of a slow link.

**Test.** `TestMoveWaitsUntilTheHandoverCanSealTheStrips` and `TestMoveDoesNotWaitForABacklogThatStays`. `test/knownbugs/journal/move_under_load_refuses_writes.py` is expected to fail.
