package daemon

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

type memoryState struct{ isExhausted, isReplicaExhausted bool }

func (s *memoryState) SetMemoryExhausted(isExhausted bool) { s.isExhausted = isExhausted }

func (s *memoryState) SetReplicaMemoryExhausted(isExhausted bool) { s.isReplicaExhausted = isExhausted }

func TestMemoryIsExhaustedOnlyWhileTheLiveHeapIsNearTheLimit(t *testing.T) {
	const limitBytes = 1 << 30
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitBytes))
	var guard memoryGuard
	var state memoryState
	now := time.Now()
	waitUntilState := func(expected memoryState) {
		t.Helper()
		for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
			now = now.Add(recountInterval)
			if guard.check(now, &state); state == expected && guard.isExhausted.Load() == expected.isExhausted {
				return
			}
			if time.Now().After(deadline) {
				t.Fatalf("the state is %+v, expected %+v", state, expected)
			}
		}
	}
	untouched := make([]byte, limitBytes/100*(exhaustedHeapPercent+1))
	runtime.GC()
	waitUntilState(memoryState{isExhausted: true})
	additional := make([]byte, limitBytes/100*(exhaustedReplicaHeapPercent-exhaustedHeapPercent))
	waitUntilState(memoryState{isExhausted: true, isReplicaExhausted: true})
	runtime.KeepAlive(additional)
	runtime.KeepAlive(untouched)
	// Only the guard's own collection finds that the memory is free.
	waitUntilState(memoryState{})
}
