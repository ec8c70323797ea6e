package gossip

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// When n tiles write one key at once, their broadcasts cost n² deliveries, each a join with a register of up to n
// writes. A tile therefore relays a cell from only maxRootCount roots in a contentionWindow. It joins what else arrives,
// and sends that to the cell's collector, a member chosen by the key's hash. The collector joins these reports, and
// broadcasts the result as one register, which no tile withholds (journal/decisions/contended-keys.md).
//
// Nothing here is durable or repeated for long. Every write is in the backlogs of its origin's overlaps.

const (
	// maxRootCount exceeds the writers of a junction, and those of a train's key at a handover.
	maxRootCount     = 8
	contentionWindow = 200 * time.Millisecond
	// A tile reports after reportDelay. A collector broadcasts once no report has added a write for collectionDelay, or
	// after maxCollectionDelay.
	reportDelay        = 20 * time.Millisecond
	collectionDelay    = 100 * time.Millisecond
	maxCollectionDelay = 500 * time.Millisecond
	// contendedDuration is how long the overlaps leave a cell to its collector. Hop by hop, each tile would commit and
	// send the whole register once for each hop to the farthest writer.
	contendedDuration = 2 * time.Second
	// maxCollectorCount is the number of consecutive members that a report tries.
	maxCollectorCount = 4
	// maxTrackedCellCount bounds the cells that a node counts in one window.
	maxTrackedCellCount = 1 << 14
)

// rootSet lists the roots from which a tile has relayed a cell.
type rootSet struct {
	roots [maxRootCount]uint32
	count int
}

// merge is the join of registers that a tile has withheld or, as the collector, received.
type merge struct {
	register cell.Register
	marks    order.Marks
	timer    timer.Timer
	beganAt  time.Duration
}

type mergeKey struct {
	cell        *section.Cell
	isCollector bool
}

type contention struct {
	// roots covers the window that began at windowStart.
	roots       map[*section.Cell]rootSet
	windowStart time.Duration
	merges      map[mergeKey]*merge
}

// isContended counts a broadcast of c from root.
func (b *Broadcaster) isContended(c *section.Cell, root uint32) bool {
	if len(c.Strip.Members) <= maxRootCount+1 {
		return false
	}
	if b.roots == nil || b.clock.Now-b.windowStart >= contentionWindow {
		b.roots, b.windowStart = map[*section.Cell]rootSet{}, b.clock.Now
	}
	set := b.roots[c]
	if slices.Contains(set.roots[:set.count], root) {
		return false
	}
	if set.count == maxRootCount {
		return true
	}
	if set.count > 0 || len(b.roots) < maxTrackedCellCount {
		set.roots[set.count], set.count = root, set.count+1
		b.roots[c] = set
	}
	return false
}

// withholdContended moves the contended cells of a broadcast to their merges, and returns the other updates with their marks.
func (b *Broadcaster) withholdContended(message *wire.Broadcast, updates []section.Update, marks order.Marks) ([]section.Update, order.Marks) {
	if len(updates) == 0 {
		return nil, nil
	}
	strip, count, hasDroppedIntervals := updates[0].Cell.Strip, len(updates), false
	updates = slices.DeleteFunc(updates, func(update section.Update) bool {
		isWithheld := message.Kind == wire.BroadcastReport || message.Kind == wire.BroadcastWrites && b.isContended(update.Cell, message.Root)
		if isWithheld && (count > 1 || message.PartCount > 1) && !hasDroppedIntervals {
			// An interval needs all cells of its requests, which now take different paths.
			marks, hasDroppedIntervals = marks.DropIntervals(), true
		}
		if isWithheld {
			b.addToMerge(update, marks, message.Kind == wire.BroadcastReport)
		}
		if isWithheld || message.Kind == wire.BroadcastMerged {
			update.Cell.Strip.MarkContended(update.Cell, b.clock.Now+contendedDuration)
		}
		return isWithheld
	})
	if len(updates) < count {
		message.Cells, message.Marks, message.PartIndex, message.PartCount = nil, encodeMarks(strip, marks), 0, 0
		for _, update := range updates {
			message.Cells = section.AppendCell(message.Cells, update.Cell, update.Register)
		}
	}
	return updates, marks
}

func (b *Broadcaster) addToMerge(update section.Update, marks order.Marks, isCollector bool) {
	key := mergeKey{update.Cell, isCollector}
	m := b.merges[key]
	if m == nil {
		m = &merge{beganAt: b.clock.Now}
		b.merges[key] = m
		b.clock.Init(&m.timer, func() { b.sendMerge(key) })
		m.timer.SetAfter(reportDelay)
	}
	previous := m.register
	m.marks = order.Merge(m.marks, marks)
	if m.register = cell.Join(previous, update.Register); isCollector && m.register != previous {
		m.timer.Set(min(b.clock.Now+collectionDelay, m.beganAt+maxCollectionDelay))
	}
}

// sendMerge sends a report to the collector. The collector sends to itself, and so learns and forwards like a relay.
func (b *Broadcaster) sendMerge(key mergeKey) {
	c, register, marks := key.cell, b.merges[key].register, b.merges[key].marks
	delete(b.merges, key)
	b.serial++
	kind, member := wire.BroadcastReport, uint32(c.KeyHash%uint64(len(c.Strip.Members)))
	if key.isCollector {
		kind, member = wire.BroadcastMerged, uint32(c.Strip.MemberIndex)
	}
	id := wire.BroadcastID{Strip: c.Strip.Definition, Serial: b.serial, Root: member, Member: member}
	message := wire.Broadcast{BroadcastID: id, Kind: kind, Marks: encodeMarks(c.Strip, marks), Cells: section.AppendCell(nil, c, register)}
	b.beginDelivery(c.Strip, message, []section.Update{{Cell: c, Register: register}}, b.clock.Now)
}

// bypassCollector passes a report to the next member.
func (b *Broadcaster) bypassCollector(d *delivery) {
	if next := d.message; next.HopCount < maxCollectorCount-1 {
		next.Member, next.HopCount = (next.Member+1)%uint32(len(d.strip.Members)), next.HopCount+1
		b.beginDelivery(d.strip, next, d.updates, d.heldSince)
	}
}
