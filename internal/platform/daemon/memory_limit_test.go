package daemon

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

type memoryState struct{ isExhausted bool }

func (s *memoryState) SetMemoryExhausted(isExhausted bool) { s.isExhausted = isExhausted }

func TestMemoryIsExhaustedOnlyWhileTheLiveHeapIsNearTheLimit(t *testing.T) {
	const limitBytes = 1 << 30
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitBytes))
	var guard memoryGuard
	var state memoryState
	now := time.Now()
	waitUntilState := func(expected bool) {
		t.Helper()
		for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
			now = now.Add(recountInterval)
			if guard.check(now, &state); state.isExhausted == expected {
				return
			}
			if time.Now().After(deadline) {
				t.Fatalf("isExhausted is %t, expected %t", state.isExhausted, expected)
			}
		}
	}
	untouched := make([]byte, limitBytes/100*(exhaustedHeapPercent+1))
	runtime.GC()
	waitUntilState(true)
	runtime.KeepAlive(untouched)
	// Only the guard's own collection finds that the memory is free.
	waitUntilState(false)
}
