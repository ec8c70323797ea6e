package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
)

const (
	// While requests are unanswered, batchesPerRoundTrip batches leave in each round trip, and one at least every
	// maxBatchDelay. Overload thus enlarges the batches instead of the queue.
	batchesPerRoundTrip = 3
	maxBatchDelay       = 100 * time.Millisecond
	// maxReadFrameDelay is how long a read may wait to share the segment of such a batch.
	maxReadFrameDelay = 10 * time.Millisecond
	// maxDelayedBytes is a batch that is worth its packets, so a bulk load stays pipelined.
	maxDelayedBytes = 16 << 10
	// minBatchingRoundTrip is the round trip from which requests wait for a batch. A node that answers sooner has CPU to
	// spare, so waiting would only add delay. If the smaller batches slow it, the wait returns
	// (journal/decisions/write-path.md).
	minBatchingRoundTrip = 4 * time.Millisecond
	// A node whose fastest commit takes minDistance or more is remote, or its backups are. That part of the round trip shows no
	// load, so it spaces the batches by only 1/batchesPerDistance of itself (journal/decisions/site-latency.md).
	minDistance        = 5 * time.Millisecond
	batchesPerDistance = 12
	// maxBatchBytes is the size from which further writes leave in the next socket write, behind any other calls.
	maxBatchBytes = 64 << 10
)

const (
	// The field numbers in sheaf.v1.WriteRequest. Protobuf allows appending fields to an encoded message.
	producerIDField     = 3
	sequenceField       = 4
	afterSequencesField = 5
	// maxSequenceFieldsBytes bounds these fields with their tags.
	maxSequenceFieldsBytes = 64 + producerWindow*(1+binary.MaxVarintLen64)
)

// writeQueue is the part of a connection that holds its writes. The connection's mutex guards it.
//
// A request on an idle connection leaves at once. While a slow node has not answered earlier ones, requests gather
// and leave together, as in Nagle's algorithm. Each batch costs the node one fsync and one set of
// peer messages, and a busier node gets larger batches (journal/decisions/batching.md, journal/decisions/dense-edge.md).
type writeQueue struct {
	unsent bytes.Buffer
	// attempts begins with the oldest unanswered one, which firstIndex attempts have preceded on the connection.
	attempts                           queue[writeAttempt]
	firstIndex, sentCount, answerCount uint64
	// inFlightBytes is the size of the frames that are sent and unanswered.
	inFlightBytes int
	// isMonitored is set while a timer will call monitorWrites.
	isMonitored bool
	// progressTime is that of the last answer, or of the first attempt after an idle time. progressInputCount was then the connection's inputCount.
	progressTime       time.Time
	progressInputCount uint64
	// hasUploadReports is set if the node reports the progress of a large request, which then restarts the timeout.
	hasUploadReports atomic.Bool
	// sentAt is when the last batch left. The next is due batchDelay later, unless that is 0.
	sentAt     time.Time
	batchDelay time.Duration
	// batchWriters lists the writers that keep requests for that batch in their queues, where they merge.
	batchWriters []*tileWriter
	// roundTrip is a moving average. A sample runs from sampledAt until answerCount reaches sampledCount.
	roundTrip    time.Duration
	sampledAt    time.Time
	sampledCount uint64
	// minRoundTrip is the shortest sample that has ended with a commit, or 0.
	minRoundTrip time.Duration
	// schedule, while it is active, also holds a request on an idle connection.
	schedule sendSchedule
}

// writeAttempt has no request once its outcome has been reported, and no size once it has been answered.
type writeAttempt struct {
	request *writeRequest
	size    int
	// isRepeated reports that the node may answer from a receipt, without a commit.
	isRepeated bool
}

func appendWriteFrame(buffer []byte, request *writeRequest) []byte {
	buffer, payloadOffset := multiplex.BeginFrame(buffer, multiplex.KindWrite, 0)
	buffer = append(buffer, request.body...)
	if request.producer != nil {
		buffer = protowire.AppendString(protowire.AppendTag(buffer, producerIDField, protowire.BytesType), request.producer.id)
		buffer = protowire.AppendVarint(protowire.AppendTag(buffer, sequenceField, protowire.VarintType), request.sequence)
		for predecessor := range request.listUnfinishedPredecessors {
			buffer = protowire.AppendVarint(protowire.AppendTag(buffer, afterSequencesField, protowire.VarintType), predecessor.sequence)
		}
	}
	return multiplex.EndFrame(buffer, payloadOffset)
}

