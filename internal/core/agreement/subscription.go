package agreement

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

const (
	// MaxCheckInterval is the longest time between two rounds or renewals of a watched overlap.
	MaxCheckInterval = 250 * time.Millisecond
	// minRoundTimeout is the least to which a short heartbeat interval reduces a watch's timeout.
	minRoundTimeout = 100 * time.Millisecond
)

// Subscriber receives the outcomes of a Subscription.
type Subscriber interface {
	// IsFull makes the subscription wait, which coalesces the changes meanwhile.
	IsFull(e *Endpoint) bool
	// PrefetchOverlap loads what the other methods read for e.
	PrefetchOverlap(e *Endpoint)
	// Notify delivers an outcome. previous is the view of the one before, or nil. A subscriber that declines
	// the outcome must then be full.
	Notify(e *Endpoint, outcome *Outcome, previous *section.View) (isAccepted bool)
}

// RoundObserver follows the views of an endpoint's rounds, with all of their strips.
type RoundObserver interface {
	// ObserveSentView runs when the endpoint sends the tile's present cells as view.
	ObserveSentView(view section.View)
	// ObserveAgreedView precedes any outcome with version. view is the present cells, or a sent view joined with the
	// neighbour's. It equals the neighbour's view, whose message had groups.
	ObserveAgreedView(version uint64, view section.View, groups order.Groups)
}

// subscriptionState tells what a subscription waits for.
type subscriptionState uint8

const (
	subscriptionIdle subscriptionState = iota
	subscriptionAwaitsRenewal
	subscriptionAwaitsRound
)

// Subscription reads one overlap over and over, and reports each change of its cells or status.
//
// Its next read begins as soon as the previous one is reported, and every message of the endpoint serves
// it. On a busy overlap the acknowledgement of one push has therefore already begun the round that
// the next push completes, and the watch adds no message and no round trip. On a quiet overlap a push
// serves it too; see peer_clock.go.
type Subscription struct {
	// index is the position in endpoint.subscriptions.
	index      int
	endpoint   *Endpoint
	subscriber Subscriber
	// Observer may be nil.
	Observer RoundObserver

	timeout, heartbeatInterval time.Duration
	// selection is nil unless the views hold only these strips. A version that changes no cell of theirs then waits for a heartbeat.
	selection []*section.Strip

	// reportedAt is the time of the last report, or of the start, and minID the first message sent after it.
	reportedAt time.Duration
	minID      uint64
	// last is the view of the last report, and lastVersion is 0 unless that was agreed.
	last        section.View
	lastVersion uint64
	hasReported bool
	// confirmedAt is when the latest read began that agreed lastVersion again without a report, or 0. It needs a nil selection.
	confirmedAt time.Duration
	// isReportDue asks for a report even if nothing has changed.
	isReportDue bool
	state       subscriptionState
	// deadline ends the wait for a round, which began at waitingSince.
	deadline     timer.Timer
	waitingSince time.Duration
}

// Subscribe starts a subscription whose reads have the given timeout. selection is nil, or some of the overlap's strips.
func (e *Endpoint) Subscribe(subscriber Subscriber, selection []*section.Strip, timeout, heartbeatInterval time.Duration) *Subscription {
	s := &Subscription{
		endpoint: e, subscriber: subscriber, selection: selection, timeout: timeout, heartbeatInterval: heartbeatInterval,
		reportedAt: e.engine.Clock.Now, minID: e.nextID, index: len(e.subscriptions),
	}
	e.engine.Clock.Init(&s.deadline, s.handleDeadline)
	e.subscriptions = append(e.subscriptions, s)
	s.Check(true)
	return s
}

// Cancel ends the subscription in constant time. It must be called only once.
func (s *Subscription) Cancel() {
	s.stopWaiting()
	subscriptions := s.endpoint.subscriptions
	last := subscriptions[len(subscriptions)-1]
	subscriptions[s.index], last.index = last, s.index
	subscriptions[len(subscriptions)-1], s.endpoint.subscriptions = nil, subscriptions[:len(subscriptions)-1]
}

