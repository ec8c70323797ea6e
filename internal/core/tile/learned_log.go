package tile

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// A cell of a two-tile strip is durable in the log of the tile that wrote it, so the other tile shows it at
// once and logs it later, in appends that leave anyway. The log marks such a strip as open. When the strip
// is idle, its neighbour is silent or the tile is handed over, the owner logs the remaining cells and seals
// the strip. The next owner then needs no neighbour before it accepts writes; see stale_strips.go.
//
// Committing each learned cell before showing it adds a round trip and two fsyncs to every write (journal/decisions/learned-cells.md).
// Sealed strips and broadcasts work that way, and so does every message that would take the unlogged cells beyond
// Settings.MaxUnloggedBytes. The neighbour's next message then waits for that commit; see bulk_learning.go.
//
// Invariant: one record can log all unlogged cells, unless an abort has returned some. So every handover seals the
// strips at once, a watermark waits for little, and a failover has little to fetch again.

const (
	// minLogInterval lets a busy key enter the log once for many writes. busy_learning.go extends it.
	minLogInterval = 100 * time.Millisecond
	// maxAddedBytes bounds what learned cells add to a client's commit, and maxLogStepBytes a record of their own. That also takes the
	// cells beyond half of Settings.MaxUnloggedBytes, as far as the node's maintenance window permits.
	maxAddedBytes   = 4 << 10
	maxLogStepBytes = 16 << 10
	// stepPauseFactor is the pause after such a record, in units of its commit time. It leaves the link time for
	// the secondary's copy and for the clients' records.
	stepPauseFactor = 2
	// maxSealBytes bounds the record of a handover. It covers the default of Settings.MaxUnloggedBytes, and a step that an abort has returned.
	maxSealBytes = defaultMaxUnloggedBytes + maxLogStepBytes
	// storedCellOverheadBytes bounds a cell's record beyond its key and its register.
	storedCellOverheadBytes = 18
	// sealInterval is how often a tile that is written looks for strips to seal. One that is not waits for
	// logInterval, and then spends a commit on that and on its learned cells.
	sealInterval = 500 * time.Millisecond
	logInterval  = 1500 * time.Millisecond
	// A strip is sealed after sealIdleDuration without a learned cell, or sealFailureDuration without an answer.
	// On a wide strip, a cell counts only while its overlap has a reader with a short timeout.
	sealIdleDuration    = 30 * time.Second
	sealFailureDuration = time.Second
	// An open wide strip makes the next owner's other overlaps wait for the neighbour, so the tile probes that neighbour
	// in each wideProbeInterval, and seals the strip after wideFailureDuration without an answer.
	wideProbeInterval   = 250 * time.Millisecond
	wideFailureDuration = 500 * time.Millisecond
)

type learnedLog struct {
	// unlogged lists the cells with IsUnlogged.
	unlogged []*section.Cell
	// unloggedBytes estimates their records. It drifts if other changes resize them, until the list is empty.
	unloggedBytes      int
	loggedAt, sealedAt time.Duration
	// windowBytes is what the pending records have taken of the maintenance window. It counts against the bound until
	// their commit, because an abort would return it to unlogged.
	windowBytes int
	window      learningWindow
	// loggedCount counts the cells that have left unlogged.
	loggedCount uint64
	// pendingCount counts the uncommitted records of such cells. Outside a handover it is at most 1, since
	// more could fill a slow link, and make the clients' records miss the commit timeout.
	pendingCount int
	// isDraining reports that more cells wait for the next step.
	isDraining    bool
	isHandingOver bool
	// bulkMessages is in order of arrival. A part of the first waits for its commit.
	bulkMessages []*bulkMessage
	hidden       hiddenCells
	logTimer     timer.Timer
	// probeTimer is armed while a wide strip is open.
	probeTimer timer.Timer
}

