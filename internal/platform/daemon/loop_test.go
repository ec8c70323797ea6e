package daemon

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/bootclock/clocktest"
)

// Leases and the expiries of events are node times, so a suspend must end them. It must not delay later timers.
func TestNodeTimeIncludesASuspend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine := new(clocktest.Machine)
		loop := newEventLoop(machine)
		time.Sleep(time.Second)
		machine.Suspend(5 * time.Second)
		if actual := loop.Now(); actual != 6*time.Second {
			t.Errorf("the node time is %v, expected 6s", actual)
		}
		loop.now = time.Now()
		if actual := time.Until(loop.convertDeadline(loop.Now() + time.Millisecond)); actual != time.Millisecond {
			t.Errorf("the loop sleeps for %v, expected 1ms", actual)
		}
	})
}
