package tile

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// All watches of a tile arrive at its next owner together. Encoding a large snapshot for each would keep the node from
// answering probes, so most get only their changes, and the other snapshots are paced (journal/decisions/resumed-watches.md).

const (
	// resumptionDuration is how long after the start of an owner epoch a watch can resume with its changes.
	resumptionDuration = 10 * time.Second
	// snapshotCellInterval paces large snapshots to a million cells a second. snapshotBurst is what may leave at once.
	snapshotCellInterval = time.Microsecond
	snapshotBurst        = 50 * time.Millisecond
	// changeBudgetCellCount is how many cells of changes and small snapshots may leave unpaced in each snapshotBurst, over all watches of the node.
	changeBudgetCellCount = int(snapshotBurst / snapshotCellInterval)
	// searchedChangesPerCell is how many changes that listChangesSince searches count as one paced cell.
	searchedChangesPerCell = 2
)

type snapshotAdmission uint8

const (
	admissionNone snapshotAdmission = iota
	admissionAwaited
	admissionGranted
)

// snapshotQueueKey selects the snapshots or the large changes of one overlap.
type snapshotQueueKey struct {
	source   *topology.LocalOverlap
	isChange bool
}

type waitingSnapshot struct {
	snapshotQueueKey
	watch     *Watch
	overlap   *watchedOverlap
	cellCount int
}

// snapshotPacer holds the snapshots of large overlaps that wait. Its queues take turns, so that the many watchers of one
// overlap do not starve another overlap, nor open watches a new one.
type snapshotPacer struct {
	queues map[snapshotQueueKey][]waitingSnapshot
	// turns lists the keys of queues in the order of their service.
	turns []snapshotQueueKey
	// idleAt is when the snapshots so far would have left at the paced rate.
	idleAt time.Duration
	timer  timer.Timer
	// changeCellCount is the part of changeBudgetCellCount that is spent until budgetRenewsAt.
	changeCellCount int
	budgetRenewsAt  time.Duration
	// failedSearch is the last search that found nothing. The watches that resume together would mostly repeat it.
	failedSearch changeSearch
}

// changeSearch identifies one call of listChangesSince.
type changeSearch struct {
	overlap                  *topology.LocalOverlap
	resumeDigest, viewDigest uint64
}

// listChangesSince returns the cells that a watcher whose last event had digest lacks of view, if the tile can tell.
func (t *ownedTile) listChangesSince(digest, definition uint64, view *section.View) (cells []Cell, isFound bool) {
	if isEqual := digest == view.Digest.Low^definition; digest == 0 || isEqual {
		return nil, isEqual
	}
	changed, isFound := t.section.FindChangesSince(digest^definition, view)
	for index := 0; isFound && index < len(changed); index++ {
		cells = append(cells, describeCell(changed[index], view.GetRegister(changed[index])))
	}
	return cells, isFound
}

// admitSearch reports whether listChangesSince may run now. It is paced by its input, since it costs as much if it finds nothing.
func (w *Watch) admitSearch(overlap *topology.LocalOverlap, view *section.View) bool {
	h, cellCount := w.host, min(view.CountCells(), w.tile.section.CountRecentChanges())/searchedChangesPerCell
	if cellCount > maxSmallEventCells && h.isChangeBudgetSpent() {
		return h.admitCells(waitingSnapshot{snapshotQueueKey{overlap, true}, w, &w.overlaps[overlap.Index], cellCount})
	}
	h.spendChangeBudget(cellCount)
	return true
}

// isLargeChange reports whether a change of cellCount cells must be paced, because of its own size or that of all recent ones.
func (h *Host) isLargeChange(cellCount int) bool {
	return cellCount >= max(h.LargeCellCount, minSharedCellCount) || cellCount > maxSmallEventCells && h.isChangeBudgetSpent()
}

func (h *Host) isChangeBudgetSpent() bool {
	return h.snapshotPacer.changeCellCount >= changeBudgetCellCount && h.Clock.Now < h.snapshotPacer.budgetRenewsAt
}

// spendChangeBudget counts a change of cellCount cells. Small events are never paced, and are not counted.
func (h *Host) spendChangeBudget(cellCount int) {
	if cellCount <= maxSmallEventCells {
		return
	}
	p := &h.snapshotPacer
	if h.Clock.Now >= p.budgetRenewsAt {
		p.changeCellCount, p.budgetRenewsAt = 0, h.Clock.Now+snapshotBurst
	}
	p.changeCellCount += cellCount
}

// admitSnapshot reports whether the snapshot may leave now. If not, its overlap gets no cells until it may.
func (h *Host) admitSnapshot(snapshot waitingSnapshot) bool {
	if snapshot.cellCount >= h.LargeCellCount || h.isLargeChange(snapshot.cellCount) || snapshot.overlap.admission == admissionGranted {
		return h.admitCells(snapshot)
	}
	h.spendChangeBudget(snapshot.cellCount)
	return true
}

// admitCells is admitSnapshot without the exemption of small overlaps.
func (h *Host) admitCells(snapshot waitingSnapshot) bool {
	switch p := &h.snapshotPacer; {
	case snapshot.overlap.admission == admissionGranted:
	case len(p.turns) == 0 && p.idleAt <= h.Clock.Now+snapshotBurst:
		p.chargeCells(h.Clock.Now, snapshot)
	default:
		if len(p.queues[snapshot.snapshotQueueKey]) == 0 {
			p.turns = append(p.turns, snapshot.snapshotQueueKey)
		}
		snapshot.overlap.admission, p.queues[snapshot.snapshotQueueKey] = admissionAwaited, append(p.queues[snapshot.snapshotQueueKey], snapshot)
		p.setTimer()
		return false
	}
	return true
}

func (p *snapshotPacer) chargeCells(now time.Duration, snapshot waitingSnapshot) {
	charge := time.Duration(snapshot.cellCount) * snapshotCellInterval
	if p.idleAt = max(p.idleAt, now) + charge; snapshot.isChange {
		snapshot.watch.refundableCharge += charge
	}
}

func (p *snapshotPacer) setTimer() {
	if len(p.turns) > 0 {
		p.timer.Set(p.idleAt - snapshotBurst)
	}
}

// ReportLargeEventSent reports that a large event has left the watch's sink. A change then no longer delays others, so
// changes leave as fast as the node can send them, with about snapshotBurst of cells in the sinks of prompt watchers.
func (h *Host) ReportLargeEventSent(watch *Watch) {
	p := &h.snapshotPacer
	p.idleAt, watch.refundableCharge = max(p.idleAt-watch.refundableCharge, h.Clock.Now), 0
	p.setTimer()
}

// admitNextSnapshot serves one turn. Short changes of one overlap leave together, so that they share a round and a list.
func (h *Host) admitNextSnapshot() {
	p := &h.snapshotPacer
	key, queue := p.turns[0], p.queues[p.turns[0]]
	count := 1
	for cellCount := queue[0].cellCount; count < len(queue) && cellCount < h.LargeCellCount; count++ {
		cellCount += queue[count].cellCount
	}
	if p.turns = p.turns[1:]; len(queue) > count {
		p.queues[key], p.turns = queue[count:], append(p.turns, key)
	} else {
		delete(p.queues, key)
	}
	for _, next := range queue[:count] {
		if next.watch.subscriptions != nil {
			p.chargeCells(h.Clock.Now, next)
			next.overlap.admission = admissionGranted
			next.overlap.subscription.Check(true)
		}
	}
	clear(queue[:count])
	p.setTimer()
}
