# K203: a reverted owner, and a revert before a long cut, lost a write

**Found by** an independent model-run review of the [check for lost time](../../decisions/memory-snapshots.md), in the simulator. No real hypervisor was tried.

**Symptom.** An owner that was reverted with its memory wrote to offsets that it had used before, and a backup acknowledged bytes that it did not hold. A backup that was reverted by 1 minute and then cut off for 5 voted.

**Cause.** Only elections compared clocks, and an owner needs none. The tolerance was a quarter of the baseline's age, without a limit.

**Fix.** `internal/core/replication/request_times.go` has the first three.

- A replica keeps the highest request time of each peer process, and returns it in its probe replies, which stops a process that is behind it. It holds back an append that is over 1 s older until a probe shows that the sender's clock is not.
- It drops the appends of a process whose clock has lost more than the tolerance against its own, for 4 s, in which that process checks itself.
- An append that contradicts the log, or an acknowledgement beyond the owner's end, stops the owner whatever the clocks show.
- The tolerance stops growing after 45 s, apart from the drift that the last baselines have measured.
- A node that stops for this reason first discards its uncommitted records and aborts, which would otherwise win the next election.

No encoding changes. A failover sends the same messages as before.

**Rejected.** Dropping every late append can starve a paced catch-up, whose messages probes overtake. Counting a process as unverified after a pause of 2 s would stop a tile after any such pause beside a failed owner, against P8.

**Cost.** An append that is overtaken by 1 s waits one more round trip. A clock whose rate changes during a cut, so that it loses 20 s more than measured, restarts its node unless a third machine vouches for it.

**What stays open.** The only replica with the write is absent, and the third has no evidence: the hypervisor has advanced the clock, the owner's snapshot is under about 1 s old, or the backup's under 20 s.
The two replicas are then in a state that a pause also gives, in which they must serve.

No threshold closes this. The third replica can only compare how far the two monotonic clocks have advanced since their last exchange, and a revert by some time equals a clock that has lost as much.
The fault model permits a loss of a fifth of that interval, so for every interval some snapshots are within it. More frequent probes would lower the 20 s, at a cost for every idle pair of backups, but never to zero,
and not during a cut. Below cluster version 6 the third replica may run 6f7d712, which neither sends nor compares a time.

**Tests.** `reverted_owner_test.go` in the scenarios. `revert_with_memory` in `test/knownbugs` is expected to fail.