func (t *ownedTile) startLearnedLog() {
	for index := range t.strips {
		t.strips[index].learnedAt = t.host.Clock.Now
	}
	t.host.Clock.Init(&t.logTimer, t.sealStrips)
	t.logTimer.SetAfter(logInterval)
	t.host.Clock.Init(&t.probeTimer, t.probeOpenNeighbours)
	t.scheduleProbes()
}

func (t *ownedTile) scheduleProbes() {
	if len(t.openNeighbours) > 0 {
		t.probeTimer.SetNoLaterThan(t.host.Clock.Now + wideProbeInterval)
	}
}

// probeOpenNeighbours finds the failure of a neighbour towards which a wide strip is open, even on an idle overlap.
func (t *ownedTile) probeOpenNeighbours() {
	for _, strip := range t.section.Strips {
		if len(t.openNeighbours[strip.Index]) == 0 {
			continue
		}
		for _, overlap := range strip.Overlaps {
			if t.isMarkedOpen(strip.LocalStrip, overlap) {
				t.endpoints.Endpoints[overlap.Index].ProbeAfterSilence(wideProbeInterval / 2)
			}
		}
		if t.shouldSeal(strip) {
			t.logTimer.SetAfter(0)
		}
	}
	t.scheduleProbes()
}

func (t *ownedTile) isClosing() bool { return t.isHandingOver || t.host.isLeaving }

func estimateUnloggedBytes(c *section.Cell) int {
	return storedCellOverheadBytes + len(c.Key) + len(c.Register())
}

// estimateAddedUnloggedBytes returns an upper bound of what showing updates at once would add to unloggedBytes. It stops
// counting above maxBytes.
func estimateAddedUnloggedBytes(updates []section.Update, maxBytes int) (byteCount int) {
	for index := 0; index < len(updates) && byteCount <= maxBytes; index++ {
		c := updates[index].Cell
		if isWide(c.Strip) {
			continue
		}
		byteCount += len(updates[index].Register)
		if !c.IsUnlogged {
			byteCount += estimateUnloggedBytes(c)
		}
	}
	return byteCount
}

// hasRoomForUnlogged reports that the tile may show changes before it logs them.
func (t *ownedTile) hasRoomForUnlogged(changes []section.Update) bool {
	room := t.getUnloggedRoom()
	return estimateAddedUnloggedBytes(changes, room) <= room
}

// getUnloggedRoom returns the bytes of further cells that the tile may show before it logs them.
func (t *ownedTile) getUnloggedRoom() int {
	return max(t.host.MaxUnloggedBytes-t.unloggedBytes-t.windowBytes, 0)
}

// markLearned queues the cell of update, which the tile is about to show.
func (t *ownedTile) markLearned(update section.Update) {
	t.markUnlogged(update.Cell)
	t.unloggedBytes += len(update.GetJoined()) - len(update.Cell.Register())
	// Logging from half of the limit on usually spares the later messages their commit.
	if t.unloggedBytes > t.host.MaxUnloggedBytes/2 && !t.isDraining && !t.host.HasColdBackups {
		t.logTimer.SetNoLaterThan(t.host.Clock.Now)
	}
}

func (t *ownedTile) markUnlogged(c *section.Cell) {
	if !c.IsUnlogged {
		t.unloggedBytes += estimateUnloggedBytes(c)
		c.IsUnlogged, t.unlogged = true, append(t.unlogged, c)
		t.strips[c.Strip.Index].unloggedCount++
	}
}

// addLearnedCells runs when other records are about to leave.
func (t *ownedTile) addLearnedCells() {
	if now := t.host.Clock.Now; t.logTimer.IsArmed() && now-t.sealedAt >= sealInterval {
		t.sealStrips()
	} else if !t.host.HasColdBackups && now-t.loggedAt >= minLogInterval {
		t.logLearnedCells(maxAddedBytes, false)
	}
}

// learnedRecord is a pending record of cells that the tile already shows.
type learnedRecord struct {
	tile  *ownedTile
	cells []*section.Cell
	grant windowGrant
}

