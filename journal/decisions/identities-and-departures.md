# Identities of names, and tiles that leave a strip

## Problem

IDs were hashes of names. Whatever had been stored or sent for a removed strip, field or tile therefore applied to a successor with its name:
cells, floors, tenures in directories and reports, sessions and promises. Each case had its own patch (a flag for "some generation has deleted
data", provisional promises, comparisons of creation revisions), and eleven simulator scenarios still failed. One patch caused a fault itself:
after any deletion, every tile of a new strip waited for all others.

A cell names its writer, and a tile dropped the entries of writers that its strip no longer listed. Removing a tile so erased its writes everywhere.

## Identities

An ID is now the hash of the name and of a revision. The cluster state's document holds these revisions as the *lineage*.

- The revision is that of the replaced document plus one, and not the one that commits. A change is compiled outside the controller's event loop,
  before its own revision is known. The number still rises with each generation.
- A membership has two IDs. Its *origin* marks its writes, so a tile that joins again with a slow clock does not lose a write to its own older one.
  Its *stored ID* stands for the strip in the tile's log, so it loads no old cell. Keeping the tile's ID as the origin would have needed the
  highest timestamp of the earlier membership, which a dead tile cannot report.
- A version is (tenure, count) in 64 bits, and has no room for a revision. An overlap instead adds an offset to its coordinator's tenure. Each
  removal raises the offset of later overlaps to the coordinator's last reported tenure plus 4,096. A coordinator that has used more tenures
  than that without a report to the present controller defeats this. A fixed step of 2^16 needs no report, but allows only 16,384 removals.
- The offset was first missing from the hash of a tile's definition, so a node that skipped the removal kept the old overlap for ever. A planted
  bug that survived its scenario showed that.
- A tenure keeps the fields of the last topology that prescribed its definition. The definition's hash already covered merge rules; the fault
  was that a node used the new fields during the old tenure.

## Departures

A generation that takes a neighbour from a tile is applied in two revisions; internal/core/agreement/departure.go has the messages.

| Option | Why not |
|---|---|
| Wait for a watermark above the leaving tile's last write | It needs every tile of the strip in reach, and a purge delay. |
| One revision for each step along a chain of leaving tiles | The time grows by a report for each tile. |
| Apply at once, and keep a new owner stale until it has the far tile's cells | It needs a second protocol for tiles that are no longer adjacent, and does nothing for removed ones. |

Only the leaving tiles and their neighbours take part. A dead one blocks the change, because it may hold acknowledged writes;
`--abandon-writes` is the operator's declaration that it will not return. A departure first lasted until another command, so an interrupted `apply` left a
tile refusing writes; it now ends 5 s after its command was last repeated. Without a controller it lasts, because the change may have been committed.

An open marker does not name its neighbour, and need not. The strip had two members then, and is sealed before they part, so the neighbour is
the one that joined first. A new owner therefore no longer waits for a tile that was added since.

A former member's map is stored relative to the nearest member that stays. Relative to the strip's root, a calibration of an unrelated overlap
would have moved its values away from the track on which they were measured.

## Joins

Two adjacent tiles that had both just joined a strip had equal digests, and reported an occupied strip as agreed and empty.
A joining tile now reports no agreement until it holds a snapshot of a neighbour that has the cells (internal/core/agreement/join.go).

| Option | Why not |
|---|---|
| Inherit the promise only together with the cells | Writes would wait for the copy of a large strip. |
| Keep the fact only in memory | After each failover, two tiles that joined long ago would need the strip's first tiles. |
| A watermark of 1 as the marker | A tile with a clock before 1970 writes timestamp 1. |
| **A record type for a promise without cells** | Chosen. Earlier logs lack it, so their tiles count as joined. |

## A removed tile that still serves

Replicas that are cut off together serve a removed tile, since P8 needs no controller. That looked like a harmless limit on versions. But a client
names the tile, so with a successor in service it could lose acknowledged writes to the predecessor. The cluster state now lists each removed tile with
the replicas that have not shown the revision, and the name is free once at most one is left. Making the *removal* wait would block the removal of a dead tile.

An overlap needs no such list. A successor that shares a tile with it agrees only after that tile has committed its new definition, and a
request for one between two other tiles names another tile. The checker now exempts only that case.
A node that was itself removed while it was cut off is not waited for: it exits without an answer, so the controller cannot tell.

## Not done

A former member stays in the lineage until its strip is removed, even if no cell names it. One tile's report that it has no live write of that origin is not enough:
a tile that still lacks the superseding write would drop the value, and agree on an absent key. It needs a wave over all members, after a scan of the strip.

## The simulator

The checker exempted every key that a removed tile had written or read. It now follows identities, and exempts only the keys of a removed field. An agreed version is still checked for those while its definition has the field.
The generator inserts tiles, takes tiles off strips, returns to earlier files (which reuses names), and keeps sending requests of the previous generation.
