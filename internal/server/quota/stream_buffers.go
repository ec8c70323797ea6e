package quota

import (
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/arrival"
)

// net/http copies each HTTP/2 DATA frame into its stream's buffer, whether or not the handler reads, and shows nobody the size of
// those buffers. The frames on the connection do: the server returns each byte to the connection's flow-control window once a
// handler has read it or its stream has ended. So
//
//	buffered bytes = DATA received - WINDOW_UPDATE sent on stream 0, apart from the first, which only enlarges the window
//
// While all connections together exceed their limit, one with more than uncountedBufferBytes is not read. Its windows stay
// large, so a client whose handlers keep up loses no round trip.

const (
	// uncountedBufferBytes is one frame. It exceeds the 4 KiB that net/http gathers before it sends a WINDOW_UPDATE.
	uncountedBufferBytes = 16 << 10
	// maxPauseDuration closes a paused connection whose handlers read nothing. It exceeds a write's deadline, so such a handler
	// waits for the client, whose WINDOW_UPDATE may lie behind the unread frames.
	maxPauseDuration = 3 * time.Second
	// pausePollInterval is how soon a paused connection notices that others have freed memory.
	pausePollInterval = 50 * time.Millisecond

	// The parts of RFC 9113 that the count needs.
	clientPreface                    = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeaderBytes, incrementBytes = 9, 4
	frameData, frameWindowUpdate     = 0, 8
	streamIDMask                     = 1<<31 - 1
)

var errBuffersStalled = errors.New("the connection's request buffers were not read while the node had no memory for more")

// frameScanner follows the frames of one direction.
type frameScanner struct {
	// start holds the first bytes of the present frame, of which frameOffset have passed.
	start       [frameHeaderBytes + incrementBytes]byte
	frameOffset int
}

func (s *frameScanner) getPayloadBytes() int {
	return int(s.start[0])<<16 | int(s.start[1])<<8 | int(s.start[2])
}

// scan passes the frames that data completes to visit, with the offset of their end.
func (s *frameScanner) scan(data []byte, visit func(frameEnd int)) {
	for totalBytes := len(data); len(data) > 0; {
		end := frameHeaderBytes
		if s.frameOffset >= frameHeaderBytes {
			end += s.getPayloadBytes()
		}
		size := min(end-s.frameOffset, len(data))
		copy(s.start[min(s.frameOffset, len(s.start)):], data[:size])
		data, s.frameOffset = data[size:], s.frameOffset+size
		if s.frameOffset >= frameHeaderBytes && s.frameOffset == frameHeaderBytes+s.getPayloadBytes() {
			visit(totalBytes - len(data))
			s.frameOffset = 0
		}
	}
}

// BufferMeter is a server's plaintext connection that counts the request buffers of HTTP/2. It passes other protocols through.
type BufferMeter struct {
	net.Conn
	limit *Limit
	// getArrivalTime dates the bytes of the last read of Conn.
	getArrivalTime func() time.Time
	// Arrivals dates the messages of every protocol but HTTP/2, whose streams have streamLogs.
	Arrivals arrival.Meter
	// prefaceOffset counts the matching bytes of clientPreface, or is -1 after a mismatch. Only Read uses it and input.
	prefaceOffset int
	isHTTP2       atomic.Bool
	input, output frameScanner
	// hasEnlargedWindow reports that the first WINDOW_UPDATE has left. Only Write uses it and output.
	hasEnlargedWindow bool
	hasProgress       wait.Signal

	mutex         sync.Mutex
	bufferedBytes int
	isClosed      bool
	streamLogs    map[uint32]*arrival.Log
	lastStreamID  uint32
	// Only Write uses the values of streamCredits.
	streamCredits map[uint32]*streamCredit
}

