package arrival

import (
	"io"
	"time"
)

// Meter dates the messages that one goroutine reads. A message counts from its last read, less the longest wait of any of its parts. The
// duration of a slow upload therefore does not count, and a pause does even if flow control has held back the message's end.
// A nil Meter has no information.
type Meter struct {
	readTime          time.Time
	lastWait, maxWait time.Duration
	// hasEnded reports that no read has followed EndMessage.
	hasEnded bool
}

// RecordRead follows a read of bytes that have not arrived before arrivalTime.
func (m *Meter) RecordRead(arrivalTime time.Time) {
	if m.hasEnded {
		m.maxWait, m.hasEnded = 0, false
	}
	m.readTime = time.Now()
	m.lastWait = m.readTime.Sub(arrivalTime)
	m.maxWait = max(m.maxWait, m.lastWait)
}

// GetArrivalTime returns the time from which the present message counts, or the zero value before the first read.
func (m *Meter) GetArrivalTime() time.Time {
	if m == nil {
		return time.Time{}
	}
	return m.readTime.Add(-m.maxWait)
}

// EndMessage begins the next message, which the last read may already have delivered.
func (m *Meter) EndMessage() {
	if m != nil {
		m.maxWait, m.hasEnded = m.lastWait, true
	}
}

// Reader reads the queue whose bytes Log dates, and records each read in Meter.
type Reader struct {
	io.ReadCloser
	Log   *Log
	Meter Meter
}

func (r *Reader) Read(buffer []byte) (int, error) {
	size, err := r.ReadCloser.Read(buffer[:min(len(buffer), r.Log.CountOldestBytes())])
	if size > 0 {
		r.Meter.RecordRead(r.Log.Consume(size))
	}
	return size, err
}
