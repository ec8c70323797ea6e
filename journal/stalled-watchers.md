# Stalled watchers were never dropped

**Found by** an independent model-run test of limits. Watchers that had stopped reading made new watches hang and a forwarding node's writes fail.

**Cause.** A response below 64 KiB had no write deadline, and a queue below 16 KiB was never evicted, although thousands of them use up the quota.

**Fix.** Every response of a watch has the deadline of 30 s. While the quota is used up, a stalled watch is evicted whatever its queue holds.

**Cost.** One deadline is set for each response of an ordinary call.

**Not fixed.** Forwarded calls share one HTTP/2 window, so thousands of stalled watchers can block forwarded writes until their deadline.
A paused multiplexed watch is dropped only under contention.

**Tests.** `TestResponseWithoutEventsIsAMessageWithAWriteDeadline`, `TestStalledWatchWithFewEventsIsEvictedUnderContention`.
