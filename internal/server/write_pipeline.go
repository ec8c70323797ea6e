package server

// Every write takes one path through the server, whether it arrives in a call of Write, on a stream, on a multiplexed
// connection, or from a node that forwards it:
//
//	acceptRequest -> submitBatch -> startWrites -> this node ---------> finish -> takeResults -> releaseResults
//	                                     |           | no longer owner    ^
//	                                     +------> writeRelay -> owner ----+
//
// submitBatch gives the write its deadline. The relay ends its attempts then, and the pipeline's timer answers
// a write that still has no result, wherever it waits (journal/decisions/write-deadline.md).

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/access"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/arrival"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

const (
	// writeTimeout ends all attempts of a write together, within the 2 s in which it must fail. It grows as the
	// owner timeout exceeds forward.MinOwnerTimeout.
	writeTimeout = 1900 * time.Millisecond
	// minCommitTime is what must remain of writeTimeout when a request leaves the buffers of its connection. Behind a lasting backlog,
	// each would otherwise start just before its deadline, and end with an unknown outcome.
	minCommitTime = 400 * time.Millisecond
	// maxBatchSpan limits the difference between the arrival times of the requests that share a deadline.
	maxBatchSpan = 10 * time.Millisecond
	// expiryDelay lets the relay report first, because it knows whether an attempt may have reached the owner.
	expiryDelay = 25 * time.Millisecond
	// A stream keeps the order of its responses, so a refusal as unavailable would wait for the commit timeout of the requests
	// before it. Those that have waited for maxBlockingDuration are therefore answered with an unknown outcome.
	maxBlockingDuration   = 50 * time.Millisecond
	blockingCheckInterval = 10 * time.Millisecond
)

// maxStreamPendingBytes limits the requests of one stream that have no response yet. At the limit
// the stream stops reading, and flow control slows the client. It admits about 10,000 single
// writes, which is 500,000 a second at a commit latency of 20 ms.
const maxStreamPendingBytes = 4 << 20

// While the writes of all streams exceed sharedPendingBytes, each stream stops reading at minStreamPendingBytes.
// The node's queue then stays short enough to commit, however many streams send without pausing, and a stream
// that sends little is not held up (journal/decisions/overload.md).
const (
	sharedPendingBytes    = 8 << 20
	minStreamPendingBytes = 64 << 10
)

var (
	errAbandoned = errors.New("the outcome is unknown: the write has not committed yet, and the node already refuses later writes of this stream")
	errExpired   = errors.New("the outcome is unknown: the write has not committed by its deadline")
)

// writePipeline holds the write requests of one call or connection, from their arrival until their results are
// released. One goroutine at a time accepts and submits requests. The same or another one takes the results.
type writePipeline struct {
	server *Server
	// token is the caller's. Its Name is empty in a cluster without credentials.
	token *access.Token
	// relay is nil if the pipeline refuses the requests for other nodes' tiles.
	relay *writeRelay
	// claims forwards the claims of this node's tiles to their deciding tiles.
	claims writeRelay
	// requests is the event loop's buffer in startWrites.
	requests []*node.WriteRequest
	// arrivalTime, unless zero, is the earliest time at which a request of batch may have reached the host.
	arrivalTime time.Time
	// readPauses excludes a stream's flow control from arrivalTime.
	readPauses arrival.ReadPauses
	// startDeadline, unless 0, is the node time from which the forwarding node may have failed the requests, so that none may start.
	startDeadline time.Duration
	// confirmsNotFound makes the pipeline confirm each unknown name by a majority, in calls with authorization.
	confirmsNotFound bool
	authorization    string
	// isUnordered lets a result pass those of earlier requests.
	isUnordered bool
	// pendingBytes is the size of the requests whose results have not been released.
	pendingBytes atomic.Int64
	// queuedBytes is the part that waits for the event loop.
	queuedBytes atomic.Int64
	// isDelayed reports that the latest request to start had waited for longQueueDelay, in its turns and in the queue.
	isDelayed atomic.Bool
	turns     writeTurns
	// memory is nil for a unary call. It counts the submitted requests until their results are released, because a client that does
	// not read keeps them in memory after their commit.
	memory *quota.Account
	// hasProgress follows each result, and hasCapacity each release after which isFull may have changed.
	hasProgress, hasCapacity wait.Signal
	// hasResults is false while takeResults would find nothing new.
	hasResults atomic.Bool

	acceptedCount uint64
	// batch holds the accepted requests that have not been submitted.
	batch []*pendingWrite
	// unconfirmed holds the requests of batch whose not_found or stateRefusal awaits its confirmation, and unconfirmedTile the tile of the last.
	unconfirmed     []*pendingWrite
	unconfirmedTile string
	// routing is the topology of batch. With one, a change of a tile's definition cannot refuse a request and admit the next.
	routing *owners.Routing

	mutex        sync.Mutex
	queue        []*pendingWrite
	isInputEnded bool
	// timer runs expireWrites at the node time checkTime, which is 0 while it is stopped.
	timer     *time.Timer
	checkTime time.Duration
}

