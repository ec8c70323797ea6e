package client

// A request that has left its tile's queue in time can still wait behind earlier batches of its connection. It is
// refused there too, once RetryTimeout has passed. Later frames must then stop naming it in after_sequences, or the
// node would refuse them all (journal/k132-late-batches.md).

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
)

// expiryPauseFactor is the pause after refuseExpiredWrites, in units of the time for which it has copied frames.
const expiryPauseFactor = 8

var errSendDeadline = errors.New("earlier writes on the connection took more than RetryTimeout")

// getSendDeadline returns the time after which the attempt that starts now must not leave, or the zero time.
func (w *tileWriter) getSendDeadline(request *writeRequest) time.Time {
	// Only the node knows the outcome of a repeated sequence, and other requests may wait for a fence.
	if request.isRepeated || request.fencedRequest != nil {
		return time.Time{}
	}
	// In a backlog every attempt starts just before RetryTimeout ends, and must still join the next batch.
	return request.callTime.Add(w.client.config.RetryTimeout).Add(maxBatchDelay)
}

// refuseExpiredWrites fails the unsent attempts that have missed their deadline. Only the sending goroutine calls it,
// so the unsent attempts keep their positions while it releases the mutex.
func (c *connection) refuseExpiredWrites() {
	q, now := &c.writes, time.Now()
	if q.sentCount == 0 || now.Before(q.nextExpiryAt) { // The first batch has waited only for the connection to open.
		return
	}
	q.nextExpiryAt = now.Add(maxBatchDelay)
	var expired []*writeRequest
	var positions []int
	c.mutex.Lock()
	attempts := q.listUnsent()
	for position, attempt := range attempts {
		if attempt.request != nil && !attempt.sendDeadline.IsZero() && now.After(attempt.sendDeadline) {
			expired, positions, attempts[position].request = append(expired, attempt.request), append(positions, position), nil
		}
	}
	c.mutex.Unlock()
	if len(expired) == 0 {
		return
	}
	// New frames may name a request until it has finished, so the frames are rewritten afterwards.
	for _, request := range expired {
		request.writer.finishAttempt(request, nil, connect.NewError(connect.CodeDeadlineExceeded, errSendDeadline), true)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	startTime := time.Now()
	q.removeUnsent(positions)
	q.nextExpiryAt = q.nextExpiryAt.Add(expiryPauseFactor * time.Since(startTime))
}

// removeUnsent removes the unsent attempts at the ascending positions. A frame that names one of them names its predecessors instead.
func (q *writeQueue) removeUnsent(positions []int) {
	type sequenceID struct {
		writer     *tileWriter // Producers of different tiles may have the same ID.
		producerID string
		sequence   uint64
	}
	predecessorsByRemoved := map[sequenceID][]uint64{}
	attempts, frames := q.listUnsent(), q.unsent.Bytes()
	keptAttempts, keptFrames := slices.Clone(q.attempts.list()[:q.sentCount-q.firstIndex]), make([]byte, 0, len(frames))
	for position, attempt := range attempts {
		var frame multiplex.Frame
		var fields sheafv1.WriteRequest
		frame, frames = multiplex.CutFrame(frames)
		_ = proto.Unmarshal(frame.Payload[attempt.bodySize:], &fields) // appendWriteFrame has encoded them.
		var predecessors []uint64
		for _, sequence := range fields.AfterSequences {
			if inherited, isRemoved := predecessorsByRemoved[sequenceID{attempt.writer, fields.ProducerId, sequence}]; isRemoved {
				predecessors = append(predecessors, inherited...)
			} else {
				predecessors = append(predecessors, sequence)
			}
		}
		// An inherited sequence that is a whole window older has finished, and the node may have forgotten its outcome.
		predecessors = slices.DeleteFunc(predecessors, func(sequence uint64) bool { return sequence+producerWindow <= fields.GetSequence() })
		slices.Sort(predecessors)
		fields.AfterSequences = slices.Compact(predecessors)
		if _, isRemoved := slices.BinarySearch(positions, position); isRemoved {
			predecessorsByRemoved[sequenceID{attempt.writer, fields.ProducerId, fields.GetSequence()}] = fields.AfterSequences
			continue
		}
		buffer, payloadOffset := multiplex.BeginFrame(keptFrames, multiplex.KindWrite, 0)
		buffer, _ = proto.MarshalOptions{}.MarshalAppend(append(buffer, frame.Payload[:attempt.bodySize]...), &fields) // They have just been decoded.
		attempt.size = len(buffer) - len(keptFrames)
		keptAttempts, keptFrames = append(keptAttempts, attempt), multiplex.EndFrame(buffer, payloadOffset)
	}
	q.attempts, q.unsent = queue[writeAttempt]{items: keptAttempts}, *bytes.NewBuffer(keptFrames)
}
