package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

// The deadlines of P5.
const (
	failureDeadline = 2 * time.Second
	refusalDeadline = 100 * time.Millisecond
	refusalAfter    = time.Second
)

// minRefusalCount is the number of judged refusals from which their median is held to refusalDeadline.
const minRefusalCount = 20

// refusalCounts counts the refusals whose deadline was judged, and those that took longer than refusalDeadline.
type refusalCounts struct{ total, late int }

// checkRefusalTiming judges the deadlines of P5 where the node and the checker provably ran throughout.
func (c *checker) checkRefusalTiming(record *history.Record, tile *tileFacts) {
	// A unary call may have a connection of its own, on which a real network can delay it and not the probes.
	if record.Failure == nil || record.IsLibraryCall() || c.environment.externalFaults && record.Stream == 0 {
		return
	}
	latency := record.End - record.Start
	if c.environment.wasResponsive(record.Node, record.Start, min(record.End, record.Start+failureDeadline+timingTolerance)) {
		c.countCase(RuleFailureDeadline)
		if latency > failureDeadline+timingTolerance {
			c.addViolation(RuleFailureDeadline, record, "the write failed after %v", latency)
		}
	}
	// A response on a stream waits for those before it. A retry may wait for its pending duplicate, but that
	// is older than the commit timeout by now.
	isolatedFrom := record.Start - refusalAfter - timingTolerance
	isolatedUntil := min(record.End, record.Start+refusalDeadline+timingTolerance)
	// A call that may be forwarded must be refused if no replica can reach another.
	candidates := tile.listReplicas(isolatedFrom, isolatedUntil)
	if record.NeverForward {
		candidates = []string{record.Node}
	}
	if record.Stream != 0 || !slices.Contains(candidates, record.Node) || !c.environment.wereResponsive(candidates, isolatedFrom, isolatedUntil) ||
		!c.environment.lackedBackup(tile, candidates, isolatedFrom, isolatedUntil) {
		return
	}
	c.countCase(RuleRefusalDeadline)
	c.refusals.total++
	if latency > refusalDeadline {
		c.refusals.late++
	}
	if record.Failure.FromNode && !record.Failure.Refused || latency > refusalDeadline+timingTolerance {
		c.addViolation(RuleRefusalDeadline, record, "node %q had no backup in reach for over %v; the write failed after %v with refused=%t",
			record.Node, refusalAfter, latency, record.Failure.Refused)
	}
}

// checkMedianRefusal grants no timingTolerance. A stall of the host that the probes miss delays single refusals, not half of them.
func (c *checker) checkMedianRefusal() {
	if counts := c.refusals; counts.total >= minRefusalCount && 2*counts.late > counts.total {
		c.addViolation(RuleRefusalDeadline, nil, "%d of %d refusals took longer than %v", counts.late, counts.total, refusalDeadline)
	}
}

// mayTakeEffect reports whether a request that was never acknowledged may be visible at instant.
func (c *checker) mayTakeEffect(request *request, instant time.Duration) bool {
	if request.start == forever || request.start > instant || request.rejectedBy != nil {
		return false
	}
	if request.hasLostResponse {
		return true
	}
	// Every attempt failed by commit timeout or was refused. A backup that holds the request may become the owner.
	return !c.environment.tiles[request.tile].keptOwner(request.start, instant)
}

// describeFailure says why a request must have no effect.
func (r *request) describeFailure() string {
	switch {
	case r.rejectedBy != nil:
		return fmt.Sprintf("was refused with %s at %v", r.rejectedBy.Failure.Code, r.rejectedBy.End)
	case r.start == forever:
		return "was refused"
	case r.hasLostResponse:
		return fmt.Sprintf("was not sent until %v", r.start)
	default:
		return fmt.Sprintf("was sent at %v and failed by commit timeout, with no other owner and no lost disk since", r.start)
	}
}
