package order

import "github.com/sarnhold-transit/sheafstore/internal/core/section"

// maxChangeCount bounds the marks that an exchange carries beside those of its cells, at about a quarter of a datagram.
// A line of 1,000 writers has that many only after a change of owner, and sends them once.
const maxChangeCount = 32

// Cursor tracks which marks of one strip a neighbour has acknowledged, like a backlog of cells.
type Cursor struct {
	// Both are values of Strip.changeCount. The changes up to due cause a message.
	acknowledged, due uint64
	// IsCovered reports that the backlog has had every cell of the strip since the digests last ceased to match.
	IsCovered bool
}

// Reset runs when the neighbour has a new owner, which may have lost the marks that its predecessor had not logged.
func (c *Cursor) Reset() {
	if c.due <= c.acknowledged {
		c.due = 0
	}
	c.acknowledged, c.IsCovered = 0, false
}

// Push makes the present marks of s due.
func (c *Cursor) Push(s *Strip) { c.due = s.changeCount }

// IsDue reports that marks of s should cause a message. All do while the neighbour lacks a prefix. s may be nil.
func (c *Cursor) IsDue(s *Strip, neighbourLacksPrefix bool) bool {
	return c.acknowledged < c.due || neighbourLacksPrefix && s != nil && c.acknowledged < s.changeCount
}

// Acknowledge takes the result of AppendGroup for a message that the neighbour has applied.
func (c *Cursor) Acknowledge(changeNumber uint64) { c.acknowledged = max(c.acknowledged, changeNumber) }

// SkipKnown acknowledges the oldest changes of s as far as marks, which the neighbour has sent, show that it has them.
func (c *Cursor) SkipKnown(s *Strip, marks Marks) {
	for _, change := range s.listChangesAfter(c.acknowledged) {
		if !change.isObsolete() && marks.Find(change.origin.id).Complete < change.origin.shown.complete {
			return
		}
		c.acknowledged = change.number
	}
}

// Exchange describes the message for which AppendGroup runs.
type Exchange struct {
	// Cells holds all cells of the message, of any strip.
	Cells []*section.Cell
	// StripIndex is the strip's index in the overlap.
	StripIndex int
	// CompletesView reports that the receiver holds the sender's view of the strip once it has joined Cells.
	CompletesView        bool
	NeighbourLacksPrefix bool
	// OffersNoProof leaves out every Complete, so that the receiver stages no cell. Cells are the largest differences of a backlog
	// that waits for a contended budget, and would gain nothing by going first if they waited for the rest.
	OffersNoProof bool
}

// AppendGroup appends the Group of s for an exchange, if that needs one. s may be nil.
func (c *Cursor) AppendGroup(buffer []byte, s *Strip, exchange Exchange) (_ []byte, changeNumber uint64) {
	if s == nil || !s.isEnabled {
		return buffer, 0
	}
	marks := s.tracker.marks[:0]
	for _, sent := range exchange.Cells {
		if sent.Strip == s.cells {
			marks = s.appendMarks(marks, sent.Register(), !exchange.OffersNoProof)
		}
	}
	if !exchange.OffersNoProof && (exchange.CompletesView || exchange.NeighbourLacksPrefix || len(marks) > 0) {
		marks, changeNumber = c.appendChanges(marks, s)
	}
	s.tracker.marks = marks
	if len(marks) == 0 {
		return buffer, 0
	}
	group := Group{Strip: s.cells, Marks: normalizeMarks(marks), NeedsEqualDigest: !exchange.CompletesView, Digest: s.cells.GetDigest()}
	if !exchange.CompletesView {
		// The sender cannot tell whether the digests were equal.
		changeNumber = 0
	}
	return group.append(buffer, exchange.StripIndex), changeNumber
}

// appendChanges appends the oldest unacknowledged marks, and returns the number of the last.
func (c *Cursor) appendChanges(marks Marks, s *Strip) (_ Marks, changeNumber uint64) {
	maxLength := len(marks) + maxChangeCount
	for _, change := range s.listChangesAfter(c.acknowledged) {
		if len(marks) == maxLength {
			break
		}
		if !change.isObsolete() {
			marks, changeNumber = append(marks, change.origin.makeMark(true)), change.number
		}
	}
	return marks, changeNumber
}
