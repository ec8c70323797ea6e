# K132: Go writes left the connection's queue after RetryTimeout

**Found by** an independent model-run check of client histories, in which writes ended after 13.7 s and 15.3 s.

**Symptom.** Of 900 requests of 800 bytes, through a proxy that delays each call by 1.9 s, the last left the client 22.9 s after its call, and was applied. `RetryTimeout` was 10 s.

**Cause.** The deadline was checked when a request left its tile's queue. It can then wait in the connection's queue: through a proxy one batch of 64 KiB is in flight at a time, and
a multiplexed connection has a window of 2 MiB. The TypeScript client checks the deadline in its queue and in its retry loop, and is unchanged.

**Failed attempt.** 85503147 refused, before each batch, the unsent attempts that had waited beyond their deadline. The last batch then left after 9.6 s.
An independent model-run test of that change showed that later requests for the same keys still named the dropped ones in `after_sequences`, so the node refused them too.
In a backlog through a proxy, commits fell from 233 to about 30 a second, and a fifth of the outcomes became unknown. It was reverted.

**Second failed attempt.** 0cffb8f6 also rewrote the queued frames, so that they named a removed request's predecessors. The longest call fell from 37.7 s to 12.0 s.
An independent model-run test of that change showed that a backlogged tile starves if another shares its connection. Its requests join the connection's queue just before their deadline,
and expire behind the other tile's younger ones. Its commits in 10 s fell from 743 to 0. That is worse than a late write, so it was reverted too.

**Fix.** Both attempts removed requests that already had sequences. The connection now takes only what can leave soon: nothing while a proxy has a batch, and otherwise 256 KiB beyond its window.
The other requests stay in their tiles' queues, where they expire without a sequence. When the connection has room, the waiting tiles get equal shares of it.
In the test, three tiles offer six times what the node takes. Each gets a third of the commits, no call outlasts `RetryTimeout` by more than 200 ms, and a fourth, quiet tile waits for at most that long.

**Test.** `TestWriteBehindAnUnansweredBatchIsNotSentAfterRetryTimeout` and `TestBackloggedTilesShareAConnectionAndKeepTheirTimeouts`.
