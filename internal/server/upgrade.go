package server

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
)

// deadlineRenewalInterval spares most writes the cost of resetting a timer.
const deadlineRenewalInterval = time.Second

// upgradedConnection gives every write about transferTimeout. No ping detects a paused client here, as on
// HTTP/2, and the replies queued behind a blocked write hold their share of the node-wide limits.
// One goroutine may call Write at a time.
type upgradedConnection struct {
	net.Conn
	// request is the upgrade request.
	request       *http.Request
	deadlineSetAt time.Time
	// progress rises while the client reads.
	progress atomic.Uint64
}

func (c *upgradedConnection) Write(data []byte) (int, error) {
	if time.Since(c.deadlineSetAt) > deadlineRenewalInterval {
		c.deadlineSetAt = time.Now()
		// Setting a deadline fails only on a closed connection, which Write reports.
		_ = c.SetWriteDeadline(c.deadlineSetAt.Add(transferTimeout))
	}
	return writeInParts(c.Conn, data, &c.progress)
}

// newUpgradeHandler returns a handler that switches an HTTP/1.1 connection to protocol, and counts it as a
// stream until serve returns. serve must read through reader, which may hold input already.
func (s *Server) newUpgradeHandler(protocol string, serve func(connection *upgradedConnection, reader *bufio.Reader)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := s.limits.streams.reserve(1); err != nil {
			s.refuseRequest(writer, request, err)
			return
		}
		defer s.limits.streams.release(1)
		connection, reader, err := upgradeConnection(writer, request, protocol)
		if err != nil {
			s.refuseRequest(writer, request, connect.NewError(connect.CodeInvalidArgument, err))
			return
		}
		defer connection.Close()
		serve(connection, reader)
	})
}

func upgradeConnection(writer http.ResponseWriter, request *http.Request, protocol string) (*upgradedConnection, *bufio.Reader, error) {
	if offered := request.Header.Get("Upgrade"); offered != protocol {
		return nil, nil, fmt.Errorf("header Upgrade is %.80q, expected %q over HTTP/1.1", offered, protocol)
	}
	connection, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return nil, nil, fmt.Errorf("upgrade to %q: %w", protocol, err)
	}
	// After a failure of either call, the caller's first read fails too.
	_ = connection.SetDeadline(time.Time{})
	_, _ = fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", protocol)
	return &upgradedConnection{Conn: connection, request: request}, buffers.Reader, nil
}
