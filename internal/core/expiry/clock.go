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
	// maxGainInterval is the longest time between two steps of a tile with values, and so between two probes of its backups' clocks.
	maxGainInterval = time.Second
	// maxGainLag is what a clock can gain between a step and the one that learns of it from the backups.
	maxGainLag = 2 * maxGainInterval / 100 * (maxRatePercent - 100)
)

// tileClock measures tile time. It follows the monotonic clock as far as three witnesses have advanced too, and otherwise
// assumes that the monotonic clock is as fast as the fault model allows:
//
//	witness                                  detects
//	the wall clock, unless it has jumped     a fast monotonic clock under a wall clock that is kept right
//	the oscillator (timer.Clock.MeasureSlew) a slew, which speeds up the wall clock and the monotonic clock alike
//	the backups (Owner.TakeClockGain)        a fast oscillator, which speeds up all clocks of the machine
type tileClock struct {
	elapsed time.Duration
	// now, wall and slew are the readings of the node's clock at elapsed.
	now, slew time.Duration
	wall      uint64
	// gainDebt is the gain on the backups that elapsed still includes. It is negative if the other witnesses have shown a gain first.
	gainDebt time.Duration
}

// addMargins returns the tile time for which a value stays fresh. The last term covers maxGainLag, and an error that all replicas share.
func addMargins(ttl time.Duration) time.Duration {
	return ttl + expiryMargin + min(ttl/100*(maxRatePercent-100), maxRateMargin)
}

// resume continues from elapsed, without the time in which the tile had no owner.
func (c *tileClock) resume(clock *timer.Clock) {
	c.now, c.wall, c.slew = clock.Now, clock.Wall, clock.MeasureSlew()
}

// advance returns the tile time in whole milliseconds, which a record holds exactly. gain is from Owner.TakeClockGain.
func (c *tileClock) advance(clock *timer.Clock, gain time.Duration) time.Duration {
	previous := *c
	c.resume(clock)
	monotonic := c.now - previous.now
	wallMicroseconds := c.wall - min(previous.wall, c.wall)
	if wallMicroseconds > uint64((monotonic + monotonic/wallJumpDivisor + minWallJump).Microseconds()) {
		wallMicroseconds = 0
	}
	witnessed := min(time.Duration(wallMicroseconds)*time.Microsecond, monotonic-(c.slew-previous.slew))
	step := max(min(witnessed, monotonic-c.gainDebt-gain), monotonic/maxRatePercent*100)
	c.elapsed, c.gainDebt = c.elapsed+step, min(max(c.gainDebt+gain-(monotonic-step), -maxGainLag/2), 2*maxGainLag)
	return c.elapsed.Truncate(time.Millisecond)
}
