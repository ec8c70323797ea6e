package promise

import (
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// The limits of P5.
const (
	maxWriteDuration   = 2 * time.Second
	maxIsolationDelay  = time.Second
	maxRefusalDuration = 100 * time.Millisecond
)

func isCommitTimeout(err *node.Error) bool {
	return strings.Contains(err.Message, replication.ErrCommitTimeout.Error())
}

// mayTakeEffect reports whether anything that the clients were told permits the request to apply.
func (r *Request) mayTakeEffect() bool {
	return !r.isRuledOut && slices.ContainsFunc(r.attempts, func(attempt *Attempt) bool {
		if attempt.Outcome == OutcomeAborted {
			return attempt.owner.DiskLossCount != attempt.diskLossCount || r.tile.hasElectedOther(attempt.owner, attempt.ownerEpoch)
		}
		return attempt.Outcome != OutcomeRefused
	})
}

func (c *Checker) checkFailedRequest(request *Request) {
	if (request.isObserved || request.IsAcknowledged()) && !request.mayTakeEffect() {
		c.cluster.Failf("P5: %v took effect, although it was refused or aborted", request)
	}
}

func (c *Checker) updateIsolation() {
	for _, n := range c.cluster.Nodes {
		silentSince := c.getRecord(n).silentSince
		for _, other := range c.cluster.Nodes {
			if other.IsRunning() && !c.cluster.Network.IsBlocked(n, other) && !c.cluster.Network.IsBlocked(other, n) {
				delete(silentSince, other)
			} else if _, isSilent := silentSince[other]; !isSilent {
				silentSince[other] = c.cluster.Now()
			}
		}
	}
}

// recordReceipt counts only replies, since other datagrams also cross an outbound-only partition.
func (c *Checker) recordReceipt(packet *sim.Packet) {
	if packet.MessageType() == wire.TypeRelayDelivery {
		packet = packet.Unwrap()
	}
	silentSince := c.getRecord(packet.To).silentSince
	isReply := func(part *sim.Packet) bool {
		return slices.Contains([]wire.MessageType{wire.TypeAppendAck, wire.TypeProbeReply, wire.TypeAnswer}, part.MessageType())
	}
	if _, isSilent := silentSince[packet.From]; isSilent && slices.ContainsFunc(packet.Split(), isReply) {
		silentSince[packet.From] = c.cluster.Now()
	}
}

// getIsolationStart returns the time since which n has had no other replica of a tile in reach, or the present.
func (c *Checker) getIsolationStart(n *sim.Node, tile *tileHistory) (start time.Duration) {
	for _, other := range tile.holders {
		if since, isSilent := c.getRecord(n).silentSince[other]; isSilent {
			start = max(start, since)
		} else if other != n {
			return c.cluster.Now()
		}
	}
	return start
}

// watchDeadlines requires that an attempt ends in time, unless its node is paused meanwhile or has a wrong clock.
func (c *Checker) watchDeadlines(request *Request, attempt *Attempt) {
	owner := attempt.owner
	// The node's timer reaches it through one Flush.
	c.cluster.Schedule(maxWriteDuration+c.cluster.Options.BatchLatency.Max+1, func() {
		if attempt.Outcome == OutcomePending && owner.HasRunSince(attempt.start) {
			c.cluster.Failf("P5: %v is still pending after %v", request, maxWriteDuration)
		}
	})
	limit := attempt.start - maxIsolationDelay
	if c.getIsolationStart(owner, request.tile) >= limit {
		return
	}
	c.cluster.Schedule(maxRefusalDuration, func() {
		// A retry gets the outcome of its earlier attempt, whose abort needs the disk.
		isRetry := attempt != request.attempts[0]
		isAnswered := attempt.Outcome == OutcomeRefused || isRetry && (attempt.Outcome != OutcomePending || owner.DiskBlockedUntil > limit)
		if since := c.getIsolationStart(owner, request.tile); !isAnswered && owner.HasRunSince(limit) && since < limit {
			c.cluster.Failf("P5: %v is %v after %v, expected a refusal: %s has had no backup in reach since %v",
				request, attempt.Outcome, maxRefusalDuration, owner, since)
		}
	})
}
