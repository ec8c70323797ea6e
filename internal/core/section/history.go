package section

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/prefetch"
)

// changesPerChunk makes a chunk about 4 KiB.
const changesPerChunk = 73

// maxSpareChunkCount bounds the emptied chunks that are kept for reuse.
const maxSpareChunkCount = 16

// change holds the state that a change of a cell replaced.
type change struct {
	strip    *Strip
	replaced state
	// sequence is the number of the change, and time its node time.
	sequence uint64
	time     time.Duration
}

// getSize estimates the memory that the change keeps.
func (c *change) getSize() int { return len(c.replaced.register) + historyOverhead }

// changeQueue is a FIFO whose elements have consecutive indexes from 1. It is in chunks, because a busy node holds
// 700,000 changes, and copying them as one slice would stop its event loop for tens of milliseconds.
type changeQueue struct {
	// chunks[0] holds the oldest change.
	chunks              []*[changesPerChunk]change
	popCount, pushCount uint64
	// spareChunks holds emptied chunks, since a steady load fills them as fast as it empties them.
	spareChunks []*[changesPerChunk]change
}

func (q *changeQueue) isEmpty() bool { return q.popCount == q.pushCount }

func (q *changeQueue) contains(index uint64) bool { return index > q.popCount }

func (q *changeQueue) getChange(index uint64) *change {
	return &q.chunks[(index-1)/changesPerChunk-q.popCount/changesPerChunk][(index-1)%changesPerChunk]
}

func (q *changeQueue) getOldest() *change { return q.getChange(q.popCount + 1) }

// getState returns the state that the change at index replaced, or the empty state if the queue does not contain it.
func (q *changeQueue) getState(index uint64) state {
	if !q.contains(index) {
		return state{}
	}
	return q.getChange(index).replaced
}

// pushChange returns the index of c.
func (q *changeQueue) pushChange(c change) uint64 {
	if q.pushCount%changesPerChunk == 0 {
		q.chunks = append(q.chunks, q.takeChunk())
	}
	q.pushCount++
	*q.getChange(q.pushCount) = c
	return q.pushCount
}

func (q *changeQueue) takeChunk() *[changesPerChunk]change {
	if len(q.spareChunks) == 0 {
		return new([changesPerChunk]change)
	}
	last := len(q.spareChunks) - 1
	chunk := q.spareChunks[last]
	q.spareChunks[last], q.spareChunks = nil, q.spareChunks[:last]
	return chunk
}

// prefetchOldest loads, at the start of each chunk, the next chunk and the horizons of the strips of this one.
func (q *changeQueue) prefetchOldest() {
	if q.popCount%changesPerChunk != 0 || len(q.chunks) < 2 {
		return
	}
	for index := range q.chunks[0] {
		prefetch.LoadObject(&q.chunks[0][index].strip.horizon)
	}
	prefetch.LoadObject(q.chunks[1])
}

func (q *changeQueue) popChange() (popped change) {
	oldest := q.getOldest()
	popped, *oldest = *oldest, change{}
	if q.popCount++; q.popCount%changesPerChunk == 0 {
		if len(q.spareChunks) < maxSpareChunkCount {
			q.spareChunks = append(q.spareChunks, q.chunks[0])
		}
		q.chunks[0], q.chunks = nil, q.chunks[1:]
	}
	return popped
}
