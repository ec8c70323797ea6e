# A district gets a wide strip from one overlap, and the others prove that it suffices

## Problem

A console for a line of 71 tiles took one stream for each tile, and got each change of the line once for each overlap. The goal was
one call and one delivery, while each overlap's `AGREED` still means something and lapses by itself.

## What an agreed overlap means without its cells

| Option | Result |
|---|---|
| Send the line from one overlap, and the others' statuses unchanged | Not built. Across a partition the far overlaps are agreed, while the console lacks their trains. |
| Let the called node join all overlaps' cells and drop repetitions | Not built. It receives every delivery, needs the raw registers and a copy for each watch, and a join with an unsettled event can show half a request. |
| Report another overlap as agreed only if its digest equals the copy's | Not built alone. At 400 writes a second several are always in flight, and tiles see them in different orders. |
| Require that the copy includes the overlap's version, proven by the sequences of package `order` or by equal digests | Chosen. No overlap event was unsettled at 400 writes a second. |

The strip has events of its own, with the exact meaning of its source overlap. An overlap's event waits [briefly](../bugs/streams/k310-district-reports-backlog.md) for the
source. Its subscription ignores versions that change only the wide strip, so it runs one round for each heartbeat and not for each write.

A tile's sequences describe its present cells, but an agreed view is usually older, and the source must not claim them (`source-claims-later-cells`).
Both sides therefore report those of the view's round. The randomized simulator checks every proof, also
against sources that have ended: 54,118 in 2,500 seeds.

An expiry has no sequence, so the source must also have had the same set of expired values, by a digest. An overlap can therefore be unsettled
for a heartbeat while an expiry spreads. The strip's definitions must be equal too. A tester found both gaps (K217, K221), and that tiles
of two generations can send one subject (K220).

That digest costs availability. On a line of 12 tiles with 300 writes a second, of which about 130 expire, 10% of the overlaps' events were `BACKLOG`,
and none without the check. At a third of that rate, 0 of 528 were. Nothing below was kept; all ran on a busy machine.

| Attempt | `BACKLOG` events |
|---|---|
| None | 207 and 175, beside 1,672 agreed ones |
| The source also reports the digests that its tile had between two events | 136 and 195 |
| Wait for 0.9 of the timeout in place of half, at the lower rate | 4, against 0 |
| Tiles expire other tiles' values 250 ms later, at the lower rate | 12, against 0 |

Each tile expires its own batches, so two tiles often never pass through the same set. With a node for each tile and a delay of 2 to 4 ms, about 70% of the events were `BACKLOG`,
and 0 to 4% without the check. Expiries alone cause it; a refresh of an expired value is not needed. Twelve tiles on four nodes had hidden that, at 0 to 1%.

| Second proof | Result |
|---|---|
| A hash of each expired or superseded value since a moment with equal digests | Not built. At a high rate there is no such moment. |
| For each origin and field, the source's first fresh timestamp exceeds the overlap's last expired one | Chosen. It needs no history, since one origin's values of one TTL expire about in order. |

The bounds come from a scan of the strip after each change of its expired values, which all watches share, and are widened by each later value. A heap for each series
would avoid the scan, but costs every write. A strip above 8,192 cells keeps only the digest, and one without an expired value costs nothing.

| 12 tiles on 12 nodes, TTL 700 ms, 660 heartbeats in 15 s | `BACKLOG` events, digest only | With bounds | And `timeoutMs` 300 |
|---|---|---|---|
| 300 writes/s to 300 keys, 120 expiries/s | 1,521, 1,451, 1,312 | 112, 128, 201 | 0 |
| 130 writes/s to new keys | 1,291, 1,608, 478 | 9, 6, 55 | 0 |
| 300 writes/s to new keys | 1,297, 1,301, 1,441 | 277, 517, 341 | 0 |

The host was busy. A withheld event is repeated, so the counts exceed the heartbeats. The remainder vanishes with a longer wait. Its likely cause is that an expiry
travels overlap by overlap, so that the copy does lack it after 50 ms.

Values of a wide strip are in the coordinates of the request's first tile, so that positions do not jump when the source changes.
A strip of two tiles has no sequences. If parallel overlaps share one, each delivers it.

## Measured

`BenchmarkLineConsole`: 71 tiles on 4 nodes, 40 trains at 10 Hz, one run of 8 s each on a busy machine.

| Console | Deliveries for each write | Cores of all nodes | p50 | p99 |
|---|---|---|---|---|
| none | | 1.50 | | |
| a stream for each overlap, Go | 70 | 2.14 | 2.7 ms | 15 ms |
| district, Go | 1 | 1.61 | 6.3 ms | 22 ms |
| district, Chromium | 1 | 1.51 | 4.7 ms | 18 ms |

The first row of latencies counts all 70 deliveries. A district's pass through one more node.

## A call for each tile

The called node runs an ordinary forwarded watch for each tile, which reuses the handling of failovers and expiry. The first version failed
at 2,000 tiles: the node's core was full, the client saw silence and moved, and the next node met the same. Three changes brought it to 53% of a core
for 10,000 overlaps. They were measured only together.

- One call to each node sends the clock readings for all. They had been 20,000 messages a second, against 8,000 responses.
- The tiles start 32 at a time.
- An owner no longer builds a map of the district's tiles for each call.

One call for each node would save most of the rest, but needs a second implementation of following an owner.

## K196: stalled watchers

A first event waited while `watch_event_bytes` was used up. Only the watchers that the memory had admitted could be seen to stall, so hundreds took
many rounds of evictions. A first event of up to 16 KiB now never waits. A larger one may exceed the limit if no watcher of the same request holds
memory, four at a time. The first version exempted by the number of cells, which 100 texts of 64 KiB pass, and gave a turn to the stalled group itself; existing tests caught both.
A new watcher of the stalled overlap still waits for the evictions.

## K192: the set-up of a connection

`fetch` does not tell when a request left, so the TypeScript client counted from before the handshake. Trusting the fastest response would forgive a standing delay
([watch-behind-standing-delay.md](../bugs/clients-and-watches/watch-behind-standing-delay.md)). A client whose responses look late now calls `ReadClock`, which gives a later bound
of the stream's start on a warm connection.
