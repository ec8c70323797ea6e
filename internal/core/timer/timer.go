// Package timer gives deterministic state machines a clock and timers that the caller advances.
package timer

import (
	"math"
	"time"
)

// Never is later than every deadline.
const Never = time.Duration(math.MaxInt64)

// Clock holds the node time and the timers that wait for it.
type Clock struct {
	// Now is the monotonic time since an arbitrary origin.
	Now time.Duration
	// Wall is the wall clock in microseconds. It may jump, so no timer uses it.
	Wall  uint64
	armed timerHeap
	// LastUniqueTime is the latest result of TakeUniqueTime.
	LastUniqueTime uint64
	// SlewSource is the driver's part of MeasureSlew, or nil.
	SlewSource func() time.Duration
}

// MeasureSlew returns the total time by which the operating system has run Now and Wall ahead of the machine's oscillator.
// It never decreases, and may cost a system call.
func (c *Clock) MeasureSlew() time.Duration {
	if c.SlewSource == nil {
		return 0
	}
	return c.SlewSource()
}

// TakeUniqueTime returns the node time, raised above every earlier result. The results order events even if the clock stands still.
func (c *Clock) TakeUniqueTime() uint64 {
	c.LastUniqueTime = max(c.LastUniqueTime+1, uint64(c.Now))
	return c.LastUniqueTime
}

// Timer calls a function at a deadline. Embed it by value and call Clock.Init once.
type Timer struct {
	clock    *Clock
	fire     func()
	deadline time.Duration
	// position is the index in the heap plus one, or 0 if the timer is not armed.
	position int
}

// Init binds timer to the clock and to the function that it calls.
func (c *Clock) Init(timer *Timer, fire func()) { timer.clock, timer.fire = c, fire }

// RunDueTimers fires every timer whose deadline has passed, earliest first.
func (c *Clock) RunDueTimers() {
	for c.NextDeadline() <= c.Now {
		timer := c.armed[0].timer
		timer.Stop()
		timer.fire()
	}
}

// NextDeadline returns the earliest deadline, or Never.
func (c *Clock) NextDeadline() time.Duration {
	if len(c.armed) == 0 {
		return Never
	}
	return c.armed[0].deadline
}

// Set arms the timer for deadline, replacing any earlier setting.
func (t *Timer) Set(deadline time.Duration) {
	t.deadline = deadline
	if !t.IsArmed() {
		t.clock.armed = append(t.clock.armed, heapEntry{})
		t.position = len(t.clock.armed)
	}
	t.clock.armed.replaceEntry(t.position-1, heapEntry{deadline, t})
}

// SetAfter arms the timer for delay from now.
func (t *Timer) SetAfter(delay time.Duration) { t.Set(t.clock.Now + delay) }

// SetNoLaterThan arms the timer for deadline unless it is already armed for an earlier time.
func (t *Timer) SetNoLaterThan(deadline time.Duration) {
	if !t.IsArmed() || deadline < t.deadline {
		t.Set(deadline)
	}
}

// Stop disarms the timer.
func (t *Timer) Stop() {
	if t.IsArmed() {
		t.clock.armed.removeEntry(t.position - 1)
		t.position = 0
	}
}

// IsArmed reports whether the timer will fire.
func (t *Timer) IsArmed() bool { return t.position != 0 }

// Lateness returns how long ago the last deadline was. A large value inside the timer's function
// means that the process was paused.
func (t *Timer) Lateness() time.Duration { return t.clock.Now - t.deadline }

// timerHeap is a 4-ary min-heap. Its entries repeat the deadlines, so a comparison reads no timer:
// timers are embedded in thousands of overlaps, and each would be a cache miss.
type timerHeap []heapEntry

type heapEntry struct {
	deadline time.Duration
	timer    *Timer
}

const heapArity = 4

func (h timerHeap) setEntry(index int, entry heapEntry) {
	h[index], entry.timer.position = entry, index+1
}

// replaceEntry discards the entry at index, adds entry, and restores the order.
func (h timerHeap) replaceEntry(index int, entry heapEntry) {
	for index > 0 && entry.deadline < h[(index-1)/heapArity].deadline {
		parent := (index - 1) / heapArity
		h.setEntry(index, h[parent])
		index = parent
	}
	for first := heapArity*index + 1; first < len(h); first = heapArity*index + 1 {
		earliest := first
		for child := first + 1; child < min(first+heapArity, len(h)); child++ {
			if h[child].deadline < h[earliest].deadline {
				earliest = child
			}
		}
		if h[earliest].deadline >= entry.deadline {
			break
		}
		h.setEntry(index, h[earliest])
		index = earliest
	}
	h.setEntry(index, entry)
}

func (h *timerHeap) removeEntry(index int) {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = heapEntry{}, (*h)[:lastIndex]
	if index < lastIndex {
		h.replaceEntry(index, last)
	}
}
