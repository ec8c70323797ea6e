package sim

import (
	"container/heap"
	"fmt"
	"time"
)

// maxEventsPerInstant turns a node that never lets time advance into a failure instead of a hang.
const maxEventsPerInstant = 5_000_000

// Clock is simulated time with its queue of events. Events of one instant run in the order in which
// they were scheduled.
type Clock struct {
	now            time.Duration
	events         eventQueue
	scheduledCount uint64
	// instantEventCount is the number of events that have run at now.
	instantEventCount int
	err               error
}

type event struct {
	time  time.Duration
	order uint64
	run   func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].order < q[j].order
}

// Push and Pop only resize the queue, because passing an event as an interface would allocate.
func (q *eventQueue) Push(any) {}
func (q *eventQueue) Pop() any {
	(*q)[len(*q)-1] = event{}
	*q = (*q)[:len(*q)-1]
	return nil
}

// Now returns the time since the simulation began.
func (c *Clock) Now() time.Duration { return c.now }

// Schedule runs action after delay.
func (c *Clock) Schedule(delay time.Duration, action func()) {
	c.scheduledCount++
	c.events = append(c.events, event{c.now + max(delay, 0), c.scheduledCount, action})
	heap.Push(&c.events, nil)
}

// Failf ends the simulation. Only the first failure is kept.
func (c *Clock) Failf(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("at %v: %w", c.now, fmt.Errorf(format, arguments...))
	}
}

// Err returns the failure that ended the simulation, or nil.
func (c *Clock) Err() error { return c.err }

// RunFor runs the events of the next duration.
func (c *Clock) RunFor(duration time.Duration) {
	c.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until isDone, which it calls after each, holds. It returns false if timeout
// passes or the simulation fails first.
func (c *Clock) RunUntil(timeout time.Duration, isDone func() bool) bool {
	for end := c.now + timeout; c.err == nil; {
		if isDone() {
			return true
		}
		if len(c.events) == 0 || c.events[0].time > end {
			c.now = end
			return false
		}
		next := c.events[0]
		heap.Pop(&c.events)
		if next.time > c.now {
			c.now, c.instantEventCount = next.time, 0
		}
		if c.instantEventCount++; c.instantEventCount > maxEventsPerInstant {
			c.Failf("livelock: %d events without time passing", maxEventsPerInstant)
		}
		next.run()
	}
	return false
}

// PollUntil is RunUntil for a costly condition, which it checks once per interval.
func (c *Clock) PollUntil(timeout, interval time.Duration, isDone func() bool) bool {
	for end := c.now + timeout; c.err == nil; c.RunFor(interval) {
		if isDone() {
			return c.err == nil
		}
		if c.now >= end {
			break
		}
	}
	return false
}
