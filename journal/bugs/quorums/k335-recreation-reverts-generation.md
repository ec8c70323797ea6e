# K335: `--recreate-lost-logs` recreated an outdated cluster state

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Two of seven machines missed an apply, and the cluster state then lost its three disks. The flag recreated generation 1 before the two current machines had started. Those were refused as of another history, and no tile had an owner.

**Cause.** The new log continues from the candidate's state, and a quorum of witnesses sufficed, the three empty machines included. That quorum allows for one lost disk.

**Fix.** Every machine must answer, except one that is declared lost, and an answer counts only once the candidate has the sender's revision.

**Cost.** Further machines that are lost must be started empty, or waived with `--trust-local-disk`.

**Test.** `TestRecreationOfTheClusterStateWaitsForTheLatestGeneration`.
