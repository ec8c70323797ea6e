# K442: one node that had run on stopped a restored cluster

**Found by** an independent model-run test of the fix of [K252](k252-earlier-cluster-serves.md), which had caused it.

**Symptom.** One backup was restored twice. One machine was cut off during the second restore, whose hosts had a clock that was 2 minutes behind. At the heal all restored nodes exited, and that machine ran on.

**Cause.** Two restores were ordered by the times of their entries in the audit trail, and the word of one confirmed node sufficed. That node would also have won, with any clock, against a second restore that nothing had recorded.

**Fix.** There is a verdict only if exactly one history has a restore since the fork. A node sends it only after its controller has answered a new report, so one that has merely been confirmed in the past stops nobody.

**Cost.** Replicas that have run on from one restore through a second keep serving after the heal, as before the fix of K252.

**Test.** `TestNodeThatHasRunOnFromAnEarlierRestoreStopsNoOther`. The test of K252 no longer has the case of two restores.
