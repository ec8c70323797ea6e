package server

// Requests wait for the event loop in one queue. The limits on bytes and calls bound its length, but not its delay, which
// follows from the speed of the machine. Three rules bound that (journal/decisions/surges.md):
//
//   - From longQueueDelay, a write stream with minStreamPendingBytes in or before the queue stops reading. Its client keeps the backlog.
//   - Reads have no such flow control, and would then take the whole queue. Only a few are in it, and the others wait beside it.
//   - After maxQueueDelay in all, a read or a write is refused when its turn comes. That costs little, so the queue drains at
//     once, and no write starts so late that its deadline would leave the outcome unknown.

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/fifo"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

const (
	// longQueueDelay is far above the wait for a paced admission.
	longQueueDelay = 50 * time.Millisecond
	// From overloadQueueDelay in all, the node announces an overload. Flow control keeps the writes of a healthy one below it.
	overloadQueueDelay = 200 * time.Millisecond
	// maxQueueDelay leaves a write the commit timeout within writeTimeout.
	maxQueueDelay = 800 * time.Millisecond
	// maxQueuedReadCount reads in each paced admission are 20,000 a second. While the delay is long, the limit is
	// overloadedReadCount, which costs about as much as the writes of one stream.
	maxQueuedReadCount  = 256
	overloadedReadCount = 16
)

var errQueueDelay = &node.Error{Code: node.CodeResourceExhausted, IsRefused: true,
	Message: fmt.Sprintf("the node is overloaded: the request has waited %v for its turn; retry later", maxQueueDelay)}

// requestQueue applies these rules to the queue of a Backend.
type requestQueue struct {
	backend Backend
	// isLong reports that the latest request to leave the queue had been in it for longQueueDelay.
	isLong       atomic.Bool
	refusalCount atomic.Uint64

	mutex sync.Mutex
	// queuedReadCount counts the reads in the queue. It is not 0 while any read waits.
	queuedReadCount int
	waitingReads    fifo.Queue[queuedRead]
}

type queuedRead struct {
	start preparedRead
	done  func(readResult, error)
	// arrivalTime is a node time.
	arrivalTime time.Duration
}

// admit runs in the event loop, for requestCount requests that joined the queue at submittedAt and arrived at arrivalTime.
// It returns their refusal, or nil.
func (q *requestQueue) admit(n *node.Node, arrivalTime, submittedAt time.Duration, requestCount int) error {
	now := q.backend.Now()
	if isLong := now-submittedAt >= longQueueDelay; isLong != q.isLong.Load() {
		q.isLong.Store(isLong)
	}
	if now-arrivalTime >= overloadQueueDelay {
		n.ReportRequestDelay(now - arrivalTime)
	}
	if now-arrivalTime < maxQueueDelay {
		return nil
	}
	q.refusalCount.Add(uint64(requestCount))
	return errQueueDelay
}

// getReadLimit returns the most reads that may be in the queue.
func (q *requestQueue) getReadLimit() int {
	if q.isLong.Load() {
		return overloadedReadCount
	}
	return maxQueuedReadCount
}

// submitRead runs read.start or refuses the read, in the event loop. The caller has reserved a node call, which bounds the waiting reads.
func (q *requestQueue) submitRead(read queuedRead) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waitingReads.Len() == 0 && q.queuedReadCount < q.getReadLimit() {
		q.enqueueRead(read, read.arrivalTime)
	} else {
		q.waitingReads.Push(read)
	}
}

// enqueueRead needs the mutex.
func (q *requestQueue) enqueueRead(read queuedRead, now time.Duration) {
	q.queuedReadCount++
	q.backend.Submit(func(n *node.Node) {
		if refusal := q.admit(n, read.arrivalTime, now, 1); refusal != nil {
			read.refuse()
		} else {
			read.start(n, read.done)
		}
		for _, expired := range q.replaceRead() {
			expired.refuse()
		}
	})
}

func (r queuedRead) refuse() {
	r.done(readResult{estimateSize: func() int { return 0 }}, errQueueDelay)
}

// replaceRead follows a read that has left the queue. It returns the waiting reads that must be refused.
func (q *requestQueue) replaceRead() (expired []queuedRead) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queuedReadCount--
	for q.waitingReads.Len() > 0 {
		now := q.backend.Now()
		switch {
		case now-q.waitingReads.Oldest().arrivalTime >= maxQueueDelay:
			q.refusalCount.Add(1)
			expired = append(expired, q.waitingReads.Pop())
		case q.queuedReadCount < q.getReadLimit():
			q.enqueueRead(q.waitingReads.Pop(), now)
		default:
			return expired
		}
	}
	return expired
}
