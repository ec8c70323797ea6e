package agreement

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
)

// A watch needs a view that the neighbour took after the watch's previous event, and recently. An echo proves that
// only on a busy overlap. Every message therefore carries its sender's time, and a push says after which time of its
// receiver it was taken. For a watch at A:
//
//	A -> B   any message(SenderTime 1000 ms)          on any overlap of the two nodes
//	B        commits a write, 50 ms later
//	B -> A   Exchange(cells, TakenAfter 1040 ms)  agreed, as a read that began at 1040 ms
//
// A may have been written up to that time, so this counts only if the digest equals that of A's current state. Like the
// lease, it relies on the rates of the two clocks, and explicit reads do not use it.

const (
	// elapsedPercent is the part of an interval that has certainly elapsed at the peer, if each clock is wrong by 10%.
	elapsedPercent = 80
	// maxReadingAge bounds the time for which a clock beyond that tolerance has an effect.
	maxReadingAge = MaxCheckInterval + 50*time.Millisecond
)

// peerClock is a reading of the clock of the process with nonce, which arrived at receivedAt.
type peerClock struct {
	nonce                  uint64
	senderTime, receivedAt time.Duration
}

// getLowerBound returns a time that the clock of the process with nonce has passed, or 0.
func (c peerClock) getLowerBound(nonce uint64, now time.Duration) time.Duration {
	if c.nonce != nonce || nonce == 0 || now-c.receivedAt > maxReadingAge {
		return 0
	}
	return c.senderTime + (now-c.receivedAt)*elapsedPercent/100
}

func (g *Engine) observeSenderTime(received link.Message, senderTime time.Duration) {
	if senderTime > g.peerClocks[received.Peer].getLowerBound(received.Nonce, g.Clock.Now) {
		g.peerClocks[received.Peer] = peerClock{received.Nonce, senderTime, g.Clock.Now}
	}
}

// getNeighbourTime returns a time that the clock of the neighbour's owner has passed, or 0.
func (e *Endpoint) getNeighbourTime() time.Duration {
	g, n := e.engine, e.neighbour
	if n.peer.IsSelf() {
		return g.Clock.Now
	}
	return g.peerClocks[n.peer].getLowerBound(n.nonce, g.Clock.Now)
}
