# KT30: upgrade tests checked less before the finalization

**Found by** an independent model-run review of the tests.

**Symptom.** `TestUpgradeOfALoadedClusterKeepsEveryAcknowledgedWrite` checked agreement and the earlier release's commands only after the finalization, and compared only versions across its crash.
`sheaf verify --previous-binary` judged P3(d) only from 10 s after the finalization, which is after the load of a test's run. `TestClientJoinsTheClusterOfMostSeeds` had lost its foreign node that lists no other seed.

**Cause.** The first followed [K266](../agreement/k266-unfinalized-read-holds-part.md), whose fix unsettles written wide strips at cluster version 5. The second is older than that fix, and than a previous release with P3(d).

**Fix.** The upgrade test has all its checks before the finalization again, and repeats those of agreement after it. It also starts from 6f7d712 and 0971154d. At cluster version 5, an overlap with a wide strip must be unsettled, and every other agreed.
The release's bench waits for every overlap, so at that version it runs only afterwards.

The verifier judges P3(d) throughout. The history lists the nodes that run 6f7d712, which does not promise it: with no exception, a mixed run of 20 s under loss had 85 violations. Only an answer that may come from such an owner is not judged.
While one runs, that includes every answer that may have been forwarded and names no owner. With 0971154d, all are judged.
The check of P8 excuses nothing, so a run with 6f7d712 reports K266's unsettled overlaps once no fault has covered them for 2 s.
A run of 20 s without other faults had 93 such violations. `TestMixedReleasesKeepPromisesUnderFaults` passes only because its seed stops a node at 0.9 s, before the checker counts any pair of replicas as verified.
Its options passed 23 of 23 runs on a busy host, and 6 of 6 with that first fault 0.2 s later. With it 0.6 s later, 3 of 3 failed.

The client's test runs with both kinds of foreign node.

**Cost.** Six more clusters in the upgrade test.

**Tests.** Those three, and `TestOrdered` in `internal/testing/verify/check`.
