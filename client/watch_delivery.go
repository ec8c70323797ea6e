package client

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// deliverEvents passes on the events of a response that arrived at arrivalTime, and returns the handler's error.
func (w *watch) deliverEvents(events []*sheafv1.WatchEvent, arrivalTime time.Time) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, event := range events {
		if getSubject(event).tile != "" {
			w.callHandler(event, w.getResponseAge)
			continue
		}
		if delete(w.earlierOverlaps, getSubject(event)); event.Strip != "" && event.Snapshot {
			w.withdrawEarlierOverlaps()
		}
		overlap, now, expiry := w.getOverlap(getSubject(event)), w.readClock(), arrivalTime.Add(w.silenceTimeout)
		*overlap, w.hasEvents = watchedOverlap{tile: event.Tile, digest: event.Digest}, true
		switch {
		case event.Status != sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED:
		case w.clock.isStale(now) || !now.Before(expiry):
			event.Status, event.Version = sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED, 0
			event.Reason = sheafv1.UnsettledReason_UNSETTLED_REASON_TIMEOUT
		default:
			overlap.expiry, w.nextExpiry = expiry, cmp.Or(w.nextExpiry, expiry)
		}
		w.callHandler(event, w.getResponseAge)
		w.expireOverlaps(sheafv1.UnsettledReason_UNSETTLED_REASON_TIMEOUT)
	}
	// After the heartbeats, the timer would otherwise fire although no overlap has expired.
	if 2*len(events) >= len(w.overlaps) {
		w.nextExpiry = w.findEarliestExpiry()
	}
	w.setExpiryTimer()
	return w.handlerError
}

// recordEarlierOverlaps precedes each stream.
func (w *watch) recordEarlierOverlaps() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.earlierOverlaps = map[subject]bool{}
	for key, overlap := range w.overlaps {
		if key.overlap != "" && !overlap.expiry.IsZero() {
			w.earlierOverlaps[key] = true
		}
	}
}

// withdrawEarlierOverlaps precedes the snapshot of a strip, which may lack cells that their agreement covers. A node withdraws
// only the overlaps of its own stream. The caller holds the mutex.
func (w *watch) withdrawEarlierOverlaps() {
	for _, key := range slices.SortedFunc(maps.Keys(w.earlierOverlaps), compareSubjects) {
		if !w.overlaps[key].expiry.IsZero() {
			w.reportUnsettled(key, sheafv1.UnsettledReason_UNSETTLED_REASON_BACKLOG)
		}
	}
	clear(w.earlierOverlaps)
}

// findEarliestExpiry returns zero if no overlap is agreed. The caller holds the mutex.
func (w *watch) findEarliestExpiry() (earliest time.Time) {
	for _, overlap := range w.overlaps {
		if !overlap.expiry.IsZero() {
			earliest = chooseEarlier(cmp.Or(earliest, overlap.expiry), overlap.expiry)
		}
	}
	return earliest
}

// expireOverlaps unsettles each overlap whose expiry has passed. The caller holds the mutex.
func (w *watch) expireOverlaps(reason sheafv1.UnsettledReason) {
	if w.nextExpiry.IsZero() || w.readClock().Before(w.nextExpiry) {
		return
	}
	w.nextExpiry = time.Time{}
	for _, key := range slices.SortedFunc(maps.Keys(w.overlaps), compareSubjects) {
		switch expiry := w.overlaps[key].expiry; {
		case expiry.IsZero():
		case w.readClock().Before(expiry):
			w.nextExpiry = chooseEarlier(cmp.Or(w.nextExpiry, expiry), expiry)
		default:
			w.reportUnsettled(key, reason)
		}
	}
}

// setExpiryTimer is called with the mutex held.
func (w *watch) setExpiryTimer() {
	switch delay := w.nextExpiry.Sub(w.readClock()); {
	case w.nextExpiry.IsZero() || w.handlerError != nil:
	case w.expiryTimer == nil:
		w.expiryTimer = time.AfterFunc(delay, w.handleExpiry)
	default:
		w.expiryTimer.Reset(delay)
	}
}

func (w *watch) handleExpiry() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.expireOverlaps(sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE)
	w.setExpiryTimer()
}

// reportUnreachable unsettles every overlap, and returns the handler's error.
func (w *watch) reportUnreachable() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, key := range slices.SortedFunc(maps.Keys(w.overlaps), compareSubjects) {
		if !w.overlaps[key].isUnreachable {
			w.reportUnsettled(key, sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE)
		}
	}
	return w.handlerError
}

// reportUnsettled is called with the mutex held.
func (w *watch) reportUnsettled(key subject, reason sheafv1.UnsettledReason) {
	overlap := w.overlaps[key]
	overlap.expiry, overlap.isUnreachable = time.Time{}, reason == sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE
	w.callHandler(&sheafv1.WatchEvent{
		Overlap: key.overlap, Strip: key.strip, Tile: overlap.tile, Status: sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED, Reason: reason,
	}, func() time.Duration { return math.MaxInt64 })
}

// callHandler does nothing once the handler has failed. The caller holds the mutex.
func (w *watch) callHandler(event *sheafv1.WatchEvent, getAge func() time.Duration) {
	if w.handlerError != nil {
		return
	}
	if w.handlerError = w.handle(event, getAge); w.handlerError != nil {
		w.cancel()
	}
}

func (w *watch) getHandlerError() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.handlerError
}

// stopDelivery waits for a running call of the handler, and prevents further ones.
func (w *watch) stopDelivery() {
	w.cancel()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.handlerError = context.Canceled; w.expiryTimer != nil {
		w.expiryTimer.Stop()
	}
}