// newWritePipeline returns the pipeline of the call whose context is ctx.
func (s *Server) newWritePipeline(ctx context.Context, mayForward bool) *writePipeline {
	p := &writePipeline{server: s, token: getCaller(ctx).token, hasProgress: wait.NewSignal(), hasCapacity: wait.NewSignal()}
	p.claims = writeRelay{pipeline: p, ctx: ctx, isForClaims: true}
	if mayForward {
		p.relay = &writeRelay{pipeline: p, ctx: ctx}
	}
	return p
}

// isFull reports whether further requests should wait for hasCapacity. It is false below minStreamPendingBytes, because only a
// release ends that wait. queuedBytes exceeds pendingBytes once requests have expired in the queue.
func (p *writePipeline) isFull() bool {
	pendingBytes, limits := p.pendingBytes.Load(), &p.server.limits
	if pendingBytes < minStreamPendingBytes {
		return false
	}
	isDelayed := p.isDelayed.Load() || p.server.queue.isLong.Load()
	return pendingBytes >= maxStreamPendingBytes || isDelayed && p.queuedBytes.Load() >= minStreamPendingBytes ||
		limits.pendingWriteBytes.Usage.Load() >= limits.sharedPendingBytes || p.memory.CheckExhausted()
}

// setArrivalTime dates the next request of a stream.
func (p *writePipeline) setArrivalTime(arrivalTime time.Time) {
	arrivalTime = p.readPauses.RecordRead(arrivalTime, time.Now())
	if arrivalTime.Sub(p.arrivalTime).Abs() > maxBatchSpan {
		p.submitReceived()
	}
	if len(p.batch) == 0 || arrivalTime.Before(p.arrivalTime) {
		p.arrivalTime = arrivalTime
	}
}

// acceptRequest adds the request in data to the batch, or its refusal if that is not nil.
func (p *writePipeline) acceptRequest(data []byte, refusal error) *pendingWrite {
	if p.routing == nil {
		p.routing = p.server.owners.Routing()
	}
	write := acquireWrite()
	if refusal == nil && p.token.Scope != nil {
		refusal = checkTile(p.token, p.routing.Local, codec.FindWriteTile(data))
	}
	if refusal == nil {
		refusal = p.server.admitWrite(p.routing, write, data, p.relay != nil)
	}
	if refusal != nil {
		*write = pendingWrite{done: write.done, size: requestOverheadBytes, Write: forward.Write{Err: refusal, HasSequence: codec.HasWriteSequence(data)}}
		write.isComplete.Store(!isStateRefusal(refusal) && (!p.confirmsNotFound || !isNotFound(refusal)))
		if !write.isComplete.Load() {
			p.unconfirmed, p.unconfirmedTile = append(p.unconfirmed, write), codec.FindWriteTile(data)
		}
	} else {
		write.pipeline, write.request.Done, write.request.Token = p, write.done, p.token.Name
		if p.relay != nil || write.request.FindClaimStrip() != nil {
			write.Data, write.HasSequence = append(write.Data, data...), write.request.Producer != ""
		}
	}
	write.ordinal = p.acceptedCount
	p.acceptedCount++
	p.pendingBytes.Add(int64(write.size))
	p.batch = append(p.batch, write)
	return write
}

// submitReceived uses several short functions, which lets the event loop handle acknowledgements in between.
func (p *writePipeline) submitReceived() { p.submitBatch(node.MaxPrefetchCount) }

