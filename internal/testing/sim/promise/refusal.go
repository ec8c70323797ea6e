package promise

import (
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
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
		hasLostDisk := attempt.owner.DiskLossCount != attempt.diskLossCount
		return attempt.Outcome != OutcomeRefused && (attempt.Outcome != OutcomeAborted || hasLostDisk)
	})
}

func (c *Checker) checkFailedRequest(request *Request) {
	if (request.isObserved || request.IsAcknowledged()) && !request.mayTakeEffect() {
		c.cluster.Failf("P5: %v took effect, although it was refused or aborted", request)
	}
}

// isolation tracks for how long a process has had no backup in reach.
type isolation struct {
	isIsolated bool
	// silentSince is the later of the start of the isolation and the last acknowledgement from a backup.
	silentSince time.Duration
}

func (c *Checker) updateIsolation() {
	for _, n := range c.cluster.Nodes {
		if !n.IsRunning() {
			continue
		}
		record := c.getRecord(n)
		isIsolated := !slices.ContainsFunc(n.Local.Self.Backups, func(peer *topology.Peer) bool {
			backup := c.cluster.GetNodeByID(peer.ID)
			return backup.IsRunning() && !c.cluster.Network.IsBlocked(n, backup) && !c.cluster.Network.IsBlocked(backup, n)
		})
		if isIsolated != record.isIsolated {
			record.isolation = isolation{isIsolated, c.cluster.Now()}
		}
	}
}

// recordReceipt counts only acknowledgements, since other datagrams also cross an outbound-only partition.
func (c *Checker) recordReceipt(packet *sim.Packet) {
	record := c.getRecord(packet.To)
	if record.isIsolated && slices.ContainsFunc(packet.Split(), func(part *sim.Packet) bool { return part.MessageType() == wire.TypeAppendAck }) {
		record.silentSince = c.cluster.Now()
	}
}

// watchDeadlines requires that an attempt ends in time, unless its owner is paused meanwhile.
func (c *Checker) watchDeadlines(request *Request, attempt *Attempt) {
	owner, record := attempt.owner, c.getRecord(attempt.owner)
	hasKeptRunning := func() bool { return owner.IsRunning() && !owner.IsPaused() && owner.RunningSince <= attempt.start }
	// The node's timer reaches it through one Flush.
	c.cluster.Schedule(maxWriteDuration+c.cluster.Options.BatchLatency.Max+1, func() {
		if attempt.Outcome == OutcomePending && hasKeptRunning() {
			c.cluster.Failf("P5: %v is still pending after %v", request, maxWriteDuration)
		}
	})
	before := record.isolation
	if !before.isIsolated || attempt.start-max(before.silentSince, owner.RunningSince) <= maxIsolationDelay {
		return
	}
	c.cluster.Schedule(maxRefusalDuration, func() {
		// A retry gets the outcome of its earlier attempt, whose abort needs the disk.
		isAnswered := attempt.Outcome == OutcomeRefused ||
			request.Producer != "" && (attempt.Outcome != OutcomePending && len(request.attempts) > 1 || owner.DiskBlockedUntil > before.silentSince)
		if !isAnswered && hasKeptRunning() && record.isolation == before {
			c.cluster.Failf("P5: %v is %v after %v, expected a refusal: %s has had no backup in reach since %v",
				request, attempt.Outcome, maxRefusalDuration, owner, before.silentSince)
		}
	})
}
