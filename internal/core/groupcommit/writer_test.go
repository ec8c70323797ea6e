package groupcommit

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

func TestDeferredEntryWaitsUntilItsWriteIsNeeded(t *testing.T) {
	const writeDuration, maxDelay = time.Millisecond, 10 * time.Millisecond
	entry := &stored.Entry{Type: stored.EntryEmpty}
	for name, endDeferral := range map[string]func(*Writer, *Waiters[int]){
		"deadline":         func(w *Writer, _ *Waiters[int]) { w.clock.Now = w.clock.NextDeadline() },
		"entry":            func(w *Writer, _ *Waiters[int]) { w.Append(entry) },
		"waiter":           func(w *Writer, _ *Waiters[int]) { w.AfterDurable(func() {}) },
		"earlier deadline": func(_ *Writer, waiters *Waiters[int]) { waiters.AppendEntry(entry, 3, 0) },
		"request":          func(w *Writer, _ *Waiters[int]) { w.EndDeferral() },
	} {
		t.Run(name, func(t *testing.T) {
			clock := &timer.Clock{Now: time.Second}
			w := NewWriter(clock)
			w.Append(entry)
			w.TakeBlock()
			clock.Now += writeDuration
			w.CompleteBlock()

			var completed []int
			waiters := NewWaiters(w, func(argument int) { completed = append(completed, argument) })
			waiters.AppendEntry(entry, 1, maxDelay)
			waiters.AppendEntry(entry, 2, 2*maxDelay)
			if block := w.TakeBlock(); block != nil {
				t.Fatalf("TakeBlock returned %d bytes, expected none during the deferral", len(block))
			}
			if actual, expected := clock.NextDeadline()-clock.Now, maxDelay-writeDurationFactor*writeDuration; actual != expected {
				t.Fatalf("the next deadline is in %v, expected %v", actual, expected)
			}
			endDeferral(w, waiters)
			if w.TakeBlock() == nil || len(completed) > 0 {
				t.Fatalf("TakeBlock returned no block, or the waiters %v have run before the write", completed)
			}
			w.CompleteBlock()
			if !slices.Equal(completed[:2], []int{1, 2}) || clock.NextDeadline() != timer.Never {
				t.Errorf("the waiters %v have run and the next deadline is %v, expected 1, 2 and none", completed, clock.NextDeadline())
			}
		})
	}
}