// submitBatch passes the batch to the event loop, in functions of about maxWriteCount writes.
func (p *writePipeline) submitBatch(maxWriteCount int) {
	if len(p.batch) == 0 {
		return
	}
	local := p.routing.Local
	admitted, isLate := p.enqueueBatch()
	if isLate {
		for _, write := range admitted {
			write.finish(errStalled)
		}
		admitted = nil
	}
	if len(p.unconfirmed) > 0 {
		go p.confirmUnknownNames(local, p.authorization, p.unconfirmedTile, p.unconfirmed)
		p.unconfirmed, p.unconfirmedTile = nil, ""
	}
	// The first request can overtake no other, so it need not wait for the event loop to be forwarded.
	if p.relay != nil && len(admitted) > 0 && admitted[0].ordinal == 0 && p.relay.divert(admitted[0]) {
		admitted = admitted[1:]
	}
	start, writeCount, size := 0, 0, 0
	for index, write := range admitted {
		size += write.size
		if writeCount += max(len(write.request.Writes), 1); writeCount >= maxWriteCount || index == len(admitted)-1 {
			p.submitGroup(writeGroup{admitted[start : index+1], writeCount, size})
			start, writeCount, size = index+1, 0, 0
		}
	}
}

func (s *Server) getWriteTimeout() time.Duration {
	return writeTimeout + max(s.forwarder.OwnerTimeout-forward.MinOwnerTimeout, 0)
}

// enqueueBatch gives the batch its deadlines, moves it to the queue, and returns the requests that were not refused. With isLate the
// caller must refuse them.
func (p *writePipeline) enqueueBatch() (admitted []*pendingWrite, isLate bool) {
	now, admitted := p.server.backend.Now(), make([]*pendingWrite, 0, len(p.batch))
	timeout, age := p.server.getWriteTimeout(), time.Duration(0)
	if p.startDeadline == 0 {
		if !p.arrivalTime.IsZero() {
			age = time.Since(p.arrivalTime)
		}
		isLate, age = age > timeout-minCommitTime, max(age, now-p.server.stalls.estimateArrival(now))
	}
	deadline := now + max(timeout-age, 0)
	isLate = isLate || deadline == now
	p.mutex.Lock()
	defer p.mutex.Unlock()
	size := 0
	for _, write := range p.batch {
		size += write.size
		if write.startTime, write.Deadline = now, deadline; write.Err == nil {
			admitted = append(admitted, write)
			if p.startDeadline != 0 && write.request.FindClaimStrip() != nil {
				write.Deadline = min(deadline, p.startDeadline) // It may be forwarded again, to its deciding tile.
			}
		}
	}
	if p.memory != nil {
		p.memory.Add(size)
		p.memory.CheckExhausted()
	}
	p.queue = append(p.queue, p.batch...)
	p.scheduleCheck(now, deadline+expiryDelay)
	if hasRefusal := len(admitted) < len(p.batch); hasRefusal {
		p.reportProgress()
	}
	clear(p.batch)
	p.batch, p.routing = p.batch[:0], nil
	return admitted, isLate
}

// startQueuedWrites starts or refuses a part of one batch, which joined the queue at submittedAt. It runs in the event loop.
func (p *writePipeline) startQueuedWrites(n *node.Node, group writeGroup, submittedAt time.Duration) {
	writes, now := group.writes, p.server.backend.Now()
	p.queuedBytes.Add(-int64(group.size))
	p.isDelayed.Store(now-writes[0].startTime >= longQueueDelay)
	refusal := p.server.queue.admit(n, writes[0].startTime, submittedAt, len(writes))
	if p.startDeadline != 0 && now >= p.startDeadline {
		refusal = forward.ErrLate
	} else if refusal == nil && now >= writes[0].Deadline {
		refusal = errStalled
	}
	if refusal != nil {
		for _, write := range writes {
			p.server.backend.NotifyAfterFlush(write.recordResult(refusal))
		}
		return
	}
	p.startWrites(n, writes)
}

// startWrites passes each of writes to the node or to the relay. It runs in the event loop.
func (p *writePipeline) startWrites(n *node.Node, writes []*pendingWrite) {
	for _, write := range writes {
		if p.relay == nil || !p.relay.divert(write) {
			p.requests = append(p.requests, &write.request)
		}
	}
	n.PrefetchWrites(p.requests)
	for _, request := range p.requests {
		n.Write(request)
	}
	clear(p.requests)
	p.requests = p.requests[:0]
}

// endInput declares that the last request has been submitted, and returns the time within which it has its result.
func (p *writePipeline) endInput() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isInputEnded = true
	if p.reportProgress(); len(p.queue) == 0 {
		return 0
	}
	last := slices.MaxFunc(p.queue, func(a, b *pendingWrite) int { return cmp.Compare(a.Deadline, b.Deadline) })
	return max(last.Deadline+expiryDelay-p.server.backend.Now(), 0)
}

