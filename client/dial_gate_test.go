package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const concurrentRequestCount = 20

// sendConcurrently returns the number of requests that failed.
func sendConcurrently(ctx context.Context, sender *transport, url string) int {
	var group sync.WaitGroup
	var failureCount atomic.Int64
	for range concurrentRequestCount {
		group.Go(func() {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
			response, err := sender.roundTrip(request)
			if err != nil {
				failureCount.Add(1)
				return
			}
			_ = response.Body.Close()
		})
	}
	group.Wait()
	return int(failureCount.Load())
}

func newTLSTransport(dial dialFunction) *transport {
	return &transport{scheme: "https", pool: &http.Transport{DialTLSContext: dial, ForceAttemptHTTP2: true}}
}

func TestConcurrentRequestsShareOneHandshake(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	var dialCount atomic.Int64
	sender := newTLSTransport(func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		time.Sleep(50 * time.Millisecond) // The other requests begin meanwhile.
		config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
		config.NextProtos = []string{"h2"}
		return (&tls.Dialer{Config: config}).DialContext(ctx, network, address)
	})
	defer sender.pool.CloseIdleConnections()
	if failureCount := sendConcurrently(t.Context(), sender, server.URL); failureCount != 0 || dialCount.Load() != 1 {
		t.Errorf("%d requests failed after %d dials, expected none after 1", failureCount, dialCount.Load())
	}
}

func TestConcurrentRequestsShareOneFailedDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dialTimeout = 3 * time.Second
		var dialCount atomic.Int64
		sender := newTLSTransport(func(context.Context, string, string) (net.Conn, error) {
			dialCount.Add(1)
			time.Sleep(dialTimeout)
			return nil, errors.New("the dial timed out")
		})
		for round := range int64(2) {
			start := time.Now()
			failureCount := sendConcurrently(t.Context(), sender, "https://node.invalid")
			if elapsed := time.Since(start); failureCount != concurrentRequestCount || dialCount.Load() != round+1 || elapsed != dialTimeout {
				t.Errorf("%d requests failed after %d dials and %v, expected all after %d and %v",
					failureCount, dialCount.Load(), elapsed, round+1, dialTimeout)
			}
		}
	})
}
