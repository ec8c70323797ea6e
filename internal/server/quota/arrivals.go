package quota

// The connection and the frames that BufferMeter follows also tell when a request has arrived; see package arrival.

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/arrival"
)

const (
	// sampleInterval is by how much a request on an idle connection may be dated too early.
	sampleInterval = 100 * time.Millisecond

	frameHeaders, frameResetStream = 1, 3
	flagEndStream, flagPadded      = 0x1, 0x8
)

// SampleSockets runs arrival.SampleSockets for the pool's connections until ctx ends.
func (p *ConnectionPool) SampleSockets(ctx context.Context) {
	for wait.Sleep(ctx, sampleInterval) == nil {
		p.mutex.Lock()
		sockets := make([]*arrival.Socket, 0, len(p.connections))
		for connection := range p.connections {
			if connection.arrivals != nil {
				sockets = append(sockets, connection.arrivals)
			}
		}
		p.mutex.Unlock()
		if len(sockets) > 0 {
			arrival.SampleSockets(sockets)
		}
	}
}

// GetArrivalTime is arrival.Socket.GetArrivalTime.
func (c *Connection) GetArrivalTime() time.Time { return c.arrivals.GetArrivalTime() }

func (s *frameScanner) getStreamID() uint32 {
	return binary.BigEndian.Uint32(s.start[5:]) & streamIDMask
}

// dateReceivedFrame runs before net/http has the end of the frame.
func (m *BufferMeter) dateReceivedFrame() {
	frameType, flags, id := m.input.start[3], m.input.start[4], m.input.getStreamID()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch log := m.streamLogs[id]; {
	case frameType == frameHeaders && id > m.lastStreamID:
		m.lastStreamID, m.streamLogs[id] = id, new(arrival.Log)
	case frameType == frameResetStream:
		delete(m.streamLogs, id)
	case frameType == frameData && log != nil:
		size := m.input.getPayloadBytes()
		if flags&flagPadded != 0 {
			size -= 1 + int(m.input.start[frameHeaderBytes])
		}
		if size > 0 {
			log.Append(size, m.getArrivalTime())
		}
	}
}

// removeEndedStream drops the log of a stream that the sent frame ends. The server ends each stream that its client does not reset.
func (m *BufferMeter) removeEndedStream() {
	frameType, flags := m.output.start[3], m.output.start[4]
	if frameType == frameResetStream || (frameType == frameData || frameType == frameHeaders) && flags&flagEndStream != 0 {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.streamLogs, m.output.getStreamID())
	}
}

// GetStreamLog returns the log of the request body of an HTTP/2 stream. That of a reset stream dates each byte at the zero time.
func (m *BufferMeter) GetStreamLog(id uint32) *arrival.Log {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if log := m.streamLogs[id]; log != nil {
		return log
	}
	return new(arrival.Log)
}
