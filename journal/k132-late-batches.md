# K132: Go writes left the connection's queue after RetryTimeout

**Found by** an independent model-run check of client histories, in which writes ended after 13.7 s and 15.3 s.

**Symptom.** Of 900 requests of 800 bytes, through a proxy that delays each call by 1.9 s, the last left the client 22.9 s after its call, and was applied. `RetryTimeout` was 10 s.

**Cause.** The deadline was checked when a request left its tile's queue. It can then wait in the connection's queue: through a proxy one batch of 64 KiB is in flight at a time, and
a multiplexed connection has a window of 2 MiB. The TypeScript client checks the deadline in its queue and in its retry loop, and is unchanged.

**Failed attempt.** 85503147 refused, before each batch, the unsent attempts that had waited beyond their deadline. The last batch then left after 9.6 s.
An independent model-run test of that change showed that later requests for the same keys still named the dropped ones in `after_sequences`, so the node refused them too.
In a backlog through a proxy, commits fell from 233 to about 30 a second, and a fifth of the outcomes became unknown. It was reverted.

**Fix.** At most every 100 ms, the sending goroutine refuses the unsent attempts that are 100 ms beyond their deadline, with no retry round. It then rewrites the queued frames, which name a removed request's predecessors in its place.
A repeated sequence is never refused there, since only the node knows its outcome. Encoding at send time would need each tile's mutex in the sending goroutine.

Two mistakes showed on the way. Producers of different tiles can have the same ID, so the rewrite also compares the tile. An inherited sequence can be older than the 128 results that a node keeps, which made up to 2% of the outcomes unknown; it has finished, and is omitted.

**Results.** Through a proxy that delays each call by 1.9 s, the longest call fell from 37.7 s to 12.0 s. In six other backlogs, with proxies, dropped responses and a relay of 1 MB/s, every committed write was stored and in order, and no refused one was.
Only dropped responses caused unknown outcomes.

**Cost.** While a backlog is as old as `RetryTimeout`, the commit rate fell by up to 18%, on a busy host. Bytes that are already in the socket's buffer still arrive late.

**Test.** `TestWritesThatExpireBehindABatchAreRefusedAndNoLongerNamed` and `TestFrameInheritsOnlyPredecessorsWithinTheWindow`.
