package check

import (
	"cmp"
	"maps"
	"slices"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

// rememberedSequences is the number of committed results that a tile keeps for each producer.
const rememberedSequences = 128

// checkRepeatedResult requires the retry of a committed request to return the first result.
func (c *checker) checkRepeatedResult(record *history.Record, request *request, results []*sheafv1.WriteResult) {
	c.countCase(RuleSequence)
	if !slices.EqualFunc(request.writes, results, (*write).hasResult) {
		c.addViolation(RuleSequence, record, "sequence %d returned a second result; the first was %v at %v",
			request.sequence, request.writes, request.acknowledgedAt)
	}
}

// checkSequences judges each producer's requests against its higher sequences.
func (c *checker) checkSequences() {
	for _, bySequence := range c.requests.byProducer {
		requests := slices.SortedFunc(maps.Values(bySequence), func(a, b *request) int { return cmp.Compare(a.sequence, b.sequence) })
		// Of the higher sequences, the first that was acknowledged.
		var firstAcknowledged *request
		for index, request := range slices.Backward(requests) {
			c.checkRefusedSequence(request, requests[index+1:])
			if !request.isAcknowledged() {
				continue
			}
			c.countCase(RuleSequence)
			if firstAcknowledged != nil && firstAcknowledged.acknowledgedAt < request.start {
				c.addViolation(RuleSequence, nil, "tile %q applied sequence %d as %v, sent at %v, after it had acknowledged sequence %d at %v",
					request.tile.Name, request.sequence, request.writes, request.start, firstAcknowledged.sequence, firstAcknowledged.acknowledgedAt)
			}
			if firstAcknowledged == nil || request.acknowledgedAt < firstAcknowledged.acknowledgedAt {
				firstAcknowledged = request
			}
		}
	}
}

// checkRefusedSequence requires `aborted` and `out_of_range` to be justified by the higher sequences.
func (c *checker) checkRefusedSequence(request *request, higher []*request) {
	mayHaveCommitted := func(required int, refusal *history.Record) bool {
		c.countCase(RuleSequence)
		for _, other := range higher {
			if other.start < refusal.End && other.abortedBy == nil {
				if required--; required == 0 {
					return true
				}
			}
		}
		return false
	}
	if refusal := request.abortedBy; refusal != nil {
		if request.isAcknowledged() {
			c.addViolation(RuleSequence, refusal, "sequence %d is reported as aborted, and was acknowledged at %v", request.sequence, request.acknowledgedAt)
		} else if !mayHaveCommitted(1, refusal) {
			c.addViolation(RuleSequence, refusal, "sequence %d is reported as aborted, but no higher sequence can have committed", request.sequence)
		}
	}
	for _, refusal := range request.outOfRange {
		if !mayHaveCommitted(rememberedSequences, refusal) {
			c.addViolation(RuleSequence, refusal, "sequence %d is out of range, but fewer than %d higher sequences can have committed",
				request.sequence, rememberedSequences)
		}
	}
}
