package node

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// heartbeatHoldDivisor sets how long after a check its heartbeats may wait for each other, as a fraction of
// the timeout or the check interval. A round that was half a timeout old then leaves a quarter for sending.
const heartbeatHoldDivisor = 4

// Watch is a running watch. Its overlaps check together, so their rounds share datagrams. Their
// neighbours answer one by one, so heartbeats are held until the last has answered, and share one
// response instead of a TCP segment each (journal/multiplexed-calls.md). Any other event is delivered at
// once, and those that are held go with it.
type Watch struct {
	node *Node
	tile *ownedTile
	// index is the position in tile.watches.
	index         int
	request       *WatchRequest
	subscriptions []*agreement.Subscription
	// One check in checksPerHeartbeat reports even without a change.
	checkInterval                  time.Duration
	checksPerHeartbeat, checkCount int
	checkTimer                     timer.Timer

	// overlaps is indexed like the tile's overlaps, and awaitedCount counts those with isAwaited.
	overlaps     []watchedOverlap
	awaitedCount int
	// listingCount counts the snapshots whose cells are being listed. No other event is made meanwhile.
	listingCount int
	// holdTimer is armed while heartbeats are added to heldEvents.
	holdTimer  timer.Timer
	heldEvents []WatchEvent
}

// watchedOverlap is a watch's state of one overlap.
type watchedOverlap struct {
	subscription *agreement.Subscription
	// version is that of the last event, or 0 unless the watcher received it as agreed.
	version uint64
	// isAwaited is set from a heartbeat's check until the next event. isHeld is set while heldEvents has one.
	isAwaited, isHeld bool
	// resumeDigest is from WatchRequest.ResumeDigests.
	resumeDigest uint64
}

// StartWatch starts a watch, or returns an *Error.
func (n *Node) StartWatch(request *WatchRequest) (*Watch, error) {
	t := n.getTile(request.Tile)
	if t == nil {
		return nil, n.newNotOwnerError(request.Tile)
	}
	heartbeatInterval := max(request.HeartbeatInterval, time.Millisecond)
	w := &Watch{node: n, tile: t, request: request, checksPerHeartbeat: int((heartbeatInterval-1)/agreement.MaxCheckInterval) + 1}
	w.checkInterval = heartbeatInterval / time.Duration(w.checksPerHeartbeat)
	w.overlaps, w.index, t.watches = make([]watchedOverlap, len(request.Tile.Overlaps)), len(t.watches), append(t.watches, w)
	for index, digest := range request.ResumeDigests {
		w.overlaps[request.Overlaps[index].Index].resumeDigest = digest
	}
	for _, overlap := range request.Overlaps {
		subscription := t.edges.Edges[overlap.Index].Subscribe((*watchSubscriber)(w), request.Timeout)
		w.subscriptions, w.overlaps[overlap.Index].subscription = append(w.subscriptions, subscription), subscription
	}
	n.clock.Init(&w.checkTimer, w.check)
	n.clock.Init(&w.holdTimer, w.deliverHeldEvents)
	// A random phase keeps watches that start together from checking together for ever.
	w.checkTimer.SetAfter(time.Duration(n.random.Int64N(int64(w.checkInterval))) + 1)
	n.counters.WatchCount++
	return w, nil
}

func (w *Watch) check() {
	w.checkCount++
	isHeartbeat := w.checkCount%w.checksPerHeartbeat == 0
	if isHeartbeat && len(w.subscriptions) > 1 {
		for _, overlap := range w.request.Overlaps {
			w.overlaps[overlap.Index].isAwaited = true
		}
		w.awaitedCount = len(w.subscriptions)
		w.holdTimer.SetNoLaterThan(w.node.clock.Now + min(w.request.Timeout, w.checkInterval)/heartbeatHoldDivisor)
	}
	for _, subscription := range w.subscriptions {
		subscription.Check(isHeartbeat)
	}
	w.checkTimer.SetAfter(w.checkInterval - w.checkTimer.Lateness()%w.checkInterval)
}

