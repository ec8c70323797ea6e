// Package order proves that a tile holds each origin's writes to a strip as a prefix of their commit order, in whole
// requests. Only such a state gets a version, which is P3(d).
//
// A strip of two tiles needs no proof: an agreed version includes a view of each, and a tile's view has all of its own
// writes. On a wide strip, a third tile's writes arrive by broadcasts and by several overlaps, in any order and in parts.
//
// Each origin therefore gives its requests to a wide strip rising sequences. For each origin, a tile keeps two:
//
//	seen       no live write of the origin in the tile's cells has a higher sequence
//	complete   the cells include or supersede every write of the origin up to this sequence
//
// Both statements hold for the section at every moment, and for every prefix of the log. If seen is at most complete for all
// origins, the strip is proven: each write that it lists lies in a prefix that it holds. Otherwise it has a gap.
// Registers, timestamps and digests carry no sequence. A Mark travels beside the cells instead, under these rules:
//
//  1. Cells travel with the sender's seen for each origin of their live writes. The receiver raises its own only if it
//     gains such a write. A write without a mark counts as lower than all that have one.
//  2. An exchange raises complete to the sender's if the receiver then holds the sender's view of the strip. Either the
//     message has the strip's whole backlog, and the digests have matched between these two owners or that backlog began with
//     every cell. Or the receiver's digest proves it.
//  3. A broadcast holds its origin's requests in (After, Complete]. It raises complete if that has reached After.
//  4. An origin's own complete is the sequence of its last committed request. That covers its writes without a sequence too:
//     those from before the finalization, or from a time when the strip had two tiles. See earlier_writes.go.
//  5. A tile that holds a view of every member raises the complete of a former member to its seen, since no more can arrive.
//     Only abandoned writes can be missing then.
//  6. When a strip of two tiles becomes wide, each gives the prefix that it holds of the other a sequence of its own, below
//     the origin's. The new members can then agree with it while the other is out of reach. The log has
//     the proof of that prefix while the strip is sealed; see tile/whole_views.go.
//
// Showing a broadcast that overtook another would be safe, but if its origin were then cut off, the gap would unsettle every
// overlap of the strip. It is withheld instead (withheld.go). For a junction A - B - C, on which A's first broadcast to C is lost:
//
//	A -> B      Broadcast(After 0, Complete 1)
//	A -> B, C   Broadcast(After 1, Complete 2)   C withholds it, and stays proven
//	C -> B      Exchange(LacksPrefix)            a read's round, or a request after a delay
//	B -> C      Exchange(cells, Complete 2)      B - C is agreed with both writes
//
// An exchange's cells that lack their proof wait likewise, in a Stage. A gap therefore arises only from a backlog that exceeds
// the stage or waits for a contended budget, and from contended cells. The rejected alternatives stage without a bound, or make
// timestamps the sequences (journal/decisions/ordered-agreement.md).
package order
