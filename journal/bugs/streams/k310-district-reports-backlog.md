# K310: a district reports healthy overlaps as `BACKLOG` (open on slow links)

**Found by** an independent model-run test of the manual's caveats.

**Symptom.** Twelve tiles share a line with 300 writes a second. At round trips of 6 to 14 ms and the default timeout, about half of the overlaps' events were `BACKLOG`.

**Cause.** An overlap's event expires 100 ms after its read began, and the source must have delivered all that its tile had seen by then. The event waited only 50 ms.
At a round trip of 14 ms the source has an event every 15 to 30 ms, and each proves only the sequences of the one before. A tile's expiry may also follow another's by two steps of 100 ms.

**First change.** An event waits until a tenth of the timeout before it expires. A heartbeat that is still not covered is omitted and repeated, and the agreement is withdrawn 1.8 intervals after the last event.

| `BACKLOG` events, one run each at a load average near 60 on 32 cores | Before | After |
|---|---|---|
| Round trip 6 ms, TTL 700 ms | 577 of 1,220 | 109 of 730 |
| Round trip 14 ms, no TTL | 921 of 1,480 | 410 of 907, 66 of 704, and 982 of 1,142 when the delays reached 26 ms |

**Second change.** An agreed event cannot be sent after its timeout, so the proof had to get faster. Two causes made it slow:

- An overlap required all that its tile had seen when the round ended, and the source claimed only what it had at its previous event. Both now note their sequences with each view that they send, and raise them by the marks of the reply. The reports then describe the agreed version itself; see `tile/watch_coverage.go`.
- Each tile flagged a value at its own step, up to 200 ms before or after the source. Tiles now flag a value of a wide strip at the step of the wall clock that its timestamp gives, if that is at most 300 ms after their own deadline; see `expiry/alignment.go`.

A simulation has twelve tiles and 300 writes a second, and models the called node's waits. The sites have round trips of 7, 15 and 20 ms, and every overlap joins two of them.

| Agreed events that the source did not cover in time | Before | After | Withdrawals after, of about 450 heartbeats |
|---|---|---|---|
| 6 ms, TTL 700 ms | 14% | 0% | 0 |
| 14 ms, no TTL | 84% | 10% | 0 |
| 14 ms, TTL 700 ms | 97% | 9% | 0 |
| Sites, TTL 700 ms, source at 7 ms | | 0% | 0 |
| The same, source at 15 ms | 93% | 13% | 2 |
| The same, source at 20 ms | | 26% | 4 |
| 16 ms, TTL 700 ms | | 41% | 13 |
| 20 ms, TTL 700 ms | 99% | 75% | 62 |

With the first cause alone removed, expiring values kept the sites' overlaps withdrawn for 20% of the time, against 1% with both and 28% with neither.
An uncovered heartbeat is repeated, but an uncovered event with a border's cells is sent as unsettled, and agreed by a later round.
Real processes ran only at a load average of 50 to 70 on 32 cores, where the proxy's delay reached 13 to 32 ms. They gave 1 to 54% of `BACKLOG` events at 14 ms, against 78% in one run before.

**What failed on the way.** A reply without marks left the overlap's requirement at that of the sent view, which was a false proof (seed 17995987310641). The simulator also runs districts at cluster version 5, where the server refuses them.
Such a round now falls back to the tile's present sequences, and [no such version is agreed](../agreement/k266-unfinalized-read-holds-part.md) any more.

**Rejected.** The former wait of 50 ms raises the last row of the sites from 4 withdrawals to 11. A longer default timeout would weaken what `AGREED` means.

**Cost.** A watched overlap of a district copies its tile's sequences with each message. A value of a wide strip is flagged about 100 ms later, and a node's tiles with such values take their steps together.

**What is left.** A write at the far tile needs a broadcast, a commit and up to two of the source's rounds, each with a commit on both sides. From 16 ms on every link, that often exceeds the 78 ms that the default timeout leaves.

**Tests.** `TestDistrictOfABusyStripIsAgreedAcrossThreeSites`, `TestReportsOfAgreedViewsHoldWhileValuesExpire`, `TestOverlapWaitsForASlowSourceUntilItsEventExpires`, `TestUncoveredHeartbeatIsReplacedOrWithdrawnWithinTwoIntervals`,
and the expected failure in `test/knownbugs`. The simulator checks each proof against the cells of the event's version, and no longer against the tile's later ones.
