package agreement

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
)

// Most overlaps have both tiles on one node. While nothing but new cells and readers concerns such an overlap, one step
// replaces the messages of its rounds:
//
//  1. Each tile joins the other's backlog of the two-tile strips. It shares the registers, and finds no cell by decoding.
//  2. The digests are equal, so the coordinator numbers that view and the participant observes the number.
//  3. Both sides report the version to their watches, and to the reads for which the neighbour has been confirmed.
//
// This is the outcome of a round in each direction that takes no time. It needs both ends to be steady, and then:
//
//   - No message is on its way or waits for a commit, so none can arrive after a later version.
//   - Both owners are paired with each other and hold their leases, as a watch requires.
//   - Each cell stays in its sender's log, and the receiver's log marks its strip as open.
//   - No cell of a strip with marks is copied, and neither side has a gap, so the view holds a prefix of each origin's writes.
//
// In every other case the endpoint sends messages to its own node, as it would to another. The step uses no message ID. A later
// echo of an earlier message then counts for no read or watch that has begun or reported since.

// localExchange holds the scratch buffers of that step.
type localExchange struct {
	cells   []*section.Cell
	updates []section.Update
	outcome Outcome
	prefetchBuffers
}

// agreeLocally reports whether it has agreed the overlap, and left neither side anything to send.
func (e *Endpoint) agreeLocally() bool {
	other := e.opposite
	if other == nil || !e.isSteady() || !other.isSteady() || !e.hasEqualWideStrips() {
		return false
	}
	if !e.copyBacklog() || !other.copyBacklog() {
		return false
	}
	view, otherView := e.TakeView(), other.TakeView()
	if view.Digest != otherView.Digest {
		return false
	}
	coordinator, participant := e, other
	if !e.side.IsCoordinator {
		coordinator, participant = other, e
	}
	version := coordinator.versions.number(view.Digest)
	if version == 0 {
		return false
	}
	participant.versions.observe(version, view.Digest)
	e.finishLocalExchange(version, &view)
	other.finishLocalExchange(version, &otherView)
	e.reportLocally(version, &view)
	other.reportLocally(version, &otherView)
	return true
}

// isSteady reports that the endpoint has no exchange, search, join, probe or change of owner in progress.
func (e *Endpoint) isSteady() bool {
	isIdle := e.incoming == requestNone && e.outgoing == requestNone && e.blocked == nil && e.received.ID == e.opposite.nextID-1
	isHealthy := e.pairing == pairingComplete && e.digests == digestsMatched && e.contact == contactAnswering && !e.repair.isActive
	hasOtherWork := e.isProbeDue || e.search != nil || e.step != nil || len(e.dueLinks)+len(e.arrivingLinks) > 0 || e.isOffering ||
		e.stages != nil
	if !isIdle || !isHealthy || hasOtherWork || !e.mayAgree() || e.tile.isRemoved || !e.isWithinNode() {
		return false
	}
	if e.received.IsPartial || e.received.IsSuspended || e.received.LacksPrefix || e.getConfirmID() != 0 {
		return false
	}
	return e.tile.isLeased() && !e.tile.owner.HasUncommittedCells(e.Overlap) && !e.hasStripWith((*order.Strip).LacksPrefix) && !e.hasDueMarks()
}

func (e *Endpoint) hasEqualWideStrips() bool {
	for index, strip := range e.backlog.Strips {
		if order.IsWide(strip) && strip.GetDigest() != e.opposite.backlog.Strips[index].GetDigest() {
			return false
		}
	}
	return true
}

// copyBacklog joins the backlog's cells of two-tile strips into the neighbour. It changes nothing and reports false if a cell needs
// a message. The wide strips have equal digests, so only their purged cells can differ.
func (e *Endpoint) copyBacklog() bool {
	if e.backlog.CountCells() == 0 {
		return true
	}
	if e.backlog.CountBytes() > maxLocalExchangeBytes {
		return false
	}
	local, other := &e.engine.local, e.opposite
	defer local.releaseCells()
	local.cells = e.backlog.AppendCells(local.cells)
	for index := range local.cells {
		c := section.GetPrefetched(local.cells, index)
		if order.IsWide(c.Strip) && !c.Register().IsEmpty() {
			continue
		}
		target := other.backlog.Strips[slices.Index(e.backlog.Strips, c.Strip)]
		if e.tile.tracker.Find(c.Strip) != nil || other.tile.tracker.Find(target) != nil {
			return false
		}
		update, isDefined := target.CreateUpdate(c)
		if !isDefined {
			return false
		}
		local.updates = append(local.updates, update)
	}
	if len(local.updates) > 0 && !other.tile.owner.LearnAtOnce(other, local.updates) {
		return false
	}
	lateValues := e.listLateValues(local.cells)
	for _, update := range local.updates {
		isChanged := other.tile.join(update, nil, other, DeliveryByOverlap)
		if isChanged {
			other.markLateValues(update, lateValues, false)
		}
		other.holdsWholeView = other.holdsWholeView && !isChanged
	}
	if other.hasUnsentCells {
		other.markDirty()
	}
	return true
}

func (l *localExchange) releaseCells() {
	clear(l.cells)
	clear(l.updates)
	l.cells, l.updates = l.cells[:0], l.updates[:0]
}

// finishLocalExchange records that both sides hold view.
func (e *Endpoint) finishLocalExchange(version uint64, view *section.View) {
	now := e.engine.Clock.Now
	if e.backlog.CountCells() > 0 {
		e.backlog.AcknowledgeAll(view)
		e.busyAt = now
	}
	e.lazyTimer.Stop()
	e.hasUnsentCells, e.hasUnsentDemand, e.isDirty, e.holdsWholeView = false, false, false, true
	e.receivedAt, e.received.HasReaders, e.received.HasShortTimeout = now, e.opposite.HasReaders(), e.opposite.hasOwnShortTimeout()
	e.MessageCount++
	if e.IsInUse() {
		e.history.record(version, *view, now)
	}
}

func (e *Endpoint) reportLocally(version uint64, view *section.View) {
	if !e.HasReaders() {
		return
	}
	outcome := &e.engine.local.outcome
	*outcome = Outcome{Version: version, View: *view, BeganAt: e.engine.Clock.Now, Estimate: Estimate{IsKnown: true}}
	count := 0
	for count < len(e.reads) && e.reads[count].state == readConfirmed {
		count++
	}
	e.finishReads(count, outcome)
	for _, s := range e.subscriptions {
		s.offer(outcome, e.nextID)
	}
	*outcome = Outcome{}
}
