package agreement

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/reconcile"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// An endpoint is in repair from its neighbour's return after an outage until the digests agree again. Its backlog then waits
// for the node's congestion window, whether gossip, a round or a reply would carry it. No other message
// waits for the window, so it adds nothing to the latency or the packets of the steady state.

const (
	// minOutageDuration is the silence of one owner that counts as an outage. A pause of 500 ms does not.
	minOutageDuration = time.Second
	// maxFailoverDuration applies instead to a silence that a new owner ends. On a busy core a failover can exceed minOutageDuration.
	// The window would take that core's delay for a full link, and the new owner would refuse writes for seconds more.
	maxFailoverDuration = 5 * time.Second
	// minDeferredBytes exempts a backlog that is smaller than the rest of its message.
	minDeferredBytes = 100
	// minDeferredReplyTimeout applies while the reply may wait for the neighbour's window. The repeats are
	// then no more frequent than the rounds of a watch.
	minDeferredReplyTimeout = MaxCheckInterval
)

// repair is an endpoint's state of the repair.
type repair struct {
	isActive bool
	beganAt  time.Duration
	flow     link.Flow
	// ownerChangedAt is when the neighbour last got a new owner.
	ownerChangedAt time.Duration
	// unsentBytes is the backlog that the previous message left out.
	unsentBytes int
}

// resume runs when the neighbour has a new owner, or its node answers again.
func (e *Endpoint) resume() {
	r := &e.repair
	hasSameOwner := e.engine.Clock.Now-r.ownerChangedAt >= minOutageDuration
	if (hasSameOwner && e.HasFailedFor(minOutageDuration) || e.HasFailedFor(maxFailoverDuration)) && e.engine.Link.IsBudgeted() {
		r.isActive, r.beganAt, r.unsentBytes, r.flow.HandleGrant = true, e.engine.Clock.Now, 0, e.markDirty
	}
	e.markDirty()
}

func (e *Endpoint) needsGrant() bool {
	return e.repair.isActive && !e.neighbour.peer.IsSelf() && e.backlog.CountBytes() > minDeferredBytes
}

// requestGrant reports whether the congestion window permits the next message. If not, it marks the
// endpoint dirty once it does.
func (e *Endpoint) requestGrant() bool {
	return !e.needsGrant() || e.engine.Link.Window.Request(&e.repair.flow, e.getSendableBytes())
}

func (e *Endpoint) getSendableBytes() int {
	backlogBytes := e.backlog.CountBytes()
	return min(e.engine.Scheduler.AdjustQuota(reconcile.Quota{Bytes: backlogBytes}, e.missCount).Bytes, backlogBytes)
}

// consumeGrant returns the part of cellBytes that the congestion window permits in a message of class.
func (e *Endpoint) consumeGrant(class wire.Class, cellBytes int) int {
	if !e.needsGrant() {
		return cellBytes
	}
	r, peer, backlogBytes := &e.repair, e.neighbour.peer, e.backlog.CountBytes()
	grantedBytes := e.engine.Link.Window.Consume(&r.flow, min(cellBytes, e.getSendableBytes()), peer, class, &peer.RoundTrip)
	if r.unsentBytes > 0 && e.missCount == 0 {
		// New writes are free, so that the backlog of a busy overlap decreases at any window.
		grantedBytes += max(backlogBytes-r.unsentBytes, 0)
	}
	cellBytes = min(cellBytes, grantedBytes)
	r.unsentBytes = backlogBytes - cellBytes
	return cellBytes
}

// getReplyTimeout allows for a reply that waits for the neighbour's backups or its window.
func (e *Endpoint) getReplyTimeout() time.Duration {
	roundTrip := &e.neighbour.peer.RoundTrip
	timeout := roundTrip.GetTimeout(e.missCount)
	if e.sentClass == wire.ClassGossip {
		timeout = max(timeout, e.engine.Link.GossipRoundTrip.GetTimeout(0))
	}
	if e.sentMessages[e.awaitedID%sentMessageCount].mayWait {
		// A neighbour in this site or on this node has backups as distant as this tile's, however near it is itself.
		timeout += max(roundTrip.GetTimeout(0), e.engine.Link.RemoteCommitTimeout)
	}
	if e.outgoing == requestDeferrable {
		timeout += gossip.MaxAckDelay
	}
	if e.repair.isActive && (e.received.IsPartial || e.receivedAt < e.repair.beganAt) {
		return max(timeout, minDeferredReplyTimeout<<min(e.missCount, 1))
	}
	return timeout
}
