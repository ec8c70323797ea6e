package tile

import (
	"maps"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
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

// bulkMessage is a message that waits for its parts.
type bulkMessage struct {
	source  *agreement.Endpoint
	updates []section.Update
	groups  order.Groups
	done    func()
	// loggedCount counts the updates that earlier parts have covered. minCommitDuration is 0 until one has committed.
	loggedCount       int
	minCommitDuration time.Duration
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
	addedBytes := estimateAddedUnloggedBytes(updates)
	return addedBytes > t.getMinPartBytes() && t.unloggedBytes+addedBytes > t.host.MaxUnloggedBytes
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
	h, window, beganAt := t.host, &t.host.Link.Maintenance, t.host.Clock.Now
	var windowBytes uint64
	// The first part only measures the commit latency.
	if m.minCommitDuration > 0 {
		windowBytes = window.AcquireBytes(defaultMaxUnloggedBytes, beganAt)
	}
	changes, coveredCount := selectPart(m.updates[m.loggedCount:], t.getMinPartBytes()+int(windowBytes))
	hasLostWrite := t.detectLostWrites(changes)
	if len(changes) == 0 || hasLostWrite || t.lacksMemoryToLearn(m.source, changes) || slices.ContainsFunc(changes, t.purger.MayBeDead) {
		if len(changes) == 0 {
			m.loggedCount += coveredCount
		}
		window.CancelBytes(windowBytes)
		return false
	}
	m.loggedCount += coveredCount
	h.chargeLearnedCells(changes)
	h.record = append(h.record[:0], byte(stored.RecordCells))
	for _, change := range changes {
		h.record = section.AppendStoredCell(h.record, change.Cell, change.Register)
		t.strips[change.Cell.Strip.Index].learnedAt = beganAt
		t.openStrip(change, m.source)
	}
	t.Append(h.record, finishFunc(func(err error) {
		duration := max(h.Clock.Now-beganAt, 1)
		if m.minCommitDuration == 0 || duration < m.minCommitDuration {
			m.minCommitDuration = duration
		}
		window.ReleaseBytes(windowBytes, duration-m.minCommitDuration, h.Clock.Now)
		if err != nil {
			t.bulkMessages = nil
		} else {
			t.recordHiddenCells(changes)
		}
		t.advanceBulkMessages()
	}))
	return true
}

// selectPart returns the first changes that updates make to two-tile strips, up to the one that exceeds maxBytes.
func selectPart(updates []section.Update, maxBytes int) (changes []section.Update, coveredCount int) {
	for byteCount := 0; coveredCount < len(updates) && byteCount <= maxBytes; coveredCount++ {
		update := updates[coveredCount]
		if isWide(update.Cell.Strip) {
			continue
		}
		if change, isChange := prepareChange(update); isChange {
			changes = append(changes, change)
			byteCount += storedCellOverheadBytes + len(change.Cell.Key) + len(change.Register)
		}
	}
	return changes, coveredCount
}

// completeBulkMessage joins m, whose parts have committed, once its cells of wide strips may be shown.
func (t *ownedTile) completeBulkMessage(m *bulkMessage) {
	var wideUpdates []section.Update
	for _, update := range m.updates {
		if isWide(update.Cell.Strip) {
			wideUpdates = append(wideUpdates, update)
		}
	}
	// Unlike learn, this waits for one record at most, which a log rewrite that begins now also waits for.
	t.admitUpdates(m.source, wideUpdates, m.groups, func() {
		m.done()
		t.dropShownCells()
	})
}

// recordHiddenCells follows the commit of a part.
func (t *ownedTile) recordHiddenCells(changes []section.Update) {
	if t.hiddenCells == nil {
		t.hiddenCells = map[*section.Cell]cell.Register{}
	}
	for _, change := range changes {
		change.Resolve()
		t.hiddenCells[change.Cell] = cell.Join(t.hiddenCells[change.Cell], change.Register)
	}
}

// dropShownCells keeps the parts of a message that was dropped, until the neighbour has repeated them.
func (t *ownedTile) dropShownCells() {
	maps.DeleteFunc(t.hiddenCells, func(c *section.Cell, hidden cell.Register) bool {
		update := section.Update{Cell: c, Register: hidden}
		return update.GetJoined() == c.Register()
	})
	if len(t.hiddenCells) == 0 {
		t.hiddenCells = nil
	}
}
