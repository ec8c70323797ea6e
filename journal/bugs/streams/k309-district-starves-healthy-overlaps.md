# K309: a district starved a tile's healthy overlaps

**Found by** an independent model-run test of the fields, on real processes.

**Symptom.** With `timeoutMs` 1,000 and a wide strip that was cut, a healthy border of the same tile had 2 agreed events in 12 s.

**Cause.** A feed's response waited half the timeout for the strip's source, whatever the heartbeat interval, and the feed sent nothing else meanwhile.

**Fix.** A response waits for at most 0.6 heartbeat intervals (`district/coverage_wait.go`). The border then had 48 agreed events.

**Cost.** During such a cut, the changes of that tile's other subjects are still up to 150 ms late. A source that lags by more needs a longer `heartbeatIntervalMs`, not only a longer timeout.

**Test.** `TestLongTimeoutDelaysAFeedByLessThanAHeartbeatInterval`.
