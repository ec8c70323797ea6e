package tile

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// A message may hold megabytes. If its cells must commit before they are shown, one record of them would make the clients'
// writes behind it miss the commit timeout on a slow link. The tile therefore logs the cells of its two-tile strips in parts:
//
//	N -> T   Exchange(cells)
//	T -> T'  Append(part)      one at a time for the whole tile, as large as the node's maintenance window permits
//	T' -> T  AppendAck
//	T -> N   Exchange          after the last part, T learns the cells of wide strips as usual, and joins the whole message
//
// Meanwhile T keeps only the latest further message of N. That may be a round, whose sender would otherwise wait for a timeout.
//
// Invariants:
//
//  1. No part is shown before the whole message. A view with cells of a message that it does not echo could be agreed,
//     and would split a request (P3(d)).
//  2. No log rewrite begins between the first part and the join, because it would trim parts that it does not restate.
//  3. A write supersedes the committed parts, since a read of a replica shows them (P4).

// minPartDivisor gives the size of a part that needs no window, as a fraction of Settings.MaxUnloggedBytes.
const minPartDivisor = 64

// typicalPartCellBytes is what a cell with a short key and one integer adds to a part.
const typicalPartCellBytes = 64

// bulkMessage is a message that waits for its parts.
type bulkMessage struct {
	source  *agreement.Endpoint
	updates []section.Update
	groups  order.Groups
	done    func()
	// loggedCount counts the updates that earlier parts have covered.
	loggedCount int
	// wideUpdates holds those of them that belong to wide strips.
	wideUpdates []section.Update
}

// Learn implements agreement.Owner.
func (t *ownedTile) Learn(source *agreement.Endpoint, updates []section.Update, groups order.Groups, done func()) {
	isOfSource := func(m *bulkMessage) bool { return m.source == source }
	if !slices.ContainsFunc(t.bulkMessages, isOfSource) && !t.needsParts(updates) {
		t.learn(source, updates, groups, done)
		return
	}
	added := &bulkMessage{source: source, updates: updates, groups: groups, done: done}
	if len(t.bulkMessages) == 0 {
		t.bulkMessages = append(t.bulkMessages, added)
		t.advanceBulkMessages()
		return
	}
	// Only the first message has parts in the log.
	if index := slices.IndexFunc(t.bulkMessages[1:], isOfSource); index >= 0 {
		t.bulkMessages[1+index] = added
	} else {
		t.bulkMessages = append(t.bulkMessages, added)
	}
}

func (t *ownedTile) getMinPartBytes() int { return t.host.MaxUnloggedBytes / minPartDivisor }

func (t *ownedTile) needsParts(updates []section.Update) bool {
	maxBytes := max(t.getMinPartBytes(), t.getUnloggedRoom())
	return estimateAddedUnloggedBytes(updates, maxBytes) > maxBytes
}

// hasUnjoinedParts reports that a log rewrite must not begin (invariant 2).
func (t *ownedTile) hasUnjoinedParts() bool {
	return len(t.bulkMessages) > 0 && t.bulkMessages[0].loggedCount > 0
}

// advanceBulkMessages returns once a part waits for its commit, or no message is left.
func (t *ownedTile) advanceBulkMessages() {
	for len(t.bulkMessages) > 0 {
		m := t.bulkMessages[0]
		if m.loggedCount < len(m.updates) && t.CheckWritable() == nil && t.appendPart(m) {
			return
		}
		t.bulkMessages = slices.Delete(t.bulkMessages, 0, 1)
		if m.loggedCount == len(m.updates) {
			t.completeBulkMessage(m)
		}
		t.logRewriter.advance()
	}
}

// appendPart reports whether a part of m waits for its commit. If not, m has no further change, or the tile must drop it.
func (t *ownedTile) appendPart(m *bulkMessage) bool {
	h, grant := t.host, t.acquireWindow(defaultMaxUnloggedBytes)
	changes, coveredCount := m.selectPart(t.getMinPartBytes() + grant.byteCount)
	hasLostWrite := t.detectLostWrites(changes)
	if len(changes) == 0 || hasLostWrite || t.lacksMemoryToLearn(m.source, changes) || slices.ContainsFunc(changes, t.purger.MayBeDead) {
		if len(changes) == 0 {
			m.loggedCount += coveredCount
		}
		t.cancelWindow(grant)
		return false
	}
	m.loggedCount += coveredCount
	h.chargeLearnedCells(changes)
	h.record = append(h.record[:0], byte(stored.RecordCells))
	for _, change := range changes {
		h.record = section.AppendStoredCell(h.record, change.Cell, change.Register)
		t.strips[change.Cell.Strip.Index].learnedAt = h.Clock.Now
		t.openStrip(change, m.source)
	}
	t.Append(h.record, finishFunc(func(err error) {
		if t.releaseWindow(grant, err); err != nil {
			t.bulkMessages = nil
		} else {
			t.hidden.addPart(m, changes)
		}
		t.advanceBulkMessages()
	}))
	return true
}

// selectPart returns the next changes that m makes to two-tile strips, up to the one that exceeds maxBytes.
func (m *bulkMessage) selectPart(maxBytes int) (changes []section.Update, coveredCount int) {
	updates, byteCount := m.updates[m.loggedCount:], 0
	changes = make([]section.Update, 0, min(len(updates), maxBytes/typicalPartCellBytes+1))
	for update := range section.PrefetchUpdates(updates) {
		if byteCount > maxBytes {
			break
		}
		if coveredCount++; isWide(update.Cell.Strip) {
			m.wideUpdates = append(m.wideUpdates, update)
		} else if change, isChange := prepareChange(update); isChange {
			changes = append(changes, change)
			byteCount += storedCellOverheadBytes + len(change.Cell.Key) + len(change.Register)
		}
	}
	return changes, coveredCount
}

// completeBulkMessage joins m, whose parts have committed, once its cells of wide strips may be shown.
func (t *ownedTile) completeBulkMessage(m *bulkMessage) {
	// Unlike learn, this waits for one record at most, which a log rewrite that begins now also waits for.
	t.admitUpdates(m.source, m.wideUpdates, m.groups, func() {
		m.done()
		t.hidden.forgetParts(m)
		t.dropShownCells()
	})
}
