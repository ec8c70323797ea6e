package tile

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// learn reports whether it has accepted the updates. source is nil for a broadcast. It waits for a cell that is already on its
// way instead of logging it again: on a watched wide strip, the broadcast and each overlap's round deliver the same cell.
func (t *ownedTile) learn(source *agreement.Endpoint, updates []section.Update, groups order.Groups, done func()) bool {
	awaited := t.findOpening(updates)
	for index := 0; index < len(updates) && awaited == nil && len(t.pendingCells) > 0; index++ {
		if !t.mayShow(updates[index], source) {
			awaited = t.findCellCommit(updates[index])
		}
	}
	switch {
	case awaited == nil || t.CheckWritable() != nil:
		return t.admitUpdates(source, updates, groups, done)
	case source == nil && !slices.ContainsFunc(updates, func(update section.Update) bool { return t.findCellCommit(update) != awaited }):
		// The broadcast joins first, because a round's join would push the cells over every other overlap.
		awaited.actions = slices.Insert(awaited.actions, 0, done)
	default:
		for _, update := range updates {
			t.openStrip(update, source)
		}
		awaited.actions = append(awaited.actions, func() { t.admitUpdates(source, updates, groups, done) })
	}
	return true
}

func isWide(strip *section.Strip) bool { return len(strip.Members) >= gossip.MinWideStripSize }

// prepareChange reports whether update changes its cell, and returns it as the log should hold it.
func prepareChange(update section.Update) (change section.Update, isChange bool) {
	update.Resolve()
	joined := update.GetJoined()
	if joined == update.Cell.Register() {
		return update, false
	}
	// A log rewrite may trim the record of the floor, so each later record must hold no write that it has removed.
	if joined.GetFloor() != 0 {
		update.Register = joined
	}
	if isWide(update.Cell.Strip) && !update.Cell.IsUnlogged {
		update.Register = update.OmitKnown()
	}
	return update, true
}

// admitUpdates calls done at once if the tile may show every change, and otherwise after their commit.
// If done is nil, the caller shows them at once, and so changes that need a commit are refused.
func (t *ownedTile) admitUpdates(source *agreement.Endpoint, updates []section.Update, groups order.Groups, done func()) bool {
	h, needsCommit, hasWideChange := t.host, false, false
	changed := h.changedUpdates[:0]
	for update := range section.PrefetchUpdates(updates) {
		if update, isChange := prepareChange(update); isChange {
			strip := update.Cell.Strip
			mayShow := t.mayShow(update, source)
			if !isWide(strip) || mayShow && source.HasShortTimeout() {
				t.strips[strip.Index].learnedAt = h.Clock.Now
			}
			changed, needsCommit, hasWideChange = append(changed, update), needsCommit || !mayShow, hasWideChange || isWide(strip)
		}
	}
	h.changedUpdates = changed
	defer clear(changed)
	needsCommit = needsCommit || !t.hasRoomForUnlogged(changed)
	hasLostWrite := t.detectLostWrites(changed)
	// A neighbour repeats an update that is dropped here, but a broadcast may have been acknowledged.
	if (needsCommit || hasWideChange) && (t.CheckWritable() != nil || slices.ContainsFunc(changed, t.purger.MayBeDead)) ||
		t.lacksMemoryToLearn(source, changed) || hasLostWrite {
		if source == nil {
			t.suspectLoss(changed)
		}
		return false
	}
	isShownAtOnce := !needsCommit && (!hasWideChange || t.CountPendingBytes() <= maxShownPendingBytes)
	if !isShownAtOnce && done == nil {
		return false
	}
	h.chargeLearnedCells(changed)
	if isShownAtOnce {
		for _, update := range changed {
			if !isWide(update.Cell.Strip) {
				t.markLearned(update)
			}
		}
		if hasWideChange {
			t.sequences.Accept(changed, groups)
			t.appendShownCells(changed, source.Overlap.NeighbourID)
		}
		if done != nil {
			done()
		}
		return true
	}
	h.record = append(h.record[:0], byte(stored.RecordCells))
	for _, update := range changed {
		h.record = section.AppendStoredCell(h.record, update.Cell, update.Register)
		t.openStrip(update, source)
	}
	t.sequences.Accept(changed, groups)
	t.Append(h.record, t.beginCellCommit(updates, done))
	return true
}

