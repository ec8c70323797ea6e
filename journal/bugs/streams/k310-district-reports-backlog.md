# K310: a district reports healthy overlaps as `BACKLOG` (reduced, still open)

**Found by** an independent model-run test of the manual's caveats.

**Symptom.** Twelve tiles share a line with 300 writes a second. At round trips of 6 to 14 ms and the default timeout, about half of the overlaps' events were `BACKLOG`.

**Cause.** An overlap's event expires 100 ms after its read began, and the source must have delivered all that its tile had seen by then. The event waited only 50 ms.
At a round trip of 14 ms the source has an event every 15 to 30 ms, and each proves only the sequences of the one before. A tile's expiry may also follow another's by two steps of 100 ms.

**Change.** An event waits until a tenth of the timeout before it expires. A heartbeat that is still not covered is omitted and repeated, and the agreement is withdrawn 1.8 intervals after the last event.

| `BACKLOG` events, one run each at a load average near 60 on 32 cores | Before | After |
|---|---|---|
| Round trip 6 ms, TTL 700 ms | 577 of 1,220 | 109 of 730 |
| Round trip 14 ms, no TTL | 921 of 1,480 | 410 of 907, 66 of 704, and 982 of 1,142 when the delays reached 26 ms |

**What is left.** The goal is 2%. An agreed event cannot be sent after its timeout, so the proof must get faster. Not tried: both sides could note their sequences when the round takes its view, which would
save about two rounds, and tiles could expire a value at a common step. A longer default timeout would weaken what `AGREED` means.

**Tests.** `TestOverlapWaitsForASlowSourceUntilItsEventExpires`, `TestUncoveredHeartbeatIsReplacedOrWithdrawnWithinTwoIntervals`, and the expected failure in `test/knownbugs`.
