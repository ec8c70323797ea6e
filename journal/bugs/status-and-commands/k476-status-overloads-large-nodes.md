# K476: a status of nodes with thousands of tiles times out, and causes failovers

**Found by** a model-run test of an earlier tester's lead, on real processes. Open.

**Symptom.** All runs were on a host with about three runnable threads for each core.

| Idle generated city | Result of `status --wait` |
|---|---|
| 20,000 tiles, four nodes of two cores | No node answered in either of two runs. 902 failovers followed, after none in the 35 s before. |
| 15,000 tiles, three nodes of one core | One run timed out, without a failover. The control never became redundant. |
| 8,000 tiles, three nodes of one core | No failure. |

**Likely cause.** `SurveyOverlaps` begins 4,096 reads after each pause of 1 ms, however many are pending, and each of those nodes has 200,000.

**Not fixed.** A window of pending reads would make each step wait for the timeout while a neighbour is silent, and so delay the status when it is needed most.

**No test.** The smallest set-up that failed takes three minutes and 3.6 GB for each node, and its control failed too.
