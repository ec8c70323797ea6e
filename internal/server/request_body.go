package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/platform/envelope"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

// meteredBody is a request body whose messages count against a quota and have a deadline.
type meteredBody struct {
	source io.ReadCloser
	// maxBytes is the size limit of one message.
	maxBytes int
	quota    *quota.Memory
	// account is nil until a message has exceeded minCountedBytes.
	account  *quota.Account
	progress quota.Progress
	// isEvicted is set when the client has stopped sending while quota is used up.
	isEvicted atomic.Bool
	writer    *corkedWriter
	// stream is nil unless the handler reads the body while it arrives. The body ends with the stream's permission.
	stream *openStream
	// readAhead is the unread end of buffer. Only receiveMessage reads ahead.
	buffer, readAhead []byte

	messageBytes, reservedBytes int
	// hasDeadline starts as true, because of http.Server.ReadTimeout. The reader changes it under deadlineMutex.
	hasDeadline   bool
	deadlineMutex sync.Mutex
	// err is the error that ended the body, such as io.EOF.
	err error
}

// readAheadBytes takes several hundred small requests from HTTP/2 at once.
const readAheadBytes = 32 << 10

func (b *meteredBody) Read(destination []byte) (int, error) {
	if len(b.readAhead) == 0 {
		return b.readSource(destination)
	}
	size := copy(destination, b.readAhead)
	b.readAhead = b.readAhead[size:]
	return size, nil
}

// hasMessage reports whether the next message of a stream has been read ahead in full.
func (b *meteredBody) hasMessage() bool {
	if len(b.readAhead) < envelope.PrefixBytes {
		return false
	}
	_, length := envelope.ParsePrefix(b.readAhead)
	return envelope.PrefixBytes+length <= int64(len(b.readAhead))
}

// receiveMessage is Receive for the stream whose body is b. It waits for input first, since Connect would hold one of its
// pooled buffers meanwhile, which may have megabytes.
func (b *meteredBody) receiveMessage(connection connect.StreamingHandlerConn, message any) error {
	if len(b.readAhead) == 0 {
		// Most streams are quiet, so the buffer grows only when a read fills it.
		if len(b.buffer) == cap(b.buffer) && cap(b.buffer) < readAheadBytes {
			b.buffer = make([]byte, max(2*cap(b.buffer), 1<<10))
		}
		size, _ := b.readSource(b.buffer[:cap(b.buffer)]) // The next read returns the same error.
		b.buffer = b.buffer[:size]
		b.readAhead = b.buffer
	}
	if b.err == nil && !b.hasMessage() {
		b.startDeadline()
	}
	err := connection.Receive(message)
	b.endMessage()
	b.stopDeadline()
	return err
}

func (b *meteredBody) readSource(destination []byte) (int, error) {
	// The part of a message beyond maxBytes is discarded, and so needs no reservation.
	if missing := min(b.messageBytes, b.maxBytes) - b.reservedBytes; b.err == nil && b.messageBytes > minCountedBytes {
		b.err = b.reserve(missing)
	}
	if b.err != nil {
		return 0, b.err
	}
	size, err := progressReader{Reader: b.source, progress: &b.progress}.Read(destination)
	if b.err = err; b.stream != nil && b.stream.permission.Err() != nil {
		size, b.err = 0, toConnectError(context.Cause(b.stream.permission))
	} else if errors.Is(err, os.ErrDeadlineExceeded) && b.isEvicted.Load() {
		b.err = b.quota.Overload
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		b.err = connect.NewError(connect.CodeDeadlineExceeded, fmt.Errorf("the request did not arrive within %s", transferTimeout))
	}
	b.messageBytes += size
	return size, b.err
}

// reserve counts size further bytes of the current message.
func (b *meteredBody) reserve(size int) error {
	if b.account == nil {
		b.account = b.quota.NewAccount(b.progress.Load, func() {
			b.isEvicted.Store(true)
			b.writer.setReadDeadline(time.Unix(1, 0))
		})
	}
	err := b.account.Reserve(size)
	if err == nil {
		b.reservedBytes += size
	}
	return err
}

// Close may be called during Read, which it interrupts.
func (b *meteredBody) Close() error { return b.source.Close() }

// endMessage releases what the current message holds.
func (b *meteredBody) endMessage() {
	if b.reservedBytes > 0 {
		b.account.Add(-b.reservedBytes)
	}
	b.messageBytes, b.reservedBytes = 0, 0
}

func (b *meteredBody) startDeadline() {
	if !b.hasDeadline {
		b.setDeadline(time.Now().Add(transferTimeout))
	}
}

func (b *meteredBody) stopDeadline() {
	if b.hasDeadline {
		b.setDeadline(time.Time{})
	}
}

func (b *meteredBody) setDeadline(deadline time.Time) {
	b.deadlineMutex.Lock()
	defer b.deadlineMutex.Unlock()
	b.hasDeadline = !deadline.IsZero()
	b.writer.setReadDeadline(deadline)
}

// extendDeadline is for a message whose rest the node's flow control holds back. Any goroutine may call it.
func (b *meteredBody) extendDeadline() {
	b.deadlineMutex.Lock()
	defer b.deadlineMutex.Unlock()
	if b.hasDeadline && !b.isEvicted.Load() {
		b.writer.setReadDeadline(time.Now().Add(transferTimeout))
	}
}

// readParts reads source to its end, or at least until maxBytes. Unlike io.ReadAll it copies nothing, and its result drops
// what has been read from it. reserve, unless nil, is asked for each part beyond largeMessageBytes.
func readParts(source io.Reader, maxBytes int, reserve func(int) error) (parts net.Buffers, size int, err error) {
	for partBytes := 512; err == nil && size < maxBytes; partBytes = min(2*partBytes, max(size/4, minCountedBytes/2), largeMessageBytes) {
		if reserve != nil && size >= largeMessageBytes {
			if err := reserve(partBytes); err != nil {
				return nil, 0, err
			}
		}
		part := make([]byte, 0, partBytes)
		for count := 0; err == nil && len(part) < partBytes && size < maxBytes; size += count {
			count, err = source.Read(part[len(part):partBytes])
			part = part[:len(part)+count]
		}
		parts = append(parts, part)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return parts, size, err
}
