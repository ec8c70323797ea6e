package client

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// tileWriter sends and retries the write requests of one tile.
//
// Requests leave in call order, as soon as the producer pool has a sequence for them. After a
// transient failure nothing new leaves until every attempt has ended, and then a retry round runs:
//
//   - If a failed request may have committed, all failed requests are sent again with their sequences.
//     The node returns the first result, applies the request, or refuses it as aborted.
//   - Otherwise they all certainly had no effect, and return to the front of the queue for new
//     sequences. One whose key a later request has written meanwhile fails instead.
type tileWriter struct {
	client *Client
	tile   string

	mutex     sync.Mutex
	producers producerPool
	stream    *writeStream
	callCount uint64
	// queued holds the requests that wait for a sequence, and failed those that wait for a retry round.
	queued       queue[*writeRequest]
	failed       []*writeRequest
	attemptCount int
	isRetrying   bool
	backoff      backoff
}

func newTileWriter(client *Client, tile string) *tileWriter {
	return &tileWriter{
		client:    client,
		tile:      tile,
		producers: producerPool{idPrefix: client.producerPrefix, pins: map[uint64]keyPin{}},
	}
}

func (w *tileWriter) submit(request *writeRequest) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if limit := w.client.config.MaxQueuedWrites; w.queued.len()+len(w.failed)+w.attemptCount >= limit {
		return newCodedError(connect.CodeResourceExhausted, "tile %q has %d unfinished write requests (MaxQueuedWrites)", w.tile, limit)
	}
	if w.client.config.DisableRetries {
		w.startAttempt(request)
		return nil
	}
	w.callCount++
	request.callIndex = w.callCount
	w.queued.push(request)
	w.sendQueued()
	return nil
}

func (w *tileWriter) sendQueued() {
	for !w.isRetrying && w.queued.len() > 0 && w.producers.assignSequence(w.queued.peek()) {
		w.startAttempt(w.queued.pop())
	}
}

func (w *tileWriter) startAttempt(request *writeRequest) {
	// A request on a new stream must not pass those whose failure the old one has yet to report.
	mayChangeStream := w.attemptCount == 0 || w.client.config.DisableRetries
	if w.stream == nil || mayChangeStream && (w.stream.isClosed.Load() || w.stream.address != w.client.router.getAddress(w.tile)) {
		w.stream = w.client.getWriteStream(w.client.router.getAddress(w.tile))
	}
	w.attemptCount++
	w.stream.enqueue(request)
}

// finishAttempt receives the outcome of an attempt. isRefused is meaningful if err is set.
func (w *tileWriter) finishAttempt(request *writeRequest, results []*sheafv1.WriteResult, err error, isRefused bool) {
	isFinished := true
	w.mutex.Lock()
	w.attemptCount--
	if err != nil {
		// A refusal covers only its own attempt, but aborted says that the sequence never committed.
		request.mayHaveCommitted = !isRefused || request.mayHaveCommitted && connect.CodeOf(err) != connect.CodeAborted
		request.lastError = err
		isFinished = w.client.config.DisableRetries || !isTransient(err)
		if suggestsStaleRoute(err) {
			w.client.router.reportFailure(w.tile)
		}
	}
	if isFinished {
		w.producers.releaseSequence(request, err == nil)
	} else {
		w.failed = append(w.failed, request)
		w.isRetrying = true
	}
	switch {
	case w.attemptCount > 0:
	case len(w.failed) > 0:
		go w.runRetryRound(w.backoff.takeDelay())
	default:
		w.isRetrying = false
	}
	if err == nil && !w.isRetrying {
		w.backoff = backoff{}
	}
	w.sendQueued()
	w.mutex.Unlock()

	if err == nil {
		request.done(results, nil)
	} else if isFinished {
		request.reportFailure()
	}
}

func (r *writeRequest) reportFailure() { r.done(nil, newWriteError(r.lastError, r.mayHaveCommitted)) }

func (w *tileWriter) runRetryRound(delay time.Duration) {
	sleep(w.client.ctx, delay)

	w.mutex.Lock()
	now := time.Now()
	failed := w.failed
	w.failed = nil
	slices.SortFunc(failed, func(a, b *writeRequest) int { return cmp.Compare(a.callIndex, b.callIndex) })
	cause := failed[len(failed)-1].lastError
	var abandoned []*writeRequest
	abandonIfExpired := func(request *writeRequest) bool {
		if err := w.client.checkContext(request.ctx); err != nil {
			request.lastError = err
		} else if now.Before(request.deadline) {
			return false
		} else if request.lastError == nil {
			request.lastError = cause
		}
		w.producers.releaseSequence(request, false)
		abandoned = append(abandoned, request)
		return true
	}
	failed = slices.DeleteFunc(failed, abandonIfExpired)
	queued := slices.DeleteFunc(w.queued.takeAll(), abandonIfExpired)

	if slices.ContainsFunc(failed, func(request *writeRequest) bool { return request.mayHaveCommitted }) {
		for _, request := range failed {
			w.startAttempt(request)
		}
	} else {
		abandoned = append(abandoned, w.requeueRefused(failed)...)
		w.isRetrying = false
	}
	for _, request := range queued {
		w.queued.push(request)
	}
	w.sendQueued()
	w.mutex.Unlock()

	for _, request := range abandoned {
		request.reportFailure()
	}
}

// requeueRefused queues requests that had no effect for new sequences, and returns those that it
// cannot queue without reordering the writes of a key.
func (w *tileWriter) requeueRefused(refused []*writeRequest) (overtaken []*writeRequest) {
	for _, request := range refused {
		if w.producers.isOvertaken(request) {
			request.lastError = newCodedError(connect.CodeAborted,
				"a later request wrote the same key before this one could be retried: %w", request.lastError)
			overtaken = append(overtaken, request)
		} else {
			w.queued.push(request)
		}
		w.producers.releaseSequence(request, false)
	}
	return overtaken
}
