# K50: stalled watchers were never dropped

**Found by** an independent model-run test of limits.

**Symptom.** Watchers that had stopped reading made new watches hang and a forwarding node's writes fail.

**Cause.** A response below 64 KiB had no write deadline, and a queue below 16 KiB was never evicted, although thousands of them use up the quota.

**Fix.** Every response of a watch has the deadline of 30 s. While the quota is used up, a stalled watch is evicted whatever its queue holds.

Forwarded watches also shared one HTTP/2 connection with forwarded writes, and 4,096 stalled ones used up its window. They now have connections of their own.
The window of one that has waited for 100 ms counts as `watch_event_bytes`, so it is evicted like any other. A paused multiplexed watch has the deadline of 30 s too.

**Cost.** One deadline is set for each response of an ordinary call, and one timer for each forwarded response. A node that forwards watches has one more connection to the owner.

**Tests.** `TestResponseWithoutEventsIsAMessageWithAWriteDeadline`, `TestStalledWatchWithFewEventsIsEvictedUnderContention`, `TestStalledForwardedWatchIsCountedAndEvicted`, `TestPausedWatchWithUnreadEventsExpires`.
