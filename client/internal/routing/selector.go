// Package routing holds the rule by which a client chooses the address for the calls of one tile. The TypeScript client has
// the same in src/selector.ts, and both run the cases in client/testdata/routing_cases.json.
//
// The rule judges a tile at a node, because a node that is cut off from one tile's owner may be the only one that serves
// another. Only the lack of any answer is held against a node for all tiles. Calls raise a doubt, and probes decide it. A
// probe is a read of nothing that needs a confirmed owner.
//
//	client -> A   calls              unconfirmed, failed or overdue for probeDelay, with none served
//	client -> B   probe              each round tries the next candidate
//	B -> client   served
//	client -> A   probe              A may have recovered, or the client's own network may have
//	              calls go to B      once that probe fails, or after switchDelay
//	client -> O   probe              while the calls are forwarded to the owner O; they go there once it is served
//
// A tile thus leaves a node that answers only for one that serves it. Each earlier rule that did not ask both nodes moved
// tiles without cause (journal/decisions/client-routing.md).
package routing

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// probeDelay outlasts a failover, which therefore costs no probe. It is also the time between two rounds, and
	// doubles after each cycle through the candidates, up to maxProbeDelay.
	probeDelay    = 500 * time.Millisecond
	maxProbeDelay = 2 * time.Second
	// switchDelay is how much longer than the other node the present one may take to serve its probe. That time counts up to maxProbeDelay.
	switchDelay = 250 * time.Millisecond
	// The probes of an owner that the client does not call are from minOwnerProbeInterval to unreachableDuration apart.
	minOwnerProbeInterval = time.Second
	// unreachableDuration is how long the other addresses are preferred to one that has not answered.
	unreachableDuration = 30 * time.Second

	// Never is the deadline of a Selector that waits for nothing.
	Never = time.Duration(math.MaxInt64)
)

// Outcome is what a call or a probe shows of its tile at a node.
type Outcome uint8

// The outcomes.
const (
	// Served means that a confirmed owner has answered.
	Served Outcome = iota
	// Unserved means that the node has answered without one: unconfirmed, or with the code unavailable.
	Unserved
	// Overdue means that the call still waits.
	Overdue
	// Unreachable means that the node has not answered.
	Unreachable
)

// Reachability holds when each address was last unreachable, for all tiles of a client. Any goroutine may use it.
type Reachability struct{ failureTimes sync.Map }

// IsUnreachable reports that address has not answered lately.
func (r *Reachability) IsUnreachable(address string, now time.Duration) bool {
	return r.getRank(address, now) > now-unreachableDuration
}

// getRank is lowest for an address that has not failed lately, and otherwise the time of its last failure.
func (r *Reachability) getRank(address string, now time.Duration) time.Duration {
	if failedAt, hasFailed := r.failureTimes.Load(address); hasFailed {
		return max(failedAt.(time.Duration), now-unreachableDuration)
	}
	return now - unreachableDuration
}

func (r *Reachability) record(address string, outcome Outcome, now time.Duration) {
	switch outcome {
	case Unreachable:
		r.failureTimes.Store(address, now)
	case Served, Unserved:
		r.failureTimes.Delete(address)
	case Overdue:
	}
}

// Selector chooses the address for one tile. It has no clock and sends nothing. After each input, and at Deadline, its user calls Advance.
type Selector struct {
	// Address is where the calls go.
	Address      string
	Reachability *Reachability
	// AwaitsElections keeps the calls at an unreachable owner until a probe is served elsewhere. It suits a client that is told of a new owner at once.
	AwaitsElections bool
	// IsPinned keeps the calls from going to the owner merely because it is the owner.
	IsPinned bool

	owner string
	// hasLeftOwner reports that the owner has failed this tile, so only a probe brings the calls back.
	hasLeftOwner, isOwnerProbeDue    bool
	ownerProbeAt, ownerProbeInterval time.Duration

	doubt
}

// doubt lasts from a call that Address has not served until one that it has.
type doubt struct {
	isDoubted bool
	// round counts the probes of candidates. renewedRound is its value at the last call that was not served.
	round, renewedRound int
	probeAt, probedAt   time.Duration
	// alternative, unless "", has served the tile, and gets its calls at switchAt.
	alternative  string
	switchAt     time.Duration
	isRecheckDue bool
}

// MoveTo overrides the choice.
func (s *Selector) MoveTo(address string) {
	if address == s.Address {
		return
	}
	s.hasLeftOwner = address != s.owner && (s.hasLeftOwner || s.Address == s.owner)
	s.Address, s.doubt = address, doubt{}
}

// OfferOwner names the owner. If isCallable, the calls go there at once, unless they have left it.
func (s *Selector) OfferOwner(address string, isCallable bool) {
	if address != s.owner {
		s.owner, s.hasLeftOwner, s.ownerProbeAt, s.ownerProbeInterval = address, false, 0, 0
	}
	if isCallable && !s.hasLeftOwner {
		s.MoveTo(address)
	}
}

