package promise

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// The writes of a key of an exclusive field form one sequence, whichever tiles were called:
//
//   - no tile shows two of them at once;
//   - a write that begins after another's acknowledgement has a higher timestamp, which is the fencing token;
//   - no write lies between a conditional one and its precondition, so a race has one winner.
//
// A check must not pass on a precondition that the called tile had replaced before it began, or any tile for an exclusive field.

func (c *Checker) checkOneHolder(tile string, history *keyHistory, register cell.Register) {
	if c.getField(history.Key).IsExclusive && register.Summarize().LiveCount > 1 {
		c.cluster.Failf("claims: %s shows %s = %s, expected at most one holder", tile, history.Key, c.formatRegister(register))
	}
}

// checkClaims runs at the first acknowledgement of request.
func (c *Checker) checkClaims(request *Request) {
	isEarlier := func(other *Write) bool { return other.request.acknowledgedAt < request.attempts[0].start }
	for _, check := range request.Checks {
		for _, other := range check.history.acknowledged {
			isOfCalledTile := other.request.tileID == request.tileID || other.request.Tile == request.Source
			if (isOfCalledTile || c.getField(check.Key).IsExclusive) && isEarlier(other) && check.isOutdatedBy(other) {
				c.cluster.Failf("checks: %v has passed a check of %s for %v, although %v preceded it", request, check.Key, check.Precondition, other)
			}
		}
	}
	for _, write := range request.Writes {
		if !c.getField(write.Key).IsExclusive {
			continue
		}
		c.ClaimCount++
		for _, other := range write.history.acknowledged {
			first, second := other, write
			if other.Version.Timestamp >= write.Version.Timestamp {
				first, second = write, other
			}
			switch {
			case other.request == request:
			case first == write && (isEarlier(other) || other.Version.Timestamp == write.Version.Timestamp):
				c.cluster.Failf("claims: %v has token %d, expected more than the %d of %v", write, write.Version.Timestamp, other.Version.Timestamp, other)
			case second.isOutdatedBy(first):
				c.cluster.Failf("claims: %v is granted on the precondition %v, although %v preceded it", second, second.Precondition, first)
			}
		}
	}
}

// isOutdatedBy reports that the precondition of w cannot hold at a tile that has committed or received other.
func (w *Write) isOutdatedBy(other *Write) bool {
	isCurrent := func(version cell.Version) bool { return version.Timestamp >= other.Version.Timestamp }
	return w.HasPrecondition && !slices.ContainsFunc(w.Precondition, isCurrent) && !w.history.mayBePurged(other.Version)
}

// isCountedAs reports that a log may have the sequence of r under the name producer.
func (r *Request) isCountedAs(producer string) bool {
	prefix := fmt.Sprintf("%s at %q on %q ", r.Producer, cmp.Or(r.Source, r.Tile), trimQualifier(r.Writes[0].Strip))
	return producer == r.Producer && !r.isSeparated || strings.HasPrefix(producer, prefix) && r.isSeparated
}

// mayHaveRefusalReceipt reports that r is a forwarded claim whose failed precondition may have used its sequence.
func (r *Request) mayHaveRefusalReceipt() bool {
	isConditional := func(write *Write) bool { return write.HasPrecondition || write.ObservedAtMs != 0 }
	return r.isSeparated && (len(r.Checks) > 0 || slices.ContainsFunc(r.Writes, isConditional))
}
