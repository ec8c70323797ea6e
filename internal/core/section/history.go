package section

import "time"

// changesPerChunk makes a chunk about 4 KiB.
const changesPerChunk = 102

// change is a state that still points to its predecessor.
type change struct {
	strip *Strip
	state *State
	time  time.Duration
	// sequence and size spare TrimHistory from reading states that left the cache seconds ago.
	sequence uint64
	size     int
}

// changeQueue is a FIFO of chunks. A busy node holds 700,000 changes, and copying them as one slice
// would stop its event loop for tens of milliseconds.
type changeQueue struct {
	oldest, newest *changeChunk
	// popIndex is in oldest, and pushIndex in newest.
	popIndex, pushIndex int
}

type changeChunk struct {
	changes [changesPerChunk]change
	next    *changeChunk
}

func (q *changeQueue) isEmpty() bool { return q.oldest == q.newest && q.popIndex == q.pushIndex }

func (q *changeQueue) getOldest() *change { return &q.oldest.changes[q.popIndex] }

func (q *changeQueue) pushChange(c change) {
	if q.newest == nil {
		q.newest = new(changeChunk)
		q.oldest = q.newest
	}
	q.newest.changes[q.pushIndex] = c
	if q.pushIndex++; q.pushIndex == changesPerChunk {
		q.newest.next = new(changeChunk)
		q.newest, q.pushIndex = q.newest.next, 0
	}
}

func (q *changeQueue) popChange() change {
	c := *q.getOldest()
	*q.getOldest() = change{}
	if q.popIndex++; q.popIndex == changesPerChunk {
		q.oldest, q.popIndex = q.oldest.next, 0
	}
	return c
}
