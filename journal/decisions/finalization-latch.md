# The finalization travels ahead of the data that needs it

**Problem.** Until the finalization a cluster may mix 6f7d712 and the next release, and go back. Afterwards 6f7d712 must never read an encoding of
version 6. Experiments with a patched 6f7d712 had shown what happens otherwise: a backup acknowledges a record type that it cannot load, an applied
`site` property makes every node exit, and a node that re-encodes a delta drops what it does not know.

The cluster version is a field of the cluster state, but that alone fences nothing. A backup stores records without parsing them, so it can hold one of
version 6 before it has fetched the revision. The revision itself is such a record, in the cluster state's log. That backup would still answer a
candidate of 6f7d712, and 6f7d712 would still open its directory.

**Options.** They were compared by argument; only the last was built.

| Option | Why it lost |
|---|---|
| Wait until every node has stored the revision, then enable the features with a second one | One dead machine blocks the upgrade for good. |
| Enable a feature for each tile once its voters have the revision | Each feature would need that rule, and a new voter would need it again. |
| A backup drops datagrams with a higher revision until it has fetched that | Every revision would stall commits for a round trip, to protect one of them. |
| A marker message in each datagram | The largest message already fills a datagram. 6f7d712 would drop the rest, but keep its session and send. |
| End all sessions, and connect again with protocol 5 | Each pair of nodes pays a handshake at the same moment, under load. |
| **Another packet kind on the same session** | Chosen. |

The packet's kind is authenticated, costs no byte, and 6f7d712 ignores a kind that it does not know. Whoever receives such a packet sets a latch before it
handles the payload. The latch ends the sessions with 6f7d712, which a spare flag of the handshake identifies, and makes the store rename a manifest of
format 6 into place before its next block. Only the manifest changes, so the cost is two fsyncs on each node, whatever its size.

The controller sets its latch before the revision commits, so a failed commit can leave latched nodes at version 5. Undoing that would need to know that
no copy of the revision survives. A latched controller proposes the revision again instead.

**What an outdated node can do afterwards.** To the protocol it is partitioned, so P1 to P5 hold as in any partition. Two cases needed more thought.

- Two replicas of one tile that are cut off together keep serving it, and with 6f7d712 they would never again learn of a removal or a declaration.
  The command therefore waits while two replicas of one log are silent. That tile is down or cut off already, and one dead machine never causes the wait.
- A node may be downgraded between its report and the latch. A test expected two such replicas to go on serving. They do not: both have restarted, so they
  elect only together with the third, which refuses them.

**Machines that are declared lost (K201).** If all machines of a tile were lost before the finalization, that wait never ended, and `--abandon-writes` needs the
finalization. Only replacements under their names helped, whereas 6f7d712 could remove the tile.

| Option | Result |
|---|---|
| Ignore every declared machine | Not built. After a false declaration, replicas of 6f7d712 would acknowledge writes to a removed tile until someone upgrades them, however long after the heal. No message could stop them, and `sheaf status` would list no file. |
| Store each node's release in the cluster state | Not built. 6f7d712 would drop it. |
| **Ignore a declared node whose last process has reported version 6** | Chosen. After a false declaration it stops at its first contact and keeps its writes in a file, as in a finalized cluster. |

The controller keeps the declaration in memory until it hears from the node again. That left the wait for machines that last ran 6f7d712, and for those that had not reported
to the present controller, so the first row was [built later](../bugs/topology-changes/k201-finalization-waits-for-lost-machines.md). On real processes the tile was removed when its machines were killed 2 s or 12 s after a rolling upgrade, but not at once after it.
Replicas that are falsely declared, and all downgraded while they are cut off, still go on until they are upgraded.

**Who runs which release.** Reports have a trailing field, which 6f7d712 ignores and omits. A report can be 10 s old, and a stopped node's counts for
24 s, so the controller pings all nodes for up to 2 s, and trusts only a report of the process that answers. The survey's tree cannot sum a new field,
because a node of 6f7d712 drops it, but that node passes whole statuses on. A survey lists every node until the finalization.

**The checker.** A frozen copy of the released decoders would catch every difference, at about 1,500 duplicated lines. The simulator instead decodes with the
present code, and fails on a new type number or a nonzero field that a generated list of the released structs lacks. It cannot see inside cells, nor a changed
meaning of an old field. `sheaf verify --previous-binary` and the rolling upgrade test run the real 6f7d712 for those.

**Limit.** The latch spreads within one origin. If a cluster is restored from copies of before the finalization, a node that still runs on a later directory
finalizes it again, and so cuts off its nodes of 6f7d712.
