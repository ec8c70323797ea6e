// Package admission decides when a node has too many uncommitted writes to accept another.
package admission

import "time"

// A node refuses new writes while its uncommitted ones would take longer than MaxDrainTime to commit, at
// the rate seen since the oldest of them was appended. A limit in bytes alone admits more than a slow link
// or a busy processor can commit within the commit timeout, and every write of a burst then ends with an
// unknown outcome (journal/decisions/first-use.md).
const (
	// MaxDrainTime meets the commit timeout even if the rate halves.
	MaxDrainTime = 400 * time.Millisecond
	// minSampleTime is the age of the oldest write from which the rate counts. Until then, writes may
	// arrive 15 times faster than they commit and still meet the commit timeout.
	minSampleTime = 50 * time.Millisecond
	// minOverloadBytes exempts a short queue, which waits for a lost packet, a paused backup or one large
	// request. It counts what follows the oldest write, and holds about 60,000 integer writes.
	minOverloadBytes = 2 << 20
	// maxExemptBytes holds the small writes of a tile with 500 a second, for MaxDrainTime.
	maxExemptBytes = 16 << 10
)

// Queue links the pending writes of all tiles in the order in which they were appended.
type Queue struct {
	oldest, newest *Entry
	// pendingBytes counts the records in the queue, and finishedBytes all that have left it.
	pendingBytes, finishedBytes uint64
}

// Entry is the part of a pending write that belongs to the Queue.
type Entry struct {
	previous, next *Entry
	appendedAt     time.Duration
	// finishedBytes is the queue's when this write was appended.
	recordBytes, finishedBytes uint64
}

// Push adds a write whose record was appended at now.
func (q *Queue) Push(entry *Entry, recordBytes int, now time.Duration) {
	q.pendingBytes += uint64(recordBytes)
	*entry = Entry{previous: q.newest, appendedAt: now, recordBytes: uint64(recordBytes), finishedBytes: q.finishedBytes}
	if q.oldest == nil {
		q.oldest = entry
	} else {
		q.newest.next = entry
	}
	q.newest = entry
}

// Remove takes out a write that has committed or failed.
func (q *Queue) Remove(entry *Entry) {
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

// IsOverloaded reports whether a new write must be refused.
func (q *Queue) IsOverloaded(now time.Duration) bool {
	if q.oldest == nil || q.pendingBytes-q.oldest.recordBytes <= minOverloadBytes {
		return false
	}
	age, drainedBytes := now-q.oldest.appendedAt, q.finishedBytes-q.oldest.finishedBytes
	return age > minSampleTime && float64(q.pendingBytes)*age.Seconds() > float64(drainedBytes)*MaxDrainTime.Seconds()
}

// IsWithinShare reports that a tile with pendingBytes, its next request included, is not the cause of an overload. Such writes are
// admitted even then. Those of all tileCount tiles of the node add at most minOverloadBytes.
func IsWithinShare(pendingBytes uint64, tileCount int) bool {
	return pendingBytes <= min(minOverloadBytes/uint64(max(tileCount, 1)), maxExemptBytes)
}
