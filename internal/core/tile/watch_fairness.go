package tile

import "github.com/sarnhold-transit/sheafstore/internal/core/section"

// The overlaps of a watch share one sink. When it has drained, the overlap whose round ends first may fill it again,
// every time. The overlaps that it has blocked may therefore each add one event to the full sink. Only the one that has
// waited longest may add a large event, which bounds the excess.

// maxSmallEventCells is the largest event that every blocked overlap may add to a full sink.
const maxSmallEventCells = 8

// sinkAccess tells what an overlap may add to a full sink.
type sinkAccess uint8

const (
	accessNormal sinkAccess = iota
	// accessBlocked permits nothing either, and records that the overlap has found the sink full.
	accessBlocked
	accessSmallEvent
	accessAnyEvent
)

// checkBlocked reports, and records, that the sink is full and watched has less than the required access.
func (w *Watch) checkBlocked(watched *watchedOverlap, required sinkAccess) bool {
	if watched.access >= required || !w.request.Sink.IsFull() {
		return false
	}
	watched.access = accessBlocked
	return true
}

// maxSmallSnapshotBytes is the size up to which a first event needs no free memory. Stalled watchers then never delay it.
const maxSmallSnapshotBytes = 16 << 10

// lacksMemoryFor reports that the first event of strips must wait.
func (w *Watch) lacksMemoryFor(strips []*section.Strip) bool {
	const cellOverheadBytes = 32
	size := 0
	for _, strip := range strips {
		for _, c := range strip.Cells {
			size += cellOverheadBytes + len(c.Key) + len(c.Register())
			if size > maxSmallSnapshotBytes {
				return w.request.IsMemoryExhausted != nil && w.request.IsMemoryExhausted()
			}
		}
	}
	return false
}

// grantSinkAccess permits each blocked overlap one event, unless the sink is still full.
func (w *Watch) grantSinkAccess() {
	if w.subscriptions == nil || w.request.Sink.IsFull() {
		return
	}
	var oldest *watchedOverlap
	for _, overlap := range w.request.Overlaps {
		if watched := &w.overlaps[overlap.Index]; watched.access != accessNormal {
			if watched.access = accessSmallEvent; oldest == nil || watched.deliveredAt < oldest.deliveredAt {
				oldest = watched
			}
		}
	}
	if oldest != nil {
		oldest.access = accessAnyEvent
	}
}

// reportBlockedOverlaps unsettles the agreed overlaps whose heartbeats the full sink holds back.
func (w *Watch) reportBlockedOverlaps() {
	for _, overlap := range w.request.Overlaps {
		watched := &w.overlaps[overlap.Index]
		if watched.access == accessBlocked && watched.agreedDigest != 0 && w.host.Clock.Now-watched.deliveredAt > w.request.HeartbeatInterval {
			w.withdrawAgreement(overlap)
		}
	}
}
