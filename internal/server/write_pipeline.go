package server

// Every write takes one path through the server, whether it arrives in a call of Write, on a stream, or from
// a node that forwards it:
//
//	acceptRequest -> submitBatch -> startWrites -> this node ---------> finish -> waitForResults
//	                                     |           | no longer owner    ^
//	                                     +------> writeRelay -> owner ----+
//
// submitBatch gives the write its deadline. The relay ends its attempts then, and the pipeline's timer answers
// a write that still has no result, wherever it waits (journal/write-deadline.md).

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// writeTimeout ends all attempts of a write together, within the 2 s in which it must fail. It grows as the
	// owner timeout exceeds minOwnerTimeout, and by a second for each forwardedBytesPerSecond that may be forwarded.
	writeTimeout            = 1900 * time.Millisecond
	forwardedBytesPerSecond = 1 << 20
	// expiryDelay lets the relay report first, because it knows whether an attempt may have reached the owner.
	expiryDelay = 25 * time.Millisecond
	// Responses keep their order, so a refusal as unavailable would wait for the commit timeout of the requests
	// before it. Those that have waited for maxBlockingDuration are therefore answered with an unknown outcome.
	maxBlockingDuration   = 50 * time.Millisecond
	blockingCheckInterval = 10 * time.Millisecond
)

var (
	errAbandoned = errors.New("the outcome is unknown: the write has not committed yet, and the node already refuses later writes of this stream")
	errExpired   = errors.New("the outcome is unknown: the write has not committed by its deadline")
)

// writePipeline holds the write requests of one call, from their arrival until their results are taken in the same
// order. One goroutine accepts and submits requests. The same or another one waits for results.
type writePipeline struct {
	server *Server
	// relay is nil if the pipeline refuses the requests for other nodes' tiles.
	relay *writeRelay
	// requests is the event loop's buffer in startWrites.
	requests []*node.WriteRequest

	acceptedCount uint64
	// batch holds the accepted requests that have not been submitted.
	batch       []*pendingWrite
	hasProgress signal

	mutex        sync.Mutex
	queue        []*pendingWrite
	isInputEnded bool
	// timer runs expireWrites at the node time checkTime, which is 0 while it is stopped.
	timer     *time.Timer
	checkTime time.Duration
}

// newWritePipeline returns the pipeline of the call whose context is ctx.
func (s *Server) newWritePipeline(ctx context.Context, mayForward bool) *writePipeline {
	p := &writePipeline{server: s, hasProgress: newSignal()}
	if mayForward {
		p.relay = &writeRelay{pipeline: p, ctx: ctx}
	}
	return p
}

// acceptRequest adds the request in data to the batch, or its refusal if that is not nil.
func (p *writePipeline) acceptRequest(snapshot *topologySnapshot, data []byte, refusal error) *pendingWrite {
	write := acquireWrite()
	if refusal == nil {
		refusal = p.server.admitWrite(snapshot, write, data, p.relay != nil)
	}
	if refusal != nil {
		*write = pendingWrite{done: write.done, err: refusal}
		write.isComplete.Store(true)
	} else {
		write.pipeline, write.ordinal, write.request.Done = p, p.acceptedCount, write.done
		if p.relay != nil {
			write.data = append(write.data, data...)
		}
	}
	p.acceptedCount++
	p.batch = append(p.batch, write)
	return write
}

// submitBatch passes the batch to the event loop, in functions of about maxWriteCount writes.
func (p *writePipeline) submitBatch(maxWriteCount int) {
	if len(p.batch) == 0 {
		return
	}
	admitted := p.enqueueBatch()
	// The first request can overtake no other, so it need not wait for the event loop to be forwarded.
	if p.relay != nil && len(admitted) > 0 && admitted[0].ordinal == 0 && p.relay.divert(admitted[0]) {
		admitted = admitted[1:]
	}
	start, writeCount := 0, 0
	for index, write := range admitted {
		if writeCount += max(len(write.request.Writes), 1); writeCount >= maxWriteCount || index == len(admitted)-1 {
			writes := admitted[start : index+1]
			p.server.backend.Submit(func(n *node.Node) { p.startWrites(n, writes) })
			start, writeCount = index+1, 0
		}
	}
}

// enqueueBatch gives the batch its deadlines, moves it to the queue, and returns the requests that were not refused.
func (p *writePipeline) enqueueBatch() []*pendingWrite {
	now, admitted := p.server.backend.Now(), make([]*pendingWrite, 0, len(p.batch))
	baseDeadline := now + writeTimeout + max(p.server.ownerTimeout-minOwnerTimeout, 0)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A request that waits behind a large one inherits its deadline, so the queue is in order of deadline.
	var deadline time.Duration
	if len(p.queue) > 0 {
		deadline = p.queue[len(p.queue)-1].deadline
	}
	for _, write := range p.batch {
		deadline = max(deadline, baseDeadline+time.Duration(len(write.data))*time.Second/forwardedBytesPerSecond)
		if write.startTime, write.deadline = now, deadline; write.err == nil {
			admitted = append(admitted, write)
		}
	}
	p.queue = append(p.queue, p.batch...)
	p.scheduleCheck(now, baseDeadline+expiryDelay)
	if hasRefusal := len(admitted) < len(p.batch); hasRefusal {
		p.hasProgress.notify()
	}
	clear(p.batch)
	p.batch = p.batch[:0]
	return admitted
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

// endInput declares that the last request has been submitted.
func (p *writePipeline) endInput() {
	p.mutex.Lock()
	p.isInputEnded = true
	p.mutex.Unlock()
	p.hasProgress.notify()
}

// waitForResults appends to results the next requests in order that are complete, which may be none, and reports
// whether they are the last.
func (p *writePipeline) waitForResults(ctx context.Context, results []*pendingWrite) (_ []*pendingWrite, isLast bool, err error) {
	select {
	case <-p.hasProgress:
	case <-ctx.Done():
		return nil, false, ctx.Err()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.queue) > 0 && p.queue[0].isComplete.Load() {
		results = append(results, p.queue[0])
		p.queue[0], p.queue = nil, p.queue[1:]
	}
	if isLast = p.isInputEnded && len(p.queue) == 0; isLast && p.timer != nil {
		p.timer.Stop()
	}
	return results, isLast, nil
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
		preferred := write.tile.route.Load().Node
		expiry, cause := write.deadline+expiryDelay, errExpired
		if isBeforeRefusal[preferred] {
			expiry, cause = write.startTime+maxBlockingDuration, errAbandoned
		}
		switch {
		case write.isComplete.Load():
			isBeforeRefusal[preferred] = isBeforeRefusal[preferred] || isRefusedAsUnavailable(write.err)
		case now >= expiry:
			// The node or the relay still holds write, so a substitute takes its position.
			substitute := acquireWrite()
			substitute.size, substitute.err = write.size, cause
			substitute.isComplete.Store(true)
			p.queue[index] = substitute
			p.hasProgress.notify()
		case nextExpiry == 0 || expiry < nextExpiry:
			nextExpiry = expiry
		}
	}
	if nextExpiry != 0 {
		p.scheduleCheck(now, nextExpiry)
	}
}
