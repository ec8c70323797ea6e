# K63: forwarded reads and large writes outlasted their deadlines

**Found by** an independent model-run test of limits.

**Symptom.** With a frozen owner, a forwarded read took 8 s instead of 1, and one with `allowStale` 1.7 s instead of 0.5. Large unary writes took 7.8 s instead of 1.9.

**Cause.** A read had no timeout of its own, and waited for two HTTP/2 pings to fail. Replicas were tried in turn, frozen ones too. A large request waited for its decoding without a bound, before its deadline began.

**Fix.** A read, or the first response of a watch, gives up an owner that sends nothing and misses a probe; a plain timeout would fail large reads whose owner is busy encoding them. A replica is read only after it has answered a probe. A large request is refused after 800 ms without a slot for its decoding, and its deadline counts from its arrival. After the owner has timed out, the Go client asks the backups for their own replica, where they used to wait for that owner again.

**Cost.** A probe for each read that takes over half a second. Under overload, large requests are refused where they used to queue.

**Tests.** `TestReadGivesUpAFrozenOwnerButNotASlowOne`, `TestWatchGivesUpAFrozenOwner`, `TestLargeRequestDoesNotWaitForDecodingBeyondItsDeadline`, `TestStaleReadTurnsToABackup`.
