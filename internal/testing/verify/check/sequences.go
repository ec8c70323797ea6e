package check

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

// retainedSequenceCount is the number of committed results that a tile keeps for each producer.
const retainedSequenceCount = 128

// checkRepeatedResult requires the retry of a committed request to return the first result.
func (c *checker) checkRepeatedResult(record *history.Record, request *request, results []*sheafv1.WriteResult) {
	c.countCase(RuleSequence)
	if !slices.EqualFunc(request.writes, results, (*write).hasResult) {
		c.addViolation(RuleSequence, record, "sequence %d returned a second result; the first was %v at %v",
			request.sequence, request.writes, request.acknowledgedAt)
	}
}

// findAcknowledged returns the acknowledged one of the requests with one sequence, or nil.
func findAcknowledged(requests []*request) *request {
	if index := slices.IndexFunc(requests, (*request).isAcknowledged); index >= 0 {
		return requests[index]
	}
	return nil
}

// mayHaveCommitted reports whether r can have committed before instant.
func (r *request) mayHaveCommitted(instant time.Duration) bool {
	return r.start < instant && r.rejectedBy == nil
}

// checkSequences judges each producer's requests against those with the same and with higher sequences.
func (c *checker) checkSequences() {
	for _, bySequence := range c.requests.byProducer {
		groups := slices.SortedFunc(maps.Values(bySequence), func(a, b []*request) int { return cmp.Compare(a[0].sequence, b[0].sequence) })
		// Of the higher sequences, the first that was acknowledged.
		var firstAcknowledged *request
		for index, group := range slices.Backward(groups) {
			for _, request := range group {
				for _, refusal := range request.sequenceRefusals {
					c.checkRefusedSequence(refusal, request, groups[index:])
				}
			}
			request := findAcknowledged(group)
			if request == nil {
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

// checkRefusedSequence requires the refusal of a request to be justified. groups holds the producer's requests by
// sequence, in ascending order from that of the refused one.
func (c *checker) checkRefusedSequence(refusal *history.Record, refused *request, groups [][]*request) {
	hasHigherCommits := func(requiredCount int) bool {
		for _, group := range groups[1:] {
			if slices.ContainsFunc(group, func(r *request) bool { return r.mayHaveCommitted(refusal.End) }) {
				if requiredCount--; requiredCount == 0 {
					return true
				}
			}
		}
		return false
	}
	if refusal.Failure.Code == connect.CodeAlreadyExists {
		c.checkReusedSequence(refusal, refused, groups)
		return
	}
	c.countCase(RuleSequence)
	if refusal.Failure.Code == connect.CodeOutOfRange {
		if !hasHigherCommits(retainedSequenceCount) {
			c.addViolation(RuleSequence, refusal, "sequence %d is out of range, but fewer than %d higher sequences can have committed",
				refused.sequence, retainedSequenceCount)
		}
	} else if committed := findAcknowledged(groups[0]); committed != nil {
		c.addViolation(RuleSequence, refusal, "sequence %d is reported as aborted, and was acknowledged at %v", refused.sequence, committed.acknowledgedAt)
	} else if !hasHigherCommits(1) {
		c.addViolation(RuleSequence, refusal, "sequence %d is reported as aborted, but no higher sequence can have committed", refused.sequence)
	}
}

var decimalPattern = regexp.MustCompile(`\b\d+\b`)

// checkReusedSequence requires already_exists to mean that the sequence committed with other writes, and its
// message to give the producer's highest committed sequence. groups is as in checkRefusedSequence.
func (c *checker) checkReusedSequence(refusal *history.Record, refused *request, groups [][]*request) {
	c.countCase(RuleReusedSequence)
	mayHaveCommitted := func(r *request) bool { return r.mayHaveCommitted(refusal.End) }
	if refused.isAcknowledged() || !slices.ContainsFunc(groups[0], mayHaveCommitted) {
		c.addViolation(RuleReusedSequence, refusal, "sequence %d is reported as reused, but it cannot have committed with other writes", refused.sequence)
		return
	}
	numbers := decimalPattern.FindAllString(refusal.Failure.Message, -1)
	for _, group := range slices.Backward(groups) {
		if slices.ContainsFunc(group, mayHaveCommitted) && slices.Contains(numbers, strconv.FormatUint(group[0].sequence, 10)) {
			return
		}
		if committed := findAcknowledged(group); committed != nil && committed.acknowledgedAt < refusal.Start {
			break
		}
	}
	c.addViolation(RuleReusedSequence, refusal, "the error for the reused sequence %d does not give the producer's highest committed sequence", refused.sequence)
}
