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
	// A timeout adds timeoutWeight to the loss score and a reply takes 1 from it, so two timeouts among a few requests reach lossyScore.
	timeoutWeight = 6
	lossyScore    = timeoutWeight + 1
	// smallPayloadSize fits in a packet of 576 bytes, which every IPv4 host accepts.
	smallPayloadSize = 576 - wire.PacketOverhead
)

// Peer is what the node knows about another node, or about itself.
type Peer struct {
	ID          topology.NodeID
	LastHeardAt time.Duration
	// Revision is that of its last datagram.
	Revision uint64
	// RoundTrip times exchanges, without the replies that waited for a commit.
	RoundTrip RoundTrip
	// SmallDatagramsUntil is the time until which the path is taken to drop large datagrams.
	SmallDatagramsUntil time.Duration
	// RelayOverhead is what package relay adds to each datagram for the peer.
	RelayOverhead int
	// Relay is the node that then carries them, or 0.
	Relay topology.NodeID

	link       *Link
	nonce      uint64
	missCount  int
	lastMissAt time.Duration
	// lossScore rose last at lossCountedAt.
	lossScore     int
	lossCountedAt time.Duration
	// lateReplyAt is the time of the last reply that took longer than the timeout.
	lateReplyAt     time.Duration
	overloadedUntil time.Duration
	probe           probe
	pingTimer       timer.Timer
	pingCount       int
	// open holds, for each class, the position plus one of the datagram that still takes messages.
	open     [wire.ClassCount]int
	incoming map[uint32]*reassembly
	// deferred holds the frames of Link.Defer, and deferredClass the highest priority among them.
	deferred      []byte
	deferredClass wire.Class
	deferTimer    timer.Timer
	// mergePosition is the position plus one of its last datagram in the result of mergeDatagrams.
	mergePosition int
}

// IsSelf reports whether messages to the peer stay inside the node.
func (p *Peer) IsSelf() bool { return p.ID == p.link.self }

// IsSilent reports that the peer has missed several replies and has sent nothing since.
func (p *Peer) IsSilent() bool { return p.missCount >= silenceMissCount }

// getPackingLimit returns the payload size up to which messages share a datagram. Small messages that are retried
// together would otherwise be dropped together each time.
func (p *Peer) getPackingLimit() int {
	if p.link.clock.Now < p.SmallDatagramsUntil {
		return smallPayloadSize - p.RelayOverhead
	}
	return wire.MaxPayloadSize
}

// RecordTimeout notes that a request sent at sentAt got no reply. Requests that were in flight
// together count once.
func (p *Peer) RecordTimeout(sentAt time.Duration) {
	if sentAt >= p.lossCountedAt {
		p.lossScore, p.lossCountedAt = min(p.lossScore+timeoutWeight, 2*lossyScore), p.link.clock.Now
	}
	if p.IsSelf() || p.LastHeardAt > sentAt || p.lastMissAt > sentAt {
		return
	}
	p.missCount++
	p.lastMissAt = p.link.clock.Now
	if p.IsSilent() && !p.pingTimer.IsArmed() {
		p.pingCount = 0
		p.ping()
	}
}

// RecordReply times the answer to a request that was sent at sentAt. If answers are late, those that were
// in flight together count once. A pause of either node delays all of them, each would multiply the
// timeout, and the next loss would then outlast a read (journal/decisions/false-calm.md).
func (p *Peer) RecordReply(sentAt time.Duration) {
	now := p.link.clock.Now
	p.lossScore = max(p.lossScore-1, 0)
	if !p.IsSelf() {
		p.link.RecordRoundTrip(sentAt)
	}
	if sentAt < p.lateReplyAt {
		return
	}
	if now-sentAt > p.RoundTrip.GetTimeout(0) {
		p.lateReplyAt = now
	}
	p.RoundTrip.AddSample(now - sentAt)
}

// TakeLossSuspicion reports that several requests have timed out since it last did, whatever else the peer has sent.
func (p *Peer) TakeLossSuspicion() bool {
	if p.lossScore < lossyScore {
		return false
	}
	p.lossScore = 0
	return true
}

// Nonce returns that of the process that sent the peer's last datagram.
func (p *Peer) Nonce() uint64 { return p.nonce }

func (p *Peer) ping() {
	p.link.Send(p, wire.ClassCommit, []byte{byte(wire.TypePing)})
	p.pingTimer.SetAfter(p.RoundTrip.GetTimeout(p.pingCount))
	p.pingCount++
}

// observeHeader updates the peer from a datagram that it sent.
func (p *Peer) observeHeader(header wire.Header) {
	if p.nonce != header.Nonce && p.link.OnProcess != nil {
		p.link.OnProcess(p.ID, header.Nonce)
	}
	wasSilent, hasRestarted := p.IsSilent(), p.nonce != 0 && p.nonce != header.Nonce
	p.LastHeardAt, p.missCount, p.nonce = p.link.clock.Now, 0, header.Nonce
	if p.Revision = header.Revision; p.Revision > p.link.Revision {
		p.link.handler.HandleRevision(p)
	}
	if hasRestarted {
		p.link.handler.HandleRestart(p)
	}
	if wasSilent {
		p.pingTimer.Stop()
		p.link.handler.HandleReturn(p)
	}
}
