# Every Kubernetes pod could read all nodes' keys (K291)

**Found by** an independent model-run test of access control, by reading the manifest.

**Symptom.** The node's container mounted the one Secret, so whoever took over a node's process or its host could impersonate every other node.

**Cause.** The pods of a StatefulSet share one template, and the name of a Secret cannot depend on the pod.

**What failed.** The first fix mounted the Secret only in a sidecar, which passed on its pod's files. The kubelet of each host still had all of them.

**Fix.** Only a volume belongs to one pod, so `publish.sh` copies each node's keys to it, with `kubectl exec`. The Secret keeps the files that all nodes share. It has a new name, so that pods of the earlier manifest
keep theirs during the rollout. The copy goes through the sidecar, because a node with an outdated certificate may not start, and nothing can be executed in a stopped container.

| Alternative | Why not |
|---|---|
| `subPathExpr` | It follows no update of the Secret, and the host has it all the same. |
| One StatefulSet and Secret for each node | A rollout would no longer stop one pod at a time. |
| Each pod fetches its Secret from the API | All have one service account, which could fetch any. |
| A `MutatingAdmissionPolicy` that names each pod's Secret | It is off by default in Kubernetes 1.34, and needs rights for the whole cluster. |

**Cost.** A pod with a new volume waits for `publish.sh`, and so does one that was stopped during a rotation. The operator needs `pods/exec`. A snapshot of a volume holds that node's keys, but not the cluster key.
The sidecar takes 32 MiB for each pod.

**Tests.** `kubernetes_host_holds_all_keys.py` runs `publish.sh`, and `TestNodeGetsOnlyItsOwnKeysAndTheirUpdates` the sidecar's script. `rehearse.py` passed, and so did a variant that replaced 0971154d's manifest under load, with no failed write.
Both imitate `kubectl exec`; no real kubelet has run it.
