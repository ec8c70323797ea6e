package expiry

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

const (
	// maxRatePercent is the fastest that a monotonic clock runs in the fault model.
	maxRatePercent = 110
	// A wall clock has jumped if it has gained minWallJump and 1/wallJumpDivisor of the interval on the monotonic clock.
	minWallJump     = time.Millisecond
	wallJumpDivisor = 100
)

// tileClock measures tile time. It follows the monotonic clock as far as two witnesses have advanced too, and otherwise
// assumes that the monotonic clock is as fast as the fault model allows:
//
//	witness                                  detects
//	the wall clock, unless it has jumped     a fast monotonic clock under a wall clock that is kept right
//	the oscillator (timer.Clock.MeasureSlew) a slew, which speeds up the wall clock and the monotonic clock alike
type tileClock struct {
	elapsed time.Duration
	// now, wall and slew are the readings of the node's clock at elapsed.
	now, slew time.Duration
	wall      uint64
}

// addMargins returns the tile time for which a value stays fresh. The last term is for the error of an oscillator that nothing corrects.
func addMargins(ttl time.Duration) time.Duration {
	return ttl + expiryMargin + min(ttl/100*(maxRatePercent-100), maxRateMargin)
}

// resume continues from elapsed, without the time in which the tile had no owner.
func (c *tileClock) resume(clock *timer.Clock) {
	c.now, c.wall, c.slew = clock.Now, clock.Wall, clock.MeasureSlew()
}

// advance returns the tile time in whole milliseconds, which a record holds exactly.
func (c *tileClock) advance(clock *timer.Clock) time.Duration {
	previous := *c
	c.resume(clock)
	monotonic := c.now - previous.now
	wallMicroseconds := c.wall - min(previous.wall, c.wall)
	if wallMicroseconds > uint64((monotonic + monotonic/wallJumpDivisor + minWallJump).Microseconds()) {
		wallMicroseconds = 0
	}
	witnessed := min(time.Duration(wallMicroseconds)*time.Microsecond, monotonic-(c.slew-previous.slew))
	c.elapsed += max(witnessed, monotonic/maxRatePercent*100)
	return c.elapsed.Truncate(time.Millisecond)
}
