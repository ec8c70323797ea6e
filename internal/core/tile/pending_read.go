package tile

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

// pendingRead waits for the rounds of a read, and for the confirmation that the node still owns the tile.
// The two run side by side: the tile's state only grows, so it suffices that each follows the read's start.
type pendingRead struct {
	tile        *ownedTile
	consistency Consistency
	// omitsCells is set for a survey, which reports only whether the two sides are equal.
	omitsCells bool
	// pendingCount counts the rounds, the confirmation and the caller, who ends with completeOne.
	pendingCount           int
	isDecided, isConfirmed bool
	timer                  timer.Timer
	done                   func()
	// extension lasts until isDecided.
	extension agreement.Extension
	// delayTimer is armed while the rounds, which delayedRounds begins, wait for the commit of deferred broadcasts.
	delayTimer    timer.Timer
	delayedRounds []func()
}

func (c Consistency) accepts(position uint64) bool {
	return (c.AllowsStale || c.MinPosition != 0) && c.MinPosition <= position
}

// begin waits beyond timeout for the confirmation, unless the read may do without it.
func (r *pendingRead) begin(t *ownedTile, consistency Consistency, timeout time.Duration, done func()) {
	r.tile, r.consistency, r.pendingCount, r.done = t, consistency, 2, done
	t.requestCount++
	t.Confirm(r.decide)
	if t.markRead(); t.deferred.pendingCount > 0 {
		r.pendingCount++
		t.host.Clock.Init(&r.delayTimer, r.beginDelayedRounds)
		r.delayTimer.SetAfter(timeout / 2)
		t.AfterCommit(finishFunc(func(error) {
			if r.delayTimer.IsArmed() {
				r.beginDelayedRounds()
			}
		}))
	}
	if consistency.accepts(t.CommitEnd()) {
		t.host.Clock.Init(&r.timer, func() { r.decide(false) })
		r.timer.SetAfter(timeout)
	}
}

func (r *pendingRead) beginDelayedRounds() {
	r.delayTimer.Stop()
	for index := 0; r.tile.isActive && index < len(r.delayedRounds); index++ {
		r.delayedRounds[index]()
	}
	r.completeOne()
}

func (r *pendingRead) decide(isConfirmed bool) {
	if !r.isDecided {
		r.isDecided, r.isConfirmed = true, isConfirmed
		r.timer.Stop()
		r.tile.host.Engine.EndExtension(&r.extension)
		r.completeOne()
	}
}

func (r *pendingRead) readEndpoint(endpoint *agreement.Endpoint, timeout time.Duration, result *agreement.Outcome) {
	if clock := r.tile.host.Clock; r.delayTimer.IsArmed() {
		deadline := clock.Now + timeout
		r.delayedRounds = append(r.delayedRounds, func() { r.readEndpoint(endpoint, max(deadline-clock.Now, 0), result) })
		return
	}
	r.pendingCount++
	endpoint.Read(timeout, &r.extension, func(outcome *agreement.Outcome) {
		*result = *outcome
		r.completeOne()
	})
}

func (r *pendingRead) completeOne() {
	if r.pendingCount--; r.pendingCount == 0 {
		r.done()
	}
}

// checkAnswerable refuses a read that the tile's new owner can answer better, or that could miss the caller's write.
func (r *pendingRead) checkAnswerable() error {
	if t := r.tile; !t.isActive || !r.isConfirmed && !r.consistency.accepts(t.CommitEnd()) {
		return t.newUnconfirmedError()
	}
	return nil
}

// describeRound withdraws an agreement that cannot be reported, and gives an unsettled outcome the present cells.
func (r *pendingRead) describeRound(endpoint *agreement.Endpoint, outcome *agreement.Outcome) OverlapState {
	switch {
	case !r.isConfirmed:
		*outcome = agreement.Outcome{Reason: agreement.ReasonOwnerUnconfirmed}
	case outcome.Reason == agreement.ReasonOwnerUnconfirmed || outcome.Version != 0 && !outcome.View.IsReadable():
		*outcome = agreement.Outcome{Reason: agreement.ReasonTimeout}
	case outcome.Version != 0 && r.tile.hasOverdueValue(outcome.BeganAt, endpoint.Overlap.Strips...):
		*outcome = agreement.Outcome{Reason: agreement.ReasonBacklog}
	case outcome.Version != 0 && !r.omitsCells && r.tile.sequences.HasUnorderedWrites(endpoint.Overlap, outcome.BeganAt):
		*outcome = agreement.Outcome{Reason: agreement.ReasonBacklog}
	}
	if outcome.Version == 0 {
		outcome.View = endpoint.TakeView()
	}
	return describeOutcome(endpoint, outcome)
}

func (h *Host) countRead(state *OverlapState) {
	if state.Status == StatusAgreed {
		h.counters.AgreedReadCount++
	} else if state.Reason != agreement.ReasonLocalRead {
		h.counters.UnsettledReadCount++
	}
}
