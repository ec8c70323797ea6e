package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

// tileWriter sends and retries the write requests of one tile.
//
// Requests leave in call order, as soon as the connection takes them and the producer pool has a sequence for them. Those
// that have waited leave merged; see write_merging.go. After a
// transient failure nothing new leaves until every attempt has ended, and then a retry round runs:
//
//   - If a failed request may have committed, all failed requests are sent again with their sequences.
//     The node returns the first result, applies the request, or refuses it as aborted.
//   - Otherwise they all certainly had no effect, and return to the front of the queue for new
//     sequences. One whose key a later request may have written meanwhile fails instead, which
//     happens only to a request with a precondition, or if requests name no predecessors; see sendQueued.
//
// Requests for other keys still leave while the failed ones may be waiting for a single strip; see writeBypass and
// refusingStrips.
//
// When the tile's target is replaced, the attempts in flight end at once with an unknown outcome.
type tileWriter struct {
	client *Client
	route  *route
	// exclusiveStrip is "" unless the requests are the claims of that strip.
	exclusiveStrip string
	fieldRoutes    fieldRoutes

	mutex     sync.Mutex
	producers producerPool
	// The attempts in flight went to target, on connection.
	target     *target
	connection *connection
	callCount  uint64
	// queued holds the requests that wait for a sequence, and failed those that wait for a retry round.
	queued queue[*writeRequest]
	failed []*writeRequest
	// abandoned holds the requests that have failed outside an attempt, until unlockAndReport.
	abandoned []*writeRequest
	// repeatedCount counts the attempts in flight that repeat a sequence.
	attemptCount, repeatedCount int
	// isBackingOff is set while runRetryRound waits, and isRoundDue if it has then found attempts in flight.
	isRetrying, isBackingOff, isRoundDue bool
	bypass                               writeBypass
	refusingStrips                       refusingStrips
	backoff                              backoff
	// targetChangedAt is when target last replaced another.
	targetChangedAt time.Time
	turn            connectionTurn
	mergePacer      mergePacer
	// mergedCount counts the members of the merged requests that have a sequence, less one for each of those.
	mergedCount int
}

func newTileWriter(client *Client, route *route) *tileWriter {
	return &tileWriter{
		client:      client,
		backoff:     client.newBackoff(),
		route:       route,
		fieldRoutes: fieldRoutes{isSeparateByField: map[string]bool{}},
		producers:   producerPool{idPrefix: client.producerPrefix, pins: map[uint64]keyPin{}},
	}
}

func (w *tileWriter) submit(request *writeRequest) error {
	w.mutex.Lock()
	defer w.unlockAndReport()
	unfinishedCount := w.queued.len() + len(w.bypass.deferred) + len(w.refusingStrips.held) + len(w.failed) + w.attemptCount + w.mergedCount
	if limit := w.client.config.MaxQueuedWrites; unfinishedCount >= limit {
		return newCodedError(connect.CodeResourceExhausted, "tile %q has %d unfinished write requests (MaxQueuedWrites)", w.route.tile, limit)
	}
	w.callCount++
	request.callIndex = w.callCount
	w.queued.push(request)
	w.sendQueued(request.callTime)
	return nil
}

// unlockAndReport releases the mutex, and then calls the callbacks of the abandoned requests.
func (w *tileWriter) unlockAndReport() {
	abandoned := w.abandoned
	w.abandoned = nil
	w.mutex.Unlock()
	for _, request := range abandoned {
		request.reportFailure()
	}
}

// abandonRequest fails a request that has no attempt in flight.
func (w *tileWriter) abandonRequest(request *writeRequest, err error) {
	request.lastError = err
	w.releaseSequence(request, false)
	w.abandoned = append(w.abandoned, request)
}

func (w *tileWriter) releaseSequence(request *writeRequest, isCommitted bool) {
	w.mergedCount -= max(len(request.members)-1, 0)
	w.producers.releaseSequence(request, isCommitted)
}