// startWrite starts an attempt. The connection reports its outcome to request.writer from another goroutine.
func (c *connection) startWrite(request *writeRequest) {
	// Waking the sender can take a system call, during which every writer of the node's tiles would queue for the mutex.
	if c.queueWrite(request) {
		c.hasUnsent.Notify()
	}
}

func (c *connection) queueWrite(request *writeRequest) (isDue bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		go request.writer.finishAttempt(request, nil, context.Cause(c.ctx), true)
		return false
	}
	q := &c.writes
	size, _ := q.unsent.Write(appendWriteFrame(q.unsent.AvailableBuffer(), request))
	if q.attempts.push(writeAttempt{request, size, request.isRepeated}); q.attempts.len() == 1 {
		c.recordWriteProgress()
	}
	c.updateBacklog()
	if !q.isMonitored {
		q.isMonitored = true
		time.AfterFunc(c.responseTimeout, c.monitorWrites)
	}
	return c.scheduleSend(maxBatchDelay)
}

// scheduleSend makes the unsent frames leave with the next batch, at most maxDelay after the last. If that is due now, the caller
// must notify hasUnsent. It needs the mutex.
func (c *connection) scheduleSend(maxDelay time.Duration) (isDue bool) {
	q := &c.writes
	delay := min(q.computeBatchInterval(), maxDelay)
	if q.unsent.Len() < maxDelayedBytes && q.schedule.isActive() {
		c.scheduleSendAtTick(delay)
		return false
	}
	if q.inFlightBytes == 0 || q.unsent.Len() >= maxDelayedBytes || q.roundTrip < minBatchingRoundTrip {
		return true
	}
	if q.batchDelay != 0 && delay >= q.batchDelay {
		return false
	}
	remaining := delay - time.Since(q.sentAt)
	if remaining > 0 {
		q.batchDelay = delay
		c.batchTimer.Reset(remaining)
	}
	return remaining <= 0
}

func (q *writeQueue) computeBatchInterval() time.Duration {
	if q.minRoundTrip < minDistance {
		return q.roundTrip / batchesPerRoundTrip
	}
	return q.minRoundTrip/batchesPerDistance + max(q.roundTrip-q.minRoundTrip, 0)/batchesPerRoundTrip
}

// addSample limits a sample, so that one stall does not start or prolong the batching.
func (q *writeQueue) addSample(sample time.Duration, isCommit bool) {
	q.roundTrip += (min(sample, 2*max(q.roundTrip, minBatchingRoundTrip)) - q.roundTrip) / 8
	if isCommit && (q.minRoundTrip == 0 || sample < q.minRoundTrip) {
		q.minRoundTrip = sample
	}
}

// takeWrites appends the next batch of write frames, as far as the window allows. It needs the mutex.
func (c *connection) takeWrites(buffer []byte) []byte {
	q, size := &c.writes, 0
	if q.sentAt = time.Now(); q.batchDelay != 0 {
		q.batchDelay = 0
		c.batchTimer.Stop()
	}
	for _, attempt := range q.listUnsentAttempts() {
		if q.inFlightBytes >= multiplex.WriteWindowBytes {
			break
		}
		if size > 0 && size+attempt.size > maxBatchBytes {
			c.hasUnsent.Notify()
			break
		}
		size, q.inFlightBytes, q.sentCount = size+attempt.size, q.inFlightBytes+attempt.size, q.sentCount+1
	}
	if q.sampledCount <= q.answerCount && size > 0 {
		q.sampledAt, q.sampledCount = q.sentAt, q.sentCount
	}
	return append(buffer, q.unsent.Next(size)...)
}

// completeWrite reports the outcome of the connection's write with the given index. response is storage to decode data into.
func (c *connection) completeWrite(index uint64, data []byte, response *sheafv1.WriteResponse) error {
	if err := (responseCodec{}).Unmarshal(data, response); err != nil {
		return err
	}
	request, err := c.removeAttempt(index, response.Outcome == sheafv1.WriteOutcome_WRITE_OUTCOME_COMMITTED)
	if request != nil {
		request.writer.finishAttempt(request, response, decodeWriteError(response), response.Outcome == sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED)
	}
	return err
}

