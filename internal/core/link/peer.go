package link

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// silenceMissCount is the number of consecutive timeouts after which a peer gets only pings.
	// At 2% loss each way, a healthy peer reaches it once in 16,000 exchanges and for one round trip.
	silenceMissCount = 3
	// minOutageDuration is the silence that counts as an outage. A pause of 500 ms does not.
	minOutageDuration = time.Second
)

// Peer is what the node knows about another node, or about itself.
type Peer struct {
	ID topology.NodeID
	// Incarnation is the highest that the peer has shown, or 0.
	Incarnation uint64
	// IsRecovering reports that its last datagram carried no incarnation.
	IsRecovering bool
	// HasReturned reports that the peer last became ready after an outage or a restart.
	HasReturned bool
	LastHeardAt time.Duration
	// RoundTrip times exchanges, which include the peer's fsync.
	RoundTrip RoundTrip

	link      *Link
	start     uint32
	missCount int
	// unansweredSince is when the first of the missed requests was sent.
	unansweredSince, lastMissAt time.Duration
	probe                       probe
	pingTimer                   timer.Timer
	pingCount                   int
	// open holds, for each class, the position plus one of the datagram that still takes messages.
	open     [wire.ClassCount]int
	incoming map[uint32]*reassembly
}

// IsSelf reports whether messages to the peer stay inside the node.
func (p *Peer) IsSelf() bool { return p.ID == p.link.self }

// IsSilent reports that the peer has missed several replies and has sent nothing since.
func (p *Peer) IsSilent() bool { return p.missCount >= silenceMissCount }

// IsReady reports that the peer is believed to run with a known incarnation.
func (p *Peer) IsReady() bool { return p.Incarnation != 0 && !p.IsRecovering && !p.IsSilent() }

// RecordTimeout notes that a request sent at sentAt got no reply. Requests that were in flight
// together count once.
func (p *Peer) RecordTimeout(sentAt time.Duration) {
	if p.IsSelf() || p.LastHeardAt > sentAt || p.lastMissAt > sentAt {
		return
	}
	if p.missCount == 0 {
		p.unansweredSince = sentAt
	}
	p.missCount++
	p.lastMissAt = p.link.clock.Now
	p.Connect()
}

// Connect pings the peer, with backoff, until it is ready.
func (p *Peer) Connect() {
	if !p.IsReady() && !p.pingTimer.IsArmed() {
		p.pingCount = 0
		p.ping()
	}
}

func (p *Peer) ping() {
	p.link.Send(p, wire.ClassCommit, []byte{byte(wire.TypePing)})
	p.pingTimer.SetAfter(p.RoundTrip.GetTimeout(p.pingCount))
	p.pingCount++
}

// observeHeader updates the peer from a datagram that it sent.
func (p *Peer) observeHeader(header wire.Header) {
	if header.Sender != 0 && header.Sender < p.Incarnation {
		return
	}
	// A node that was bootstrapped after losing all copies of its log may reuse an incarnation. Naming
	// a higher one makes it recover again; otherwise its messages would count as old duplicates.
	isReused := header.Sender != 0 && header.Sender == p.Incarnation && header.Start != p.start
	if isReused {
		header.Sender++
	}
	wasReady, hasRestarted := p.IsReady(), header.Sender > p.Incarnation
	if !wasReady || hasRestarted {
		hadOutage := p.IsSilent() && p.link.clock.Now-p.unansweredSince > minOutageDuration
		p.HasReturned = p.Incarnation != 0 && (hasRestarted || hadOutage)
	}
	p.LastHeardAt, p.missCount, p.IsRecovering = p.link.clock.Now, 0, header.Sender == 0 || isReused
	if hasRestarted {
		// What was composed for the old incarnation must not leave under a header that names the new one.
		p.Incarnation, p.start, p.open = header.Sender, header.Start, [wire.ClassCount]int{}
		p.link.cancelTransfers(p)
		p.link.handler.HandleRestart(p)
	}
	switch {
	case !p.IsReady():
		if wasReady {
			p.Connect()
		}
	case !wasReady || hasRestarted:
		p.pingTimer.Stop()
		p.link.handler.HandleReady(p)
	}
}