// ConfirmedAt returns when the latest read began that agreed the last reported version without a report, or 0.
func (s *Subscription) ConfirmedAt() time.Duration { return s.confirmedAt }

// RequestReport makes the next outcome be reported, even if it equals the last.
func (s *Subscription) RequestReport() { s.isReportDue = true }

// Check asks for a round. Its outcome is reported if it differs from the last, or if isReportDue is set.
func (s *Subscription) Check(isReportDue bool) {
	s.isReportDue = s.isReportDue || isReportDue
	if s.state == subscriptionAwaitsRound || s.subscriber.IsFull(s.endpoint) {
		return
	}
	if s.waitingSince = s.endpoint.engine.Clock.Now; s.state == subscriptionAwaitsRenewal {
		// The round replaces the renewal, and inherits its timeout.
		s.waitingSince = max(s.endpoint.renewalBeganAt, s.reportedAt)
	}
	deadline := s.getDeadline()
	s.deadline.Set(deadline)
	s.endpoint.recordTimeout(deadline - s.waitingSince)
	s.state = subscriptionAwaitsRound
	s.endpoint.waitingCount++
	s.endpoint.hasUnsentDemand = true
	s.endpoint.markDirty()
}

// ComputeHeartbeatTimeout returns the longest time that a read of a watch should take.
func ComputeHeartbeatTimeout(heartbeatInterval time.Duration) time.Duration {
	return max(heartbeatInterval*4/5, minRoundTimeout)
}

// getDeadline gives a round that had to wait for the previous exchange its own whole timeout. Reporting
// a timeout sooner would void that round, and with a round trip above half the timeout the next one too.
//
// A long timeout does not delay a heartbeat, unless the neighbour's round trip requires that. Even then an agreed
// report is followed by another before the watcher has missed two heartbeats.
func (s *Subscription) getDeadline() time.Duration {
	e, beganAt := s.endpoint, s.waitingSince
	heartbeatTimeout := ComputeHeartbeatTimeout(s.heartbeatInterval)
	if !s.hasReported {
		heartbeatTimeout += s.heartbeatInterval // The first round does not wait for a check.
	}
	timeout := min(s.timeout, max(heartbeatTimeout, 2*e.getRoundTrip()))
	if sent := &e.sentMessages[e.awaitedID%sentMessageCount]; e.awaitedID != 0 && e.missCount == 0 {
		beganAt = min(max(beganAt, sent.sentAt), beganAt+timeout)
	}
	if s.lastVersion == 0 {
		return beganAt + timeout
	}
	return min(beganAt+timeout, max(s.reportedAt+2*s.heartbeatInterval-s.heartbeatInterval/16, s.waitingSince+heartbeatTimeout))
}

// getRoundTrip returns the expected round trip to the neighbour's owner.
func (e *Endpoint) getRoundTrip() time.Duration {
	if e.neighbour.peer.IsSelf() {
		return 0
	}
	return e.neighbour.peer.RoundTrip.GetExpected()
}

func (e *Endpoint) observeSentView(view *section.View) {
	for _, s := range e.subscriptions {
		if s.Observer != nil {
			s.Observer.ObserveSentView(*view)
		}
	}
}

func (e *Endpoint) observeAgreedView(version uint64, view *section.View, groups order.Groups) {
	for _, s := range e.subscriptions {
		if s.Observer != nil {
			s.Observer.ObserveAgreedView(version, *view, groups)
		}
	}
}

func (s *Subscription) checkForChange() {
	if s.state != subscriptionAwaitsRound && s.takeView().Digest != s.last.Digest {
		s.Check(false)
	}
}

func (s *Subscription) takeView() section.View {
	if s.selection != nil {
		return s.endpoint.engine.Store.TakeView(s.selection)
	}
	return s.endpoint.TakeView()
}

