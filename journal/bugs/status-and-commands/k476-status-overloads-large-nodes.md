# K476: a status of nodes with thousands of tiles timed out, and caused failovers

**Found by** a model-run test of an earlier tester's lead, on real processes. Partly open.

**Symptom.** On an idle generated city of 20,000 tiles and four nodes of two cores, no node answered `status --wait`, and 902 failovers followed. All runs here were on a host with about three runnable threads for each core.

**Causes.** A survey began 4,096 reads after each pause of 1 ms, however many were pending, so they timed out in each other's queue. The server also gave the whole survey its timeout and 1 s, whatever the number of overlaps.

**Fix.** At most about 4,096 reads are pending, and each step restarts the server's deadline. A step waits at most 200 ms, so that a silent neighbour and a long timeout cannot multiply.

| 9,000 tiles on three nodes with `GOMAXPROCS=1` | Before | Now |
|---|---|---|
| Statuses that every node answered | 0 of 4 | 9 of 9 |
| Unsettled overlaps, of 180,000 | 122,507 to all | 0 to 6,669 |
| Failovers | 896 | 0 in one run, and 635 by the end of the first status in another, which did not count those of its start |

**Cost.** A node with more than 4,096 overlaps takes up to 200 ms longer for each 4,096 whose neighbour is silent. Smaller nodes survey as before.

**Still open.** Cores that need more than the timeout for one window still report healthy overlaps as unsettled. The first survey after a start does so on faster cores too. A smaller window would delay every status across sites, and most of all while one is down.

**Tests.** `TestSurveyDoesNotTimeOutInItsOwnQueue` requires the node's steps, and `TestSurveyDeadlineRestartsAtEachStep` that each restarts the server's deadline. `survey_on_slow_cores` in `test/knownbugs` is expected to fail.
