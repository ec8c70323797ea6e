package server

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

const (
	// deadlineRenewalInterval spares most writes the cost of resetting a timer.
	deadlineRenewalInterval = time.Second
	// fragmentBytes is how much of a large response may precede a small one. It takes half a millisecond at 1 Gbit/s.
	fragmentBytes = 64 << 10
	// maxCompressedBytes bounds the memory of a compressed copy, which no limit counts.
	maxCompressedBytes = 256 << 10
)

// upgradedConnection is the socket of a multiplexer. Any goroutine may call its methods.
type upgradedConnection struct {
	net.Conn
	// request is the upgrade request.
	request *http.Request
	// isFirstProtocol rules out compression and fragments.
	isFirstProtocol bool
	// progress rises while the client reads.
	progress quota.Progress
	// writeLock guards writes and deadlineSetAt. Unlike a sync.Mutex, a channel admits its waiters in order.
	writeLock     chan struct{}
	deadlineSetAt time.Time
}

// writeFrames sends whole frames, compressed if that may save a segment. A write has about transferTimeout: no ping
// detects a paused client here, as on HTTP/2, and the replies behind it hold their share of the node-wide limits.
func (c *upgradedConnection) writeFrames(frames []byte) error {
	if !c.isFirstProtocol && len(frames) >= multiplex.MinCompressedBytes && len(frames) <= maxCompressedBytes {
		output := acquireResponse(nil)
		defer releaseResponse(output)
		output.Data = multiplex.AppendCompressed(output.Data, frames)
		frames = output.Data
	}
	c.writeLock <- struct{}{}
	defer func() { <-c.writeLock }()
	if time.Since(c.deadlineSetAt) > deadlineRenewalInterval {
		c.deadlineSetAt = time.Now()
		// Setting a deadline fails only on a closed connection, which the write reports.
		_ = c.SetWriteDeadline(c.deadlineSetAt.Add(transferTimeout))
	}
	_, err := quota.WriteInParts(c.Conn, frames, &c.progress)
	if err != nil {
		c.disconnect()
	}
	return err
}

// writeLargeFrame sends one frame of KindResponse in fragments, between which other frames may leave.
func (c *upgradedConnection) writeLargeFrame(data []byte) error {
	frame, _ := multiplex.CutFrame(data)
	for !c.isFirstProtocol && len(data) > multiplex.HeaderBytes+fragmentBytes {
		// Each header overwrites the end of the fragment that has been sent.
		multiplex.BeginFrame(data[:0], multiplex.KindFragment, frame.CallID)
		if err := c.writeFrames(multiplex.EndFrame(data[:multiplex.HeaderBytes+fragmentBytes], multiplex.HeaderBytes)); err != nil {
			return err
		}
		data = data[fragmentBytes:]
	}
	multiplex.BeginFrame(data[:0], frame.Kind, frame.CallID)
	return c.writeFrames(multiplex.EndFrame(data, multiplex.HeaderBytes))
}

func (c *upgradedConnection) disconnect() { _ = c.Close() }

// interruptInput makes reads fail. Setting a deadline fails only on a closed connection, whose reads fail too.
func (c *upgradedConnection) interruptInput() { _ = c.SetReadDeadline(time.Unix(1, 0)) }

// progressReader records the reads that wait for the client.
type progressReader struct {
	io.Reader
	progress *quota.Progress
	// onInput, unless nil, follows each read that returns bytes.
	onInput func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	r.progress.BeginTransfer()
	defer r.progress.EndTransfer()
	size, err := r.Reader.Read(buffer)
	if size > 0 && r.onInput != nil {
		r.onInput()
	}
	return size, err
}

// handleUpgrade switches an HTTP/1.1 connection to the protocol of the package multiplex, and counts it as a stream.
func (s *Server) handleUpgrade(writer http.ResponseWriter, request *http.Request) {
	if err := s.limits.streams.Reserve(1); err != nil {
		s.refuseRequest(writer, request, err)
		return
	}
	defer s.limits.streams.Release(1)
	connection, reader, err := upgradeConnection(writer, request)
	if err != nil {
		s.refuseRequest(writer, request, connect.NewError(connect.CodeInvalidArgument, err))
		return
	}
	m := s.newMultiplexer(connection)
	m.arrivals = meterArrival(request)
	m.arrivals.EndMessage()
	input := progressReader{Reader: reader, progress: &m.inputProgress}
	if request.Header.Get(multiplex.UploadProgressHeader) != "" {
		input.onInput = m.reportUploadProgress
	}
	m.serve(multiplex.NewReader(input, math.MaxInt32)) // receiveFrame checks the size by kind.
}

// upgradeConnection also returns the connection's reader, which may hold input already.
func upgradeConnection(writer http.ResponseWriter, request *http.Request) (*upgradedConnection, *bufio.Reader, error) {
	protocol := request.Header.Get("Upgrade")
	if protocol != multiplex.Protocol && protocol != multiplex.FirstProtocol {
		return nil, nil, fmt.Errorf("header Upgrade is %.80q, expected %q over HTTP/1.1", protocol, multiplex.Protocol)
	}
	connection, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return nil, nil, fmt.Errorf("upgrade to %q: %w", protocol, err)
	}
	// After a failure of either call, the caller's first read fails too.
	_ = connection.SetDeadline(time.Time{})
	_, _ = fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: true\r\n%s: true\r\n%s: true\r\n\r\n",
		protocol, multiplex.UploadProgressHeader, multiplex.CompressedWritesHeader, multiplex.DeltasHeader)
	return newUpgradedConnection(connection, request), buffers.Reader, nil
}

func newUpgradedConnection(connection net.Conn, request *http.Request) *upgradedConnection {
	return &upgradedConnection{Conn: connection, request: request, isFirstProtocol: request.Header.Get("Upgrade") == multiplex.FirstProtocol, writeLock: make(chan struct{}, 1)}
}
