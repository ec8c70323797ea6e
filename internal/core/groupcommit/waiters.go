package groupcommit

import "github.com/sarnhold-transit/sheafstore/internal/core/fifo"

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
