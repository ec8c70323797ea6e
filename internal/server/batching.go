package server

import (
	"cmp"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// maxBatchedBytes is the size of the unsent data at which a write of a batchingConnection waits.
const maxBatchedBytes = 64 << 10

// batchingConnection joins the writes of HTTP/2, which flushes each header, message, trailer and window update by itself.
// A goroutine sends them once the others that are runnable have had their turn (journal/decisions/forwarding.md).
type batchingConnection struct {
	net.Conn
	// isEnabled is set once the connection is known to carry HTTP/2.
	isEnabled atomic.Bool

	mutex sync.Mutex
	// hasSent is broadcast after each write of the socket.
	hasSent sync.Cond
	// unsent is nil unless the goroutine runs.
	unsent *codec.Message
	err    error
}

func newBatchingConnection(connection net.Conn, isEnabled bool) *batchingConnection {
	c := &batchingConnection{Conn: connection}
	c.hasSent.L = &c.mutex
	c.isEnabled.Store(isEnabled)
	return c
}

// Write returns the failure of an earlier write.
func (c *batchingConnection) Write(data []byte) (int, error) {
	if !c.isEnabled.Load() {
		return c.Conn.Write(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.unsent != nil && len(c.unsent.Data) >= maxBatchedBytes {
		c.hasSent.Wait()
	}
	if c.err != nil {
		return 0, c.err
	}
	if c.unsent == nil {
		c.unsent = acquireResponse(nil)
		go c.sendBatches()
	}
	c.unsent.Data = append(c.unsent.Data, data...)
	return len(data), nil
}

func (c *batchingConnection) sendBatches() {
	runtime.Gosched()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.unsent.Data) > 0 && c.err == nil {
		batch := c.unsent
		c.unsent = acquireResponse(nil)
		c.mutex.Unlock()
		_, err := c.Conn.Write(batch.Data)
		if releaseResponse(batch); err != nil {
			_ = c.Conn.Close() // The reader reports the failure if nothing more is written.
		}
		c.mutex.Lock()
		c.err = cmp.Or(c.err, err)
		c.hasSent.Broadcast()
	}
	releaseResponse(c.unsent)
	c.unsent = nil
	c.hasSent.Broadcast()
}

// Close gives the unsent data lingerDuration to leave.
func (c *batchingConnection) Close() error {
	defer time.AfterFunc(lingerDuration, func() { _ = c.Conn.Close() }).Stop()
	c.mutex.Lock()
	for c.unsent != nil {
		c.hasSent.Wait()
	}
	c.err = net.ErrClosed
	c.mutex.Unlock()
	return c.Conn.Close()
}
