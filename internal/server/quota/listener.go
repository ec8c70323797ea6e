package quota

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minEvictedSilence is the silence after which a connection gives way to a new one at once. Otherwise
	// the new one first waits for evictionDelay, so that an excess of busy clients evicts at a low rate.
	minEvictedSilence = time.Second
	evictionDelay     = 10 * time.Millisecond
	// maxUnsentBytes limits what waits in a socket for the network. The kernel would queue megabytes, which no limit
	// counts, and behind which a small response would wait.
	maxUnsentBytes = 128 << 10
)

// Listener keeps the accepted connections within allConnections. At the limit, a new connection
// evicts the one that has been silent longest among those without a stream. streamConnections is
// lower, so there always is one, and no set of clients can lock the others out.
type Listener struct {
	net.Listener
	allConnections, streamConnections *Limit
	startTime                         time.Time

	mutex       sync.Mutex
	connections map[*Connection]struct{}
}

// NewListener returns a Listener that accepts from listener.
func NewListener(listener net.Listener, allConnections, streamConnections *Limit) *Listener {
	return &Listener{Listener: listener, allConnections: allConnections, streamConnections: streamConnections, startTime: time.Now(), connections: map[*Connection]struct{}{}}
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for minSilence := minEvictedSilence; l.allConnections.Usage.Load() >= l.allConnections.Capacity; minSilence = 0 {
		if evicted := l.findEvictable(minSilence); evicted != nil {
			l.allConnections.RefusalCount.Add(1)
			_ = evicted.Close() // The descriptor is released whatever the result.
		} else {
			time.Sleep(evictionDelay)
		}
	}
	limitUnsentBytes(accepted)
	connection := &Connection{Conn: accepted, listener: l}
	connection.recordActivity()
	l.allConnections.Usage.Add(1)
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
func (l *Listener) findEvictable(minSilence time.Duration) (found *Connection) {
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

// Connection is a connection of a Listener.
type Connection struct {
	net.Conn
	listener *Listener
	// activeAt is the time of the last transfer, in nanoseconds since listener.startTime.
	activeAt atomic.Int64
	// streamCount is guarded by the listener's mutex.
	streamCount int
}

func (c *Connection) recordActivity() {
	c.activeAt.Store(int64(time.Since(c.listener.startTime)))
}

func (c *Connection) Read(buffer []byte) (int, error) {
	defer c.recordActivity()
	return c.Conn.Read(buffer)
}

func (c *Connection) Write(data []byte) (int, error) {
	defer c.recordActivity()
	return c.Conn.Write(data)
}

// Close implements net.Conn.
func (c *Connection) Close() error {
	err := c.Conn.Close()
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	if _, isOpen := c.listener.connections[c]; isOpen {
		delete(c.listener.connections, c)
		c.listener.allConnections.Release(1)
	}
	return err
}

// BeginStream exempts the connection from eviction until EndStream, or returns a refusal.
func (c *Connection) BeginStream() error {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	if c.streamCount == 0 {
		if err := c.listener.streamConnections.Reserve(1); err != nil {
			return err
		}
	}
	c.streamCount++
	return nil
}

// EndStream follows each successful BeginStream.
func (c *Connection) EndStream() {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	if c.streamCount--; c.streamCount == 0 {
		c.listener.streamConnections.Release(1)
	}
}
