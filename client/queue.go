package client

// queue is a FIFO that reuses its storage. The zero value is empty.
type queue[T any] struct {
	items     []T
	headIndex int
}

func (q *queue[T]) len() int { return len(q.items) - q.headIndex }

func (q *queue[T]) peek() T { return q.items[q.headIndex] }

func (q *queue[T]) push(item T) {
	if len(q.items) == cap(q.items) && q.headIndex >= q.len() {
		length := copy(q.items, q.items[q.headIndex:])
		clear(q.items[length:])
		q.items, q.headIndex = q.items[:length], 0
	}
	q.items = append(q.items, item)
}

func (q *queue[T]) pop() T {
	item := q.items[q.headIndex]
	clear(q.items[q.headIndex : q.headIndex+1])
	q.headIndex++
	return item
}

// list returns the items in the queue's own storage.
func (q *queue[T]) list() []T { return q.items[q.headIndex:] }

// takeAll empties the queue and returns its items.
func (q *queue[T]) takeAll() []T {
	items := q.list()
	*q = queue[T]{}
	return items
}