// RetryOwner makes the next probe of the owner due, since its node has just answered something else.
func (s *Selector) RetryOwner() { s.isOwnerProbeDue, s.ownerProbeInterval = true, 0 }

// IsIdle reports that a served call changes nothing.
func (s *Selector) IsIdle() bool { return !s.isDoubted && s.Address == s.owner }

// IsOwnerProbeDue reports that Advance must follow a served call. Otherwise it need not.
func (s *Selector) IsOwnerProbeDue() bool { return s.isOwnerProbeDue && !s.IsPinned }

// RecordCall takes the outcome of a call to address.
func (s *Selector) RecordCall(now time.Duration, address string, outcome Outcome) {
	s.Reachability.record(address, outcome, now)
	switch {
	case address != s.Address && outcome == Served:
		s.recordAlternative(now, address, 0)
	case address != s.Address:
	case outcome == Served:
		s.doubt, s.isOwnerProbeDue = doubt{}, s.isOwnerProbeDue || now >= s.ownerProbeAt
	case s.isDoubted:
		s.renewedRound = s.round
	default:
		s.doubt = doubt{isDoubted: true, probeAt: now + probeDelay}
	}
}

// RecordProbe takes the outcome of a probe that Advance has asked for.
func (s *Selector) RecordProbe(now time.Duration, address string, outcome Outcome) {
	s.Reachability.record(address, outcome, now)
	switch {
	case address == s.Address && outcome == Served:
		s.doubt = doubt{}
	case address == s.Address && s.alternative != "":
		s.MoveTo(s.alternative)
	case outcome != Served:
	case address == s.owner && !s.isDoubted && !s.IsPinned:
		s.MoveTo(address)
	default:
		s.recordAlternative(now, address, min(now-s.probedAt, maxProbeDelay))
	}
}

func (s *Selector) recordAlternative(now time.Duration, address string, elapsed time.Duration) {
	if s.isDoubted && s.alternative == "" {
		s.alternative, s.switchAt, s.isRecheckDue = address, now+elapsed+switchDelay, true
	}
}

// Advance may change Address, and returns an address to probe now, or "". candidates lists, in order of preference, the
// addresses that the client may call for the tile.
func (s *Selector) Advance(now time.Duration, candidates []string) (probed string) {
	ranked := slices.Clone(candidates)
	slices.SortStableFunc(ranked, func(a, b string) int {
		return cmp.Compare(s.Reachability.getRank(a, now), s.Reachability.getRank(b, now))
	})
	isAwaited := s.AwaitsElections && s.Address == s.owner
	switch {
	case s.alternative != "" && now >= s.switchAt:
		s.MoveTo(s.alternative)
	case !isAwaited && len(ranked) > 0 && s.Reachability.getRank(ranked[0], now) < s.Reachability.getRank(s.Address, now):
		s.MoveTo(ranked[0])
	}
	isOwnerProbeDue := s.isOwnerProbeDue
	s.isOwnerProbeDue = false
	switch {
	case s.isRecheckDue:
		s.isRecheckDue = false
		return s.Address
	case s.isDoubted:
		return s.chooseProbed(now, candidates)
	case !isOwnerProbeDue || s.IsPinned || s.Address == s.owner:
		return ""
	}
	s.ownerProbeInterval = min(max(2*s.ownerProbeInterval, minOwnerProbeInterval), unreachableDuration)
	s.ownerProbeAt = now + s.ownerProbeInterval
	if !slices.Contains(candidates, s.owner) {
		return ""
	}
	return s.owner
}

// chooseProbed makes one cycle through the candidates after the last call that was not served, so an unused tile soon costs nothing.
// The first cycle passes over those that are unreachable.
func (s *Selector) chooseProbed(now time.Duration, candidates []string) string {
	others := slices.DeleteFunc(slices.Clone(candidates), func(address string) bool { return address == s.Address })
	if s.alternative != "" || now < s.probeAt {
		return ""
	}
	if s.round-s.renewedRound >= len(others) {
		s.probeAt = 0
		return ""
	}
	for s.round < len(others)-1 && s.Reachability.IsUnreachable(others[s.round], now) {
		s.round++
	}
	probed := others[s.round%len(others)]
	s.round++
	s.probedAt, s.probeAt = now, now+min(probeDelay<<min(s.round/len(others), 8), maxProbeDelay)
	return probed
}

// Deadline returns the time at which Advance must be called again.
func (s *Selector) Deadline() time.Duration {
	switch {
	case s.alternative != "":
		return s.switchAt
	case s.isDoubted && s.probeAt != 0:
		return s.probeAt
	}
	return Never
}
