package server

import (
	"context"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// relayExpansionFactor is the memory that relaying a watch response takes for each encoded byte: the decoded
// messages, their new encoding, and its conversion to JSON.
const relayExpansionFactor = 24

// relayMemory is what one response of a forwarded watch holds of limits.watchEventBytes, from its arrival until the client
// has it. A large response waits for its share before it is received, and flow control keeps the rest at the owner.
type relayMemory struct {
	memory *responseMemory
	writer *corkedWriter
	// holder is nil while the response is small.
	holder        *memoryHolder
	receivedBytes int
}

// addReceived follows each read of the response. Its size is not known yet, so the share is that of the largest.
func (m *relayMemory) addReceived(ctx context.Context, byteCount int) error {
	m.writer.progress.Add(1)
	if m.receivedBytes += byteCount; m.receivedBytes < minEvictedBytes || m.holder != nil {
		return nil
	}
	m.holder = m.memory.newHolder(m.writer.progress.Load, m.writer.interrupt)
	for !m.holder.addUnlessExhausted(relayExpansionFactor * codec.MaxEventBytes) {
		select {
		case <-time.After(streamPollInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// takeHolder ends the response, and returns its holder, which may be nil, with the share for its actual size.
func (m *relayMemory) takeHolder() *memoryHolder {
	holder := m.holder
	if holder != nil {
		holder.add(relayExpansionFactor*m.receivedBytes - holder.getHeldBytes())
	}
	m.holder, m.receivedBytes = nil, 0
	return holder
}