func (p *writePipeline) reportProgress() {
	p.hasResults.Store(true)
	p.hasProgress.Notify()
}

// takeResults appends to results the requests that may be answered, which may be none, and reports whether they are the last.
func (p *writePipeline) takeResults(results []*pendingWrite) (_ []*pendingWrite, isLast bool) {
	if !p.hasResults.Swap(false) {
		return results, false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isBlocked := false
	p.queue = slices.DeleteFunc(p.queue, func(write *pendingWrite) bool {
		if isBlocked || !write.isComplete.Load() {
			isBlocked = !p.isUnordered
			return false
		}
		results = append(results, write)
		return true
	})
	if isLast = p.isInputEnded && len(p.queue) == 0; isLast && p.timer != nil {
		p.timer.Stop()
	}
	return results, isLast
}

// releaseResults ends the use of what takeResults has returned.
func (p *writePipeline) releaseResults(writes []*pendingWrite) {
	var size int64
	for _, write := range writes {
		size += int64(write.size)
		write.release()
	}
	if p.memory != nil {
		p.memory.Add(-int(size))
	}
	if p.pendingBytes.Add(-size)+size >= minStreamPendingBytes {
		p.hasCapacity.Notify()
	}
}

// maxDeliveredResultCount bounds a batch of results. On a slow link, a larger one would free no capacity for so long that the pause in
// the stream's reading made its waiting requests late.
const maxDeliveredResultCount = 256

// deliverResults calls deliver with each batch of results, until the last one, a failure or the end of ctx.
func (p *writePipeline) deliverResults(ctx context.Context, deliver func([]*pendingWrite) error) (err error) {
	var writes []*pendingWrite
	for isLast := false; !isLast && err == nil; clear(writes) {
		if err := p.hasProgress.Wait(ctx); err != nil {
			return err
		}
		writes, isLast = p.takeResults(writes[:0])
		for part := range slices.Chunk(writes, maxDeliveredResultCount) {
			if err == nil {
				err = deliver(part)
			}
			p.releaseResults(part)
		}
	}
	return err
}

// scheduleCheck runs expireWrites no later than the node time checkTime. It needs the mutex.
func (p *writePipeline) scheduleCheck(now, checkTime time.Duration) {
	if p.checkTime != 0 && p.checkTime <= checkTime {
		return
	}
	if p.checkTime = checkTime; p.timer == nil {
		p.timer = time.AfterFunc(checkTime-now, p.expireWrites)
	} else {
		p.timer.Reset(checkTime - now)
	}
}

// scheduleBlockingCheck is called after a request has been refused as unavailable.
func (p *writePipeline) scheduleBlockingCheck() {
	now := p.server.backend.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.scheduleCheck(now, now+blockingCheckInterval)
}

// expireWrites fails the requests that are past their deadline or have kept a later refusal waiting for maxBlockingDuration.
func (p *writePipeline) expireWrites() {
	now := p.server.backend.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.checkTime = 0
	// The tiles of one preferred node mostly have the same replicas, and so become unavailable together.
	isBeforeRefusal := map[*topology.Peer]bool{}
	var nextExpiry time.Duration
	for index, write := range slices.Backward(p.queue) {
		if write.tile == nil {
			continue
		}
		preferred := write.tile.Route.Load().Node
		expiry, cause := write.Deadline+expiryDelay, errExpired
		if isBeforeRefusal[preferred] && !p.isUnordered {
			expiry, cause = write.startTime+maxBlockingDuration, errAbandoned
		}
		switch {
		case write.isComplete.Load():
			isBeforeRefusal[preferred] = isBeforeRefusal[preferred] || isRefusedAsUnavailable(write.Err)
		case now >= expiry:
			// The node or the relay still holds write, so a substitute takes its position.
			substitute := acquireWrite()
			substitute.ordinal, substitute.size, substitute.Err = write.ordinal, write.size, cause
			substitute.isComplete.Store(true)
			p.queue[index] = substitute
			p.reportProgress()
		case nextExpiry == 0 || expiry < nextExpiry:
			nextExpiry = expiry
		}
	}
	if nextExpiry != 0 {
		p.scheduleCheck(now, nextExpiry)
	}
}
