# Snapshots are written into the log

## Problem

A log must stay bounded under endless overwrites, on the owner and on both backups, and a backup that
has fallen behind the retained part must be rebuilt. Four nodes share one core, so a pause for
compaction goes straight into the p99.

## Options

These were compared by design; only the third was built.

1. **The owner sends snapshots.** It needs a second transfer protocol, a second stored format, and an
   atomic switch from snapshot plus tail on each replica. Every snapshot is a burst of its whole size.
2. **Each replica folds its own copy.** No snapshot crosses the network, but every write is parsed and
   hashed on three nodes, in a background goroutine that competes for the core, and rebuilding a
   backup still needs option 1's transfer.
3. **The owner appends its live state to the log (chosen).** Cells and receipts are joined, so a copy
   that is taken a few kilobytes at a time while writes continue is as good as an exact one. When the
   last part commits, everything before the first is trimmed.

With option 3 a replica is only a byte range and a header. Backups never parse a record, catch-up and
recovery are the same byte copy, and a 4 MiB request is no special case.

## Cost

A snapshot begins when the log is three times the size of the last one, so snapshots add up to half
to the bytes replicated, and a wiped node fetches up to three times its live state. A factor of four
would add a third and fetch four times. The recovery target decided it.

## Details that mattered

- The snapshot copies the whole current cell of each key that the tile has ever written. Copying only
  its live writes loses its highest timestamp, and copying only its last delta revives superseded writes.
- An abort can remove a step, so the snapshot repeats that step. It first started again from the
  beginning, and wrote each producer as one record; [review.md](review.md) tells how both failed.
- The owner trims only when each reachable backup has passed the new start. Otherwise the lazily fed
  backup would be rebuilt from nothing after every snapshot.
- Learned cells could have shared this mechanism and needed no local checkpoint. A node that is cut off
  from both backups cannot commit a snapshot but still learns from its neighbours, so its disk would
  grow without bound. Checkpoints therefore hold the cells as well.