// removeAttempt returns nil for an attempt that was abandoned.
func (c *connection) removeAttempt(index uint64, isCommitted bool) (*writeRequest, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	q, answered := &c.writes, writeAttempt{}
	if index >= q.firstIndex && index < q.sentCount {
		entry := &q.attempts.list()[index-q.firstIndex]
		answered, *entry = *entry, writeAttempt{}
	}
	if answered.size == 0 {
		return nil, fmt.Errorf("received a response to write %d, which is not in flight", index)
	}
	for ; q.attempts.len() > 0 && q.attempts.peek().size == 0; q.firstIndex++ {
		q.attempts.pop()
	}
	c.recordWriteProgress()
	if q.answerCount++; q.answerCount == q.sampledCount {
		q.addSample(time.Since(q.sampledAt), isCommitted && !answered.isRepeated)
	}
	wasFull := q.inFlightBytes >= multiplex.WriteWindowBytes
	if q.inFlightBytes -= answered.size; q.unsent.Len() > 0 && (wasFull || q.inFlightBytes == 0 && c.scheduleSend(0)) {
		c.hasUnsent.Notify()
	}
	return answered.request, nil
}

// monitorWrites fails the writes once none has been answered for responseTimeout beyond its upload, and the connection with
// them unless it has had other input meanwhile. It runs on a timer while a write is unanswered.
func (c *connection) monitorWrites() {
	c.grantTurns() // The waiting requests expire although nothing leaves.
	c.mutex.Lock()
	q := &c.writes
	if q.isMonitored = q.attempts.len() > 0 && c.ctx.Err() == nil; !q.isMonitored {
		c.mutex.Unlock()
		return
	}
	remaining, isSilent := c.responseTimeout+time.Until(q.estimateUploadEnd()), c.inputCount == q.progressInputCount
	if remaining > 0 {
		time.AfterFunc(min(remaining, c.responseTimeout), c.monitorWrites)
		c.mutex.Unlock()
		return
	}
	c.recordWriteProgress()
	time.AfterFunc(c.responseTimeout, c.monitorWrites)
	c.mutex.Unlock()
	err := newCodedError(connect.CodeUnavailable, "node at %s sent no response for %v", c.address, c.responseTimeout)
	if isSilent {
		c.fail(err)
		return
	}
	for _, request := range c.abandonWrites(func(*writeRequest, bool) bool { return true }) {
		request.writer.finishAttempt(request, nil, err, false)
	}
}

// estimateUploadEnd returns the time by which the node has the request or the batch that it will answer next.
func (q *writeQueue) estimateUploadEnd() time.Time {
	size := min(q.inFlightBytes, maxBatchBytes)
	if q.attempts.len() > 0 && !q.hasUploadReports.Load() {
		size = max(size, q.attempts.peek().size)
	}
	return q.progressTime.Add(estimateUploadTime(size))
}

// recordWriteProgress restarts the timeout of the writes. It needs the mutex.
func (c *connection) recordWriteProgress() {
	c.writes.progressTime, c.writes.progressInputCount = time.Now(), c.inputCount
}

// abandonWrites returns the selected unanswered requests, whose outcomes the connection then no longer reports.
func (c *connection) abandonWrites(isSelected func(request *writeRequest, isSent bool) bool) (abandoned []*writeRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	attempts := c.writes.attempts.list()
	for index, attempt := range attempts {
		if attempt.request != nil && isSelected(attempt.request, c.writes.firstIndex+uint64(index) < c.writes.sentCount) {
			abandoned, attempts[index].request = append(abandoned, attempt.request), nil
		}
	}
	return abandoned
}

// failWrites follows the end of the connection. isRefused says that none of the sent writes had an effect.
func (c *connection) failWrites(err error, isRefused bool) {
	for _, request := range c.abandonWrites(func(_ *writeRequest, isSent bool) bool { return isSent }) {
		request.writer.finishAttempt(request, nil, err, isRefused)
	}
	for _, request := range c.abandonWrites(func(*writeRequest, bool) bool { return true }) {
		request.writer.finishAttempt(request, nil, err, true)
	}
}
