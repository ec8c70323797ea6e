package node

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

// All watches of a tile arrive at its next owner together. Encoding a large snapshot for each would keep the node from
// answering probes, so most get only their changes, and the other snapshots are paced (journal/resumed-watches.md).

const (
	// resumptionDuration is how long after the start of an owner epoch a watch can resume with its changes.
	resumptionDuration = 10 * time.Second
	// snapshotCellInterval paces large snapshots to a million cells a second. snapshotBurst is what may leave at once.
	snapshotCellInterval = time.Microsecond
	snapshotBurst        = 50 * time.Millisecond
)

type snapshotAdmission uint8

const (
	admissionNone snapshotAdmission = iota
	admissionAwaited
	admissionGranted
)

type waitingSnapshot struct {
	watch     *Watch
	overlap   *watchedOverlap
	cellCount int
}

// snapshotPacer holds the snapshots of large overlaps that wait, in order of arrival.
type snapshotPacer struct {
	waiting []waitingSnapshot
	// idleAt is when the snapshots so far would have left at the paced rate.
	idleAt time.Duration
	timer  timer.Timer
}

// listChangesSince returns the cells that a watcher whose last event had digest lacks of view, if the tile can tell.
func (t *ownedTile) listChangesSince(digest uint64, event *WatchEvent, view *section.View) (cells []Cell, isFound bool) {
	if digest == 0 || digest == event.Digest {
		return nil, digest == event.Digest
	}
	changed, isFound := t.section.FindChangesSince(digest^event.Overlap.Definition, view)
	for index := 0; isFound && index < len(changed); index++ {
		cells = append(cells, describeCell(changed[index], view.GetRegister(changed[index])))
	}
	return cells, isFound
}

// admitSnapshot reports whether the snapshot may leave now. If not, its overlap gets no event until it may.
func (n *Node) admitSnapshot(snapshot waitingSnapshot) bool {
	switch p := &n.snapshotPacer; {
	case snapshot.cellCount < n.config.LargeCellCount || snapshot.overlap.admission == admissionGranted:
	case len(p.waiting) == 0 && p.idleAt <= n.clock.Now+snapshotBurst:
		p.chargeCells(n.clock.Now, snapshot.cellCount)
	default:
		snapshot.overlap.admission, p.waiting = admissionAwaited, append(p.waiting, snapshot)
		p.timer.Set(p.idleAt - snapshotBurst)
		return false
	}
	return true
}

func (p *snapshotPacer) chargeCells(now time.Duration, cellCount int) {
	p.idleAt = max(p.idleAt, now) + time.Duration(cellCount)*snapshotCellInterval
}

func (n *Node) admitNextSnapshot() {
	p := &n.snapshotPacer
	next := p.waiting[0]
	if p.waiting[0], p.waiting = (waitingSnapshot{}), p.waiting[1:]; next.watch.subscriptions != nil {
		p.chargeCells(n.clock.Now, next.cellCount)
		next.overlap.admission = admissionGranted
		next.overlap.subscription.Check(true)
	}
	if len(p.waiting) > 0 {
		p.timer.Set(p.idleAt - snapshotBurst)
	}
}
