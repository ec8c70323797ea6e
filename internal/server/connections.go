package server

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"math"
	"net"
	"sync"
	"unicode"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
	"github.com/sarnhold-transit/sheafstore/internal/server/socket"
)

// socketBufferBytes takes about 40 frames of one write each in one system call.
const socketBufferBytes = 4 << 10

// clientListener accepts servedConnections.
type clientListener struct {
	net.Listener
	pool *quota.ConnectionPool
	// bufferBytes counts the request buffers of HTTP/2.
	bufferBytes *quota.Limit
	// tlsConfig is nil without TLS.
	tlsConfig *tls.Config
	errorLog  *log.Logger
}

func (l clientListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	counted := l.pool.Add(accepted)
	connection := &clientConnection{batchingConnection: newBatchingConnection(counted, false), quota: counted, reader: counted}
	var plaintext net.Conn = connection
	if l.tlsConfig == nil {
		counted.MarkAuthenticated() // A cluster without TLS has no tokens either.
		connection.reader = bufio.NewReaderSize(counted, socketBufferBytes)
	} else {
		plaintext = &securedConnection{Conn: tls.Server(connection, l.tlsConfig), errorLog: l.errorLog}
	}
	connection.plaintext = quota.NewBufferMeter(plaintext, l.bufferBytes, counted.GetArrivalTime)
	return &servedConnection{connection.plaintext, connection}, nil
}

// servedConnection is what net/http reads. It is always plaintext, because net/http would otherwise read a *tls.Conn
// directly, and leave no place at which the frames can be counted.
type servedConnection struct {
	*quota.BufferMeter
	client *clientConnection
}

// securedConnection handles a failed handshake as net/http does.
type securedConnection struct {
	*tls.Conn
	errorLog                     *log.Logger
	hasTriedHandshake, hasFailed bool
}

func (c *securedConnection) Read(buffer []byte) (int, error) {
	if !c.hasTriedHandshake {
		c.hasTriedHandshake = true
		c.hasFailed = !c.runHandshake()
	}
	if c.hasFailed {
		return 0, io.EOF
	}
	return c.Conn.Read(buffer)
}

// runHandshake runs under the deadline of the first request's header.
func (c *securedConnection) runHandshake() bool {
	err := c.Handshake()
	if err == nil {
		return true
	}
	// The first bytes of a TLS record are no letters, unlike those of an HTTP method.
	if failure, isFailure := errors.AsType[tls.RecordHeaderError](err); isFailure && failure.Conn != nil && unicode.IsUpper(rune(failure.RecordHeader[0])) {
		// The connection is closed whatever the result.
		_, _ = io.WriteString(failure.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
	}
	c.errorLog.Printf("http: TLS handshake error from %s: %v", c.RemoteAddr(), err)
	return false
}

type clientConnection struct {
	*batchingConnection
	quota     *quota.Connection
	plaintext *quota.BufferMeter
	// reader has a buffer unless TLS has one. net/http reads each HTTP/2 frame with two system calls, and generated
	// clients send each message in a frame of its own.
	reader io.Reader
}

func (c *clientConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

const (
	// reservedDescriptorCount is left to the storage, the peer socket, name resolution and the runtime.
	reservedDescriptorCount = 64
	// minConnectionCount keeps a node usable under an absurdly low limit on descriptors.
	minConnectionCount = 8
)

// getDescriptorLimit returns the number of descriptors that this process may open.
func getDescriptorLimit() int64 {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int64(min(limit.Cur, math.MaxInt32))
}

// divideDescriptors returns how many connections the server may accept and dial under descriptorLimit.
func divideDescriptors(descriptorLimit int64) (acceptedCount, dialedCount int64) {
	available := max(descriptorLimit-reservedDescriptorCount, 2*minConnectionCount)
	dialedCount = min(max(available/4, minConnectionCount), maxConnectionCount)
	return min(available-dialedCount, maxConnectionCount), dialedCount
}

type connectionContextKey struct{}

// withConnection is the server's http.Server.ConnContext.
func withConnection(ctx context.Context, connection net.Conn) context.Context {
	if served, isServed := connection.(*servedConnection); isServed {
		connection = served.client
	}
	return context.WithValue(ctx, connectionContextKey{}, connection)
}

// getConnection returns the connection of the request that has the context ctx.
func getConnection(ctx context.Context) *clientConnection {
	connection, _ := ctx.Value(connectionContextKey{}).(*clientConnection)
	return connection
}

// dialNode opens a connection to another node, within limits.dialedConnections.
func (s *Server) dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	if err := s.limits.dialedConnections.Reserve(1); err != nil {
		return nil, err
	}
	release := sync.OnceFunc(func() { s.limits.dialedConnections.Release(1) })
	connection, err := s.dial(ctx, network, address)
	if err != nil {
		release()
		return nil, err
	}
	return &dialedConnection{newBatchingConnection(connection, true), connection, release}, nil
}

type dialedConnection struct {
	net.Conn
	// unbatched is what Conn writes to.
	unbatched net.Conn
	release   func()
}

// DiscardAtClose implements forward.Resettable.
func (c *dialedConnection) DiscardAtClose() { socket.DiscardAtClose(c.unbatched) }

// CloseIfUnacknowledged implements forward.Resettable. The transport's reader then fails, and calls Close.
func (c *dialedConnection) CloseIfUnacknowledged(onlyIfLost bool) {
	if info := socket.GetTCPInfo(c.unbatched); info.Retransmits > 0 || !onlyIfLost && (info.Unacked > 0 || info.Notsent_bytes > 0) {
		_ = c.unbatched.Close() // The descriptor is released whatever the result.
	}
}

func (c *dialedConnection) Close() error {
	defer c.release()
	return c.Conn.Close()
}
