package tile

import (
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// A tile commits a request before any other tile learns of it, and a cutoff before any floor reaches that. If a neighbour offers
// a write of the tile that its log lacks, all replicas are therefore older than the neighbour's, as after a restore of directories
// that were copied at different times. Joining the write would show a part of its request. The tile stops instead:
//
//	N -> T          Exchange(a write of T that T lacks)   T drops it, and every repetition
//	T -> T'         Probe                                 a deposed owner also lacks writes, those of its successor
//	T' -> T         ProbeReply                            T refuses requests, and suspends all of its overlaps
//	operator -> T   AcceptDataLoss                        T's next epoch begins with MakeLossRecords, and joins such writes up to their Time
//
// The stop needs no record. T has neither joined nor overwritten the write, so N offers it to each later owner, and their digests
// differ until then. A write that T has superseded before it heard from N is no part of any state, and is not noticed.
//
// A tile that is known to be restored serves nothing until it holds a view of each member of its strips, so it cannot miss that evidence.
// Its log has an acceptance up to restoredTimestamp, and then one up to verifiedTimestamp. Neither gives up a write. Below
// version.RestoredLogs only Host.acceptedLosses has them, so an owner in another process does not wait.

const (
	// acceptanceRetryDelay applies while the record of an acceptance cannot commit, or a view is missing.
	acceptanceRetryDelay = 100 * time.Millisecond

	restoredTimestamp = 1
	verifiedTimestamp = 2
)

// lostWrites is what a tile knows of committed writes that its log lacks.
type lostWrites struct {
	// acceptedTimestamp is the highest that an operator has given up, and loggedTimestamp the highest of a committed record.
	acceptedTimestamp, loggedTimestamp uint64
	// evidence is nil unless the tile has stopped.
	evidence     *lossEvidence
	isConfirming bool
	// isEpochOfAcceptance reports that this owner epoch has begun with the records of replication.LossAccepted.
	isEpochOfAcceptance bool
	timer               timer.Timer
}

// lossEvidence describes an update that the tile's log should have known.
type lossEvidence struct {
	strip     *section.Strip
	timestamp uint64
}

func (c *tileContent) loadAcceptedLoss(record *stored.Record) {
	c.lost.loggedTimestamp = max(c.lost.loggedTimestamp, record.Time)
	if record.Time == restoredTimestamp {
		c.lost.loggedTimestamp = restoredTimestamp
	}
	c.lost.acceptedTimestamp = c.lost.loggedTimestamp
}

// awaitsViews reports that the tile is restored, and that another may hold writes which its log lacks.
func (l *lostWrites) awaitsViews() bool { return l.acceptedTimestamp == restoredTimestamp }

// isStopped reports that the tile serves nothing, which an acceptance would end.
func (l *lostWrites) isStopped() bool { return l.evidence != nil || l.awaitsViews() }

// MakeLossRecords implements replication.LossRecorder.
func (t *ownedTile) MakeLossRecords(loss replication.Loss) (records []byte, _ error) {
	record := stored.Record{Type: stored.RecordLossAccepted, Time: restoredTimestamp}
	if loss == replication.LossAccepted {
		record.Time = max(t.host.Clock.Wall, verifiedTimestamp, t.host.lostTimestamps[t.section.ID])
		t.lost.isEpochOfAcceptance = true
		if t.host.acceptedLosses[t.section.ID] == restoredTimestamp {
			delete(t.host.acceptedLosses, t.section.ID)
		}
	}
	if t.mayLogAcceptance(record.Time) {
		records = codec.AppendBytes(records, record.Append(nil))
	} else if loss == replication.LossAccepted || t.host.Installed.Local.ClusterVersion.Supports(version.AcceptedLoss) {
		t.host.acceptedLosses[t.section.ID] = record.Time
	}
	if record := t.makeLostClaimsRecord(); record != nil {
		records = codec.AppendBytes(records, record.Append(nil))
	}
	if loss == replication.LossAccepted {
		wallClock := t.host.Clock.Wall
		for _, record := range append(t.producers.ListLossRecords(wallClock), t.changes.lease.ListLossRecords(t.host.Random, wallClock)...) {
			records = codec.AppendBytes(records, record.Append(nil))
		}
		if t.host.Installed.Local.ClusterVersion.Supports(version.LossWindows) {
			start := stored.Record{Type: stored.RecordLossWindowStart}
			records = codec.AppendBytes(records, start.Append(nil))
		}
	}
	return records, nil
}

// mayLogAcceptance reports that the cluster version supports a RecordLossAccepted whose Time is timestamp.
func (t *ownedTile) mayLogAcceptance(timestamp uint64) bool {
	if timestamp <= verifiedTimestamp {
		return t.host.Installed.Local.ClusterVersion.Supports(version.RestoredLogs)
	}
	return t.host.Installed.Local.ClusterVersion.Supports(version.AcceptedLoss)
}

func (t *ownedTile) startLostWrites() {
	h := t.host
	h.Clock.Init(&t.lost.timer, func() {
		t.verifyRestore()
		t.logAcceptedLoss()
	})
	if h.acceptedLosses[t.section.ID] == restoredTimestamp {
		t.lost.acceptedTimestamp = restoredTimestamp
	}
	if t.lost.awaitsViews() {
		t.lost.timer.SetAfter(0)
	}
	isRecreated := slices.ContainsFunc(t.section.Strips, func(strip *section.Strip) bool { return strip.IsRecreated && t.purger.IsJoining(strip) })
	if isRecreated || h.Logs.GetLog(t.section.ID).IsDataLossAccepted() {
		t.acceptLossUntil(h.Clock.Wall)
	}
	t.acceptLossUntil(h.acceptedLosses[t.section.ID])
}

// verifyRestore collects the views for which a restored tile waits. A view counts once the digests match, which a lost write prevents.
func (t *ownedTile) verifyRestore() {
	if !t.lost.awaitsViews() {
		return
	}
	hasAllViews := t.lost.evidence == nil && !t.lost.isConfirming
	for _, strip := range t.section.Strips {
		if len(strip.OverlapIndexes) > 0 && !t.GetTree(strip).HasAllViews() {
			hasAllViews = false
			t.GetTree(strip).CollectAllViews()
			t.purger.Schedule()
		}
	}
	if hasAllViews {
		t.acceptLossUntil(verifiedTimestamp)
	} else {
		t.lost.timer.SetAfter(acceptanceRetryDelay)
	}
}

// findLostTimestamp returns the timestamp of a write or a floor in change that proves a loss, or 0.
func (t *ownedTile) findLostTimestamp(change section.Update) uint64 {
	strip, present := change.Cell.Strip, change.Cell.Register()
	timestamp := change.Register.GetTimestamp(strip.Origin)
	if timestamp != 0 && timestamp > max(present.GetTimestamp(strip.Origin), present.GetFloor(), strip.Watermark) && !t.isRejoining(strip.LocalStrip) {
		return timestamp
	}
	// A purged delete leaves only a floor.
	if floor := change.Register.GetFloor(); floor > strip.Watermark && floor >= t.purger.GetMinTimestamp(strip) && !t.purger.IsJoining(strip) {
		return floor
	}
	return 0
}

// detectLostWrites reports that the tile must drop changes, and then stops it if it is the present owner.
func (t *ownedTile) detectLostWrites(changes []section.Update) bool {
	evidence := lossEvidence{timestamp: t.lost.acceptedTimestamp}
	for _, change := range changes {
		if timestamp := t.findLostTimestamp(change); timestamp > evidence.timestamp {
			evidence = lossEvidence{change.Cell.Strip, timestamp}
		}
	}
	if evidence.strip == nil {
		return false
	}
	t.confirmLoss(evidence)
	return true
}

func (t *ownedTile) confirmLoss(evidence lossEvidence) {
	lost := &t.lost
	if lost.evidence != nil {
		lost.evidence.timestamp = max(lost.evidence.timestamp, evidence.timestamp)
	}
	if lost.evidence != nil || lost.isConfirming {
		return
	}
	lost.isConfirming = true
	t.Confirm(func(isConfirmed bool) {
		lost.isConfirming = false
		if isConfirmed && t.isActive {
			lost.evidence = &evidence
			t.updateSuspensions()
		}
	})
}

// describeLostWrites returns "" unless the tile has stopped.
func (c *tileContent) describeLostWrites() string {
	if !c.lost.isStopped() {
		return ""
	}
	if c.lost.evidence == nil {
		return "it was restored from copies of directories, and waits for every other tile of its strips, which may hold a part of a request " +
			"that its log lacks; start their machines, or go on without that check by running 'sheaf cluster accept-data-loss'"
	}
	return fmt.Sprintf("its log lacks writes to strip %q that a neighbour holds or has purged, as after a restore of directories from "+
		"different times, so a request may be incomplete; restore a snapshot or the directories of a stopped cluster, or go on with "+
		"the parts that remain by running 'sheaf cluster accept-data-loss'", c.lost.evidence.strip.Name)
}

func (c *tileContent) checkLostWrites() *Error {
	if !c.lost.isStopped() {
		return nil
	}
	return NewRefusal(CodeUnavailable, "tile %q has stopped: %s", c.section.Name, c.describeLostWrites())
}

// DescribeLostWrites returns why tile has stopped, or "" unless the node owns it and it has.
func (h *Host) DescribeLostWrites(tile cell.TileID) string {
	if t := h.tiles[tile]; t != nil {
		return t.describeLostWrites()
	}
	return ""
}

// AcceptDataLoss lets the selected tiles go on that have stopped for lost writes, and returns their names. It calls isSelected only
// for such a tile.
func (h *Host) AcceptDataLoss(isSelected func(name string) bool) (names []string) {
	for t := range h.listOwnedTiles() {
		if !t.lost.isStopped() || !isSelected(t.section.Name) {
			continue
		}
		if t.lost.evidence != nil {
			h.lostTimestamps[t.section.ID] = t.lost.evidence.timestamp
		}
		names = append(names, t.section.Name)
		t.ResignAfterAcceptedLoss()
	}
	return names
}

func (t *ownedTile) acceptLossUntil(timestamp uint64) {
	if timestamp > t.lost.acceptedTimestamp {
		t.lost.acceptedTimestamp, t.host.acceptedLosses[t.section.ID] = timestamp, timestamp
		t.lost.timer.SetAfter(0)
	}
}

// logAcceptedLoss does nothing before the finalization, when an acceptance holds for one process only.
func (t *ownedTile) logAcceptedLoss() {
	lost := &t.lost
	if lost.acceptedTimestamp <= lost.loggedTimestamp || !t.mayLogAcceptance(lost.acceptedTimestamp) {
		return
	}
	lost.timer.SetAfter(acceptanceRetryDelay)
	if t.CheckWritable() != nil {
		return
	}
	record := stored.Record{Type: stored.RecordLossAccepted, Time: lost.acceptedTimestamp}
	t.Append(record.Append(nil), finishFunc(func(err error) {
		if err == nil {
			lost.loggedTimestamp = max(lost.loggedTimestamp, record.Time)
		}
	}))
}
