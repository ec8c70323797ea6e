package agreement

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// An exchange also carries the marks of package order. A side gives its view no version while one of the overlap's strips has a
// gap. That suffices for both sides, because every agreed version is a view that its sender has numbered.

// markState is an endpoint's part in that.
type markState struct {
	// cursors is parallel to the overlap's strips, or nil until the tile has marks.
	cursors []order.Cursor
	// hasSentGap reports that the last message had wire.Exchange.HasGap, and that the gap has lasted since.
	hasSentGap bool
	// holdsWholeView reports that neither the tile nor its log has gained a cell from the neighbour since the digests last matched.
	holdsWholeView bool
	// lastCellsID is the ID of the last message with cells, which may still wait for their commit.
	lastCellsID uint64
}

// sentMarks describes the marks of one strip that a message's echo acknowledges.
type sentMarks struct {
	cursor       *order.Cursor
	changeNumber uint64
}

func (e *Endpoint) getCursor(stripIndex int) *order.Cursor {
	if e.cursors == nil {
		e.cursors = make([]order.Cursor, len(e.backlog.Strips))
	}
	return &e.cursors[stripIndex]
}

func (e *Endpoint) resetMarks() {
	e.lastCellsID = 0
	for index := range e.cursors {
		e.cursors[index].Reset()
	}
}

func (e *Endpoint) hasStripWith(predicate func(*order.Strip) bool) bool {
	tracker := e.tile.tracker
	return tracker.IsEnabled() && slices.ContainsFunc(e.backlog.Strips, func(strip *section.Strip) bool { return predicate(tracker.Find(strip)) })
}

// hasGap includes the gap that the staged cells would open.
func (e *Endpoint) hasGap() bool {
	return e.stages != nil || e.tile.tracker.IsEnforced() && e.hasStripWith((*order.Strip).HasGap)
}

// isRoundUseful is hasDemand, except that a gap permits one round for each new read. If both sides had one, each
// reply would otherwise begin another round.
func (e *Endpoint) isRoundUseful() bool { return e.hasDemand() && (e.hasUnsentDemand || !e.hasGap()) }

// hasDueMarks reports that marks justify a message. Before the digests match, the neighbour could not use them.
func (e *Endpoint) hasDueMarks() bool {
	if !e.tile.tracker.IsEnabled() || e.digests != digestsMatched {
		return false
	}
	for index, strip := range e.backlog.Strips {
		if e.getCursor(index).IsDue(e.tile.tracker.Find(strip), e.received.LacksPrefix) {
			return true
		}
	}
	return false
}

// needsAllWideCells reports that a message without the whole backlog of the wide strips could open or prolong a gap at the neighbour.
func (e *Endpoint) needsAllWideCells() bool {
	return e.tile.tracker.IsEnabled() && (e.backlog.HasEagerWideCells() || e.hasDueMarks())
}

// coverSmallStrips runs before the cells of a message are selected. Until the digests match, only all cells of a strip prove
// their marks. Without that the neighbour would commit a gap, which lasts if this tile fails in the next round trip.
func (e *Endpoint) coverSmallStrips() (isAnyCovered bool) {
	if e.digests == digestsMatched || !e.tile.tracker.IsEnabled() {
		return false
	}
	for index, strip := range e.backlog.Strips {
		cursor := e.getCursor(index)
		if !cursor.IsCovered && order.IsWide(strip) {
			cursor.IsCovered = e.backlog.ExtendToWholeStrip(strip, gossip.MinCellBytes, e.engine.Clock.Now)
		}
		isAnyCovered = isAnyCovered || cursor.IsCovered
	}
	return isAnyCovered
}

