package client

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Linux acknowledges every second small segment even in "ping-pong" mode, if a read empties the socket. A peekingReader therefore
// leaves what it reads in the socket, and discards it a few segments later. Until then the acknowledgement waits for the next
// request, for a full segment's bytes, or for its timer (journal/decisions/delayed-acknowledgements.md).

const (
	// maxUnacknowledgedCount is the least congestion window of a node that has lost no segment: that of BBR's PROBE_RTT. A node with a
	// full window would wait 40 ms for the timer, so the peeking ends at the first segment that arrives out of order.
	maxUnacknowledgedCount = 4
	// maxPeekedBytes and maxPeekCount keep the receive buffer nearly empty.
	maxPeekedBytes, maxPeekCount = 4 << 10, 8
)

// peekingReader reads a TCP socket, for one goroutine at a time.
type peekingReader struct {
	socket syscall.RawConn
	// peekedBytes have been returned by peekCount reads, and are still in the socket.
	peekedBytes, peekCount int
	// receivedCount and sentCount are the socket's data segments and sent segments as of the last read. The first acknowledgedCount
	// of the former have been acknowledged.
	receivedCount, sentCount, acknowledgedCount uint32
	// hasEnded reports that the socket holds nothing that was returned, and must now be read in the ordinary way.
	hasEnded bool

	// The rest are the argument and the results of attempt, which a closure would allocate for each read.
	attemptFunc func(descriptor uintptr) (isDone bool)
	buffer      []byte
	size        int
	err         error
}

// newPeekingReader returns nil unless the kernel has SO_PEEK_OFF for the socket, as Linux has since 6.9, and since 6.12 for IPv6.
func newPeekingReader(socket syscall.RawConn) *peekingReader {
	hasPeekOffset := false
	_ = socket.Control(func(descriptor uintptr) { // It fails only for a closed connection.
		// A sandbox may accept an option that it does not implement.
		before, _ := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PEEK_OFF)
		hasPeekOffset = before == -1 && unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PEEK_OFF, 0) == nil
	})
	if !hasPeekOffset {
		return nil
	}
	r := &peekingReader{socket: socket}
	r.attemptFunc = r.attempt
	return r
}

// Read takes a buffer that is not empty.
func (r *peekingReader) Read(buffer []byte) (int, error) {
	r.buffer = buffer
	err := r.socket.Read(r.attemptFunc)
	r.buffer = nil
	if err != nil {
		return 0, err
	}
	return r.size, r.err
}

func (r *peekingReader) attempt(descriptor uintptr) (isDone bool) {
	size, err := receiveBytes(descriptor, r.buffer, len(r.buffer), unix.MSG_PEEK)
	switch {
	case errors.Is(err, unix.EAGAIN):
		return false
	case err != nil:
		r.size, r.err = 0, os.NewSyscallError("recvfrom", err)
	case size == 0:
		r.size, r.err = 0, io.EOF
	default:
		r.peekedBytes, r.peekCount = r.peekedBytes+size, r.peekCount+1
		r.size, r.err = size, r.discardIfDue(descriptor)
		disableQuickAcknowledgements(descriptor)
	}
	return true
}

func (r *peekingReader) discardIfDue(descriptor uintptr) error {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	r.hasEnded = err != nil || info.Rcv_ooopack > 0
	if !r.hasEnded {
		if info.Segs_out != r.sentCount {
			r.acknowledgedCount = r.receivedCount
		}
		r.receivedCount, r.sentCount = info.Data_segs_in, info.Segs_out
		if r.receivedCount-r.acknowledgedCount < maxUnacknowledgedCount && r.peekedBytes < maxPeekedBytes && r.peekCount < maxPeekCount {
			return nil
		}
	}
	// With MSG_TRUNC, TCP copies nothing.
	size, err := receiveBytes(descriptor, nil, r.peekedBytes, unix.MSG_TRUNC)
	if size != r.peekedBytes {
		return errors.Join(fmt.Errorf("discarded %d bytes of a socket, expected %d", size, r.peekedBytes), err)
	}
	r.peekedBytes, r.peekCount = 0, 0
	return nil
}

// receiveBytes is recv, which a signal cannot interrupt on a non-blocking socket. unix.Recvfrom would allocate an address.
func receiveBytes(descriptor uintptr, buffer []byte, maxBytes, flags int) (int, error) {
	size, _, errno := unix.Syscall6(unix.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(maxBytes), uintptr(flags), 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}
