package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"
)

const (
	// minBackoff is about the time in which an overloaded node drains a batch.
	minBackoff = 5 * time.Millisecond
	// minNewTargetBackoff is about the time in which a new owner commits its epoch.
	minNewTargetBackoff = time.Millisecond
	// maxBackoff bounds the delay between a node's recovery and its clients' next attempts.
	maxBackoff = 200 * time.Millisecond
)

// backoff spaces attempts exponentially, with jitter. The zero value runs from minBackoff to maxBackoff.
type backoff struct{ nextDelay, maxDelay time.Duration }

func (b *backoff) takeDelay() time.Duration {
	delay := cmp.Or(b.nextDelay, minBackoff)
	b.nextDelay = min(2*delay, cmp.Or(b.maxDelay, maxBackoff))
	return delay/2 + rand.N(delay/2)
}

// waitForRetry sleeps for the next delay, or until ctx ends or the called target, which may be nil, is replaced.
func (b *backoff) waitForRetry(ctx context.Context, called *target) {
	var replaced <-chan struct{}
	if called != nil {
		replaced = called.ctx.Done()
	}
	select {
	case <-time.After(b.takeDelay()):
	case <-ctx.Done():
	case <-replaced:
		b.nextDelay = minNewTargetBackoff
	}
}
