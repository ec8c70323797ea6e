package server

// A request that has arrived must start before its deadline, however slowly its client takes the responses. A WriteStream therefore
// encodes each result at once, which frees its pipeline, and keeps the bytes until they leave. From creditBacklogBytes it grants the
// client no further credit, but still reads what is on the way (journal/bugs/retries/k345-bulk-load-is-refused.md).

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

const (
	// creditBacklogBytes holds the responses of more small writes than maxStreamPendingBytes admits.
	creditBacklogBytes = 1 << 20
	// From maxBacklogBytes the results stay in the pipeline, which then stops reading. It holds the responses to the 4 MiB of small
	// writes that a stream over HTTP/1.1 may have. While the memory for responses is used up, the limit is one part.
	maxBacklogBytes = 12 << 20
	// backlogPartBytes leave in one flush.
	backlogPartBytes = 16 << 10
	// backlogWeight counts the spare capacity of a growing buffer.
	backlogWeight      = 2
	backlogPrefixBytes = 4
)

// responseBacklog holds the encoded responses of one stream. One goroutine appends them, and another sends them.
type responseBacklog struct {
	memory                 *quota.Account
	hasOutput, hasCapacity wait.Signal
	// unsentBytes excludes the part that is being sent.
	unsentBytes atomic.Int64

	mutex sync.Mutex
	// queued is nil, or holds each response behind its length.
	queued  *codec.Message
	isEnded bool
}

func newResponseBacklog(memory *quota.Account) *responseBacklog {
	return &responseBacklog{memory: memory, hasOutput: wait.NewSignal(), hasCapacity: wait.NewSignal()}
}

func (b *responseBacklog) mustWithholdCredit() bool {
	return b.unsentBytes.Load() >= creditBacklogBytes
}

func (b *responseBacklog) isFull() bool {
	unsentBytes := b.unsentBytes.Load()
	return unsentBytes >= maxBacklogBytes || unsentBytes >= backlogPartBytes && b.memory.CheckExhausted()
}

// appendResponses waits for capacity, and then adds what appendResponse makes of each of writes.
func (b *responseBacklog) appendResponses(ctx context.Context, writes []*pendingWrite, appendResponse func([]byte, *pendingWrite) []byte) error {
	for b.isFull() {
		if err := b.hasCapacity.Wait(ctx); err != nil {
			return err
		}
	}
	defer b.hasOutput.Notify()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.queued == nil {
		b.queued = acquireResponse(nil)
	}
	data := b.queued.Data
	for _, write := range writes {
		start := len(data)
		data = appendResponse(append(data, make([]byte, backlogPrefixBytes)...), write)
		binary.BigEndian.PutUint32(data[start:], uint32(len(data)-start-backlogPrefixBytes))
	}
	size := len(data) - len(b.queued.Data)
	b.queued.Data = data
	b.unsentBytes.Add(int64(size))
	b.memory.Add(backlogWeight * size)
	return nil
}

// endOutput follows the last call of appendResponses.
func (b *responseBacklog) endOutput() {
	defer b.hasOutput.Notify()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isEnded = true
}

// sendResponses calls sendPart with the responses in order, until the last one or a failure.
func (b *responseBacklog) sendResponses(sendPart func(responses [][]byte) error) error {
	var responses [][]byte
	for isLast := false; !isLast; {
		<-b.hasOutput
		b.mutex.Lock()
		taken := b.queued
		b.queued, isLast = nil, b.isEnded
		b.mutex.Unlock()
		if taken == nil {
			continue
		}
		for data := taken.Data; len(data) > 0; clear(responses) {
			size := 0
			for responses = responses[:0]; size < min(len(data), backlogPartBytes); {
				start := size + backlogPrefixBytes
				size = start + int(binary.BigEndian.Uint32(data[size:]))
				responses = append(responses, data[start:size])
			}
			data = data[size:]
			b.unsentBytes.Add(-int64(size))
			b.hasCapacity.Notify()
			if err := sendPart(responses); err != nil {
				return err
			}
		}
		b.memory.Add(-backlogWeight * len(taken.Data))
		releaseResponse(taken)
	}
	return nil
}
