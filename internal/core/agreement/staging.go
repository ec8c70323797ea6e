package agreement

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// A partial message, or one before the digests have matched, does not prove its cells (package order). If the tile joined them and
// their sender then failed, the gap would unsettle the tile's other overlaps until its return. The endpoint therefore stages such
// cells: it acknowledges them, and joins them together once it holds a view of the neighbour. For two new owners that each have news:
//
//	A -> B   Exchange(a)                                        B stages a
//	B -> A   Exchange(b, HasStagedCells, digest of B with a)    A with b has that digest, so A joins b with its proof
//	A -> B   Exchange(digest of A)                              B with a has that digest, so B joins a; the digests have matched
//
// Invariants:
//
//  1. The digests of the endpoint's messages and of its search include the staged cells, so the two sides converge as if they had
//     joined them. Such a message has no version. It proves that its receiver holds the sender's view, and never the converse.
//  2. A staged cell leaves only into the section, or when the neighbour has a new owner. A sender may therefore treat it like any
//     acknowledged cell, and its next message with the whole backlog is a proof for all.
//  3. Joining a stage without a proof is safe, and only opens a gap. That happens beyond order.Tracker.MaxStagedBytes, so that one
//     record can log it, and after maxStagedMessageCount messages, so that a backlog which never drains still arrives.
//     Cells that a contended budget has selected by their energy are not staged at all; see order.Exchange.OffersNoProof.

const maxStagedMessageCount = 256

// staging is an endpoint's state of that.
type staging struct {
	// stages is parallel to the overlap's strips, or nil while all are empty.
	stages []order.Stage
	// stagedMessageCount counts the messages that have left stages in place.
	stagedMessageCount int
	// stagedID is the last message whose marks a stage has. An earlier one must be dropped, since it would seem to prove them.
	stagedID uint64
}

// stageCells moves the cells of m that would open a gap to the stages, and adds to m those of each stage that the tile must join now.
func (m *incomingMessage) stageCells(e *Endpoint, message *wire.Exchange) {
	if e.stages == nil && (len(m.updates) == 0 || !slices.ContainsFunc(m.groups, e.mayStage)) {
		return
	}
	e.dropJoinedCells()
	candidates := make([]order.Stage, len(e.backlog.Strips))
	for index := range e.stages {
		candidates[index] = e.stages[index].CopyPending()
	}
	m.updates = slices.DeleteFunc(m.updates, func(update section.Update) bool {
		strip := update.Cell.Strip
		stage, group := &candidates[slices.Index(e.backlog.Strips, strip)], m.groups.FindGroup(strip)
		isStaged := stage.Find(update.Cell) != "" || group != nil && e.mayStage(*group) && e.tile.tracker.Find(strip).OpensGap(update, group.Marks)
		if isStaged {
			stage.Add(update)
		}
		return isStaged
	})
	if !slices.ContainsFunc(candidates, hasUpdates) {
		return
	}
	all := slices.Concat(m.updates, listStagedCells(candidates))
	holdsView := e.wouldHoldView(message, all)
	e.stagedMessageCount++
	for index, strip := range e.backlog.Strips {
		if stage := &candidates[index]; hasUpdates(*stage) {
			stage.Marks = order.Merge(stage.Marks, m.groups.Find(strip))
			isProved := holdsView || e.wouldProveGroup(m.groups.FindGroup(strip), all)
			if isProved || stage.ByteCount > e.tile.tracker.MaxStagedBytes || e.stagedMessageCount > maxStagedMessageCount {
				m.addStage(strip, stage, isProved)
			} else {
				e.keepStage(index, *stage, message)
			}
		}
	}
	if e.stages == nil {
		e.stagedMessageCount = 0
	}
}

// mayStage is false for a tile with one overlap on the strip, where a gap would unsettle nothing else.
func (e *Endpoint) mayStage(group order.Group) bool {
	return group.NeedsEqualDigest && e.tile.tracker.IsEnforced() && order.IsWide(group.Strip) && len(group.Strip.Overlaps) > 1
}

func hasUpdates(stage order.Stage) bool { return len(stage.Updates) > 0 }

func listStagedCells(stages []order.Stage) (updates []section.Update) {
	for index := range stages {
		updates = append(updates, stages[index].Updates...)
	}
	return updates
}

// wouldHoldView reports that the digests would prove, after the join of updates, that the tile holds the view of message.
func (e *Endpoint) wouldHoldView(message *wire.Exchange, updates []section.Update) bool {
	view := e.TakeView()
	if view.Join(updates).Digest == message.Digest {
		return true
	}
	sent := e.findSentMessage(message.Echo)
	return sent != nil && sent.view.IsReadable() && sent.view.Join(updates).Digest == message.Digest
}

// wouldProveGroup reports that the marks of group, which may be nil, would hold after the join of updates.
func (e *Endpoint) wouldProveGroup(group *order.Group, updates []section.Update) bool {
	if group == nil || !group.NeedsEqualDigest {
		return group != nil
	}
	view := e.engine.Store.TakeView([]*section.Strip{group.Strip})
	isOtherStrip := func(update section.Update) bool { return update.Cell.Strip != group.Strip }
	return view.Join(slices.DeleteFunc(slices.Clone(updates), isOtherStrip)).Digest == group.Digest
}

// addStage leaves the endpoint's stage as it is, since the tile may yet drop the message.
func (m *incomingMessage) addStage(strip *section.Strip, stage *order.Stage, isProved bool) {
	m.updates = append(m.updates, stage.Updates...)
	switch group := m.groups.FindGroup(strip); {
	case group != nil:
		group.Marks, group.NeedsEqualDigest = stage.Marks, !isProved
	case isProved:
		m.groups = append(m.groups, order.Group{Strip: strip, Marks: stage.Marks})
	default:
		m.groups = append(m.groups, order.Group{Strip: strip, Marks: stage.Marks.DropIntervals()})
	}
}

func (e *Endpoint) keepStage(index int, stage order.Stage, message *wire.Exchange) {
	if e.stages == nil {
		e.stages, e.backlog.FindStaged = make([]order.Stage, len(e.backlog.Strips)), e.findStaged
	}
	e.stages[index], e.stagedID = stage, message.ID
	e.isProbeDue = e.isProbeDue || !message.IsPartial
}

func (e *Endpoint) findStaged(c *section.Cell) cell.Register {
	return e.stages[slices.Index(e.backlog.Strips, c.Strip)].Find(c)
}

// dropJoinedCells removes from the stages what the section has, from whichever source.
func (e *Endpoint) dropJoinedCells() {
	if e.stages == nil {
		return
	}
	for index := range e.stages {
		e.stages[index] = e.stages[index].CopyPending()
	}
	if !slices.ContainsFunc(e.stages, hasUpdates) {
		e.clearStages()
		e.endSentGap()
	}
}

func (e *Endpoint) clearStages() { e.staging, e.backlog.FindStaged = staging{}, nil }

// addStagedCells applies invariant 1 to message, which describes view.
func (e *Endpoint) addStagedCells(message *wire.Exchange, view *section.View) {
	if e.stages != nil {
		message.HasStagedCells, message.Digest = true, view.Join(listStagedCells(e.stages)).Digest
	}
}
