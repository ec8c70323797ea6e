# K154: status did not say that all replicas of the cluster state were lost

**Found by** an independent model-run test of the operator's tools, on real processes.

**Symptom.** The three machines with the cluster state started empty. Every tile advised starting two replicas of the cluster state, although all three ran, and nothing named `--recreate-lost-logs`.

**Cause.** The fix of [K104](../quorums/k104-witness-advice.md) showed the cluster state's wait only if some replica had its log.

**Fix.** It is also shown if every placed replica has answered without a log, unless the cluster is new. The preferred node then advises the flag.

**Cost.** None.

**Test.** `TestStatusAdvisesRecreationOfTheClusterState`.
