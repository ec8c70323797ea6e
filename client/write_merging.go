package client

// A key stays on one producer, whose window holds 128 requests. At a commit latency of 27 ms that is 4,700 requests a second, and
// a faster key would block its tile. A request also costs a node several times as much as one more write in a request. The
// requests that wait in a tile's queue therefore leave as one:
//
//	calls   1 2 3 4 5 6 7        4 has a precondition
//	sent    [1 2 3] 4 [5 6 7]    one sequence each
//
// Invariants:
//
//  1. The members of a merged request are consecutive calls, so it is ordered as if the caller had made it in their place.
//  2. It keeps its members for as long as it has a sequence, so a retry has the same content.
//  3. No member is refused because of another. Once the request has certainly had no effect, they return to the queue, and after
//     a refusal that may concern only one, each leaves alone. If an earlier attempt may still commit, a fence first ends that possibility, and a
//     retry or a withdrawal then tells the outcome. A proxy can hide it for good, so nothing is merged for one.
//
// The requests of a busy tile stay in its queue until their connection's next batch leaves, which delays none. They wait longer
// only while their producer's window is filling (journal/decisions/merged-requests.md), or while the node has a backlog. They would
// wait behind that anyway, and a node takes many writes of one tile at a fraction of their separate cost (journal/decisions/rush-hour.md).

import (
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

const (
	// maxMergedBytes holds about 300 integer writes. A request above defaultMaxMemberBytes is a batch already.
	maxMergedBytes        = 16 << 10
	defaultMaxMemberBytes = maxMergedBytes / 8
	// maxMergedSpan bounds how much sooner than its RetryTimeout a member can expire.
	maxMergedSpan = 100 * time.Millisecond
	// From a window of minBatchedWindow, up to maxBatchedCount requests wait in the queue for the connection's next batch.
	minBatchedWindow = 1
	maxBatchedCount  = 256
	// From a window of minPacedWindow, requests leave minMergeInterval apart, and twice as far for each further
	// windowPerDoubling. The window then lasts for 500 ms at any rate.
	minPacedWindow    = 48
	windowPerDoubling = 16
	minMergeInterval  = time.Millisecond
	// A tile whose oldest request has waited minBacklogDelay longer than its fastest commit spaces its requests by the
	// rest of that delay, up to maxBacklogInterval.
	minBacklogDelay    = 50 * time.Millisecond
	maxBacklogInterval = 500 * time.Millisecond
	// writesField is the number of sheaf.v1.WriteRequest.writes.
	writesField = 2
)

// mergeClass tells which requests may share a sequence.
type mergeClass uint8

const (
	mergeNever mergeClass = iota
	mergePuts
	// mergeDeletes is apart because a tile without free memory accepts only deletes.
	mergeDeletes
)

func (w *tileWriter) classifyRequest(request *writeRequest, writes []*sheafv1.Write) mergeClass {
	switch {
	case w.client.config.DisableRetries || w.exclusiveStrip != "" || request.isSharedClaim || request.hasPrecondition || len(request.body) > w.client.maxMemberBytes:
		return mergeNever
	case len(writes) == 0 || len(request.keyHashes) < len(writes):
		return mergeNever
	case !request.hasOnlyDeletes:
		return mergePuts
	}
	return mergeDeletes
}

// mergePacer spaces the requests of a tile whose window is filling.
type mergePacer struct {
	// The requests up to releasedCallIndex were released at releasedAt.
	releasedAt        time.Time
	releasedCallIndex uint64
	// timerDeadline is zero, or a time at which handleMergeTimer will run.
	timerDeadline time.Time
	// batchConnection is nil, or will call joinBatch.
	batchConnection *connection
	// attemptedAt is the start of the tile's latest attempt. minCommitTime is the duration of the fastest at its present target, or 0.
	attemptedAt   time.Time
	minCommitTime time.Duration
	// endedAttemptAt is the latest start of an attempt that has ended.
	endedAttemptAt time.Time
}

func (p *mergePacer) recordAttemptEnd(request *writeRequest, err error) {
	attemptedAt := request.attemptedAt
	if request.attemptedAt = (time.Time{}); attemptedAt.After(p.endedAttemptAt) {
		p.endedAttemptAt = attemptedAt
	}
	if err != nil || request.isRepeated {
		return
	}
	if duration := max(time.Since(attemptedAt), 1); p.minCommitTime == 0 || duration < p.minCommitTime {
		p.minCommitTime = duration
	}
}

// computeBacklogWait returns how much longer the next request of producer, whose window is not empty, should wait for later ones.
// Only an attempt in flight shows a backlog, and only until a later one has ended: then it waits for its own strip or deciding tile.
func (p *mergePacer) computeBacklogWait(producer *producer, now time.Time) time.Duration {
	oldest := producer.unfinished[producer.oldestSequence%producerWindow]
	if p.minCommitTime == 0 || oldest == nil || oldest.isRepeated || oldest.attemptedAt.IsZero() || oldest.attemptedAt.Before(p.endedAttemptAt) {
		return 0
	}
	backlogDelay := now.Sub(oldest.attemptedAt) - p.minCommitTime - minBacklogDelay
	if backlogDelay <= 0 {
		return 0
	}
	return min(backlogDelay, maxBacklogInterval) - now.Sub(p.attemptedAt)
}

// postponeForMerging reports whether the queue's first request must wait for later ones. A timer or the connection then sends it.
func (w *tileWriter) postponeForMerging(producer *producer, now time.Time) bool {
	p, queued, length := &w.mergePacer, w.queued.list(), producer.getWindowLength()
	if length < minBatchedWindow || queued[0].mergeClass == mergeNever || queued[0].callIndex <= p.releasedCallIndex || !w.callsNode() {
		return false
	}
	remaining := p.computeBacklogWait(producer, now)
	if length >= minPacedWindow {
		remaining = max(remaining, minMergeInterval<<((length-minPacedWindow)/windowPerDoubling)-now.Sub(p.releasedAt))
	} else if remaining <= 0 {
		return w.postponeUntilBatch()
	}
	if remaining <= 0 || queued[len(queued)-1].mergeClass == mergeNever {
		p.releasedAt, p.releasedCallIndex = now, w.callCount
		return false
	}
	// A timer from a backlog that has ended may be far later.
	if deadline := now.Add(remaining); p.timerDeadline.IsZero() || deadline.Before(p.timerDeadline) {
		p.timerDeadline = deadline
		time.AfterFunc(remaining, w.handleMergeTimer)
	}
	return true
}

// postponeUntilBatch reports whether the connection will call joinBatch before it sends anything.
func (w *tileWriter) postponeUntilBatch() bool {
	p, queued := &w.mergePacer, w.queued.list()
	if len(queued) < maxBatchedCount && queued[len(queued)-1].mergeClass != mergeNever && (p.batchConnection == w.connection || w.connection.addBatchWriter(w)) {
		p.batchConnection = w.connection
		return true
	}
	p.releasedCallIndex = w.callCount
	return false
}

// joinBatch releases the queue for the batch that is about to leave.
func (w *tileWriter) joinBatch() {
	w.mutex.Lock()
	defer w.unlockAndReport()
	w.mergePacer.batchConnection = nil
	w.mergePacer.releasedCallIndex = w.callCount
	w.sendQueued(time.Now())
}

// addBatchWriter makes the next batch call joinBatch of writer, and reports so. It does not if a request would leave now.
func (c *connection) addBatchWriter(writer *tileWriter) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil || c.scheduleSend(maxBatchDelay) {
		return false
	}
	c.writes.batchWriters = append(c.writes.batchWriters, writer)
	return true
}

