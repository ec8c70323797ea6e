// Package groupcommit collects a node's disk entries into blocks that share one fsync, and runs
// the actions that wait for them.
package groupcommit

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

const (
	// maxQueuedBytes bounds the memory behind a slow disk. It holds several of the largest requests.
	maxQueuedBytes = 32 << 20
	// StallTimeout is the duration of one write after which the disk counts as failing. It is below
	// the 1 s after which a node must refuse writes that it cannot make durable.
	StallTimeout = 900 * time.Millisecond
	// maxRetainedBytes is the largest block buffer that is reused.
	maxRetainedBytes = 1 << 20
	// writeDurationFactor lets a deferred block take that many times as long as the last one, and still be in time.
	writeDurationFactor = 2
)

type batch struct {
	block   []byte
	waiters []func()
	// dueAt is the time from which block may be issued.
	dueAt time.Duration
}

// Writer has at most one block in flight. Entries that arrive meanwhile form the next block.
type Writer struct {
	// WriteCount and WrittenBytes count the blocks issued.
	WriteCount, WrittenBytes uint64

	clock          *timer.Clock
	open, inFlight batch
	isWriting      bool
	// hasStalled reports that the last completed block took longer than StallTimeout.
	hasStalled bool
	issuedAt   time.Duration
	// writeDuration is that of the last completed block.
	writeDuration time.Duration
	dueTimer      timer.Timer
}

// NewWriter returns an idle writer.
func NewWriter(clock *timer.Clock) *Writer {
	w := &Writer{clock: clock}
	clock.Init(&w.dueTimer, func() {})
	return w
}

// Append adds an entry to the next block.
func (w *Writer) Append(entry *stored.Entry) {
	w.open.block = entry.AppendFrame(w.open.block)
	w.EndDeferral()
}

// appendDeferred is Append and AfterDurable for an entry that is not needed within maxDelay. The next block waits for
// another entry or waiter, as long as it can still be durable by then.
func (w *Writer) appendDeferred(entry *stored.Entry, action func(), maxDelay time.Duration) {
	dueAt := w.clock.Now + maxDelay - writeDurationFactor*w.writeDuration
	if len(w.open.block) == 0 || dueAt < w.open.dueAt {
		w.open.dueAt = dueAt
	}
	w.open.block, w.open.waiters = entry.AppendFrame(w.open.block), append(w.open.waiters, action)
}

// EndDeferral lets TakeBlock return the next block at once.
func (w *Writer) EndDeferral() { w.open.dueAt = 0 }

// AfterDurable calls action once every entry appended so far is durable, which may be at once.
// Actions run in the order of these calls.
func (w *Writer) AfterDurable(action func()) {
	switch {
	case len(w.open.block) > 0:
		w.open.waiters = append(w.open.waiters, action)
		w.EndDeferral()
	case w.isWriting:
		w.inFlight.waiters = append(w.inFlight.waiters, action)
	default:
		action()
	}
}

// IsFull reports that callers must not add bulk data until the disk has caught up.
func (w *Writer) IsFull() bool { return len(w.open.block) > maxQueuedBytes || w.IsStalled() }

// IsStalled reports that the block in flight has taken longer than StallTimeout.
func (w *Writer) IsStalled() bool { return w.isWriting && w.clock.Now-w.issuedAt > StallTimeout }

// HasStalled reports that the last completed block took longer than StallTimeout.
func (w *Writer) HasStalled() bool { return w.hasStalled }

// TakeBlock returns the next block to write, or nil if there is none, it is deferred or one is in flight.
func (w *Writer) TakeBlock() []byte {
	if w.isWriting || len(w.open.block) == 0 {
		return nil
	}
	if w.clock.Now < w.open.dueAt {
		w.dueTimer.Set(w.open.dueAt)
		return nil
	}
	w.dueTimer.Stop()
	w.open, w.inFlight = w.inFlight, w.open
	w.isWriting, w.issuedAt = true, w.clock.Now
	w.WriteCount++
	w.WrittenBytes += uint64(len(w.inFlight.block))
	return w.inFlight.block
}

// MergeOpenBlock makes the waiters of the next block wait for the one in flight, and discards its entries.
// The caller must make those durable by other means before CompleteBlock.
func (w *Writer) MergeOpenBlock() {
	w.inFlight.waiters, w.open = append(w.inFlight.waiters, w.open.waiters...), batch{}
}

// CompleteBlock runs the actions that waited for the block in flight.
func (w *Writer) CompleteBlock() {
	w.hasStalled, w.writeDuration, w.issuedAt = w.IsStalled(), w.clock.Now-w.issuedAt, w.clock.Now
	// An action may add further waiters to this batch.
	for index := 0; index < len(w.inFlight.waiters); index++ {
		w.inFlight.waiters[index]()
	}
	clear(w.inFlight.waiters)
	w.inFlight, w.isWriting = batch{block: w.inFlight.block[:0], waiters: w.inFlight.waiters[:0]}, false
	if cap(w.inFlight.block) > maxRetainedBytes {
		w.inFlight.block = nil
	}
}
