# K66: queued Go writes started after their cancellation and after RetryTimeout

**Found by** an independent model-run test of the clients, with 50,000 requests for one key on a slow link, and with a stalled connection.

**Symptom.** Queued writes started after their cancellation and after `RetryTimeout`. An attempt lasted twice `ResponseTimeout`.

**Cause.** Only a retry round checked a queued request's context and deadline. `monitorWrites` compared the number of answers once in each `ResponseTimeout`,
so a silence that began just after an answer lasted two.

**Fix.** A request is checked when it leaves the queue, and is refused if it is late. The silence counts from the last answer. The retry loops of reads, commands and the
TypeScript client checked their deadline only before the backoff, and now also do after it.

**Cost.** A bulk load that queues more than `RetryTimeout` of work gets refusals, where it used to be slow.

**Test.** `TestQueuedWritesDoNotStartLate` and `TestSilentWriteFailsAfterOneResponseTimeout`.
