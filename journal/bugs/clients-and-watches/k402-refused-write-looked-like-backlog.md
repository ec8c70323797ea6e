# K402: One refused write delayed the Go client's writes to the tile's other strips

**Found by** a model-run test of the speed changes, before a release.

**Symptom.** One write was in retry at a strip that refused writes. Sequential writes to another strip of the tile took 76 to 85 ms at the p90 instead of 10, on a busy host, against GO4.

**Cause.** The client [spaces a tile's requests](../../decisions/rush-hour.md) by its node's backlog, and took the age of the oldest unfinished request for that. A refused request stays unfinished during its backoff, so an idle node seemed to have a backlog.

**Fix.** Only an attempt in flight shows a backlog. The same mistake had three more forms:

- A node answers a later attempt while the oldest waits, as a claim does for its deciding tile. That is no backlog.
- A repeated sequence may wait for its strip after a failover, and no longer counts.
- The timer of a backlog that had ended could stand in for a far shorter wait. An earlier deadline now sets its own timer.

**Tests.** `TestOneDelayedRequestIsNoBacklog` in `client` covers a refused and an unanswered request. Without the fix, a write takes 73 and 329 ms of simulated time instead of at most 30. The last two forms come from reading, and have no test of their own.