// checkQueued returns an error if request must start no attempt at the time now.
func (w *tileWriter) checkQueued(request *writeRequest, now time.Time) error {
	if err := w.client.checkContext(request.ctx); err != nil {
		return err
	}
	if timeout := w.client.config.RetryTimeout; now.Sub(request.callTime) > timeout {
		return cmp.Or(request.lastError, newCodedError(connect.CodeDeadlineExceeded, "earlier writes to tile %q took more than RetryTimeout (%v)", w.route.tile, timeout))
	}
	return nil
}

func (w *tileWriter) sendQueued(now time.Time) {
	for (!w.isRetrying || w.bypass.isOpen()) && w.queued.len() > 0 {
		request := w.queued.peek()
		if err := w.checkQueued(request, now); err != nil {
			w.abandonRequest(w.queued.pop(), err)
			continue
		}
		if w.refusingStrips.holdIfBlocked(request) || w.bypass.deferIfBlocked(request) {
			w.queued.pop()
			continue
		}
		// abandonAttempts has ended, or will end, the attempts at a replaced target.
		if w.attemptCount > 0 && w.target != w.route.target.Load() {
			return
		}
		if w.attemptCount == 0 {
			w.chooseConnection()
		}
		if w.postponeForTurn() {
			return
		}
		producer := w.producers.chooseProducer(request)
		if producer == nil {
			if err := w.sendFences(request); err != nil {
				w.abandonRequest(w.queued.pop(), err)
				continue
			}
			return
		}
		if w.needsLastSequence(producer, request) || w.postponeForMerging(producer, now) {
			return
		}
		request = w.popMerged(producer)
		w.producers.assignSequence(request, producer)
		w.turn.remainingBytes -= len(request.body)
		w.refusingStrips.offerProbe(request)
		// Under DisableRetries the failure of a predecessor is final, and must not fail the requests behind it.
		if w.route.isFixed.Load() || w.client.config.DisableRetries {
			request.predecessors, w.producers.hasOmittedPredecessors = nil, true
		}
		w.startAttempt(request)
	}
}

// sendFences starts the fences that request must wait for. It returns an error if one of them has failed permanently.
func (w *tileWriter) sendFences(request *writeRequest) error {
	for _, producer := range w.producers.listUnfencedProducers(request) {
		if request.fenceError != nil {
			return newCodedError(connect.CodeAborted, "earlier requests of unknown outcome could still overwrite this one; "+
				"retry it, or write its keys in separate requests: %w", request.fenceError)
		}
		if fence := request.newFence(w.exclusiveStrip); producer.assignFence(fence) {
			w.startAttempt(fence)
		}
	}
	// The fences of this writer do not reach a deciding tile.
	if request.isSharedClaim && w.attemptCount == 0 && !w.isRetrying {
		return newCodedError(connect.CodeAborted, "earlier claims of unknown outcome could still overwrite this one; write its keys in separate requests")
	}
	return nil
}

// fenceRetiredProducer follows an expiry of request that has left an open attempt for one of its keys. The request is retried
// under the same ID until the fence has committed, and its next expiry then frees the keys.
func (w *tileWriter) fenceRetiredProducer(request *writeRequest) {
	hasOpenAttempt := func(hash uint64) bool { return request.mayBeOverwrittenAfterExpiry(w.producers.pins[hash]) }
	if w.target != w.route.target.Load() || !slices.ContainsFunc(request.keyHashes, hasOpenAttempt) {
		return
	}
	claimStrip := request.claimStrip
	needsCalledTile := func(hash uint64) bool { return w.producers.pins[hash].hasOpenAttempt() }
	if request.mayBeUnrecognizedClaim() && !slices.ContainsFunc(request.keyHashes, needsCalledTile) {
		claimStrip = request.strips[0]
	}
	if fence := request.newFence(claimStrip); request.producer.assignFence(fence) {
		w.startAttempt(fence)
	}
}

// releaseHeld returns the requests that wait for a strip to the queue, in call order.
func (w *tileWriter) releaseHeld() {
	if len(w.refusingStrips.held) > 0 {
		w.restoreCallOrder()
	}
}

