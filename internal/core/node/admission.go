package node

import "time"

// A node refuses new writes while its uncommitted ones would take longer than maxDrainTime to commit, at
// the rate seen since the oldest of them was appended. A limit in bytes alone admits more than a slow link
// or a busy processor can commit within the commit timeout, and every write of a burst then ends with an
// unknown outcome (journal/first-use.md).
const (
	// maxDrainTime meets the commit timeout even if the rate halves.
	maxDrainTime = 400 * time.Millisecond
	// minSampleTime is the age of the oldest write from which the rate counts. Until then, writes may
	// arrive 15 times faster than they commit and still meet the commit timeout.
	minSampleTime = 50 * time.Millisecond
	// minOverloadBytes exempts a short queue, which waits for a lost packet, a paused backup or one large
	// request. It counts what follows the oldest write, and holds about 60,000 integer writes.
	minOverloadBytes = 2 << 20
)

// writeQueue links the pending writes of all tiles in the order in which they were appended.
type writeQueue struct {
	oldest, newest *queueEntry
	// pendingBytes counts the records in the queue, and finishedBytes all that have left it.
	pendingBytes, finishedBytes uint64
}

// queueEntry is the part of a pendingWrite that belongs to the writeQueue.
type queueEntry struct {
	previous, next *queueEntry
	appendedAt     time.Duration
	// finishedBytes is the queue's when this write was appended.
	recordBytes, finishedBytes uint64
}

func (q *writeQueue) push(entry *queueEntry, recordBytes int, now time.Duration) {
	q.pendingBytes += uint64(recordBytes)
	*entry = queueEntry{previous: q.newest, appendedAt: now, recordBytes: uint64(recordBytes), finishedBytes: q.finishedBytes}
	if q.oldest == nil {
		q.oldest = entry
	} else {
		q.newest.next = entry
	}
	q.newest = entry
}

func (q *writeQueue) remove(entry *queueEntry) {
	q.pendingBytes, q.finishedBytes = q.pendingBytes-entry.recordBytes, q.finishedBytes+entry.recordBytes
	if entry.previous == nil {
		q.oldest = entry.next
	} else {
		entry.previous.next = entry.next
	}
	if entry.next == nil {
		q.newest = entry.previous
	} else {
		entry.next.previous = entry.previous
	}
	entry.previous, entry.next = nil, nil
}

func (q *writeQueue) isOverloaded(now time.Duration) bool {
	if q.oldest == nil || q.pendingBytes-q.oldest.recordBytes <= minOverloadBytes {
		return false
	}
	age, drainedBytes := now-q.oldest.appendedAt, q.finishedBytes-q.oldest.finishedBytes
	return age > minSampleTime && float64(q.pendingBytes)*age.Seconds() > float64(drainedBytes)*maxDrainTime.Seconds()
}
