package quota

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyStalledHoldersAreEvictedAndOnlyUnderContention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		memory := NewMemory("test", 2*size+100)
		var progress, evictionCount atomic.Uint64
		var stalled *Holder
		stalled = memory.NewHolder(progress.Load, func() { stalled.Close() })
		reading := memory.NewHolder(func() uint64 { return uint64(time.Now().UnixNano()) }, func() { evictionCount.Add(1) })
		small := memory.NewHolder(progress.Load, func() { evictionCount.Add(1) })
		for holder, heldBytes := range map[*Holder]int{stalled: size, reading: size, small: 100} {
			if err := holder.Reserve(heldBytes); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(time.Minute)
		if reading.Reserve(size) == nil {
			t.Fatal("a reservation beyond the capacity succeeded")
		}
		time.Sleep(time.Second)
		if err := reading.Reserve(size); err != nil || evictionCount.Load() > 0 {
			t.Errorf("error %v and %d wrong evictions, expected that the stalled holder alone made room", err, evictionCount.Load())
		}
	})
}
