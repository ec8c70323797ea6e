# K490: two pauses counted as a standing queue

**Found by** an independent model-run test of the fix of [K460](k460-timeouts-below-the-queue.md), which had caused it.

**Symptom.** An owner was killed while its backups paused twice for 1 s, and a datagram was lost just afterwards. The failover took 3 s instead of 0.3 s.
With 2% loss and three pauses of 500 ms, overlaps stayed unsettled for up to 3.2 s after the last.

**Cause.** A lag continued the previous one if it had begun within 200 ms of that one's end, so the second pause counted as time in a queue. The timers that were armed just after it ran for up to 3 s.

**Fix.** A lag continues only while the node reports it at least every 200 ms, which a node behind a queue does and a paused one cannot. After a stall, only the time for which its datagrams then keep waiting counts.

**Cost.** A node that stalls for 200 ms within an overload has the ordinary timeouts again, and they grow over the next second.
A timer that was armed during a real queue still outlasts it by up to 3 s: to shorten it, each of about 20 users of the timeout would have to arm it again.

**Test.** `TestOnlyAStandingQueueLengthensTheTimeouts`.
