package tile

import (
	"math"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// heartbeatDelayDivisor sets how long after a check its heartbeats may wait for each other, as a fraction of
// the timeout or the check interval.
const heartbeatDelayDivisor = 4

// maxPhaseOverlaps bounds the overlaps of the watches that share a phase, and so the time for which their check holds the event loop.
const maxPhaseOverlaps = 512

const (
	// Each phase has its own renewals and its own segment to each client. On a busy machine those packets cost more than a longer
	// check, so mergedPhaseCount phases check together.
	mergedPhaseCount = 4
	// phaseMergeDuration outlasts the changes of the busy share, since each change of the phase adds a check.
	phaseMergeDuration = 10 * time.Second
)

// Watch is a running watch. The watches of a node that have the same phase and interval check together, so they share their
// renewals, and their heartbeats share one response to each client (journal/decisions/watch-cost.md).
type Watch struct {
	host *Host
	tile *ownedTile
	// awaitsOrder is set once an agreed outcome has been sent as unsettled for the writes from before the finalization.
	awaitsOrder bool
	// index is the position in tile.watches.
	index         int
	request       *WatchRequest
	subscriptions []subscription
	// One check in checksPerHeartbeat reports even without a change.
	checkInterval                  time.Duration
	checksPerHeartbeat, checkCount int
	// phase is an index in Host.phaseOverlapCounts.
	phase int
	// mergedUntil is the time until which the watch checks with the first of its mergedPhaseCount phases.
	mergedUntil time.Duration
	checkTimer  timer.Timer

	// overlaps is indexed by LocalOverlap.Index.
	overlaps []watchedOverlap
	// isListing is set while the cells of a snapshot are listed. No other snapshot begins meanwhile.
	isListing bool
	// snapshotTimer is armed when an overlap begins to wait for its snapshot.
	snapshotTimer timer.Timer
	// refundableCharge is what snapshotPacer has charged for the changes that the sink has not sent.
	refundableCharge time.Duration
}

// subscription is an *agreement.Subscription or a *privateSubscription.
type subscription interface {
	Check(isReportDue bool)
	Renew(isReportDue bool, maxDelay time.Duration)
	RequestReport()
	RecordReport(*agreement.Outcome)
	RecordWithdrawal()
	Cancel()
}

// watchedOverlap is a watch's state of one overlap.
type watchedOverlap struct {
	overlap      *topology.LocalOverlap
	subscription subscription
	// strips lists those whose cells are delivered. definition is part of each digest, since the same cells have other
	// values under other restriction maps.
	strips     []*section.Strip
	definition uint64
	covered    coveredStrips
	// resumeDigest is from WatchRequest.ResumeDigests.
	resumeDigest uint64
	admission    snapshotAdmission
	// needsSnapshot is set until a snapshot that is due, or a change that is paced like one, has been delivered.
	needsSnapshot bool
	// agreedDigest is that of the last event if it was agreed, and otherwise 0.
	agreedDigest uint64
	// lastDigest is that of the last event, if hasEvent is set.
	lastDigest uint64
	hasEvent   bool
	// isWithdrawn is set if an unsettled event has overtaken the snapshot that is being listed.
	isWithdrawn bool
	// isOverdue is set if the last outcome was agreed, and its event unsettled for an overdue value.
	isOverdue bool
	// deliveredAt is the time of the last event that reported an outcome.
	deliveredAt time.Duration
	access      sinkAccess
}

// StartWatch starts a watch, or returns an *Error.
func (h *Host) StartWatch(request *WatchRequest) (*Watch, error) {
	t := h.getTile(request.Tile)
	if t == nil {
		return nil, h.Node.NewNotOwnerError(request.Tile)
	}
	t.markRead()
	heartbeatInterval := max(request.HeartbeatInterval, time.Millisecond)
	w := &Watch{host: h, tile: t, request: request, checksPerHeartbeat: int((heartbeatInterval-1)/agreement.MaxCheckInterval) + 1}
	w.checkInterval = heartbeatInterval / time.Duration(w.checksPerHeartbeat)
	overlapCount := len(request.Tile.Overlaps)
	for _, overlap := range request.Overlaps {
		overlapCount = max(overlapCount, overlap.Index+1)
	}
	w.overlaps, w.index, t.watches = make([]watchedOverlap, overlapCount), len(t.watches), append(t.watches, w)
	for index, digest := range request.ResumeDigests {
		w.overlaps[request.Overlaps[index].Index].resumeDigest = digest
	}
	for index := range request.Overlaps {
		w.subscriptions = append(w.subscriptions, w.subscribe(index, heartbeatInterval))
	}
	h.Clock.Init(&w.checkTimer, w.check)
	h.Clock.Init(&w.snapshotTimer, w.reportLateSnapshots)
	w.phase = h.joinPhase(len(request.Overlaps))
	w.setCheckTimer()
	w.checkCount = int(w.getPhaseTime() / w.checkInterval)
	h.counters.WatchCount++
	return w, nil
}

// subscribe starts the subscription of request.Overlaps[index].
func (w *Watch) subscribe(index int, heartbeatInterval time.Duration) subscription {
	overlap, tile := w.request.Overlaps[index], w.tile.section
	watched := &w.overlaps[overlap.Index]
	watched.overlap, watched.strips, watched.definition = overlap, tile.ListStrips(overlap), overlap.Definition
	if overlap.IsPrivate() {
		w.subscribePrivately(watched)
		return watched.subscription
	}
	var selected []*section.Strip
	if len(w.request.Selections) > 0 {
		selection := w.request.Selections[index]
		selected = make([]*section.Strip, len(selection.Delivered))
		for position, strip := range selection.Delivered {
			selected[position] = tile.Strips[strip.Index]
		}
		watched.strips, watched.covered = selected, w.listCoveredStrips(selection)
		if selection.IsSource {
			// The watch can then resume at any other source.
			watched.definition = selection.Delivered[0].GetValueDefinition() + uint64(selection.CoordinateTile)
		}
	}
	shared := w.tile.endpoints.Endpoints[overlap.Index].Subscribe((*watchSubscriber)(w), selected, w.request.Timeout, heartbeatInterval)
	if watched.subscription = shared; len(watched.covered) > 0 {
		shared.Observer = watched.covered
	}
	return shared
}

// joinPhase returns the first phase that has room for overlapCount more overlaps.
func (h *Host) joinPhase(overlapCount int) int {
	phase := slices.IndexFunc(h.phaseOverlapCounts, func(count int) bool { return count == 0 || count+overlapCount <= maxPhaseOverlaps })
	if phase < 0 {
		phase, h.phaseOverlapCounts = len(h.phaseOverlapCounts), append(h.phaseOverlapCounts, 0)
	}
	h.phaseOverlapCounts[phase] += overlapCount
	return phase
}

// getPhaseTime shifts the node time by multiples of the golden ratio, which spreads any number of phases evenly.
func (w *Watch) getPhaseTime() time.Duration {
	phase := w.phase
	if w.host.Clock.Now < w.mergedUntil {
		phase -= phase % mergedPhaseCount
	}
	return w.host.Clock.Now + w.host.CheckOffset + time.Duration(float64(phase)*math.Phi*float64(w.checkInterval))
}

// setCheckTimer never waits longer than checkInterval, also when the phase changes.
func (w *Watch) setCheckTimer() {
	if w.host.Logs.IsBusy {
		w.mergedUntil = w.host.Clock.Now + phaseMergeDuration
	}
	w.checkTimer.SetAfter(w.checkInterval - w.getPhaseTime()%w.checkInterval)
}

func (w *Watch) check() {
	w.checkCount++
	w.grantSinkAccess()
	w.reportBlockedOverlaps()
	w.reportOverdueValues()
	if w.awaitsOrder && w.tile.sequences.IsEnforced() {
		w.awaitsOrder = false
		for _, subscription := range w.subscriptions {
			subscription.RequestReport()
		}
	}
	isHeartbeat, maxDelay := w.checkCount%w.checksPerHeartbeat == 0, min(w.request.Timeout, w.checkInterval)/heartbeatDelayDivisor
	if isHeartbeat {
		w.reportPacedOverlaps()
	}
	for _, subscription := range w.subscriptions {
		subscription.Renew(isHeartbeat, maxDelay)
	}
	w.setCheckTimer()
}

// ResumeWatch reports that the watch's sink is no longer full.
func (h *Host) ResumeWatch(watch *Watch) {
	watch.grantSinkAccess()
	for _, subscription := range watch.subscriptions {
		subscription.Check(false)
	}
}

// RepeatWatchStatus reports that an agreed event of the overlap was sent as unsettled. The overlap's next
// check then produces an event even if nothing has changed. With isUrgent, that check starts now.
func (h *Host) RepeatWatchStatus(watch *Watch, overlap *topology.LocalOverlap, isUrgent bool) {
	if watch.subscriptions == nil {
		return
	}
	watched := &watch.overlaps[overlap.Index]
	watched.subscription.RequestReport()
	if isUrgent {
		watched.subscription.Check(false)
	}
}

// StopWatch ends a watch.
func (h *Host) StopWatch(watch *Watch) {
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
	watch.snapshotTimer.Stop()
	h.phaseOverlapCounts[watch.phase] -= len(watch.request.Overlaps)
	h.counters.WatchCount--
}

// watchSubscriber turns the outcomes of a watch's subscriptions into events.
type watchSubscriber Watch

func (w *watchSubscriber) IsFull(endpoint *agreement.Endpoint) bool {
	return (*Watch)(w).isFull(&w.overlaps[endpoint.Overlap.Index])
}

func (w *watchSubscriber) Notify(endpoint *agreement.Endpoint, outcome *agreement.Outcome, previous *section.View) bool {
	return (*Watch)(w).handleOutcome(&w.overlaps[endpoint.Overlap.Index], outcome, previous)
}

func (w *Watch) isFull(watched *watchedOverlap) bool {
	return w.isListing && watched.needsSnapshot || watched.admission == admissionAwaited ||
		!watched.hasEvent && w.lacksMemoryFor(watched.strips) || w.checkBlocked(watched, accessSmallEvent)
}

func (w *Watch) describeOutcome(watched *watchedOverlap, outcome *agreement.Outcome) OverlapState {
	switch overlap := watched.overlap; {
	case !overlap.IsPrivate():
		return describeOutcome(w.tile.endpoints.Endpoints[overlap.Index], outcome)
	case outcome.Version == 0:
		return OverlapState{Overlap: overlap, Status: StatusUnsettled, Reason: outcome.Reason}
	default:
		return OverlapState{Overlap: overlap, Status: StatusAgreed}
	}
}

// handleOutcome is agreement.Subscriber.Notify.
func (w *Watch) handleOutcome(watched *watchedOverlap, outcome *agreement.Outcome, previous *section.View) bool {
	event := WatchEvent{Digest: outcome.View.Digest.Low ^ watched.definition, Expiry: outcome.BeganAt + w.request.Timeout}
	event.OverlapState = w.describeOutcome(watched, outcome)
	watched.isOverdue = outcome.Version != 0 && w.tile.hasOverdueValue(outcome.BeganAt, watched.overlap.Strips...)
	isUnordered := outcome.Version != 0 && w.tile.sequences.HasUnorderedWrites(watched.overlap, outcome.BeganAt)
	if w.awaitsOrder = w.awaitsOrder || isUnordered; watched.isOverdue || isUnordered {
		event.OverlapState = w.describeOutcome(watched, &agreement.Outcome{Reason: agreement.ReasonBacklog})
	}
	if shared, isShared := watched.subscription.(*agreement.Subscription); isShared && watched.agreedDigest != 0 {
		event.PreviousAgreedAt = shared.ConfirmedAt()
	}
	overlap, hasChanges := watched.overlap, previous != nil
	if hasChanges {
		event.Cells = w.host.listChanges(overlap, &outcome.View, previous)
	} else if w.request.ResumesWithChanges || watched.resumeDigest == event.Digest {
		search := changeSearch{overlap, watched.resumeDigest, event.Digest}
		if search == w.host.snapshotPacer.failedSearch {
			watched.resumeDigest, watched.admission = 0, admissionNone
		}
		if watched.resumeDigest != 0 && watched.resumeDigest != event.Digest && !w.admitSearch(overlap, &outcome.View) {
			return false
		}
		if event.Cells, hasChanges = w.tile.listChangesSince(watched.resumeDigest, watched.definition, &outcome.View); !hasChanges && watched.resumeDigest != 0 {
			// The snapshot needs an admission for its own size.
			watched.resumeDigest, watched.admission, w.host.snapshotPacer.failedSearch = 0, admissionNone, search
		}
	}
	isLargeChange := previous != nil && w.host.isLargeChange(len(event.Cells))
	if watched.needsSnapshot = !hasChanges || isLargeChange; watched.needsSnapshot && watched.agreedDigest != 0 {
		w.snapshotTimer.SetNoLaterThan(w.host.Clock.Now + maxSnapshotSilence)
	}
	switch {
	case (!hasChanges || len(event.Cells) > maxSmallEventCells) && w.checkBlocked(watched, accessAnyEvent):
		return false
	case isLargeChange && !w.host.admitCells(waitingSnapshot{snapshotQueueKey{overlap, true}, w, watched, len(event.Cells)}):
		return false
	case hasChanges:
		if !isLargeChange {
			w.host.spendChangeBudget(len(event.Cells))
		}
		watched.needsSnapshot = false
		w.deliverEvent(event, &outcome.View)
	case !w.isListing && w.host.admitSnapshot(waitingSnapshot{snapshotQueueKey{overlap, false}, w, watched, outcome.View.CountCells()}):
		w.deliverSnapshot(event, *outcome)
	default:
		return false
	}
	watched.resumeDigest, watched.admission = 0, admissionNone
	return true
}

// deliverEvent sends an event after which the watcher has view.
func (w *Watch) deliverEvent(event WatchEvent, view *section.View) {
	watched := &w.overlaps[event.Overlap.Index]
	for index := range watched.covered {
		event.Coverage = append(event.Coverage, watched.covered[index].createReport(event.Version, view))
	}
	watched.deliveredAt, watched.access = w.host.Clock.Now, accessNormal
	watched.lastDigest, watched.hasEvent = event.Digest, true
	if watched.agreedDigest = 0; event.Status == StatusAgreed {
		watched.agreedDigest = event.Digest
	}
	w.request.Sink.Deliver(event)
}

// maxSnapshotSilence is how long an overlap stays agreed for a watcher while its snapshot is queued or listed.
const maxSnapshotSilence = 100 * time.Millisecond

// reportLateSnapshots tells the watcher that the cells which a pending snapshot will replace are no longer agreed.
func (w *Watch) reportLateSnapshots() {
	for _, overlap := range w.request.Overlaps {
		if watched := &w.overlaps[overlap.Index]; watched.needsSnapshot && watched.agreedDigest != 0 {
			w.withdrawAgreement(overlap)
		}
	}
}

// reportPacedOverlaps sends the heartbeats of the overlaps that wait in snapshotPacer, as unsettled events.
func (w *Watch) reportPacedOverlaps() {
	for _, overlap := range w.request.Overlaps {
		if watched := &w.overlaps[overlap.Index]; watched.admission == admissionAwaited && watched.hasEvent && watched.agreedDigest == 0 && !w.request.Sink.IsFull() {
			w.withdrawAgreement(overlap)
		}
	}
}

// reportOverdueValues reports what no subscription notices: that a value has become overdue, or that none is any longer.
func (w *Watch) reportOverdueValues() {
	if !w.tile.expiry.HasUnprovedValues() {
		return
	}
	for _, overlap := range w.request.Overlaps {
		watched, isOverdue := &w.overlaps[overlap.Index], w.tile.hasOverdueValue(timer.Never, overlap.Strips...)
		if isOverdue && watched.agreedDigest != 0 {
			w.withdrawAgreement(overlap)
		} else if !isOverdue && watched.isOverdue {
			watched.subscription.RequestReport()
		}
	}
}

// withdrawAgreement follows the last event with an unsettled one without cells, even if the sink is full.
func (w *Watch) withdrawAgreement(overlap *topology.LocalOverlap) {
	watched := &w.overlaps[overlap.Index]
	event := WatchEvent{Digest: watched.lastDigest}
	event.OverlapState = w.describeOutcome(watched, &agreement.Outcome{Reason: agreement.ReasonBacklog})
	watched.agreedDigest, watched.isWithdrawn = 0, true
	w.request.Sink.Deliver(event)
	watched.subscription.RecordWithdrawal()
}

func (w *Watch) deliverSnapshot(event WatchEvent, outcome agreement.Outcome) {
	watched, isLate := &w.overlaps[event.Overlap.Index], false
	w.isListing, watched.isWithdrawn = true, false
	w.tile.listCells(event.Overlap, outcome.View, func(cells []Cell, replacement *section.View) {
		if w.isListing, watched.needsSnapshot = false, false; isLate && w.subscriptions == nil {
			return
		}
		if event.Cells, event.IsSnapshot = cells, true; replacement != nil {
			event.withdrawAgreement()
			event.Digest, outcome = replacement.Digest.Low^watched.definition, agreement.Outcome{View: *replacement}
		} else if watched.isWithdrawn {
			// An agreed event must come from a read that began after the previous event.
			event.withdrawAgreement()
			outcome = agreement.Outcome{View: outcome.View}
		}
		w.deliverEvent(event, &outcome.View)
		if isLate {
			watched.subscription.RecordReport(&outcome)
			w.host.ResumeWatch(w)
		}
	})
	isLate = true
}
