# Showing a wide strip's cells before their commit

## Problem

A tile commits each cell of a wide strip before it shows it, so a round takes up to three round trips. At a round trip of 40 to 90 ms, a watch of a busy wide strip never agreed.
No reordering helps: a write needs half a round trip to arrive and one to commit, which is up to 135 ms against a timeout of 100.

## The rule

The log marks a strip as open towards each neighbour separately. A cell from such a neighbour is appended as before, but shown at once, and a snapshot for another neighbour waits for its commit.
A broadcast still waits for its commit. A successor synchronizes with each open neighbour before it writes the strip, and before it agrees on the strip's other overlaps.
Six watches of 10 s at 40 to 90 ms now have 143 to 151 agreed events each, and no other.

| A wide strip is opened | Verdict |
|---|---|
| On each overlap with readers | 3% more packets and 4 to 5% more bytes for each write of the city load, and unsettled events while it opens |
| After two commits of over 15 ms, or after 300 ms of them | A busy processor or a slow disk opens it, and failovers on a fast network then depend on third tiles |
| After 400 ms in which every reply to the node took 20 ms (chosen) | Probes involve no disk, and one fast reply resets the period. With 600 ms, 2 of 30 watches that began after 1 s had an unsettled event |

## What failed

- The first version let a successor agree with its *other* neighbours meanwhile. A client then saw a third tile's value, and afterwards an `AGREED` version with the older one. One of 2,500 seeds showed it.
- The second suspended those overlaps, but gave up on a neighbour that was silent for 700 ms, to keep P8. That is the same wrong answer, later. The simulator missed it, because it
  exempted every stale strip. It now requires each agreed version to include what any owner of its tiles has returned.
- A round that began during the suspension, and was answered just after it, was agreed without the cell. The same held for a tile that joins a strip. The condition now belongs to the snapshot.

## The price

On a slow network, an overlap of a new owner depends on a third tile: it is unsettled, with all of its strips, until the open neighbour has an owner in reach. One failure delays that only by a failover.

Opening a strip towards *all* its members would also spare the farthest watcher its commit ([agreement-latency.md](agreement-latency.md)). But then the loss of one machine, with two tiles on it, would make their
overlap depend on any member that has written recently, on every network. It was not built.