func (t *ownedTile) logLearnedCells(maxBytes int, continues bool) {
	if len(t.unlogged) == 0 || t.CheckWritable() != nil {
		return
	}
	if t.isDraining = t.isDraining || continues; t.pendingCount > 0 && maxBytes != maxSealBytes {
		return
	}
	h, count, grant := t.host, 0, windowGrant{beganAt: t.host.Clock.Now}
	if maxBytes == maxLogStepBytes {
		grant = t.acquireWindow(t.unloggedBytes - h.MaxUnloggedBytes/2)
	}
	maxBytes, t.windowBytes = maxBytes+grant.byteCount, t.windowBytes+grant.byteCount
	for h.record = append(h.record[:0], byte(stored.RecordCells)); count < len(t.unlogged) && len(h.record) < maxBytes; count++ {
		c := section.GetPrefetched(t.unlogged, count)
		c.IsUnlogged, h.record = false, section.AppendStoredCell(h.record, c, c.Register())
		t.strips[c.Strip.Index].unloggedCount--
		t.unloggedBytes -= estimateUnloggedBytes(c)
	}
	if count == len(t.unlogged) || t.unloggedBytes < 0 {
		t.unloggedBytes = 0
	}
	t.Append(h.record, &learnedRecord{t, t.unlogged[:count:count], grant})
	t.unlogged, t.loggedAt, t.isDraining = t.unlogged[count:], h.Clock.Now, t.isDraining && count < len(t.unlogged)
	t.pendingCount++
	t.loggedCount += uint64(count)
}

// Finish implements replication.Pending.
func (r *learnedRecord) Finish(err error) {
	if err != nil {
		for _, c := range r.cells {
			r.tile.markUnlogged(c)
		}
		r.tile.purger.HandleAbortedCells()
	}
	// The cells share an array with unlogged, which would keep them after their purge.
	t, now := r.tile, r.tile.host.Clock.Now
	if clear(r.cells); len(t.unlogged) == 0 {
		t.unlogged = nil
	}
	t.windowBytes -= r.grant.byteCount
	t.releaseWindow(r.grant, err)
	if t.pendingCount--; err == nil && t.isDraining {
		t.logTimer.SetNoLaterThan(now + stepPauseFactor*(now-t.loggedAt))
	}
}

func (t *ownedTile) shouldSeal(strip *section.Strip) bool {
	logging := &t.strips[strip.Index]
	if logging.state == stripSealed || logging.isStale {
		return false
	}
	failureDuration := sealFailureDuration
	if isWide(strip) {
		failureDuration = wideFailureDuration
	}
	return t.isClosing() || logging.isSealing || logging.state == stripUncertain || t.host.Clock.Now-logging.learnedAt >= sealIdleDuration ||
		slices.ContainsFunc(strip.OverlapIndexes, func(index int32) bool {
			endpoint := t.endpoints.Endpoints[index]
			return endpoint.HasFailedFor(failureDuration) && t.isMarkedOpen(strip.LocalStrip, endpoint.Overlap)
		})
}

// sealStrips logs the learned cells, and seals the strips that should not stay open.
func (t *ownedTile) sealStrips() {
	t.appendAbortedCells()
	if t.sealedAt = t.host.Clock.Now; t.isClosing() || t.departure.isPending() {
		t.logLearnedCells(maxSealBytes, true)
	} else if !t.host.HasColdBackups || slices.ContainsFunc(t.section.Strips, t.shouldSeal) {
		t.logLearnedCells(maxLogStepBytes, true)
	}
	for _, strip := range t.section.Strips {
		if t.strips[strip.Index].unloggedCount == 0 && t.shouldSeal(strip) && t.CheckWritable() == nil {
			t.sealStrip(strip)
		}
		if t.strips[strip.Index].state != stripSealed {
			t.logTimer.SetAfter(logInterval)
		}
	}
}
