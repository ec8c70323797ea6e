package expiry

import (
	"container/heap"
	"time"
)

// deadlineHeap holds stamped values, with the earliest deadline first. It implements heap.Interface.
type deadlineHeap []*heldValue

func (h deadlineHeap) Len() int           { return len(h) }
func (h deadlineHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h deadlineHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].position, h[j].position = i+1, j+1
}

func (h *deadlineHeap) Push(value any) {
	*h = append(*h, value.(*heldValue))
	value.(*heldValue).position = len(*h)
}

func (h *deadlineHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], last.position = nil, 0
	*h = (*h)[:lastIndex]
	return last
}

// schedule adds v, or moves it to deadline.
func (h *deadlineHeap) schedule(v *heldValue, deadline time.Duration) {
	v.deadline = deadline
	if v.position == 0 {
		heap.Push(h, v)
	} else {
		heap.Fix(h, v.position-1)
	}
}

// remove accepts a value that h lacks.
func (h *deadlineHeap) remove(v *heldValue) {
	if v.position != 0 {
		heap.Remove(h, v.position-1)
	}
}

// visitDue visits the values at and below index whose deadline is at most now.
func (h deadlineHeap) visitDue(index int, now time.Duration, visit func(*heldValue)) {
	if index < len(h) && h[index].deadline <= now {
		visit(h[index])
		h.visitDue(2*index+1, now, visit)
		h.visitDue(2*index+2, now, visit)
	}
}
