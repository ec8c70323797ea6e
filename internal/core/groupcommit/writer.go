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
)

type batch struct {
	block   []byte
	waiters []func()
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
}

// NewWriter returns an idle writer.
func NewWriter(clock *timer.Clock) *Writer { return &Writer{clock: clock} }

// Append adds an entry to the next block.
func (w *Writer) Append(entry *stored.Entry) { w.open.block = entry.AppendFrame(w.open.block) }

// AfterDurable calls action once every entry appended so far is durable, which may be at once.
// Actions run in the order of these calls.
func (w *Writer) AfterDurable(action func()) {
	switch {
	case len(w.open.block) > 0:
		w.open.waiters = append(w.open.waiters, action)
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

// TakeBlock returns the next block to write, or nil if there is none or one is in flight.
func (w *Writer) TakeBlock() []byte {
	if w.isWriting || len(w.open.block) == 0 {
		return nil
	}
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
	w.hasStalled, w.issuedAt = w.IsStalled(), w.clock.Now
	// An action may add further waiters to this batch.
	for index := 0; index < len(w.inFlight.waiters); index++ {
		w.inFlight.waiters[index]()
	}
	clear(w.inFlight.waiters)
	w.inFlight, w.isWriting = batch{w.inFlight.block[:0], w.inFlight.waiters[:0]}, false
	if cap(w.inFlight.block) > maxRetainedBytes {
		w.inFlight.block = nil
	}
}
