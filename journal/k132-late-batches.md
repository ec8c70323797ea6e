# K132: Go writes left the connection's queue after RetryTimeout

**Found by** an independent model-run check of client histories, in which writes ended after 13.7 s and 15.3 s.

**Symptom.** Of 900 requests of 800 bytes, through a proxy that delays each call by 1.9 s, the last left the client 22.9 s after its call, and was applied. `RetryTimeout` was 10 s.

**Cause.** The deadline was checked when a request left its tile's queue. It can then wait in the connection's queue: through a proxy one batch of 64 KiB is in flight at a time, and
a multiplexed connection has a window of 2 MiB. The TypeScript client checks the deadline in its queue and in its retry loop, and is unchanged.

**Fix.** Before each batch, the connection refuses the unsent attempts that have waited behind others beyond their deadline. In the same case the last batch leaves after 9.6 s,
and the tile holds exactly the 432 acknowledged requests.

**Limits.** An attempt that started in time keeps the 100 ms for which a batch may gather. In a backlog every attempt starts just before its deadline, so most would be refused without that.
The two timeouts do not bound the time of the callback: a failed request is reported once the tile's other attempts have ended.
In the two original runs, repeated with the fix, 0 of 10,999 and 8 of 41,010 callbacks came after more than 13.5 s, against 166 and 39 before.

**Cost.** Such a backlog gets refusals, where it used to be slow. A later request for the key of a refused one needs a retry. Through a proxy its outcome is unknown if it has no time left for that.

**Test.** `TestWriteBehindAnUnansweredBatchIsNotSentAfterRetryTimeout`.
