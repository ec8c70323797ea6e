# One log for each tile, and owners that confirm

## Problem

In format 1 a node had one log for all of its tiles, and only that node could own it. A dead machine's tiles stayed down until it returned.

## Options

| Option | Outcome |
|---|---|
| Fail over a node's whole log | Lost. One backup inherits all of a packed node's tiles, and a tile can never move alone. |
| A Raft library for each tile | Lost. Raft assumes that a disk never goes back, and the fault model allows an old copy. Its heartbeats are also for each group. |
| One log for each tile, with everything else shared by the node | Chosen. |

A log for each tile would cost a packed node an fsync, a datagram and a heartbeat for each tile. The replicas of a node therefore share one group commit, and
each pair of nodes shares one `contact`: liveness, confirmations, leases and a window of two batches in flight.

The log for each node, commit dc5f4d6, is the comparison for this cost; measurements/performance-packed.md has both. No variant with groups of tiles was built.

## Reads

A deposed owner lacks its successor's writes, so a read needs proof of ownership from after it began. The proof is a backup's answer to any later request, with
a count that the backup raises whenever it stops following that node for any tile. One answer thus confirms all tiles of the pair.

Confirming both sides after their snapshots would add a round trip to each agreed read. It is needed only if two pairs of owners can cross: an old A with a new B
while a new A talks to an old B. The rule in internal/core/agreement/doc.go excludes that once for each change of owner, so a confirmation need only follow the start of the
read, and runs beside the exchange.

## Failures on the way

- With one probe for each confirmation, a packed node's commit packets rose from 0.86 to 1.55 for each write. Probes are now at least 1 ms apart, ride on appends, and a node's tiles prefer the same first backup.
- `sheaf verify` found that `not_found` for an old version and `already_exists` for an old sequence were answered without a confirmation, so a deposed owner denied what its successor had done. Every refusal that states a fact about the tile is now confirmed.
- A delayed first-phase query was answered without an fsync and counted as a fenced answer. Each phase now has its own round number.
