# Every Kubernetes pod could read all nodes' keys (K291)

**Found by** an independent model-run test of access control, by reading the manifest.

**Symptom.** The node's container mounted the one Secret, so whoever took over a node's process could impersonate every other node.

**Cause.** The pods of a StatefulSet share one template, and the name of a Secret cannot depend on the pod.

**Fix, in part.** Only a sidecar without a port mounts the Secret. It copies its pod's files to a volume in memory every second, so a rotation still restarts nothing. It costs 32 MiB for each pod.

**What stays open.** The kubelet of each host still has the whole Secret. These would end that, and were rejected:

| Alternative | Why not |
|---|---|
| `subPathExpr` | It follows no update of the Secret, and the host has it all the same. |
| One StatefulSet and Secret for each node | A rollout would no longer stop one pod at a time. |
| Each pod fetches its Secret from the API | All have one service account, which could fetch any. |
| `kubectl exec` copies the keys to each volume | A pod with a new volume would wait for the operator, and volume snapshots would hold keys. |

**Tests.** `TestNodeGetsOnlyItsOwnKeysAndTheirUpdates` runs the sidecar's script, and `rehearse.py` passed with it. `kubernetes_host_holds_all_keys.py` is expected to fail.
