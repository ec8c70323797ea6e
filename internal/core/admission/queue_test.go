package admission

import (
	"testing"
	"time"
)

const mebibyte = 1 << 20

func fillQueue(entryCount int) (*Queue, []Entry) {
	queue, entries := new(Queue), make([]Entry, entryCount)
	for index := range entries {
		queue.Push(&entries[index], mebibyte, 0)
	}
	return queue, entries
}

func TestOverloadFollowsTheDrainTime(t *testing.T) {
	for name, test := range map[string]struct {
		entryCount, committedCount int
		now                        time.Duration
		expected                   bool
	}{
		"empty":                  {0, 0, time.Second, false},
		"short and stalled":      {3, 0, time.Second, false},
		"long and stalled":       {4, 0, time.Second, true},
		"too young for a sample": {20, 0, minSampleTime, false},
		"drains in 300 ms":       {8, 2, 100 * time.Millisecond, false},
		"drains in 500 ms":       {12, 2, 100 * time.Millisecond, true},
	} {
		queue, entries := fillQueue(test.entryCount)
		for index := range test.committedCount {
			queue.Remove(&entries[index])
		}
		if actual := queue.IsOverloaded(test.now); actual != test.expected {
			t.Errorf("%s: IsOverloaded is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestWritesLeaveInAnyOrder(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {1, 0, 2}, {1, 2, 0}, {2, 1, 0}} {
		queue, entries := fillQueue(len(order))
		for _, index := range order {
			queue.Remove(&entries[index])
		}
		// One large write is exempt only while it is the oldest.
		queue.Push(new(Entry), 10*mebibyte, time.Second)
		if isOverloaded := queue.IsOverloaded(time.Minute); isOverloaded || queue.pendingBytes != 10*mebibyte {
			t.Errorf("order %v: %d bytes are pending and IsOverloaded is %t, expected 10 MiB and false", order, queue.pendingBytes, isOverloaded)
		}
	}
}
