package peer

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// K226
func TestHandshakesWithALateNodeAreSpaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 20 * time.Second
		var dialCount atomic.Int64
		dial := DialFunction(func(context.Context, string, string) (net.Conn, error) {
			dialCount.Add(1)
			clientEnd, _ := net.Pipe()
			return clientEnd, nil
		}).withTLS(&tls.Config{MinVersion: tls.VersionTLS13}, "n0", NewClient(nil, nil, nil).handshakes)
		ctx, cancel := context.WithTimeout(t.Context(), duration-time.Millisecond)
		defer cancel()
		var dials sync.WaitGroup
		for range maxConnectionCount {
			dials.Go(func() {
				for ctx.Err() == nil {
					_, _ = dial(ctx, "tcp", "node:1")
				}
			})
		}
		dials.Wait()
		if actual, expected := dialCount.Load(), int64(duration/handshakeTimeout)+1; actual != expected {
			t.Errorf("%d handshakes began in %v, expected %d", actual, duration, expected)
		}
	})
}
