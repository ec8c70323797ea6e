package server

import (
	"context"
	"crypto/tls"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// reservedDescriptorCount is left to the storage, the peer socket, name resolution and the runtime.
	reservedDescriptorCount = 64
	// minConnectionCount keeps a node usable under an absurdly low limit on descriptors.
	minConnectionCount = 8
	// minEvictedSilence is the silence after which a connection gives way to a new one at once. Otherwise
	// the new one first waits for evictionDelay, so that an excess of busy clients evicts at a low rate.
	minEvictedSilence = time.Second
	evictionDelay     = 10 * time.Millisecond
	// maxUnsentBytes limits what waits in a socket for the network. The kernel would queue megabytes, which no limit
	// counts, and behind which a small response would wait.
	maxUnsentBytes = 128 << 10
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

// limitedListener keeps the accepted connections within limits.connections. At the limit, a new connection
// evicts the one that has been silent longest among those without a stream. limits.streamConnections is
// lower, so there always is one, and no set of clients can lock the others out.
type limitedListener struct {
	net.Listener
	limits    *limits
	startTime time.Time

	mutex       sync.Mutex
	connections map[*clientConnection]struct{}
}

func newLimitedListener(listener net.Listener, limits *limits) *limitedListener {
	return &limitedListener{Listener: listener, limits: limits, startTime: time.Now(), connections: map[*clientConnection]struct{}{}}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for minSilence := minEvictedSilence; l.limits.connections.usage.Load() >= l.limits.connections.capacity; minSilence = 0 {
		if evicted := l.findEvictable(minSilence); evicted != nil {
			l.limits.connections.refusalCount.Add(1)
			_ = evicted.Close() // The descriptor is released whatever the result.
		} else {
			time.Sleep(evictionDelay)
		}
	}
	limitUnsentBytes(accepted)
	connection := &clientConnection{Conn: accepted, listener: l}
	connection.recordActivity()
	l.limits.connections.usage.Add(1)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections[connection] = struct{}{}
	return connection, nil
}

// limitUnsentBytes leaves the kernel's default after a failure.
func limitUnsentBytes(connection net.Conn) {
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
			})
		}
	}
}

// findEvictable returns the longest silent connection without a stream, or nil if its silence is below minSilence.
func (l *limitedListener) findEvictable(minSilence time.Duration) (found *clientConnection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	earliest := int64(time.Since(l.startTime) - minSilence)
	for connection := range l.connections {
		if activeAt := connection.activeAt.Load(); activeAt <= earliest && connection.streamCount == 0 {
			found, earliest = connection, activeAt
		}
	}
	return found
}

// clientConnection is a connection of a limitedListener.
type clientConnection struct {
	net.Conn
	listener *limitedListener
	// activeAt is the time of the last transfer, in nanoseconds since listener.startTime.
	activeAt atomic.Int64
	// streamCount is guarded by the listener's mutex.
	streamCount int
}

func (c *clientConnection) recordActivity() {
	c.activeAt.Store(int64(time.Since(c.listener.startTime)))
}

func (c *clientConnection) Read(buffer []byte) (int, error) {
	defer c.recordActivity()
	return c.Conn.Read(buffer)
}

func (c *clientConnection) Write(data []byte) (int, error) {
	defer c.recordActivity()
	return c.Conn.Write(data)
}

func (c *clientConnection) Close() error {
	err := c.Conn.Close()
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	if _, isOpen := c.listener.connections[c]; isOpen {
		delete(c.listener.connections, c)
		c.listener.limits.connections.release(1)
	}
	return err
}

// beginStream exempts the connection from eviction until endStream, or returns a refusal.
func (c *clientConnection) beginStream() error {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	if c.streamCount == 0 {
		if err := c.listener.limits.streamConnections.reserve(1); err != nil {
			return err
		}
	}
	c.streamCount++
	return nil
}

func (c *clientConnection) endStream() {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	if c.streamCount--; c.streamCount == 0 {
		c.listener.limits.streamConnections.release(1)
	}
}

type connectionContextKey struct{}

// withConnection is the server's http.Server.ConnContext.
func withConnection(ctx context.Context, connection net.Conn) context.Context {
	switch wrapper := connection.(type) {
	case *tls.Conn:
		connection = wrapper.NetConn()
	case *bufferedConnection:
		connection = wrapper.Conn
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
	if err := s.limits.dialedConnections.reserve(1); err != nil {
		return nil, err
	}
	release := sync.OnceFunc(func() { s.limits.dialedConnections.release(1) })
	connection, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	if err != nil {
		release()
		return nil, err
	}
	return &dialedConnection{connection, release}, nil
}

type dialedConnection struct {
	net.Conn
	release func()
}

func (c *dialedConnection) Close() error {
	defer c.release()
	return c.Conn.Close()
}
