# A forced removal needs a declaration, and keeps what it abandons

**Problem.** `--abandon-writes` took silence for loss. Replicas that were only cut off went on acknowledging writes, and deleted them at the heal
([K12](../bugs/topology-changes/k12-removed-tile-still-served.md)). After a restore they did not even stop ([K136](../bugs/restored-directories/k136-discarded-nodes-serve-after-heal.md)).
The flag also abandoned the writes of a tile that was running and merely slow.

**What cannot be done.** K12's entry proves that replicas which are cut off from every node and from the operator must acknowledge writes (P8).
Their writes cannot be merged on return either, since that revives purged keys. Two things remain: to make the mistake need a false statement that
no check can refute, and to lose nothing silently when it happens.

**Decision.**

| Step | Check |
|---|---|
| `declare-lost MACHINE...` | The operator's host and the controller's host try the client ports, and the controller pings the peer ports for 3 s. The cluster state then lists the nodes until they report again. |
| `apply --abandon-writes` | The same three checks. Each tile that the change removes or waits for must have two replicas that answer, or only declared ones. |
| A replica returns | Peers refuse all but its requests for the state. It freezes the affected logs, writes them to a file, and only then installs the state. |
| A removed node, or one of a discarded history, returns | It installs no state, so a peer fences it: by a flag in the handshake's refusal, or by one message from the controller. It writes all its logs to a file. |

The declaration is what [K136](../bugs/restored-directories/k136-discarded-nodes-serve-after-heal.md) lacked: an order of the two histories that the operator supplies. Nodes that were
restored correctly obey a discarded history only if that has a controller and has abandoned their writes, and they then keep their directories.

**Options that lost.**

- Fencing every log of a declared machine. A tile with two of its replicas there would lose its writes although the machines came back. A declaration alone now costs nothing.
- Making the election's waiver durable. It may stand for only one disk fault, and a process cannot tell whether it has been used up.
- A list of the abandoned tiles in the cluster state. It would be in every delta until the last holder returned, which a destroyed machine never does.
  One revision suffices. Its cost is a needless file at running tiles that the same change removes.
- Keeping the abandoned logs in the store until they are exported. That needs no freeze, but two entry types, and a copy of the logs in the event loop.
- Admitting a removed node again, or surveying it, so that `sheaf status` can list its files. A stolen machine would get the state or a token. Its peers list it by name instead,
  for as long as it tries to reach them, so it does not exit.
- Abandoning before the finalization, on the checks alone. 6f7d712 would drop the declaration and delete the logs.

**Found by the randomized run.** The refusal of a fenced peer's messages first looked redundant, since definition hashes already keep its cells out, and was deleted.
Seed 32 then showed a tile that had only left a strip: two backups had written their files, and acknowledged a write for an owner that had not yet fetched the state.

**Found on real processes.** With a false declaration in K136's script, removed nodes still acknowledged writes for 7 to 10 s after the heal. They report only every 10 s, and
needed 4 s more to notice that their session had been dropped. A ping from the node each second left 5 to 7 s, and was not kept. A fenced node now keeps its session for the
minute after its removal, and the controller pings it: the last acknowledgement came 0.0 to 0.2 s after the heal, in three runs.

**What remains.**

- After a false declaration, the replicas acknowledge writes until their first contact. That takes about 1 s after the heal, or one interval of its reports, 4 s, for a node that was removed over a minute before. Those writes are in the files, not in the cluster.
- A tile none of whose writes stays on a strip is still removed while it is cut off, without the flag. P1 ends its writes with their strips, so it keeps no file.
- A delete that only destroyed machines held leaves nothing to detect, so their strips stay only if they hold no value ([K106](../bugs/purges/k106-abandoned-delete.md)).
- K122 is a wait of a join, which this does not touch. The name of K144 is freed by a declaration and the flag, without removing the node.

**Cost.** A forced removal takes 3 s longer, and `declare-lost` 3 s in all. With one replica left that answers, the flag is refused: the other machines must be started, empty if need be.

**Tests.** `forced_removal_test.go` in the scenarios and in `test`, and package `internal/testing/sim/succession`.