// NewBufferMeter returns connection with its buffers counted against limit.
func NewBufferMeter(connection net.Conn, limit *Limit, getArrivalTime func() time.Time) *BufferMeter {
	return &BufferMeter{
		Conn: connection, limit: limit, getArrivalTime: getArrivalTime, hasProgress: wait.NewSignal(),
		streamLogs: map[uint32]*arrival.Log{}, streamCredits: map[uint32]*streamCredit{},
	}
}

func (m *BufferMeter) Read(buffer []byte) (int, error) {
	if m.limit.Usage.Load() > m.limit.Capacity && !m.waitForMemory() {
		m.limit.RefusalCount.Add(1)
		return 0, errBuffersStalled
	}
	size, err := m.Conn.Read(buffer)
	if frames := m.skipPreface(buffer[:size]); len(frames) > 0 {
		m.input.scan(frames, func(int) {
			if m.dateReceivedFrame(); m.input.start[3] == frameData {
				m.addBytes(m.input.getPayloadBytes())
			}
		})
	} else if m.prefaceOffset < 0 && size > 0 && len(buffer) > 1 {
		// While a handler runs, another goroutine of net/http reads one byte, which belongs to a later request.
		m.Arrivals.RecordRead(m.getArrivalTime())
	}
	return size, err
}

// skipPreface returns the part of data that holds frames.
func (m *BufferMeter) skipPreface(data []byte) []byte {
	if m.prefaceOffset < 0 {
		return nil
	}
	size := min(len(clientPreface)-m.prefaceOffset, len(data))
	if string(data[:size]) != clientPreface[m.prefaceOffset:m.prefaceOffset+size] {
		m.prefaceOffset = -1
		return nil
	}
	m.prefaceOffset += size
	if size > 0 && m.prefaceOffset == len(clientPreface) {
		m.isHTTP2.Store(true)
	}
	return data[size:]
}

// Write counts a WINDOW_UPDATE before it leaves, since the client may be slow to take it.
func (m *BufferMeter) Write(data []byte) (int, error) {
	if !m.isHTTP2.Load() {
		return m.Conn.Write(data)
	}
	edit := outputEdit{data: data}
	m.output.scan(data, func(frameEnd int) {
		m.handleSentFrame()
		m.editCredit(&edit, frameEnd)
	})
	if edited := edit.getResult(); len(edited) > 0 {
		if _, err := m.Conn.Write(edited); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (m *BufferMeter) handleSentFrame() {
	m.removeEndedStream()
	start := &m.output.start
	if start[3] != frameWindowUpdate || m.output.getStreamID() != 0 {
		return
	}
	if m.hasEnlargedWindow {
		m.addBytes(-int(binary.BigEndian.Uint32(start[frameHeaderBytes:])))
		m.hasProgress.Notify()
	}
	m.hasEnlargedWindow = true
}

func countBuffers(bufferedBytes int) int { return max(bufferedBytes-uncountedBufferBytes, 0) }

func (m *BufferMeter) addBytes(byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := countBuffers(m.bufferedBytes)
	m.bufferedBytes += byteCount
	if change := countBuffers(m.bufferedBytes) - previous; change != 0 && !m.isClosed {
		m.limit.Usage.Add(int64(change))
	}
}

func (m *BufferMeter) mustPause() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !m.isClosed && countBuffers(m.bufferedBytes) > 0 && m.limit.Usage.Load() > m.limit.Capacity
}

// waitForMemory returns false after maxPauseDuration without progress.
func (m *BufferMeter) waitForMemory() bool {
	for deadline := time.Now().Add(maxPauseDuration); m.mustPause(); {
		select {
		case <-m.hasProgress:
			deadline = time.Now().Add(maxPauseDuration)
		case now := <-time.After(pausePollInterval):
			if now.After(deadline) {
				return false
			}
		}
	}
	return true
}

// Close implements net.Conn.
func (m *BufferMeter) Close() error {
	m.mutex.Lock()
	if !m.isClosed {
		m.limit.Release(countBuffers(m.bufferedBytes))
	}
	m.isClosed = true
	m.mutex.Unlock()
	return m.Conn.Close()
}
