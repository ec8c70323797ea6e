# The StatefulSet, and DNS outages (K193)

## Sites from zones

| Option | Verdict |
|---|---|
| A StatefulSet for each zone | The zone is known beforehand, but a new image rolls all three at once, which stops two replicas of a tile. A disruption budget does not limit rollouts |
| A node that reads its zone at its start | The site is part of the cluster state, and Kubernetes 1.34 gives a pod no label of its host by default |
| One StatefulSet, and a script that reads the zones once the pods are scheduled | Chosen. The pods wait for their ConfigMap meanwhile, and zonal volumes keep them in place |

`OrderedReady` cannot start a cluster, since no node is ready alone. With `Parallel`, the controller waits only for the pods that it has updated already; the manual says so.

## The check

`test/kubernetes/rehearse.py` ran the manual's blocks against etcd and the API server, scheduler and controller manager of Kubernetes 1.34.3, with the pod security level `restricted`.
The script imitates the kubelet: each pod's command runs unprivileged in its own network namespace and root directory, at a new address after each restart.
Its first run found that `kubectl wait` fails if the pods do not exist yet.

| Step, under 715 writes/s | Duration | Refused or unknown writes |
|---|---|---|
| Rollout of 6 pods | 16 s | 0 |
| Three evictions; a second at the same time got 429 | 6 s | 0 |
| Rotation through the Secret | 11 s | 0 |

Growth to 9 pods and the deletion of all pods followed, without load. Not run: the image, a real kubelet with its probe thresholds and cgroups, a network plugin, CoreDNS's cache, a storage driver, and a pod that changes its zone.

## K193

Datagrams kept a peer's last address, but each TCP connection looked its host up again. With the name server silent and the idle connections closed, a node reached none of the other five, while `/readyz` passed.

Keeping the last address is not enough, because the first call to a node may come during the outage. The peer session's address would serve only for neighbours. Each node therefore resolves all hosts ahead of time, and then one a second.
A dial waits 50 ms for a fresh answer, so a moved host is followed at once. A node that starts during the outage still resolves nothing ([K447](../bugs/identity-and-addresses/k447-start-during-dns-outage.md)).