// collectBatch takes the requests that have waited for the batch in their tiles' queues.
func (c *connection) collectBatch() {
	c.mutex.Lock()
	writers := c.writes.batchWriters
	c.writes.batchWriters = nil
	c.mutex.Unlock()
	for _, writer := range writers {
		writer.joinBatch()
	}
}

func (w *tileWriter) callsNode() bool {
	return w.client.router.table.Load().hasNode(w.connection.address)
}

func (w *tileWriter) handleMergeTimer() {
	w.mutex.Lock()
	defer w.unlockAndReport()
	w.mergePacer.timerDeadline = time.Time{}
	w.sendQueued(time.Now())
}

// popMerged takes the queue's first request, which may go to producer, together with those that can share its sequence.
func (w *tileWriter) popMerged(producer *producer) *writeRequest {
	queued := w.queued.list()
	if len(queued) == 1 || !w.callsNode() {
		return w.queued.pop()
	}
	first, count, size := queued[0], 0, 0
	for ; count < len(queued); count++ {
		next := queued[count]
		size += len(next.body)
		isAdjacent := next.callIndex == first.callIndex+uint64(count) && next.callTime.Sub(first.callTime) <= maxMergedSpan
		if !isAdjacent || size > maxMergedBytes || next.mergeClass != first.mergeClass || !w.isMergeable(next, producer) {
			break
		}
	}
	if count <= 1 {
		return w.queued.pop()
	}
	members := make([]*writeRequest, count)
	for index := range members {
		members[index] = w.queued.pop()
	}
	w.mergedCount += count - 1
	return newMergedRequest(members, size)
}

func (w *tileWriter) isMergeable(request *writeRequest, producer *producer) bool {
	return request.mergeClass != mergeNever && request.ctx.Err() == nil && !w.refusingStrips.concerns(request) &&
		!w.bypass.isBlocked(request) && w.producers.permitsProducer(request, producer)
}

