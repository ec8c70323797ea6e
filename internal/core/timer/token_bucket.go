package timer

import "time"

// TokenBucket gains a token in each Interval, up to Capacity. It starts full.
type TokenBucket struct {
	Capacity int
	Interval time.Duration
	fullAt   time.Duration
}

// GetAvailableTime returns the time from which TakeToken succeeds with reservedCount.
func (b *TokenBucket) GetAvailableTime(reservedCount int) time.Duration {
	return b.fullAt - time.Duration(b.Capacity-reservedCount-1)*b.Interval
}

// TakeToken reports false if that would leave fewer than reservedCount tokens.
func (b *TokenBucket) TakeToken(now time.Duration, reservedCount int) bool {
	if now < b.GetAvailableTime(reservedCount) {
		return false
	}
	b.fullAt = max(b.fullAt, now) + b.Interval
	return true
}

// AddTokens adds count tokens, up to Capacity.
func (b *TokenBucket) AddTokens(count int) { b.fullAt -= time.Duration(count) * b.Interval }
