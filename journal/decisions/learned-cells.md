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

## Warm against cold backups

`sheaf-experiment node --cold-backups` logs learned cells only when their strip is sealed. The runs are as in [failure-detection.md](failure-detection.md#measured), **one of each**.

| | Peer bytes per write | CPU per write, µs | Outage, ms | After SIGTERM, ms |
|---|---|---|---|---|
| Warm | 1,869 | 1,440 | 291 (326); over four runs 244 (326) | 53 and 61 |
| Cold | 1,787 | 1,418 | 248 (292) | 64 and 75 |

Cold backups save 4% of the bytes, and their outages were no longer. **The expected gain of warm backups did not show.** The strips here have 25 keys and had been written for at most 40 s, so a cold
successor fetches little. Larger strips and longer runs were not measured, and warm remains the default for their sake.

## Failures on the way

- Sealing after 10 s without a change made the marker records a visible share of a quiet tile's commits. It is 30 s.
- A broadcast carried only the new sibling if the register was large. A tile that had missed the write in between then showed an older value over its successor, in an agreed
  version: 293 cells in one run of `sheaf verify`. A broadcast now carries the whole register.
- Logging a large backlog of learned cells in one record delayed clients' commits. It now goes in steps of 16 KiB with pauses.
