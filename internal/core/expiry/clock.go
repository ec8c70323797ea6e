package expiry

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

// maxRatePercent is the fastest that a monotonic clock runs in the fault model.
const maxRatePercent = 110

// tileClock measures tile time. It follows the monotonic clock as far as the wall clock has advanced too, and otherwise
// assumes that the monotonic clock is fast. Neither a fast monotonic clock nor a jump of the wall clock can thus speed it up.
type tileClock struct {
	elapsed time.Duration
	// now and wall are the readings of the node's clock at elapsed.
	now  time.Duration
	wall uint64
}

// resume continues from elapsed, without the time in which the tile had no owner.
func (c *tileClock) resume(clock *timer.Clock) { c.now, c.wall = clock.Now, clock.Wall }

// advance returns the tile time in whole milliseconds, which a record holds exactly.
func (c *tileClock) advance(clock *timer.Clock) time.Duration {
	monotonic := clock.Now - c.now
	wallMicroseconds := min(clock.Wall-min(c.wall, clock.Wall), uint64(monotonic.Microseconds()))
	c.elapsed += max(time.Duration(wallMicroseconds)*time.Microsecond, monotonic/maxRatePercent*100)
	c.resume(clock)
	return c.elapsed.Truncate(time.Millisecond)
}
