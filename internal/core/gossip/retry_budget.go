package gossip

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

// Every broadcast and notice for a late node times out, although it only waits in that node's socket. The repeats to one node
// therefore have a budget, which each timely acknowledgement refills. An attempt beyond it sends nothing, and only waits.

const (
	// The repeats that leave at one time share their datagrams, and count once.
	maxRetryCount = 8
	retryInterval = 250 * time.Millisecond
)

type retryBudget struct {
	tokens    timer.TokenBucket
	retriedAt time.Duration
}

// acquireRetry reports whether a message to peer may be repeated now.
func (b *Broadcaster) acquireRetry(peer *link.Peer) bool {
	budget := b.retryBudgets[peer.ID]
	if budget == nil {
		budget = &retryBudget{tokens: timer.TokenBucket{Capacity: maxRetryCount, Interval: retryInterval}}
		b.retryBudgets[peer.ID] = budget
	}
	if budget.retriedAt != b.clock.Now && !budget.tokens.TakeToken(b.clock.Now, 0) {
		return false
	}
	budget.retriedAt = b.clock.Now
	return true
}

func (b *Broadcaster) refillRetryBudget(peer *link.Peer) { delete(b.retryBudgets, peer.ID) }
