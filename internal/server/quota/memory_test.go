package quota

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

func TestOnlyStalledAccountsAreEvictedAndOnlyUnderContention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		memory := NewMemory("test", 2*size+100)
		var progress, evictionCount atomic.Uint64
		var stalled *Account
		stalled = memory.NewAccount(progress.Load, func() { stalled.Close() })
		reading := memory.NewAccount(func() uint64 { return uint64(time.Now().UnixNano()) }, func() { evictionCount.Add(1) })
		small := memory.NewAccount(progress.Load, func() { evictionCount.Add(1) })
		for account, reservedBytes := range map[*Account]int{stalled: size, reading: size, small: 100} {
			if err := account.Reserve(reservedBytes); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(time.Minute)
		if reading.Reserve(size) == nil {
			t.Fatal("a reservation beyond the capacity succeeded")
		}
		time.Sleep(time.Second)
		if err := reading.Reserve(size); err != nil || evictionCount.Load() > 0 {
			t.Errorf("error %v and %d wrong evictions, expected that the stalled account alone made room", err, evictionCount.Load())
		}
	})
}

func TestEncodingsStayWithinTheCapacityAndWaitersAreNotEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, accountCount = 1 << 20, 10
		memory := NewMemory("test", 2*size)
		var encodingCount atomic.Int32
		var group sync.WaitGroup
		for range accountCount {
			ctx, evict := context.WithCancel(t.Context())
			account := memory.NewAccount(func() uint64 { return 0 }, evict)
			account.Add(size)
			group.Go(func() {
				defer account.Close()
				if err := account.BeginEncoding(ctx, size); err != nil {
					t.Errorf("an account was evicted while it waited: %v", err)
					return
				}
				if actual := encodingCount.Add(1); actual > 2 {
					t.Errorf("%d accounts encode at once, expected at most 2", actual)
				}
				_ = wait.Sleep(ctx, time.Minute) // The client does not read.
				encodingCount.Add(-1)
				account.EndEncoding(size)
			})
		}
		group.Wait()
		time.Sleep(time.Second) // The scans end.
	})
}

func TestOneCallerMayExceedAnOtherwiseUnusedLimit(t *testing.T) {
	limit := NewLimit("test", 10)
	if err := errors.Join(limit.Reserve(8), limit.Extend(8, 8)); err != nil || limit.Reserve(1) == nil {
		t.Errorf("error %v and usage %d, expected that only the first caller exceeds the capacity", err, limit.Usage.Load())
	}
}

// K493.
func TestBacklogsLeaveHalfOfTheCapacityToReservations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 4 << 20
		memory := NewMemory("test", capacity)
		defer time.Sleep(time.Minute) // The scan for stalled accounts must end.
		backlog, reader := memory.NewAccount(new(Progress).Load, nil), memory.NewAccount(new(Progress).Load, nil)
		other := memory.NewAccount(new(Progress).Load, nil)
		backlog.IsBacklog = true
		backlog.Add(capacity + capacity/8)
		if err := reader.Reserve(capacity / 2); err != nil || !backlog.CheckExhausted() {
			t.Errorf("half of the capacity is refused with %v, expected nil and that the backlog waits", err)
		}
		if other.Reserve(capacity/8) == nil {
			t.Error("more than half of the capacity is admitted beside the backlog, expected a refusal")
		}
		backlog.Close()
		if other.Reserve(capacity/2+1) == nil || other.Reserve(capacity/2) != nil {
			t.Errorf("the usage is %d after the backlog has closed, expected the capacity of %d", memory.Usage.Load(), capacity)
		}
	})
}