// restoreCallOrder moves all requests that have no sequence to the queue, and sorts it.
func (w *tileWriter) restoreCallOrder() {
	w.queued = queue[*writeRequest]{items: slices.Concat(w.refusingStrips.takeHeld(), w.bypass.deferred, w.queued.list())}
	slices.SortFunc(w.queued.items, compareCallOrder)
	w.bypass.deferred = nil
}

func compareCallOrder(a, b *writeRequest) int { return cmp.Compare(a.callIndex, b.callIndex) }

func (w *tileWriter) startAttempt(request *writeRequest) {
	// A request on a new connection must not pass those whose failure the old one has yet to report.
	if w.attemptCount == 0 {
		w.chooseConnection()
	}
	w.attemptCount++
	request.target, request.connection = w.target, w.connection
	request.attemptedAt = time.Now()
	w.mergePacer.attemptedAt = request.attemptedAt
	w.route.beginAttempt()
	w.connection.startWrite(request)
}

func (w *tileWriter) chooseConnection() {
	current := w.route.target.Load()
	if current != w.target {
		context.AfterFunc(current.ctx, func() { w.abandonAttempts(current) })
		if w.target != nil {
			w.targetChangedAt, w.mergePacer.minCommitTime = time.Now(), 0
		}
	}
	if current != w.target || w.connection.ctx.Err() != nil {
		w.target, w.connection = current, w.client.getConnection(current.endpoint)
	}
}

// abandonAttempts stops waiting for a target that was replaced, which may never answer.
func (w *tileWriter) abandonAttempts(replaced *target) {
	w.mutex.Lock()
	connection, isWaiting := w.connection, w.target == replaced && w.attemptCount > 0
	if !isWaiting {
		w.sendQueued(time.Now()) // The queue may be waiting for a turn at that target.
	}
	w.unlockAndReport()
	if !isWaiting || w.client.ctx.Err() != nil {
		return
	}
	// No retry will tell an outcome, so the connection gets a moment to report it.
	if w.client.config.DisableRetries {
		if !connection.isOpened() {
			connection.fail(newReplacedError(replaced))
		}
		_ = wait.Sleep(w.client.ctx, redirectTimeout) // The attempts end either way.
	}
	abandoned := connection.abandonWrites(func(request *writeRequest, _ bool) bool {
		return request.writer == w && request.target == replaced
	})
	for _, request := range abandoned {
		w.finishAttempt(request, nil, newReplacedError(replaced), false)
	}
}

// finishAttempt receives the outcome of an attempt. response may be nil and isRefused is meaningful if err is set.
func (w *tileWriter) finishAttempt(request *writeRequest, response *sheafv1.WriteResponse, err error, isRefused bool) {
	w.route.endAttempt(request.target, response.GetSession(), false, err)
	isFinished, isAccepted := true, err == nil
	w.mutex.Lock()
	w.mergePacer.recordAttemptEnd(request, err)
	if w.attemptCount--; request.isRepeated {
		request.isRepeated = false
		w.repeatedCount--
	}
	w.recordCountingTile(request, response, err)
	if err != nil {
		request.recordFailure(err, isRefused)
		isFinished = !w.client.isRetriable(err) || w.client.config.DisableRetries && !isRefused
		if w.producers.recordExpiry(request, err) {
			// A new ID would apply the request twice if an earlier attempt has committed.
			isFinished = request.mayHaveCommitted
			w.fenceRetiredProducer(request)
		}
		if isFinished {
			isFinished = !request.separateMembers()
		} else if request.mayBeRefusedForOneMember() {
			request.separateMembers()
		}
	}
	if needsAttempt, isWithdrawn := request.advanceWithdrawal(err); needsAttempt {
		isFinished = false
	} else if isWithdrawn {
		isFinished, err = true, request.lastError
	}
	if isFinished {
		if err != nil && request.fencedRequest != nil {
			request.fencedRequest.fenceError = err
		}
		w.releaseSequence(request, err == nil)
		if w.refusingStrips.forgetStrips(request) {
			w.releaseHeld()
		}
	} else {
		w.refusingStrips.recordRefusal(request)
		w.addFailedRequest(request)
	}
	w.scheduleRetryRound()
	if isAccepted && !w.isRetrying {
		w.backoff = w.client.newBackoff()
	}
	if w.queued.len() > 0 {
		w.sendQueued(time.Now())
	}
	w.unlockAndReport()

	if err == nil {
		request.done(response.Results, nil)
	} else if isFinished {
		request.reportFailure()
	}
}

