package fifo

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestQueueMatchesASlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue Queue[int]
		var expected []int
		for index, isPop := range rapid.SliceOfN(rapid.Bool(), 50, 200).Draw(t, "operations") {
			if !isPop || len(expected) == 0 {
				queue.Push(index)
				expected = append(expected, index)
			} else if popped := queue.Pop(); popped == expected[0] {
				expected = expected[1:]
			}
			if !slices.Equal(queue.Items(), expected) {
				t.Fatalf("after operation %d the queue holds %v, expected %v", index, queue.Items(), expected)
			}
		}
	})
}

func TestQueueOfConstantLengthStopsGrowing(t *testing.T) {
	const length = 100
	var queue Queue[int]
	for index := range 100 * length {
		if queue.Push(index); queue.Len() > length {
			queue.Pop()
		}
	}
	if cap(queue.items) > 3*length {
		t.Errorf("capacity is %d for %d elements", cap(queue.items), length)
	}
}
