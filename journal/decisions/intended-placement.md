# Replicas return after a repair

## Problem

A repair puts a replica on the least loaded machine. When the failed machine came back, only the balancer refilled it, with arbitrary
replicas, and with balancing off it stayed empty. One outage longer than the repair delay thus undid a placement made by hand.

## Decision

The first repair of a log stores its placement as `IntendedReplicas`, a gated section of the cluster state. The controller replaces each
substitute once the intended node accepts tiles again, and restores the order with the last one. Any other move discards the list.

| Option | Why not |
|---|---|
| Return to the placement of the file | The file names only first placements. The balancer and `move-tile` would be undone after every repair, or would have to rewrite it. |
| Store pairs of a failed node and its substitute | A repair also swaps the preferred node, so the pairs lose the order of the backups, and a failed substitute needs a chain. |
| Wait for the machine to stay up for a repair delay | The balancer starts to fill an empty machine at once, and would take the copy slots. A machine that keeps failing costs one copy for each repair delay either way. |

None of these was built or measured. Before an upgrade is finalized, nothing is stored and nothing returns.

The first version replaced the first substitute of the list, and moved the tile away from it if it was the owner. With two substitutes the
tile then alternated between them for ever. The scenario tests passed; about one randomized seed in 100 failed.
