package server

import (
	"context"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	clockTickInterval = 5 * time.Millisecond
	// maxClockTickDuration is the most that a testClock advances between two ticks.
	maxClockTickDuration = 20 * time.Millisecond
)

// testClock is real time without the periods in which the host does not run the test process. A node rightly fails
// its writes after such a period of 1 s. A goroutine of its own ticks it, so a blocked or busy event loop does not stop it.
type testClock struct {
	mutex sync.Mutex
	// elapsed is the reading at lastTickTime.
	elapsed      time.Duration
	lastTickTime time.Time
}

// startTestClock returns a clock that runs until ctx ends.
func startTestClock(ctx context.Context) *testClock {
	c := &testClock{lastTickTime: time.Now()}
	go func() {
		for wait.Sleep(ctx, clockTickInterval) == nil {
			c.recordTick()
		}
	}()
	return c
}

func (c *testClock) recordTick() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.elapsed, c.lastTickTime = c.convertTime(now), now
}

func (c *testClock) readTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.convertTime(time.Now())
}

func (c *testClock) convertTime(now time.Time) time.Duration {
	return c.elapsed + min(now.Sub(c.lastTickTime), maxClockTickDuration)
}