// suspectLoss makes the neighbours send dropped updates again.
func (t *ownedTile) suspectLoss(updates []section.Update) {
	for index, update := range updates {
		if index == 0 || update.Cell.Strip != updates[index-1].Cell.Strip {
			t.host.Broadcaster.SuspectLoss(update.Cell.Strip.LocalStrip)
		}
	}
}

// relay implements gossip.Relay.
type relay Host

// getTile returns the owner epoch to which strip belongs, or nil if that has ended.
func (h *relay) getTile(strip *section.Strip) *ownedTile {
	if t := h.tiles[strip.Tile.ID]; t != nil && t.section == strip.Section {
		return t
	}
	return nil
}

func (h *relay) GetStrip(strip *topology.LocalStrip) *section.Strip {
	if t := (*Host)(h).getTile(strip.Tile); t != nil {
		return t.section.Strips[strip.Index]
	}
	return nil
}

func (h *relay) LearnBroadcast(broadcast order.Broadcast, done func()) bool {
	t := h.getTile(broadcast.Strip)
	if t.deferBroadcast(broadcast) {
		done()
		return true
	}
	return t.learnBroadcast(broadcast, done)
}

func (t *ownedTile) learnBroadcast(broadcast order.Broadcast, done func()) bool {
	marks, isWithheld := t.sequences.Withhold(broadcast)
	if isWithheld {
		done()
		return true
	}
	return t.learnReadyBroadcast(broadcast.Updates, makeGroups(broadcast.Strip, marks), done)
}

func (t *ownedTile) learnReadyBroadcast(updates []section.Update, groups order.Groups, done func()) bool {
	return t.learn(nil, updates, groups, func() {
		t.endpoints.JoinMarked(updates, groups, agreement.DeliveryByRelayedBroadcast)
		done()
	})
}

func (h *relay) LearnHint(hint order.Broadcast) {
	t, groups := h.getTile(hint.Strip), makeGroups(hint.Strip, hint.Marks)
	if !t.sequences.AdmitHint(hint) {
		return
	}
	t.learn(nil, hint.Updates, groups, func() { t.endpoints.JoinMarked(hint.Updates, groups, agreement.DeliveryByOverlap) })
}

func (h *relay) FindReaders(strip *section.Strip, peer topology.NodeID) (onThisSide, onEitherSide bool) {
	t := h.getTile(strip)
	for index := 0; t != nil && index < len(strip.Overlaps); index++ {
		if endpoint := t.endpoints.Endpoints[strip.Overlaps[index].Index]; endpoint.LeadsTo(peer) {
			onThisSide, onEitherSide = onThisSide || endpoint.HasReaders(), onEitherSide || endpoint.IsInUse()
		}
	}
	return onThisSide, onEitherSide
}

func (h *relay) CompareDigests(strip *topology.LocalStrip) {
	if t := (*Host)(h).getTile(strip.Tile); t != nil {
		// The timer, unlike a call, is safe while the log aborts its records.
		t.deferred.timer.SetAfter(0)
		t.endpoints.CompareDigests(strip)
	}
}

// FallBack waits for the commit, because a relay forwards cells before they are in its backlogs.
func (h *relay) FallBack(updates []section.Update) {
	for _, update := range updates {
		t := h.getTile(update.Cell.Strip)
		if t == nil {
			return
		}
		t.commitDeferredBroadcasts()
		if commit := t.findCellCommit(update); commit != nil {
			commit.actions = append(commit.actions, func() { t.endpoints.Promote(update.Cell) })
		} else {
			t.endpoints.Promote(update.Cell)
		}
	}
}
