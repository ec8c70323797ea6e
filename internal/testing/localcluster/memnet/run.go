package memnet

import (
	"fmt"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"
)

const (
	// hangTimeout ends a test that waits for ever while periodic timers keep its clock advancing.
	hangTimeout = 10 * time.Minute
	// drainDuration exceeds every timeout for which a goroutine may outlast its test.
	drainDuration = time.Hour
)

// RunOnFakeClock makes t parallel and runs body under synctest.Test. The clock advances only while every goroutine of
// the test waits, so a stall of the host takes no time. body must use no real socket, and cannot call t.Run or
// t.Parallel. A goroutine that remains after the cleanup functions and their timeouts fails the test.
func RunOnFakeClock(t *testing.T, body func(t *testing.T)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		watchdog := time.AfterFunc(hangTimeout, func() {
			debug.SetTraceback("all")
			panic(fmt.Sprintf("%s has not ended after %v on its fake clock", t.Name(), hangTimeout))
		})
		t.Cleanup(func() {
			watchdog.Stop()
			time.Sleep(drainDuration)
		})
		body(t)
	})
}
