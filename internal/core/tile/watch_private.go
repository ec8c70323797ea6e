package tile

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// privateVersion makes an outcome of a private strip agreed. Its events have no version.
const privateVersion = 1

// privateStrip holds the subscriptions of one private strip.
type privateStrip struct {
	// overlap is that of the first, so that all share their lists of cells and their queue in the snapshotPacer.
	overlap       *topology.LocalOverlap
	subscriptions []*privateSubscription
}

// privateSubscription is an agreement.Subscription without a neighbour. The strip is agreed while the node provably owns its tile.
type privateSubscription struct {
	watch   *Watch
	watched *watchedOverlap
	strips  []*section.Strip
	// last is the view of the last report.
	last                               section.View
	hasReported, isAgreed, isReportDue bool
	// timer is armed during a read, which began at beganAt. It fires when the read can end.
	timer   timer.Timer
	beganAt time.Duration
	// isConfirming is set while a confirmation runs, and isConfirmed once one has succeeded that began during the read.
	isConfirming, isConfirmed, isCancelled bool
}

// subscribePrivately sets the overlap and the subscription of watched.
func (w *Watch) subscribePrivately(watched *watchedOverlap) {
	t, strips := w.tile, w.tile.section.ListStrips(watched.overlap)
	shared := t.privateStrips[strips[0]]
	if shared == nil {
		shared = &privateStrip{overlap: watched.overlap}
		t.privateStrips[strips[0]], strips[0].OnChange = shared, shared.handleChange
	}
	s := &privateSubscription{watch: w, watched: watched, strips: strips}
	w.host.Clock.Init(&s.timer, s.continueRead)
	watched.overlap, watched.subscription, shared.subscriptions = shared.overlap, s, append(shared.subscriptions, s)
	s.Check(true)
}

func (p *privateStrip) handleChange() {
	for _, s := range p.subscriptions {
		s.Check(false)
	}
}

func (s *privateSubscription) Cancel() {
	t := s.watch.tile
	s.isCancelled = true
	s.timer.Stop()
	shared := t.privateStrips[s.strips[0]]
	shared.subscriptions = slices.DeleteFunc(shared.subscriptions, func(other *privateSubscription) bool { return other == s })
	if len(shared.subscriptions) == 0 {
		delete(t.privateStrips, s.strips[0])
		s.strips[0].OnChange = nil
	}
}

func (s *privateSubscription) RequestReport() { s.isReportDue = true }

func (s *privateSubscription) Renew(isReportDue bool, _ time.Duration) { s.Check(isReportDue) }

// Check begins a read. That ends in a timer, and so never between two cells of one request.
func (s *privateSubscription) Check(isReportDue bool) {
	s.isReportDue = s.isReportDue || isReportDue
	if !s.timer.IsArmed() && !s.watch.isFull(s.watched) {
		s.beganAt, s.isConfirmed = s.watch.host.Clock.Now, false
		s.timer.SetAfter(0)
	}
}

func (s *privateSubscription) continueRead() {
	w := s.watch
	outcome := agreement.Outcome{View: w.host.Store.TakeView(s.strips), BeganAt: s.beganAt}
	deadline := s.beganAt + min(w.request.Timeout, agreement.ComputeHeartbeatTimeout(w.request.HeartbeatInterval))
	switch {
	case s.isConfirmed || w.tile.IsLeasedAt(s.beganAt):
		outcome.Version = privateVersion
	case w.host.Clock.Now < deadline:
		s.timer.Set(deadline)
		s.confirmOwner()
		return
	default:
		outcome.Reason = agreement.ReasonOwnerUnconfirmed
	}
	isChanged := (outcome.Version != 0) != s.isAgreed || outcome.View.Digest != s.last.Digest
	if !isChanged && !s.isReportDue || w.isFull(s.watched) {
		return
	}
	previous := &s.last
	if !s.hasReported || !outcome.View.HasChangesSince(previous) {
		previous = nil
	}
	if w.handleOutcome(s.watched, &outcome, previous) {
		s.isReportDue = false
		s.RecordReport(&outcome)
	}
}

func (s *privateSubscription) confirmOwner() {
	if s.isConfirming {
		return
	}
	requestedAt := s.watch.host.Clock.Now
	s.isConfirming = true
	s.watch.tile.Confirm(func(isConfirmed bool) {
		s.isConfirming = false
		if isConfirmed && !s.isCancelled && s.timer.IsArmed() {
			s.isConfirmed = requestedAt >= s.beganAt
			s.timer.SetAfter(0)
		}
	})
}

// RecordReport also restarts a read that is running, since an agreed event needs one that began after the previous event.
func (s *privateSubscription) RecordReport(outcome *agreement.Outcome) {
	s.last, s.isAgreed, s.hasReported = outcome.View, outcome.Version != 0, true
	s.beganAt, s.isConfirmed = s.watch.host.Clock.Now, false
}

func (s *privateSubscription) RecordWithdrawal() {
	s.RecordReport(&agreement.Outcome{View: s.last})
	s.isReportDue = true
}
