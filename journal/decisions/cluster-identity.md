# The cluster's identity, its creation, and addresses

## Problem

A node trusted names and its topology file.

- One node on the directory of an earlier trial from the same file overwrote 30 of 30 acknowledged writes.
- Three added nodes with `--bootstrap` created their own copies of existing tiles, and reported an occupied border as agreed and empty.
- Tiles served from each node's file before a cluster state existed. The first state came from one file, and deleted what that lacked.
- A forwarded write landed in another cluster that had taken a dead owner's ports.
- A committed wrong address could not be corrected, because the correction needed the controller, which needed the address.

Each had a patch or none. The creation of the state waited for a majority and for some tile's owner; a node stopped owning once it had seen a revision.

## Where the ID is checked

The ID is the state's `Origin`, which format 2 already stored, so an upgraded cluster needs no step to get one.

| Option | Cost |
|---|---|
| In every datagram | 8 bytes each, about 4% of a small write's traffic by estimate. A foreign node could still take over a peer's session. |
| **In the handshake** | Nothing for each datagram. A node that gets its origin ends the sessions whose peer has not shown the same. |

The simulator has no transport, so both call `Local.AdmitsPeer`. The handshake also carries the name and the generation: a node admits an
unknown peer with a later generation, which is how a node rejoins whose every known peer has been removed.

A directory that format 1 wrote, or format 2 before its node had a state, has no ID and is admitted by its names.

An empty node has no ID either. If a running cluster with the same names and credentials listed its address, it could join that one, and pass it
the writes of this cluster's clients. It now answers a peer with a state only at the address in its file, and otherwise dials that address itself.
No other peer counts ([K13](../bugs/identity-and-addresses/k13-foreign-cluster.md)). Waiting to hear every origin was rejected, because it delays each wiped node:
one that joins a foreign *directory* at a listed address serves nothing, since the floor check needs a majority of that cluster's machines.

## Creation

The last node of the file asks all others. Three versions were wrong:

- *One round.* A state can move from a node that answers late to one that has answered. Two consecutive rounds of the same processes fix an instant.
- *Store first, then spread.* That covers a crash of the creator, but not its wipe with a delta in flight. An answer now voids earlier requests,
  which covers both, so the creator does not wait for its disk.
- *Only all three replicas create a log.* The random simulation lost a machine between the first revision and the first election, and the cluster never got a
  controller. A process that took part in the creation has forgotten nothing, so two such founders prove that a log is new. Their epoch still has
  three voters: a review showed that with two, one founder and the other's wiped disk revive an epoch that never committed.

In the simulator, which charges nothing for handshakes, 2,000 new nodes are ready after 520 ms. Serving from files took 20 ms, and pacing the
second round like the first 2.24 s. A restart uses the stored state and asks nobody.

`--bootstrap` used to recreate a tile whose three copies were all lost. Left in a settings file, it would do the same after three wrong mounts,
so that became `--recreate-lost-logs`.

A wiped node now fetches the state before it answers an election. The first scenario showed a wait of 1.1 s, because the fetch stayed with a
peer that had been cut off. It now changes the peer after one timeout without any datagram.

## Later tiles

A new tile's nodes may be new too, so they are no founders. Instead the tile does not serve until the controller has committed that its log exists.
Until then the log is empty and the controller may place it anew.

| Identity of a further attempt | Cost |
|---|---|
| A new tile ID | Recompiles the topology, redefines every neighbour, and conflicts with an operator's pending change. |
| **A new revision for the log alone** | One field. Replicas drop a log whose header is older. |

## Addresses

A state for proposed addresses would have needed its own cancellation. Instead the controller's node asks a running node to open the new ports,
reaches them, and only then submits the change. A node that is down is not checked, since a machine is replaced that way.

Two stopped nodes can therefore still be given each other's addresses. Each closes a port that has become another's, and listens on any free one
until its own is free. Peers answer to the source of a handshake.

The first version dialed the file's address below `net/http`, which then verified the certificate for the old host. A cluster with credentials
could not have been renumbered; the test now uses credentials and other hosts.

The simulator has no addresses. These cases run on real processes in `test/addresses_test.go`.
