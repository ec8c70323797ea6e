// Package arrival bounds the time at which a request has reached the host. Each queue on a request's way keeps a Log of its bytes, and
// hands the bound to the next. A delay of the process, of a goroutine or of the bookkeeping can only make a bound earlier.
package arrival

import (
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// resolution is the least time between two marks of unread bytes.
	resolution = 50 * time.Millisecond
	// maxMarkCount spans more than a write's deadline.
	maxMarkCount = 64
)

// mark says that the bytes from offset up to the next mark have not arrived before time.
type mark struct {
	offset int64
	time   time.Time
}

// Log dates the bytes of one queue. Its zero value is empty, and any goroutine may use it.
type Log struct {
	mutex                 sync.Mutex
	marks                 []mark
	readOffset, endOffset int64
}

// Append records byteCount further bytes that have not arrived before arrivalTime.
func (l *Log) Append(byteCount int, arrivalTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addMark(l.endOffset, arrivalTime)
	l.endOffset += int64(byteCount)
}

func (l *Log) addMark(offset int64, arrivalTime time.Time) {
	if offset <= l.readOffset || len(l.marks) == 0 {
		l.marks = append(l.marks[:0], mark{offset, arrivalTime})
		return
	}
	switch last := &l.marks[len(l.marks)-1]; {
	case offset == last.offset || arrivalTime.Before(last.time):
		last.time = arrivalTime
	case arrivalTime.Sub(last.time) >= resolution && len(l.marks) < maxMarkCount:
		l.marks = append(l.marks, mark{offset, arrivalTime})
	}
}

// Consume removes the oldest byteCount bytes, and returns the earliest time at which one of them may have arrived.
func (l *Log) Consume(byteCount int) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.consume(byteCount)
}

func (l *Log) consume(byteCount int) (earliest time.Time) {
	l.readOffset += int64(byteCount)
	passedCount := 0
	for index, m := range l.marks {
		if index == 0 || m.offset < l.readOffset && m.time.Before(earliest) {
			earliest = m.time
		}
		if m.offset <= l.readOffset {
			passedCount = index
		}
	}
	l.marks = slices.Delete(l.marks, 0, passedCount)
	return earliest
}

// CountOldestBytes returns how many bytes a reader may take without dating a later one too early.
func (l *Log) CountOldestBytes() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.marks) < 2 {
		return math.MaxInt
	}
	return int(l.marks[1].offset - l.readOffset)
}
