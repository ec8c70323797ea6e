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

// addMargins returns the tile time for which a value stays fresh. Two clocks that are equally fast look healthy, and allowing for them
// in full would make every long TTL a tenth late. They are therefore covered up to maxRateMargin (known issue K222).
func addMargins(ttl time.Duration) time.Duration {
	return ttl + expiryMargin + min(ttl/100*(maxRatePercent-100), maxRateMargin)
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
