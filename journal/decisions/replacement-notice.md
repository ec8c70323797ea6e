# A replaced cluster is told by a notice, not by a handshake

**Problem.** A new identity fences nothing. Three of six machines were cut off while the others formed a new cluster. After the partition healed, the old
nodes still acknowledged writes, and a new node that restarted refused its own directory, because its old peer had been running first.
`sheaf snapshot restore --replace IDENTITY` must stop the old nodes, and no others.

**Options.** They were compared by argument; only the last was built.

| Option | Why it lost |
|---|---|
| A flag in the handshake's refusal | A handshake binds the responder's name, so it fails once the new cluster names a machine differently. At other addresses the clusters never dial each other. |
| The command calls the old nodes' API | It reaches only the nodes that run at that moment, and those are the ones that an operator can stop. |
| The old node exits | It could tell no peer that returns later, and its clients would see no reason. |
| A new entry in the old node's store | The old cluster may not be finalized, and its store is the only copy of some writes. |
| **One datagram, authenticated by the cluster key** | Chosen. |

The notice's tag covers both identities, so it means something to one cluster only and may be replayed. A new node sends it in answer to a handshake that
may be the old cluster's. The three replicas of the new cluster state also send it each second to one node on each of up to 32 machines of the snapshot.
That is 40 bytes for each address, for the life of the cluster, because nothing proves that the old machines are gone. A replaced node passes the notice
on to its peers, and records it as an empty file.

The replacement is part of the revision that completes the restore. Fencing earlier would leave no cluster at all if the restore then failed.

**Limits.** It is not a lease: a node that is cut off serves until a notice arrives. Clusters with different credentials share no key, so neither can
affect the other. A node of 6f7d712 ignores the packet.
