package client

// A request that waits in a connection has a sequence, so later ones may name it, and all are encoded again if it expires there
// (write_recall.go). A connection therefore takes only what can leave soon. The other requests stay in their tiles' queues, where
// they expire and merge, and those tiles then fill the connection in turns (journal/bugs/large-requests-and-slow-links/k132-late-batches.md).

import (
	"slices"
	"sync/atomic"
	"time"
)

// maxUnsentBytes is what an upgraded connection takes beyond its window. A link of the lowest supported rate carries it in 2 s.
const maxUnsentBytes = 4 * maxBatchBytes

// writerTurns is the part of a connection that holds the waiting writers. The connection's mutex guards it.
type writerTurns struct {
	// isBacklogged is set while requests may join the connection only in a turn. It can be read without the mutex.
	isBacklogged atomic.Bool
	writers      []*tileWriter
}

// countFreeBytes returns how much more the connection takes. It needs the mutex.
func (c *connection) countFreeBytes() int {
	switch {
	case !c.isDeclined.Load():
		return maxUnsentBytes - c.writes.unsent.Len()
	case c.writes.inFlightBytes > 0:
		return 0
	}
	return maxBatchBytes - c.writes.unsent.Len()
}

// updateBacklog follows each change that may lower countFreeBytes. It needs the mutex.
func (c *connection) updateBacklog() {
	if c.countFreeBytes() <= 0 {
		c.turns.isBacklogged.Store(true)
	}
}

// addWaitingWriter reports false if the connection takes requests again, or has ended and so refuses them.
func (c *connection) addWaitingWriter(writer *tileWriter) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.turns.isBacklogged.Load() || c.ctx.Err() != nil {
		return false
	}
	c.turns.writers = append(c.turns.writers, writer)
	return true
}

// grantTurns divides the free bytes among the waiting writers. Those that get none still fail their expired requests.
func (c *connection) grantTurns() {
	for c.turns.isBacklogged.Load() {
		c.mutex.Lock()
		writers, freeBytes := c.turns.writers, c.countFreeBytes()
		isLast := freeBytes <= 0 && c.ctx.Err() == nil
		c.turns.writers = nil
		c.turns.isBacklogged.Store(isLast || len(writers) > 0)
		c.mutex.Unlock()

		var passedOver, served []*tileWriter
		for index, writer := range writers {
			remainingCount := len(writers) - index
			shareBytes := (max(freeBytes, 0) + remainingCount - 1) / remainingCount
			usedBytes, isWaiting := writer.takeTurn(c, shareBytes)
			freeBytes -= usedBytes
			if isWaiting && shareBytes == 0 {
				passedOver = append(passedOver, writer)
			} else if isWaiting {
				served = append(served, writer)
			}
		}
		c.mutex.Lock()
		c.turns.writers = slices.Concat(passedOver, c.turns.writers, served)
		isLast = isLast && c.countFreeBytes() <= 0 && c.ctx.Err() == nil
		c.mutex.Unlock()
		if isLast {
			return
		}
	}
}

// connectionTurn is the part of a tileWriter that waits for a backlogged connection.
type connectionTurn struct {
	// awaited lists the writer, or will once its turn has ended. It is nil if the writer needs no turn.
	awaited *connection
	// remainingBytes is the rest of the present turn. isBlocked reports that a request has found none.
	remainingBytes int
	isBlocked      bool
}

// postponeForTurn reports whether the next request must wait for the connection.
func (w *tileWriter) postponeForTurn() bool {
	turn, c := &w.turn, w.connection
	switch {
	case !c.turns.isBacklogged.Load() || c.ctx.Err() != nil:
		return false
	case turn.awaited == c:
		turn.isBlocked = turn.remainingBytes <= 0
		return turn.isBlocked
	case !c.addWaitingWriter(w):
		return false
	}
	turn.awaited, turn.remainingBytes = c, 0
	return true
}

// takeTurn sends about shareBytes on c, and reports whether the writer needs another turn there.
func (w *tileWriter) takeTurn(c *connection, shareBytes int) (usedBytes int, isWaiting bool) {
	w.mutex.Lock()
	defer w.unlockAndReport()
	if w.turn.awaited != c {
		return 0, false
	}
	w.turn = connectionTurn{awaited: c, remainingBytes: shareBytes}
	w.sendQueued(time.Now())
	if w.turn.awaited != c {
		return 0, false
	}
	usedBytes, isWaiting = shareBytes-w.turn.remainingBytes, w.turn.isBlocked
	w.turn.remainingBytes = 0
	if !isWaiting {
		w.turn.awaited = nil
	}
	return usedBytes, isWaiting
}
