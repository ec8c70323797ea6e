package server

import (
	"slices"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// sendOutput returns when the connection fails, or when the input has ended and each write has its response.
func (m *multiplexer) sendOutput() {
	var writes []*pendingWrite
	var replies []reply
	var responses []watchResponse
	for isLast := false; !isLast; {
		<-m.hasOutput
		m.server.yield()
		writes, isLast = m.writes.pipeline.takeResults(writes[:0])
		m.mutex.Lock()
		replies, m.replies = m.replies, replies[:0]
		responses = m.takeWatchResponses(responses[:0])
		m.mutex.Unlock()
		if len(replies) >= maxQueuedReplyCount {
			m.hasCapacity.Notify()
		}
		if m.sendBatch(writes, replies, responses) != nil {
			return
		}
		clear(writes)
		clear(replies)
		clear(responses)
	}
}

// frameBuffer gathers frames for one write of the connection. After a failure it discards them.
type frameBuffer struct {
	*codec.Message
	write func([]byte) error
	err   error
}

// flush writes the frames if they have at least minBytes.
func (b *frameBuffer) flush(minBytes int) error {
	if len(b.Data) >= minBytes {
		if b.err == nil {
			b.err = b.write(b.Data)
		}
		b.Data = b.Data[:0]
	}
	return b.err
}

// sendBatch releases every write and reply, even if it fails. The events come last, since they may expire.
func (m *multiplexer) sendBatch(writes []*pendingWrite, replies []reply, responses []watchResponse) error {
	output := frameBuffer{Message: acquireResponse(nil), write: m.connection.writeFrames}
	defer releaseResponse(output.Message)
	if len(writes)+len(replies) > 0 && m.server.getSchedule != nil && !m.connection.isFirstProtocol {
		output.Data = m.schedule.appendIfDue(output.Data, m.server.getSchedule())
	}
	if len(writes) > 0 {
		m.appendWriteResponses(&output, writes)
	}
	for _, queued := range replies {
		if queued.responseBytes < largeMessageBytes {
			m.appendReply(&output, queued)
		} else {
			go m.sendLarge(&m.largeReadMutex, func(output *frameBuffer) { m.appendReply(output, queued) })
		}
	}
	for len(responses) > 0 {
		count, size := measureBatch(responses, largeMessageBytes, func(response *watchResponse) int { return response.size })
		if size < largeMessageBytes {
			output.err = m.sendWatchResponses(&output, responses[:count])
		} else {
			large := responses[0]
			go m.sendLarge(&m.largeEventMutex, func(output *frameBuffer) {
				output.err = large.sendWithinLimit(m.server.lifetime, func() error { return m.sendWatchResponses(output, []watchResponse{large}) })
			})
		}
		responses = responses[count:]
	}
	return output.flush(1)
}

// largeBufferPool saves an eighth of a busy node's garbage. maxPooledLargeBytes holds a tile of 10,000 cells.
var largeBufferPool = sync.Pool{New: func() any { return new(codec.Message) }}

const maxPooledLargeBytes = 2 << 20

// sendLarge sends the only frame that appendFrame appends.
func (m *multiplexer) sendLarge(mutex *wait.Lock, appendFrame func(*frameBuffer)) {
	mutex.Lock()
	defer mutex.Unlock()
	m.server.yield()
	output := frameBuffer{Message: largeBufferPool.Get().(*codec.Message), write: m.connection.writeLargeFrame}
	if appendFrame(&output); output.flush(1) != nil {
		m.connection.disconnect()
	}
	if cap(output.Data) <= maxPooledLargeBytes {
		largeBufferPool.Put(output.Message)
	}
}

func (m *multiplexer) appendWriteResponses(output *frameBuffer, writes []*pendingWrite) {
	now := m.server.backend.Now()
	for _, write := range writes {
		buffer, payloadOffset := multiplex.BeginFrame(output.Data, multiplex.KindWrite, write.ordinal)
		output.Data = multiplex.EndFrame(m.server.appendStreamResponse(buffer, write, now), payloadOffset)
		_ = output.flush(largeMessageBytes) // The last flush reports a failure.
	}
	m.writes.releaseResults(writes)
}

func (m *multiplexer) appendReply(output *frameBuffer, queued reply) {
	defer m.releaseReply(&queued)
	buffer, payloadOffset := multiplex.BeginFrame(slices.Grow(output.Data, queued.responseBytes), queued.kind, queued.callID)
	if queued.appendPayload != nil && output.err == nil {
		buffer, output.err = queued.appendPayload(buffer)
	}
	if queued.isDelta && output.err == nil {
		buffer = m.server.limits.deltaBases.encodeDelta(buffer, payloadOffset, deltaBaseKey{m.connectionID, queued.baseChecksum})
	}
	output.Data = multiplex.EndFrame(buffer, payloadOffset)
	_ = output.flush(largeMessageBytes) // The last flush reports a failure.
}

// sendWatchResponses writes responses together with the frames in output.
func (m *multiplexer) sendWatchResponses(output *frameBuffer, responses []watchResponse) error {
	earlierBytes := len(output.Data)
	m.server.encodeUnexpired(responses, func(now time.Duration) {
		isRepeated := len(output.Data) > earlierBytes
		output.Data = output.Data[:earlierBytes]
		for index := range responses {
			if encoder := responses[index].heartbeats; isRepeated && encoder != nil {
				encoder.Reset()
			}
			buffer, payloadOffset := multiplex.BeginFrame(output.Data, multiplex.KindResponse, responses[index].sink.callID)
			output.Data = multiplex.EndFrame(responses[index].appendMessage(buffer, now), payloadOffset)
		}
	})
	if output.flush(1) == nil {
		for index := range responses {
			m.server.finishResponse(&responses[index])
		}
	}
	return output.err
}
