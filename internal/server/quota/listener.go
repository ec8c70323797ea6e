package quota

import (
	"cmp"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/server/arrival"
	"github.com/sarnhold-transit/sheafstore/internal/server/socket"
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

// ConnectionLimits holds the limits of a ConnectionPool. A connection is anonymous until a request on it has a valid token.
type ConnectionLimits struct {
	// Streams counts the connections with a stream. Its capacity is below that of All.
	All, Streams, Anonymous *Limit
	// UnadmittedCalls and AnonymousCalls count the calls of Connection.BeginUnadmittedCall, on authenticated
	// and on anonymous connections.
	UnadmittedCalls, AnonymousCalls *Limit
}

// ConnectionPool keeps the connections of all listeners of a node within their limits. At a limit, a new connection
// evicts the one that has been silent longest among those without a stream. There always is one, so no set of clients
// can lock the others out.
type ConnectionPool struct {
	ConnectionLimits
	startTime time.Time
	// probeCount is the number of unanswered keepalive probes that end a connection, if it exceeds minProbeCount.
	probeCount atomic.Int64
	// admissionMutex admits one new connection at a time.
	admissionMutex sync.Mutex

	mutex       sync.Mutex
	connections map[*Connection]struct{}
}

// NewConnectionPool returns an empty pool.
func NewConnectionPool(limits ConnectionLimits) *ConnectionPool {
	return &ConnectionPool{ConnectionLimits: limits, startTime: time.Now(), connections: map[*Connection]struct{}{}}
}

// Add evicts connections until accepted fits, and returns it as an anonymous connection.
func (p *ConnectionPool) Add(accepted net.Conn) *Connection {
	p.admissionMutex.Lock()
	defer p.admissionMutex.Unlock()
	for _, limit := range []*Limit{p.Anonymous, p.All} {
		for minSilence := minEvictedSilence; limit.Usage.Load() >= limit.Capacity; minSilence = 0 {
			if evicted := p.findEvictable(minSilence, limit == p.Anonymous); evicted != nil {
				limit.RefusalCount.Add(1)
				_ = evicted.Close() // The descriptor is released whatever the result.
			} else {
				time.Sleep(evictionDelay)
			}
		}
	}
	socket.SetTCPOption(accepted, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	socket.EnableKeepAlive(accepted, p.getProbeCount())
	connection := &Connection{Conn: accepted, pool: p}
	if source, isSource := accepted.(arrival.Source); isSource {
		connection.arrivals = source.GetArrivals()
	}
	connection.recordActivity()
	p.All.Usage.Add(1)
	p.Anonymous.Usage.Add(1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections[connection] = struct{}{}
	return connection
}

// findEvictable returns the longest silent connection without a stream, or nil if its silence is below minSilence.
func (p *ConnectionPool) findEvictable(minSilence time.Duration, mustBeAnonymous bool) (found *Connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	earliest := int64(time.Since(p.startTime) - minSilence)
	for connection := range p.connections {
		if activeAt := connection.activeAt.Load(); activeAt <= earliest && connection.streamCount == 0 && (!mustBeAnonymous || !connection.IsAuthenticated()) {
			found, earliest = connection, activeAt
		}
	}
	return found
}

// findLargestUser returns the connection with the most calls that count against limit, and of several the longest silent.
// The caller holds the mutex.
func (p *ConnectionPool) findLargestUser(limit *Limit) (found *Connection) {
	for c := range p.connections {
		if c.getCallLimit() == limit && (found == nil || cmp.Or(cmp.Compare(c.unadmittedCount, found.unadmittedCount), cmp.Compare(found.activeAt.Load(), c.activeAt.Load())) > 0) {
			found = c
		}
	}
	return found
}

// Connection is a connection of a ConnectionPool.
type Connection struct {
	net.Conn
	pool *ConnectionPool
	// arrivals is nil unless Conn is an arrival.Source.
	arrivals *arrival.Socket
	// activeAt is the time of the last transfer, in nanoseconds since pool.startTime.
	activeAt atomic.Int64
	// mayHaveUnsentData is false if the peer has acknowledged all that was written.
	mayHaveUnsentData atomic.Bool
	// These change only under the pool's mutex.
	isAuthenticated              atomic.Bool
	isClosed                     bool
	streamCount, unadmittedCount int
	userTimeoutCount             int
}

// SetUserTimeout makes the kernel close the connection when sent data stays unacknowledged for timeout, until every
// caller has called its restore.
func (c *Connection) SetUserTimeout(timeout time.Duration) (restore func()) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	c.userTimeoutCount++
	socket.SetTCPOption(c.Conn, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	return func() {
		c.pool.mutex.Lock()
		defer c.pool.mutex.Unlock()
		if c.userTimeoutCount--; c.userTimeoutCount == 0 {
			socket.SetTCPOption(c.Conn, unix.TCP_USER_TIMEOUT, 0)
		}
	}
}

func (c *Connection) recordActivity() {
	c.activeAt.Store(int64(time.Since(c.pool.startTime)))
}

func (c *Connection) Read(buffer []byte) (int, error) {
	defer c.recordActivity()
	return c.Conn.Read(buffer)
}

func (c *Connection) Write(data []byte) (int, error) {
	defer c.recordActivity()
	// A write may block, and checkSilence may also clear the flag just before the data reaches the socket.
	c.mayHaveUnsentData.Store(true)
	defer c.mayHaveUnsentData.Store(true)
	return c.Conn.Write(data)
}

// Close implements net.Conn.
func (c *Connection) Close() error {
	c.pool.mutex.Lock()
	c.releaseLimits()
	c.pool.mutex.Unlock()
	return c.Conn.Close()
}

// releaseLimits needs the pool's mutex.
func (c *Connection) releaseLimits() {
	if c.isClosed {
		return
	}
	c.isClosed = true
	delete(c.pool.connections, c)
	c.pool.All.Release(1)
	c.getCallLimit().Release(c.unadmittedCount)
	if !c.IsAuthenticated() {
		c.pool.Anonymous.Release(1)
	}
}

// IsAuthenticated reports whether MarkAuthenticated has been called.
func (c *Connection) IsAuthenticated() bool { return c.isAuthenticated.Load() }

// MarkAuthenticated moves the connection and its calls out of the limits for anonymous callers.
func (c *Connection) MarkAuthenticated() {
	if c.IsAuthenticated() {
		return
	}
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if !c.isAuthenticated.Swap(true) && !c.isClosed {
		c.pool.Anonymous.Release(1)
		c.pool.AnonymousCalls.Release(c.unadmittedCount)
		c.pool.UnadmittedCalls.Usage.Add(int64(c.unadmittedCount))
	}
}

func (c *Connection) getCallLimit() *Limit {
	if c.IsAuthenticated() {
		return c.pool.UnadmittedCalls
	}
	return c.pool.AnonymousCalls
}

// BeginUnadmittedCall counts a new call that no other limit counts, unless the connection is closed or has maxCount
// such calls, and reports so. A refusal would itself wait for a client that does not read, so at the limit it closes the
// connection that has the most.
func (c *Connection) BeginUnadmittedCall(maxCount int) bool {
	var evicted *Connection
	c.pool.mutex.Lock()
	if limit := c.getCallLimit(); !c.isClosed && c.unadmittedCount < maxCount && limit.Usage.Load() >= limit.Capacity {
		limit.RefusalCount.Add(1)
		evicted = c.pool.findLargestUser(limit)
		evicted.releaseLimits()
	}
	isCounted := !c.isClosed && c.unadmittedCount < maxCount
	if isCounted {
		c.unadmittedCount++
		c.getCallLimit().Usage.Add(1)
	}
	c.pool.mutex.Unlock()
	if evicted != nil {
		_ = evicted.Close() // The descriptor is released whatever the result.
	}
	return isCounted
}

// AddUnadmittedCalls takes -1 when a call of BeginUnadmittedCall ends or another limit counts it, and 1 when that limit no longer does.
func (c *Connection) AddUnadmittedCalls(count int) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if !c.isClosed {
		c.unadmittedCount += count
		c.getCallLimit().Usage.Add(int64(count))
	}
}

// BeginStream exempts the connection from eviction until EndStream, or returns a refusal.
func (c *Connection) BeginStream() error {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if c.streamCount == 0 {
		if err := c.pool.Streams.Reserve(1); err != nil {
			return err
		}
	}
	c.streamCount++
	return nil
}

// EndStream follows each successful BeginStream.
func (c *Connection) EndStream() {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if c.streamCount--; c.streamCount == 0 {
		c.pool.Streams.Release(1)
	}
}
