package groupcommit

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/fifo"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// Waiters is Writer.AfterDurable for a frequent action with an argument, without a closure for each call.
type Waiters[Argument any] struct {
	writer    *Writer
	arguments fifo.Queue[Argument]
	runOldest func()
}

// NewWaiters returns waiters that call action.
func NewWaiters[Argument any](writer *Writer, action func(Argument)) *Waiters[Argument] {
	w := &Waiters[Argument]{writer: writer}
	w.runOldest = func() { action(w.arguments.Pop()) }
	return w
}

// Add calls the action with argument once every entry appended so far is durable.
func (w *Waiters[Argument]) Add(argument Argument) {
	w.arguments.Push(argument)
	w.writer.AfterDurable(w.runOldest)
}

// AppendEntry is Writer.Append and then Add, except that the entry may wait to share a later write. It should be durable within maxDelay.
func (w *Waiters[Argument]) AppendEntry(entry *stored.Entry, argument Argument, maxDelay time.Duration) {
	w.arguments.Push(argument)
	w.writer.appendDeferred(entry, w.runOldest, maxDelay)
}
