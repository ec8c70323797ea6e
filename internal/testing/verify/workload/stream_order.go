package workload

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// An arrival time says little about when a response was sent: the network or this process may have held it.
// The order of frames on one HTTP/2 connection says more. Suppose that a call sent at time t was answered, and
// that a later read emptied a stream's buffer. Whatever that stream yields next followed the call's answer on
// the connection, so the node wrote it after t. No delay on either side can make that false.

// streamBufferSize is large enough that most reads are short, which is how an empty buffer is recognised.
const streamBufferSize = 64 << 10

// answeredCall is a call whose response headers have arrived.
type answeredCall struct {
	connection net.Conn
	sentAt     time.Duration
}

// orderingTransport proves, for a request whose context is from trackStreamOrder, when its response was written.
type orderingTransport struct {
	next       http.RoundTripper
	now        func() time.Duration
	lastAnswer atomic.Pointer[answeredCall]
}

type orderedBodyKey struct{}

// trackStreamOrder returns the context for one streaming call, and the body that will read its response.
func trackStreamOrder(ctx context.Context) (context.Context, *orderedBody) {
	body := &orderedBody{}
	return context.WithValue(ctx, orderedBodyKey{}, body), body
}

func (t *orderingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	call := &answeredCall{sentAt: t.now()}
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { call.connection = info.Conn }}
	response, err := t.next.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if err != nil {
		return nil, err
	}
	t.lastAnswer.Store(call)
	if body, tracked := request.Context().Value(orderedBodyKey{}).(*orderedBody); tracked {
		body.ReadCloser, body.transport, body.connection = response.Body, t, call.connection
		body.buffer = make([]byte, streamBufferSize)
		response.Body = body
	}
	return response, nil
}

// orderedBody buffers a response body. Only the goroutine that reads it may use writtenAfter.
type orderedBody struct {
	io.ReadCloser
	transport      *orderingTransport
	connection     net.Conn
	buffer, unread []byte
	err            error
	// writtenAfter is a time after which the node wrote the bytes that Read returned last.
	writtenAfter time.Duration
	// nextWrittenAfter is the same for all that follows unread.
	nextWrittenAfter time.Duration
}

func (b *orderedBody) Read(destination []byte) (int, error) {
	if len(b.unread) == 0 && b.err == nil {
		b.writtenAfter = b.nextWrittenAfter
		answered := b.transport.lastAnswer.Load()
		var size int
		size, b.err = b.ReadCloser.Read(b.buffer)
		b.unread = b.buffer[:size]
		// net/http returns all that it has buffered for the stream, so a short read has emptied that buffer.
		if size < len(b.buffer) && answered.connection != nil && answered.connection == b.connection {
			b.nextWrittenAfter = max(b.nextWrittenAfter, answered.sentAt)
		}
	}
	if len(b.unread) == 0 {
		return 0, b.err
	}
	size := copy(destination, b.unread)
	b.unread = b.unread[size:]
	return size, nil
}