// addFailedRequest leaves request to the next retry round.
func (w *tileWriter) addFailedRequest(request *writeRequest) {
	w.failed = append(w.failed, request)
	w.isRetrying = true
	if w.bypass.blockKeys(request); !w.isBackingOff {
		w.bypass.close(&w.queued)
	}
}

// scheduleRetryRound follows the end of an attempt.
func (w *tileWriter) scheduleRetryRound() {
	switch {
	case len(w.failed)+w.repeatedCount == 0:
		w.isRetrying = false
		w.bypass.close(&w.queued)
	case w.attemptCount == 0 && !w.isBackingOff:
		if w.isBackingOff = true; !w.isRoundDue && !w.client.config.DisableRetries && slices.ContainsFunc(w.failed, (*writeRequest).isRefusedForItsKeys) {
			w.bypass.open(w.failed)
			w.limitBackoffAtNewOwner()
		}
		go w.runRetryRound(w.backoff, w.target, w.isRoundDue)
	}
}

func (r *writeRequest) reportFailure() { r.done(nil, newWriteError(r.lastError, r.mayHaveCommitted)) }

func (w *tileWriter) runRetryRound(retry backoff, called *target, isDue bool) {
	if !isDue {
		retry.waitForRetry(w.client.ctx, called)
	}

	w.mutex.Lock()
	w.bypass.close(&w.queued)
	if w.backoff, w.isBackingOff, w.isRoundDue = retry, false, w.attemptCount > 0; w.isRoundDue {
		w.mutex.Unlock()
		return
	}
	w.releaseHeld()
	failed := w.failed
	w.failed = nil
	slices.SortFunc(failed, compareCallOrder)
	cause := failed[len(failed)-1].getReportableError()
	abandonIfExpired := func(request *writeRequest) bool {
		request.selectLiveContext()
		err := w.client.checkContext(request.ctx)
		if err == nil && !w.client.hasExpired(request.callTime.Add(w.client.getRetryTimeout()), cmp.Or(request.target, called)) {
			return false
		}
		w.abandonRequest(request, cmp.Or(err, request.getReportableError(), cause))
		return true
	}
	failed = slices.DeleteFunc(failed, abandonIfExpired)
	queued := slices.DeleteFunc(w.queued.takeAll(), abandonIfExpired)

	if slices.ContainsFunc(failed, (*writeRequest).needsSameSequence) {
		w.fenceRefusedMerges(failed)
		for _, request := range failed {
			request.isRepeated = true
			w.startAttempt(request)
		}
		if w.repeatedCount = len(failed); called != w.target && !w.client.config.DisableRetries {
			w.bypass.open(failed)
		}
	} else {
		w.requeueRefused(failed)
		w.isRetrying = false
	}
	for _, request := range queued {
		w.queued.push(request)
	}
	w.sendQueued(time.Now())
	w.unlockAndReport()
}

// needsSameSequence reports whether only a retry can tell the outcome of a failed request. One that has an
// unfinished predecessor needs none for itself: it can have committed only if that has.
func (r *writeRequest) needsSameSequence() bool {
	for range r.listUnfinishedPredecessors {
		return false
	}
	return r.mayHaveCommitted
}

// requeueRefused queues requests that had no effect for new sequences, and fails those that it
// cannot queue without reordering the writes of a key. It drops fences, which sendFences creates again.
func (w *tileWriter) requeueRefused(refused []*writeRequest) {
	for _, request := range refused {
		request.cancelWithdrawal()
		if request.mayHaveCommitted, request.hasUnrefusedAttempt = false, false; w.producers.isOvertaken(request) {
			w.abandonRequest(request, newCodedError(connect.CodeAborted,
				"a later request wrote the same key before this one could be retried: %w", request.getReportableError()))
			continue
		}
		w.releaseSequence(request, false)
		if request.fencedRequest == nil {
			w.requeue(request)
		}
	}
}
