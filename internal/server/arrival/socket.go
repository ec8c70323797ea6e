package arrival

// The kernel reports only the age of a socket's newest byte. A byte has, however, arrived after each moment at which the socket had
// not received it. Every read that empties the socket yields such a moment, and so does SampleSockets.

import (
	"io"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/server/socket"
)

// Source is a connection that reports its reads to a Socket.
type Source interface{ GetArrivals() *Socket }

// Socket dates the bytes of an accepted TCP connection, which one goroutine at a time reads.
type Socket struct {
	descriptor int32
	// log's mutex also covers each system call that reads or counts bytes, so that its readOffset is the socket's.
	log         Log
	arrivalTime time.Time
}

// NewSocket takes a connection on which nothing has been read or written, and the result of its SyscallConn.
func NewSocket(accepted io.Closer, raw syscall.RawConn) *Socket {
	s := &Socket{descriptor: -1}
	_ = raw.Control(func(descriptor uintptr) { s.descriptor = int32(descriptor) }) // It fails only for a closed socket.
	// Linux starts the time since the last send at the end of the handshake, so it includes the wait in the listener's queue.
	s.log.addMark(0, time.Now().Add(-time.Duration(socket.GetTCPInfo(accepted).Last_data_sent)*time.Millisecond))
	return s
}

// GetArrivalTime returns the earliest time at which a byte of the last read may have arrived. For a nil Socket that is the present.
func (s *Socket) GetArrivalTime() time.Time {
	if s == nil {
		return time.Now()
	}
	return s.arrivalTime
}

// RunRead calls read, which makes one non-blocking system call for up to maxBytes, and returns the number of bytes or a negative number.
func (s *Socket) RunRead(maxBytes int, read func() int) {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	startTime := time.Now()
	size := read()
	if size > 0 {
		s.arrivalTime = s.log.consume(size)
	}
	if size < maxBytes {
		s.log.addMark(s.log.readOffset, startTime)
	}
}

// SampleSockets notes how many bytes each of sockets has received by now. The idle ones share one system call.
func SampleSockets(sockets []*Socket) {
	polled := make([]unix.PollFd, len(sockets))
	for index, s := range sockets {
		// The descriptor of a closed socket may have been reused, but that socket is no longer read.
		polled[index] = unix.PollFd{Fd: s.descriptor, Events: unix.POLLIN}
	}
	startTime := time.Now()
	if _, err := unix.Poll(polled, 0); err != nil {
		return // The earlier marks remain valid.
	}
	for index, s := range sockets {
		s.addSample(startTime, polled[index].Revents != 0)
	}
}

// addSample takes the result of a poll that began at pollTime.
func (s *Socket) addSample(pollTime time.Time, hasInput bool) {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	if !hasInput {
		s.log.addMark(s.log.readOffset, pollTime)
	} else if unreadBytes, err := unix.IoctlGetUint32(int(s.descriptor), unix.SIOCINQ); err == nil {
		s.log.addMark(s.log.readOffset+int64(unreadBytes), pollTime)
	}
}
