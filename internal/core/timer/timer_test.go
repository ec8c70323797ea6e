package timer

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestTimersFireOnceInDeadlineOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var clock Clock
	var lastDeadline time.Duration
	timers, deadlines := make([]Timer, 200), map[int]time.Duration{}
	for index := range timers {
		clock.Init(&timers[index], func() {
			deadline, isArmed := deadlines[index]
			if !isArmed || deadline < lastDeadline || deadline > clock.Now {
				t.Fatalf("timer %d (armed %t, deadline %d) fired at %d, after deadline %d", index, isArmed, deadline, clock.Now, lastDeadline)
			}
			lastDeadline = deadline
			delete(deadlines, index)
		})
	}
	for range 20_000 {
		switch index := random.IntN(len(timers)); random.IntN(4) {
		case 0:
			timers[index].Stop()
			delete(deadlines, index)
		case 1:
			clock.Now += time.Duration(random.IntN(10))
			clock.RunDueTimers()
		default:
			deadlines[index] = clock.Now + time.Duration(random.IntN(1000))
			timers[index].Set(deadlines[index])
		}
		expected := Never
		for _, deadline := range deadlines {
			expected = min(expected, deadline)
		}
		if actual := clock.NextDeadline(); actual != expected {
			t.Fatalf("NextDeadline is %d, expected %d", actual, expected)
		}
	}
}
