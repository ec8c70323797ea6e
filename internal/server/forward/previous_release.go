package forward

// An owner of cluster version 5 ignores the start deadline. Until the upgrade is finalized, this node therefore makes its own kernel
// discard an unanswered batch at the deadline of its writes (journal/bugs/retries/k254-old-owner-starts-failed-write.md).

import (
	"context"
	"crypto/tls"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// Resettable is a connection whose unacknowledged data can be discarded.
type Resettable interface {
	// DiscardAtClose makes every later close of the connection discard that data.
	DiscardAtClose()
	// CloseIfUnacknowledged closes the connection if it has such data, or with onlyIfLost if it is retransmitting that.
	CloseIfUnacknowledged(onlyIfLost bool)
}

// batchConnection is the connection that has carried a batch.
type batchConnection struct{ connection atomic.Pointer[Resettable] }

// attach returns the context for the batch's call.
func (b *batchConnection) attach(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if secured, isSecured := info.Conn.(*tls.Conn); isSecured {
			info.Conn = secured.NetConn()
		}
		if connection, isResettable := info.Conn.(Resettable); isResettable {
			connection.DiscardAtClose()
			b.connection.Store(&connection)
		}
	}})
}

// discardAfter follows a batch without an answer, whose writes reach their deadline after remaining.
func (b *batchConnection) discardAfter(remaining time.Duration) {
	switch connection := b.connection.Load(); {
	case connection == nil:
	case remaining <= 0:
		(*connection).CloseIfUnacknowledged(false)
	default:
		// The call was canceled, which says nothing against the connection and its other calls.
		time.AfterFunc(remaining, func() { (*connection).CloseIfUnacknowledged(true) })
	}
}