func newMergedRequest(members []*writeRequest, maxBodyBytes int) *writeRequest {
	first := members[0]
	merged := &writeRequest{
		ctx: first.ctx, callTime: first.callTime, writer: first.writer, callIndex: first.callIndex, mergeClass: first.mergeClass,
		hasOnlyDeletes: first.hasOnlyDeletes, members: members,
		body: append(make([]byte, 0, maxBodyBytes), first.body...), keyHashes: make([]uint64, 0, len(members)),
	}
	merged.done = merged.reportToMembers
	for _, member := range members {
		if member != first {
			merged.body = appendWritesField(merged.body, member.body)
		}
		merged.keyHashes = append(merged.keyHashes, member.keyHashes...)
		for _, strip := range member.strips {
			if !slices.Contains(merged.strips, strip) {
				merged.strips = append(merged.strips, strip)
			}
		}
	}
	return merged
}

// appendWritesField appends the writes of body, a request that the client has encoded.
func appendWritesField(buffer, body []byte) []byte {
	for len(body) > 0 {
		number, _, size := protowire.ConsumeField(body)
		if number == writesField {
			buffer = append(buffer, body[:size]...)
		}
		body = body[size:]
	}
	return buffer
}

// reportToMembers is the callback of a merged request. Each write of a member has one key hash and one result.
func (r *writeRequest) reportToMembers(results []*sheafv1.WriteResult, err error) {
	for _, member := range r.members {
		count := min(len(member.keyHashes), len(results))
		member.done(results[:count:count], err)
		results = results[count:]
	}
}

// mayBeRefusedForOneMember follows a transient failure. One that concerns the whole tile, such as a failover, keeps the members
// together, since separate requests would multiply the load of a tile that is recovering.
func (r *writeRequest) mayBeRefusedForOneMember() bool {
	return r.members != nil && r.isRefusedForItsKeys() && (len(r.strips) > 1 || !isStripRefusal(r.lastError))
}

// separateMembers follows a refusal that may concern only one member, and reports whether the request or its members will be retried.
func (r *writeRequest) separateMembers() bool {
	isUndecidable := r.withdrawal != nil || r.fenceError != nil || r.producer.isRetired
	if r.members == nil || r.mayHaveCommitted && isUndecidable {
		return false
	}
	if r.mayHaveCommitted && r.isFenced {
		// The node has refused the content without looking up the sequence. Behind the fence the withdrawal cannot commit.
		r.beginWithdrawal(r.lastError)
	}
	r.mergeClass = mergeNever
	for _, member := range r.members {
		member.mergeClass = mergeNever
	}
	return true
}

var errSeparatedTooLate = newCodedError(connect.CodeDeadlineExceeded,
	"the write was merged with others, of which one was refused, and RetryTimeout ended before it could be sent alone")

// getReportableError returns what the calls of r get if they expire. The permanent refusal of a merged request concerns only one of them.
func (r *writeRequest) getReportableError() error {
	if r.members != nil && r.lastError != nil && !r.writer.client.isRetriable(r.lastError) {
		return errSeparatedTooLate
	}
	return r.lastError
}

// needsLastSequence reports whether producer must keep the last sequence of its window for the fence of a merged request.
func (w *tileWriter) needsLastSequence(producer *producer, next *writeRequest) bool {
	return producer.getWindowLength() >= producerWindow-1 && (w.mergedCount > 0 || next.mergeClass != mergeNever && w.callsNode())
}

// fenceRefusedMerges precedes the repetition of failed. A node then answers each sequence as committed or as aborted.
func (w *tileWriter) fenceRefusedMerges(failed []*writeRequest) {
	for _, request := range failed {
		if request.members == nil || request.mergeClass != mergeNever || !request.mayHaveCommitted {
			continue
		}
		request.isFenced = request.producer.fencedSequence > request.sequence
		if fence := request.newFence(w.exclusiveStrip); !request.isFenced && request.producer.assignFence(fence) {
			w.startAttempt(fence)
		}
	}
}

// selectLiveContext makes a merged request last until the contexts of all its members have ended.
func (r *writeRequest) selectLiveContext() {
	if index := slices.IndexFunc(r.members, func(member *writeRequest) bool { return member.ctx.Err() == nil }); index >= 0 {
		r.ctx = r.members[index].ctx
	}
}

// requeue appends a request that has had no effect, or its members, to the queue.
func (w *tileWriter) requeue(request *writeRequest) {
	if request.members == nil {
		w.queued.push(request)
	}
	for _, member := range request.members {
		member.lastError, member.target = request.getReportableError(), request.target
		w.queued.push(member)
	}
}
