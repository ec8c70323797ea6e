package tile

import (
	"math"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
)

// A handover logs at most maxSealBytes of learned cells. With more, the successor refuses writes to their strips until
// it has fetched them again. A planned move therefore waits while the tile, which still serves, logs them.

const (
	// The wait ends after handoverProgressTimeout without a new minimum of unlogged cells, or after maxHandoverDelay.
	handoverProgressTimeout = 2 * time.Second
	maxHandoverDelay        = time.Minute
	// handoverDelayRetention is the time without a call of DelayHandover after which the next one begins a new wait.
	handoverDelayRetention = 10 * time.Second
)

type handoverDelay struct {
	beganAt, progressAt, expiresAt time.Duration
	minUnloggedCount               int
}

// DelayHandover implements replication.StateMachine.
func (t *ownedTile) DelayHandover() bool {
	d, now := &t.handoverDelay, t.host.Clock.Now
	if !t.exceedsMaxSealBytes() {
		return false
	}
	if now >= d.expiresAt {
		*d = handoverDelay{beganAt: now, minUnloggedCount: math.MaxInt}
	}
	if d.expiresAt = now + handoverDelayRetention; len(t.unlogged) < d.minUnloggedCount {
		d.minUnloggedCount, d.progressAt = len(t.unlogged), now
	}
	if now-d.progressAt >= handoverProgressTimeout || now-d.beganAt >= maxHandoverDelay {
		return false
	}
	t.logTimer.SetNoLaterThan(now)
	return true
}

func (t *ownedTile) exceedsMaxSealBytes() bool {
	byteCount := 0
	for _, c := range t.unlogged {
		// The margin covers the error of the estimate, and the longer stored ID of the strip.
		if byteCount += section.EstimateCellSize(c) + 8; byteCount >= maxSealBytes {
			return true
		}
	}
	return false
}
