package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// bufferBytes is what one direction holds: about a receive window and the server's limit on unsent bytes.
const bufferBytes = 256 << 10

// pipe is one direction of a connection.
type pipe struct {
	mutex sync.Mutex
	// hasChanged is broadcast after each change of a field below, and when a deadline passes.
	hasChanged                     sync.Cond
	buffer                         bytes.Buffer
	isReaderClosed, isWriterClosed bool
	// isWriting keeps concurrent writes from interleaving.
	isWriting                   bool
	readDeadline, writeDeadline deadline
}

type deadline struct {
	time  time.Time
	timer *time.Timer
}

func (d deadline) hasPassed() bool { return !d.time.IsZero() && !time.Now().Before(d.time) }

func newPipe() *pipe {
	p := new(pipe)
	p.hasChanged.L = &p.mutex
	return p
}

func (p *pipe) update(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	p.hasChanged.Broadcast()
}

func (p *pipe) setDeadline(d *deadline, deadlineTime time.Time) {
	p.update(func() {
		if d.timer != nil {
			d.timer.Stop()
		}
		*d = deadline{time: deadlineTime}
		if !deadlineTime.IsZero() {
			d.timer = time.AfterFunc(time.Until(deadlineTime), func() { p.update(func() {}) })
		}
	})
}

func (p *pipe) read(buffer []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; ; p.hasChanged.Wait() {
		switch {
		case p.isReaderClosed:
			return 0, net.ErrClosed
		case p.readDeadline.hasPassed():
			return 0, os.ErrDeadlineExceeded
		case p.buffer.Len() > 0 || len(buffer) == 0:
			p.hasChanged.Broadcast()
			return p.buffer.Read(buffer)
		case p.isWriterClosed:
			return 0, io.EOF
		}
	}
}

func (p *pipe) write(data []byte) (writtenCount int, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.isWriting {
		p.hasChanged.Wait()
	}
	p.isWriting = true
	defer func() { p.isWriting = false }()
	defer p.hasChanged.Broadcast()
	for ; ; p.hasChanged.Wait() {
		switch {
		case p.isWriterClosed:
			return writtenCount, net.ErrClosed
		case p.writeDeadline.hasPassed():
			return writtenCount, os.ErrDeadlineExceeded
		case p.isReaderClosed:
			return writtenCount, os.NewSyscallError("write", syscall.EPIPE)
		}
		if count := min(len(data)-writtenCount, bufferBytes-p.buffer.Len()); count > 0 {
			p.buffer.Write(data[writtenCount:][:count])
			writtenCount += count
			p.hasChanged.Broadcast()
		}
		if writtenCount == len(data) {
			return writtenCount, nil
		}
	}
}

// connection is one end of a pair of pipes.
type connection struct {
	input, output               *pipe
	localAddress, remoteAddress net.Addr
}

func newConnectionPair(firstAddress, secondAddress net.Addr) (first, second *connection) {
	forward, backward := newPipe(), newPipe()
	return &connection{backward, forward, firstAddress, secondAddress}, &connection{forward, backward, secondAddress, firstAddress}
}

func (c *connection) wrapError(operation string, err error) error {
	if err == nil || err == io.EOF { //nolint:errorlint // read returns io.EOF itself, as callers require.
		return err
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.localAddress, Addr: c.remoteAddress, Err: err}
}

func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.input.read(buffer)
	return count, c.wrapError("read", err)
}

func (c *connection) Write(data []byte) (int, error) {
	count, err := c.output.write(data)
	return count, c.wrapError("write", err)
}

func (c *connection) Close() error {
	c.input.update(func() { c.input.isReaderClosed = true })
	c.output.update(func() { c.output.isWriterClosed = true })
	return c.SetDeadline(time.Time{})
}

func (c *connection) LocalAddr() net.Addr  { return c.localAddress }
func (c *connection) RemoteAddr() net.Addr { return c.remoteAddress }

func (c *connection) SetDeadline(deadlineTime time.Time) error {
	c.input.setDeadline(&c.input.readDeadline, deadlineTime)
	return c.SetWriteDeadline(deadlineTime)
}

func (c *connection) SetReadDeadline(deadlineTime time.Time) error {
	c.input.setDeadline(&c.input.readDeadline, deadlineTime)
	return nil
}

func (c *connection) SetWriteDeadline(deadlineTime time.Time) error {
	c.output.setDeadline(&c.output.writeDeadline, deadlineTime)
	return nil
}
