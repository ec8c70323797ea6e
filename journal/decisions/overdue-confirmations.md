# A renewal does not wait for an overdue confirmation (K186)

**Problem.** One renewal serves all unchanged overlaps between two nodes, and both ends waited for the confirmation of every tile in it.
Without a backup in reach a confirmation fails after 900 ms, and a renewal times out after 100 ms. In the simulator, a healthy overlap
was unsettled in 21 of 22 events if the stopped tile was at the watching node, and in 1 of 22 if it was at the other.

| Option | Result |
|---|---|
| Skip a tile for 2 s after a confirmation has failed | Not run. It cannot act during the first 900 ms. |
| Wait for a fixed part of the timeout | Not run. It would send the overlaps of tiles with distant backups into rounds. |
| Stop waiting once the confirmation has timed out at the primary and then at every voter (chosen) | 0 unsettled events in all three placements |

Those two timeouts follow the measured round trip. Where their sum nears 100 ms, the one renewal during which the backups fail can still be late.
The check of each tile's lease after the wait is unchanged, so the wait decides only when a renewal ends.
