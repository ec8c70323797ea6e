package producer

import (
	"cmp"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// RoutePrefix begins the name of a pseudo-producer whose receipts record where the sequences of a producer's claims are counted; see
// package claim. The table keeps these like IDs without an issue time, but under limits of their own, so they displace no such ID.
const RoutePrefix = "claim routes "

// SharedRoutePrefix begins the name of a pseudo-producer that stands for one route of all IDs with an issue time for which the table had
// no room. Its highest sequence is at least the GetClockTime of each.
const SharedRoutePrefix = RoutePrefix + "shared "

// RefusalPrefix begins the name of a pseudo-producer whose highest sequence is the last that the tile has refused of an ID at or below
// its floor. These have limits of their own too, and do not count for HasRoutes.
const RefusalPrefix = RoutePrefix + "refused "

// sharedRouteRefreshInterval is by how much the last use of a shared route may follow its last receipt.
const sharedRouteRefreshInterval = time.Second

// minClockStepMs exceeds the rounding and the drift between a node's two clocks.
const minClockStepMs = 1000

// IsRouteName reports whether name has RoutePrefix.
func IsRouteName(name string) bool { return strings.HasPrefix(name, RoutePrefix) }

// HasIssueTime reports whether name has the form "@MILLISECONDS:NAME".
func HasIssueTime(name string) bool { return parseIssueTime(name) != 0 }

// IsBelowFloor reports that the ID name has an issue time that only an earlier log can have admitted.
func (t *Table) IsBelowFloor(name string) bool {
	return HasIssueTime(name) && parseIssueTime(name) <= t.floor
}

// HasRefusal reports that the log has a refusal of the ID name at or above sequence.
func (t *Table) HasRefusal(name string, sequence uint64) bool {
	if t.floor == 0 {
		return false
	}
	status, _, _ := t.Find(RefusalPrefix + name).Classify(sequence)
	return status != StatusNew
}

// HasRoutes reports whether the table has the route of a claim.
func (t *Table) HasRoutes() bool { return t.routes.Len()+t.sharedRoutes.Len() > 0 }

// MustShareRoute reports that the table has no room for routeName, which would hold the routes of producerID.
// A producer whose stamp isFuture shares only beyond twice the count, because a shared route's expiry passes that stamp on to others.
func (t *Table) MustShareRoute(routeName, producerID string, isFuture bool) bool {
	maxCount := t.limits.MaxCount
	if isFuture {
		maxCount *= 2
	}
	return t.routes.Len() >= maxCount && HasIssueTime(producerID) && t.Find(routeName) == nil
}

// ChooseSharedSequence returns the sequence that the shared route with name needs for a claim of producerID, or 0 if it needs none.
func (t *Table) ChooseSharedSequence(name, producerID string, now time.Duration) uint64 {
	p, clockTime := t.Find(name), max(GetClockTime(producerID), 1)
	switch {
	case p == nil || clockTime > p.getLastSequence():
		return clockTime
	case p.isForgotten || now-p.usedAt >= sharedRouteRefreshInterval:
		return p.getLastSequence() + 1
	}
	return 0
}

func (p *Producer) getLastSequence() uint64 {
	if p.lastPending != nil {
		return p.lastPending.Sequence
	}
	return p.HighestSequence
}

// FindSharedRouteExpiry returns the zero value unless producerID may have used a shared route whose name isConflict selects.
func (t *Table) FindSharedRouteExpiry(producerID string, now time.Duration, isConflict func(name string) bool) Expiry {
	var clockTime uint64
	var usedAt time.Duration
	for element := t.sharedRoutes.Front(); element != nil && HasIssueTime(producerID); element = element.Next() {
		if p := element.Value.(*Producer); GetClockTime(producerID) <= p.getLastSequence() && isConflict(p.name) {
			clockTime, usedAt = max(clockTime, p.getLastSequence()), max(usedAt, p.usedAt+sharedRouteRefreshInterval)
		}
	}
	return newRouteExpiry(producerID, clockTime, now-usedAt)
}

// FindRemovedLogExpiry returns the zero value unless producerID may be retrying a request to an earlier log under the tile's name. It
// compares clock times, because the ID of a forwarded claim is in the deciding tile's range of issue times. clientClock is the latest
// that a client's wall clock may show now, in microseconds.
//
// The tile has forwarded claims without a route until the node time finalizedAt. A retry window that began earlier expires no ID,
// because it cannot tell the retries of those claims from the ones that it should refuse.
func (t *Table) FindRemovedLogExpiry(producerID string, now, finalizedAt time.Duration, clientClock uint64) Expiry {
	windowStart := t.retryWindowEnd - t.limits.Retention
	if !t.isInRetryWindow(now) || windowStart < finalizedAt {
		return Expiry{}
	}
	age := max(now-windowStart, 0)
	// The bound never falls, which would admit a refused ID, and rises only with a step of the wall clock, which refuses an advised one.
	if bound := clientClock/1000 - min(uint64(age.Milliseconds()), clientClock/1000); bound > t.removedLogClockTime+minClockStepMs {
		t.removedLogClockTime = bound
	}
	return newRouteExpiry(producerID, t.removedLogClockTime, age)
}

// FindForgottenExpiry returns the zero value unless the table may have forgotten the ordinary requests of producerID.
// Its age also covers the claims that the tile has forwarded without a route, until the node time finalizedAt.
func (t *Table) FindForgottenExpiry(producerID string, now, finalizedAt time.Duration) Expiry {
	if issueTime := parseIssueTime(producerID); issueTime <= t.floor || issueTime > t.watermark {
		return Expiry{}
	}
	return newRouteExpiry(producerID, topology.ConvertToClockTime(t.watermark), now-max(t.lastUnknownRequestTime, finalizedAt))
}

// NewUncertainExpiry returns an expiry with the age 0 that any later ID passes, or the zero value if producerID has no issue time.
func NewUncertainExpiry(producerID string) Expiry {
	return newRouteExpiry(producerID, GetClockTime(producerID), 0)
}

// Join returns an expiry whose advice passes the checks behind both e and other. Either may be the zero value.
func (e Expiry) Join(other Expiry) Expiry {
	if e == (Expiry{}) || other == (Expiry{}) {
		return cmp.Or(e, other)
	}
	return Expiry{MinIssueTime: max(e.MinIssueTime, other.MinIssueTime), AgeMs: min(e.AgeMs, other.AgeMs)}
}

// newRouteExpiry returns the zero value if producerID was issued after maxClockTime, or that is 0. Its advice stays in the ID's range.
func newRouteExpiry(producerID string, maxClockTime uint64, age time.Duration) Expiry {
	if maxClockTime == 0 || GetClockTime(producerID) > maxClockTime {
		return Expiry{}
	}
	return Expiry{MinIssueTime: topology.ConvertToIssueTimeBound(parseIssueTime(producerID), maxClockTime) + 1, AgeMs: uint64(max(age, 0).Milliseconds())}
}

// FindNextReceipt returns the committed or pending receipt with the lowest sequence at or above sequence. It is the zero value for
// StatusNew and StatusDropped.
func (p *Producer) FindNextReceipt(sequence uint64) (Status, stored.Receipt) {
	status, receipt, pending := p.Classify(sequence)
	switch status {
	case StatusPending:
		receipt = pending.Receipt
	case StatusSkipped:
		index, _ := p.findReceipt(sequence)
		receipt = p.receipts[index].Receipt
	default:
	}
	return status, receipt
}