func (w *Watch) deliverEvent(event *WatchEvent) {
	watched := &w.overlaps[event.Overlap.Index]
	isHeartbeat := event.Version != 0 && event.Version == watched.version && len(event.Cells) == 0
	if watched.isAwaited {
		if w.awaitedCount--; w.awaitedCount == 0 {
			w.holdTimer.Stop()
		}
	}
	if watched.isHeld {
		w.heldEvents = slices.DeleteFunc(w.heldEvents, func(held WatchEvent) bool { return held.Overlap == event.Overlap })
	}
	watched.version, watched.isAwaited, watched.isHeld = event.Version, false, isHeartbeat && w.holdTimer.IsArmed()
	if watched.isHeld {
		w.heldEvents = append(w.heldEvents, *event)
		return
	}
	w.request.Sink.Deliver(*event)
	w.deliverHeldEvents()
}

// deliverHeldEvents replaces a heartbeat with a new check if it has expired, or if its overlap has had
// a message since. That message may have begun the next event's read, which must follow this event.
func (w *Watch) deliverHeldEvents() {
	for _, event := range w.heldEvents {
		watched := &w.overlaps[event.Overlap.Index]
		if watched.isHeld = false; w.node.clock.Now <= event.Expiry && event.MessageCount == w.tile.edges.Edges[event.Overlap.Index].MessageCount {
			w.request.Sink.Deliver(event)
		} else {
			watched.subscription.Check(true)
		}
	}
	clear(w.heldEvents)
	w.heldEvents = w.heldEvents[:0]
}

// ResumeWatch reports that the watch's sink is no longer full.
func (n *Node) ResumeWatch(watch *Watch) {
	for _, subscription := range watch.subscriptions {
		subscription.Check(false)
	}
}

// RepeatWatchStatus reports that an agreed event of the overlap was sent as unsettled. The overlap's next
// check then produces an event even if nothing has changed. With isUrgent, that check starts now.
func (n *Node) RepeatWatchStatus(watch *Watch, overlap *topology.LocalOverlap, isUrgent bool) {
	if watch.subscriptions == nil {
		return
	}
	watched := &watch.overlaps[overlap.Index]
	watched.subscription.RequestReport()
	watched.version = 0
	if isUrgent {
		watched.subscription.Check(false)
	}
}

// StopWatch ends a watch.
func (n *Node) StopWatch(watch *Watch) {
	if !watch.checkTimer.IsArmed() {
		return
	}
	for _, subscription := range watch.subscriptions {
		subscription.Cancel()
	}
	watches := watch.tile.watches
	last := watches[len(watches)-1]
	watches[watch.index], last.index = last, watch.index
	watches[len(watches)-1], watch.tile.watches, watch.subscriptions = nil, watches[:len(watches)-1], nil
	watch.checkTimer.Stop()
	watch.holdTimer.Stop()
	n.counters.WatchCount--
}

// watchSubscriber turns the outcomes of a watch's subscriptions into events.
type watchSubscriber Watch

func (w *watchSubscriber) IsFull() bool { return w.listingCount > 0 || w.request.Sink.IsFull() }

func (w *watchSubscriber) Notify(edge *agreement.Edge, outcome *agreement.Outcome, previous *section.View) {
	// The same cells have other values under other restriction maps.
	event := WatchEvent{Digest: outcome.View.Digest.Low ^ edge.Overlap.Definition, Expiry: outcome.BeganAt + w.request.Timeout}
	event.OverlapState = describeOutcome(edge, outcome)
	resumeDigest := w.overlaps[edge.Overlap.Index].resumeDigest
	if w.overlaps[edge.Overlap.Index].resumeDigest = 0; previous != nil {
		event.Cells = appendChanges(nil, &outcome.View, previous)
	} else if event.Digest != resumeDigest {
		(*Watch)(w).deliverSnapshot(event, *outcome)
		return
	}
	(*Watch)(w).deliverEvent(&event)
}

func (w *Watch) deliverSnapshot(event WatchEvent, outcome agreement.Outcome) {
	isLate := false
	w.listingCount++
	w.tile.listCells(event.Overlap, outcome.View, func(cells []Cell, replacement *section.View) {
		if w.listingCount--; isLate && w.subscriptions == nil {
			return
		}
		if event.Cells, event.IsSnapshot = cells, true; replacement != nil {
			event.withdrawAgreement()
			event.Digest, outcome = replacement.Digest.Low^event.Overlap.Definition, agreement.Outcome{View: *replacement}
		}
		if w.deliverEvent(&event); isLate {
			w.overlaps[event.Overlap.Index].subscription.RecordReport(&outcome)
			w.node.ResumeWatch(w)
		}
	})
	isLate = true
}
