// Package fifo has a queue that reuses its memory. A slice that is advanced by reslicing allocates again each time it has
// run empty, which a queue of a few elements does after every batch.
package fifo

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/prefetch"
)

// maxIdleCapacity is the most elements for which an empty queue keeps its memory.
const maxIdleCapacity = 256

// Queue is a first-in, first-out queue. The zero value is empty.
type Queue[T any] struct {
	// The elements are items[start:].
	items []T
	start int
}

// Len returns the number of elements.
func (q *Queue[T]) Len() int { return len(q.items) - q.start }

// Items returns the elements, oldest first. The slice is valid until the next Push or Pop.
func (q *Queue[T]) Items() []T { return q.items[q.start:] }

// Oldest returns the element that Pop would return.
func (q *Queue[T]) Oldest() *T { return &q.items[q.start] }

// PrefetchEnds loads the elements that the next Pop and the next Push use.
func (q *Queue[T]) PrefetchEnds() {
	if q.Len() > 0 {
		prefetch.LoadObject(q.Oldest())
	}
	prefetch.LoadTail(q.items)
}

// Push adds an element.
func (q *Queue[T]) Push(item T) {
	if len(q.items) == cap(q.items) && q.start > len(q.items)/4 {
		q.items, q.start = slices.Delete(q.items, 0, q.start), 0
	}
	q.items = append(q.items, item)
}

// Pop removes and returns the oldest element of a queue that is not empty.
func (q *Queue[T]) Pop() (item T) {
	item, q.items[q.start] = q.items[q.start], item
	if q.start++; q.start < len(q.items) {
		return item
	}
	if q.items, q.start = q.items[:0], 0; cap(q.items) > maxIdleCapacity {
		q.items = nil
	}
	return item
}

// PopAll empties the queue, and returns its elements in a slice that the queue no longer uses.
func (q *Queue[T]) PopAll() []T {
	items := q.Items()
	*q = Queue[T]{}
	return items
}
