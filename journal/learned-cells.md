# Show a neighbour's cells before logging them

## Problem

Format 1 fsynced a learned cell locally. After a failover or a wipe, the new owner lacked it, so a write did not supersede a value that the tile had already shown, and
`min` or `max` could show the older value over the newer one.

## Options

| Option | Cost |
|---|---|
| Commit each learned cell in the receiver's log before showing it | A round trip and two fsyncs more in every write-to-agreed. |
| Never log it, and synchronize with all neighbours after each failover | A tile with one dead neighbour could not be written. |
| Show it at once, log it lazily, and mark the strip as open until it is logged | Chosen for strips of two tiles. |

A cell of such a strip is in its writer's log, so the one neighbour can always supply it. Only a strip that was busy, and whose neighbour is down at the same time, is
unwritable. A wide strip has no single tile to ask, so its cells commit first. The receiver's local fsync is gone from the common path.

## Failures on the way

- Sealing after 10 s without a change made the marker records a visible share of a quiet tile's commits. It is 30 s.
- A broadcast carried only the new sibling if the register was large. A tile that had missed the write in between then showed an older value over its successor, in an agreed
  version: 293 cells in one run of `sheaf verify`. A broadcast now carries the whole register.
- Logging a large backlog of learned cells in one record delayed clients' commits. It now goes in steps of 16 KiB with pauses.
