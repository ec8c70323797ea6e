package daemon

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/server/arrival"
)

// maxRawTransferBytes is the size above which a transfer is followed by an ordinary system call. Large
// messages take long to decode or encode, so the monitor thread is then needed for preemption.
const maxRawTransferBytes = 8 << 10

// rawListener accepts rawConnections.
type rawListener struct {
	*net.TCPListener
	gate *clientGate
	// connections has each open *rawConnection as a key.
	connections sync.Map
}

func (l *rawListener) Accept() (net.Conn, error) {
	connection, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	l.gate.pass()
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	accepted := &rawConnection{Conn: connection, raw: raw, listener: l, arrivals: arrival.NewSocket(connection, raw)}
	l.connections.Store(accepted, nil)
	return accepted, nil
}

func (l *rawListener) closeConnections() {
	for connection := range l.connections.Range {
		_ = connection.(*rawConnection).Close() // It may be closed already.
	}
}

// rawConnection reads and writes with raw system calls, which is safe because the socket never blocks.
// An ordinary call wakes the runtime's monitor thread, which then polls every 20 µs until the process
// is idle again. On a lightly loaded node that costs more than the request (journal/decisions/wake-ups.md).
type rawConnection struct {
	net.Conn
	raw      syscall.RawConn
	listener *rawListener
	arrivals *arrival.Socket
	hasInput atomic.Bool
}

// SyscallConn implements syscall.Conn, through which the server sets socket options.
func (c *rawConnection) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

// GetArrivals implements arrival.Source.
func (c *rawConnection) GetArrivals() *arrival.Socket { return c.arrivals }

func (c *rawConnection) Close() error {
	c.listener.connections.Delete(c)
	return c.Conn.Close()
}

func (c *rawConnection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	count, err := transferBytes(c.raw.Read, "read", syscall.SYS_READ, buffer, c.arrivals)
	if err == nil && count == 0 {
		return 0, io.EOF
	}
	if c.hasInput.Swap(true) {
		c.listener.gate.pass()
	} else if err == nil && !c.listener.gate.passNewConnection(c.isClosedByPeer) {
		return 0, io.EOF
	}
	return count, err
}

func (c *rawConnection) isClosedByPeer() (isClosed bool) {
	err := c.raw.Control(func(descriptor uintptr) {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0) // After a failure it counts as open.
		isClosed = readyCount > 0
	})
	return isClosed || err != nil
}

func (c *rawConnection) Write(buffer []byte) (writtenCount int, err error) {
	for writtenCount < len(buffer) && err == nil {
		var count int
		count, err = transferBytes(c.raw.Write, "write", syscall.SYS_WRITE, buffer[writtenCount:], nil)
		writtenCount += count
	}
	return writtenCount, err
}

// transfer holds the arguments and results of one system call, which a closure would allocate each time.
type transfer struct {
	call, count uintptr
	buffer      []byte
	errno       syscall.Errno
	// arrivals is nil for a write.
	arrivals *arrival.Socket
	// attemptFunc is the method value of attempt.
	attemptFunc func(descriptor uintptr) (isDone bool)
}

var transferPool = sync.Pool{New: func() any {
	t := new(transfer)
	t.attemptFunc = t.attempt
	return t
}}

func (t *transfer) attempt(descriptor uintptr) (isDone bool) {
	runCall := func() int {
		t.count, _, t.errno = syscall.RawSyscall(t.call, descriptor, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(len(t.buffer)))
		return int(t.count)
	}
	if t.arrivals == nil {
		runCall()
	} else {
		t.arrivals.RunRead(len(t.buffer), runCall)
	}
	return t.errno != syscall.EAGAIN
}

// transferBytes makes one successful read or write call. poll repeats it whenever the socket is ready.
func transferBytes(poll func(func(uintptr) bool) error, operation string, call uintptr, buffer []byte, arrivals *arrival.Socket) (int, error) {
	result := transferPool.Get().(*transfer)
	defer transferPool.Put(result)
	result.call, result.buffer, result.arrivals = call, buffer, arrivals
	err := poll(result.attemptFunc)
	result.buffer, result.arrivals = nil, nil
	if err != nil {
		return 0, err
	}
	if result.errno != 0 {
		return 0, &net.OpError{Op: operation, Net: "tcp", Err: os.NewSyscallError(operation, result.errno)}
	}
	if result.count > maxRawTransferBytes {
		wakeRuntimeMonitor()
	}
	return int(result.count), nil
}

// wakeRuntimeMonitor makes an ordinary system call. The monitor thread preempts goroutines and polls
// the network for a busy process, but after an idle moment it sleeps until such a call or a collection.
func wakeRuntimeMonitor() {
	_, _, _ = syscall.Syscall(syscall.SYS_GETPID, 0, 0, 0)
}
