package server

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/core/groupcommit"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	clockTickInterval = 5 * time.Millisecond
	// maxClockTickDuration is the most that a testClock advances between two ticks.
	maxClockTickDuration = 20 * time.Millisecond
	// maxEventLoopDelay is the delay of an event loop after which a testClock waits for it.
	maxEventLoopDelay = 20 * time.Millisecond
)

// testClock is real time without the periods in which the test process or one of its event loops is delayed. A node
// rightly fails its writes after such a period of 1 s. An event loop that a test pauses does not stop the clock.
type testClock struct {
	mutex sync.Mutex
	// elapsed is the reading at lastTickTime.
	elapsed      time.Duration
	lastTickTime time.Time
}

// runTicker advances the clock until ctx ends, except while the event loop of one of nodes is overdue.
func (c *testClock) runTicker(ctx context.Context, nodes []*testNode) {
	for wait.Sleep(ctx, clockTickInterval) == nil {
		cutoff := c.readTime() - maxEventLoopDelay
		if !slices.ContainsFunc(nodes, func(n *testNode) bool { return n.isOverdue(cutoff) }) {
			c.recordTick()
		}
	}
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

// readThreadUserTime counts the timer ticks that found the calling thread in user mode. getrusage would also count
// the time for which a hypervisor stops the thread's core, as for a page fault of the host.
func readThreadUserTime() time.Duration {
	const threadVirtualClockID = -3 // MAKE_THREAD_CPUCLOCK(0, CPUCLOCK_VIRT) in Linux
	var userTime unix.Timespec
	if err := unix.ClockGettime(threadVirtualClockID, &userTime); err != nil {
		panic(err)
	}
	return time.Duration(userTime.Nano())
}

func TestClockOmitsTheDelayOfOneEventLoop(t *testing.T) {
	t.Parallel()
	west := startCluster(t).west
	elapsed := make(chan time.Duration)
	west.Submit(func(*node.Node) {
		startTime := west.getNodeTime()
		time.Sleep(groupcommit.StallTimeout)
		elapsed <- west.getNodeTime() - startTime
	})
	if actual, limit := <-elapsed, maxEventLoopDelay+2*maxClockTickDuration; actual > limit {
		t.Errorf("the clock advanced by %v, expected at most %v", actual, limit)
	}
	endTime := west.getNodeTime() + groupcommit.StallTimeout
	defer west.pauseEventLoop(t)()
	waitUntil(t, "the clock advances beside a paused event loop", func() bool { return west.getNodeTime() > endTime })
}
