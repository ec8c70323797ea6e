package node

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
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

// admitSnapshot reports whether the snapshot may leave now. If not, its overlap gets no cells until it may.
func (n *Node) admitSnapshot(snapshot waitingSnapshot) bool {
	switch p := &n.snapshotPacer; {
	case snapshot.cellCount < n.config.LargeCellCount || snapshot.overlap.admission == admissionGranted:
	case len(p.turns) == 0 && p.idleAt <= n.clock.Now+snapshotBurst:
		p.chargeCells(n.clock.Now, snapshot)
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
func (n *Node) ReportLargeEventSent(watch *Watch) {
	p := &n.snapshotPacer
	p.idleAt, watch.refundableCharge = max(p.idleAt-watch.refundableCharge, n.clock.Now), 0
	p.setTimer()
}

func (n *Node) admitNextSnapshot() {
	p := &n.snapshotPacer
	key, queue := p.turns[0], p.queues[p.turns[0]]
	next := queue[0]
	if queue[0], p.turns = (waitingSnapshot{}), p.turns[1:]; len(queue) > 1 {
		p.queues[key], p.turns = queue[1:], append(p.turns, key)
	} else {
		delete(p.queues, key)
	}
	if next.watch.subscriptions != nil {
		p.chargeCells(n.clock.Now, next)
		next.overlap.admission = admissionGranted
		next.overlap.subscription.Check(true)
	}
	p.setTimer()
}