func (s *Subscription) stopWaiting() {
	if s.state == subscriptionAwaitsRound {
		s.state = subscriptionIdle
		s.deadline.Stop()
		s.endpoint.waitingCount--
	}
}

func (s *Subscription) handleDeadline() {
	if deadline := s.getDeadline(); deadline > s.endpoint.engine.Clock.Now {
		s.deadline.Set(deadline)
		return
	}
	s.stopWaiting()
	// Sending renews the lease, but nothing is sent to an unreachable neighbour. findReason needs the result.
	if tile := s.endpoint.tile; !tile.isLeased() {
		tile.renewLease()
	}
	s.report(s.endpoint.describeUnsettled(s.waitingSince))
	if s.endpoint.rematchedAt > s.waitingSince {
		// The round has spent its timeout on an outage that is over.
		s.Check(false)
	}
}

// offer considers an agreed version whose round began with message sentID.
func (s *Subscription) offer(outcome *Outcome, sentID uint64) {
	// A round that the subscription did not wait for must leave time to send its event.
	age, maxAge := s.endpoint.engine.Clock.Now-outcome.BeganAt, s.timeout/2
	if s.deadline.IsArmed() && outcome.BeganAt >= s.waitingSince {
		maxAge = s.timeout
	}
	if (sentID >= s.minID || outcome.BeganAt > s.reportedAt) && age <= maxAge {
		hasSkippedHeartbeat := s.state == subscriptionAwaitsRound && s.endpoint.engine.Clock.Now-s.waitingSince > s.heartbeatInterval
		s.stopWaiting()
		if s.report(outcome); hasSkippedHeartbeat {
			s.Check(true)
		}
	} else if s.lastVersion == 0 && age <= s.timeout {
		// After a slower round, the next would only keep the queue full that delayed it.
		s.Check(false)
	}
}

func (s *Subscription) report(outcome *Outcome) {
	isChanged := outcome.Version != s.lastVersion
	if s.selection != nil {
		selected := *outcome
		selected.View = outcome.View.Select(s.selection)
		outcome, isChanged = &selected, (outcome.Version == 0) != (s.lastVersion == 0)
	}
	isChanged = isChanged || outcome.View.Digest != s.last.Digest
	if !isChanged && !s.isReportDue && outcome.Version != 0 && s.selection == nil {
		s.confirmedAt = outcome.BeganAt
	}
	if !isChanged && !s.isReportDue || s.subscriber.IsFull(s.endpoint) {
		return
	}
	previous := &s.last
	if !s.hasReported || !outcome.View.HasChangesSince(previous) {
		previous = nil
	}
	if s.subscriber.Notify(s.endpoint, outcome, previous) {
		needsRetry := outcome.Version == 0 && s.hasReported && outcome.View.Digest != s.last.Digest
		s.isReportDue = false
		s.RecordReport(outcome)
		if needsRetry {
			// The new cells would otherwise stay unsettled until the next heartbeat. A second timeout reports no change, and so ends this.
			s.Check(false)
		}
	}
}

// RecordReport notes that the subscriber has outcome as of now. A subscriber that delivers an outcome late calls it again then.
func (s *Subscription) RecordReport(outcome *Outcome) {
	s.minID, s.last, s.lastVersion, s.hasReported = s.endpoint.nextID, outcome.View, outcome.Version, true
	s.reportedAt, s.confirmedAt = s.endpoint.engine.Clock.Now, 0
	s.stopRenewing()
}

// RecordWithdrawal notes that the subscriber has reported the last view again, as unsettled. The next outcome is then due.
func (s *Subscription) RecordWithdrawal() {
	s.RecordReport(&Outcome{View: s.last})
	s.isReportDue = true
}

func (s *Subscription) stopRenewing() {
	if s.state == subscriptionAwaitsRenewal {
		s.state = subscriptionIdle
	}
}