// addMarks completes message, which has cells. The first backlogCellCount are from the backlog.
func (e *Endpoint) addMarks(message *wire.Exchange, cells []*section.Cell, backlogCellCount int, isByEnergy bool,
	batches []sentMarks) []sentMarks {
	g, tracker := e.engine, e.tile.tracker
	if !tracker.IsEnabled() {
		return nil
	}
	message.HasGap, message.LacksPrefix = e.hasGap(), e.hasStripWith((*order.Strip).LacksPrefix)
	message.RequestsReply = message.RequestsReply || e.hasDueMarks()
	e.hasSentGap = message.HasGap
	hasAllWideCells := !message.IsPartial || e.backlog.AreAllWideCellsIn(cells[:backlogCellCount])
	g.marks = g.marks[:0]
	for index, strip := range e.backlog.Strips {
		// The backlog then has every cell that the neighbour lacks.
		isBacklogComplete := e.digests == digestsMatched || e.getCursor(index).IsCovered
		completesView := isBacklogComplete && (!message.IsPartial || hasAllWideCells && order.IsWide(strip))
		exchange := order.Exchange{Cells: cells, StripIndex: index, CompletesView: completesView, NeighbourLacksPrefix: e.received.LacksPrefix}
		exchange.OffersNoProof = isByEnergy && !hasAllWideCells
		batch := sentMarks{cursor: e.getCursor(index)}
		g.marks, batch.changeNumber = batch.cursor.AppendGroup(g.marks, tracker.Find(strip), exchange)
		if batch.changeNumber != 0 {
			batches = append(batches, batch)
		}
	}
	message.Marks = g.marks
	return batches
}

// decodeMarks must precede the use of the message's cells.
func (m *incomingMessage) decodeMarks(e *Endpoint, input []byte) (err error) {
	m.groups, err = order.DecodeGroups(m.groups, e.backlog.Strips, input)
	for index := 0; err == nil && index < len(m.groups); index++ {
		e.tile.tracker.Enable(m.groups[index].Strip)
	}
	return err
}

// applyMarks runs when the section has joined the cells of a message from e. Marks that have come with a change travel on with it.
func (e *Endpoint) applyMarks(groups order.Groups, hasWideChange bool) {
	for _, group := range groups {
		sequences := e.tile.tracker.Find(group.Strip)
		hasRisen := (!group.NeedsEqualDigest || group.Digest == group.Strip.GetDigest()) && sequences.RecordComplete(group.Marks)
		if hasRisen && !hasWideChange {
			e.tile.pushMarks(group.Strip, e)
		}
	}
}

// followMarks handles those of the latest message from the neighbour's present owner, and keeps them from being sent back.
// isVerified reports that the tile holds its view, which is as good as equal digests.
func (e *Endpoint) followMarks(groups order.Groups, isVerified bool) {
	for _, group := range groups {
		sequences := e.tile.tracker.Find(group.Strip)
		if isVerified && group.NeedsEqualDigest && sequences.RecordComplete(group.Marks) {
			e.tile.pushMarks(group.Strip, e)
		}
		e.getCursor(slices.Index(e.backlog.Strips, group.Strip)).SkipKnown(sequences, group.Marks)
	}
}

// HoldsWholeView reports that the tile holds a view of the neighbour, and that the overlap has brought it no cell beyond that.
func (e *Endpoint) HoldsWholeView() bool { return e.holdsWholeView }

// PushMarks sends the changed marks of strip over its overlaps now.
func (t *Tile) PushMarks(strip *section.Strip) { t.pushMarks(strip, nil) }

func (t *Tile) pushMarks(strip *section.Strip, source *Endpoint) {
	for _, index := range strip.OverlapIndexes {
		if e := t.Endpoints[index]; e != source {
			e.getCursor(slices.Index(e.backlog.Strips, strip)).Push(t.tracker.Find(strip))
			e.markDirty()
		}
	}
}

// RequestMarks asks the neighbours on strip for the cells and marks that the tile lacks.
func (t *Tile) RequestMarks(strip *section.Strip) {
	for _, index := range strip.OverlapIndexes {
		t.Endpoints[index].probe()
	}
}

// HandleProgress tells the neighbours that wait for a change of the marks of strip.
func (t *Tile) HandleProgress(strip *section.Strip) {
	for _, index := range strip.OverlapIndexes {
		e := t.Endpoints[index]
		e.endSentGap()
		if e.received.LacksPrefix {
			e.markDirty()
		}
	}
}

// endSentGap tells the neighbour if the gap of the last message has closed.
func (e *Endpoint) endSentGap() {
	if e.hasSentGap && !e.hasGap() {
		e.hasSentGap, e.hasUnsentDemand = false, true
		e.probe()
	}
}
