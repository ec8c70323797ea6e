package client

import (
	"net/http"
	"net/http/httptrace"
	"sync"
)

// dialGates lets concurrent requests to one address share the dial of an HTTP/2 connection. net/http cannot know the protocol
// before a handshake ends, so it dials once for each request that finds no connection, and then closes all but one. When a site
// fails, each tile of each client probes the same few nodes, and those handshakes would compete with the failover
// (journal/decisions/national-run.md).
//
// The first request to an address leads until it has a connection or has failed. The requests that arrive meanwhile wait for
// that, and then proceed together, so none waits for more than one leader.
type dialGates struct {
	gates sync.Map // address to *dialGate
}

type dialGate struct {
	opened chan struct{}
	// err is the failure of the leader's connection. It is nil if the leader was merely cancelled.
	err error
}

func (g *dialGates) roundTrip(pool http.RoundTripper, request *http.Request) (*http.Response, error) {
	ctx, address, gate := request.Context(), request.URL.Host, &dialGate{opened: make(chan struct{})}
	if existing, hasLeader := g.gates.LoadOrStore(address, gate); hasLeader {
		return existing.(*dialGate).follow(pool, request)
	}
	var once sync.Once
	open := func(err error) {
		once.Do(func() {
			gate.err = err
			g.gates.Delete(address)
			close(gate.opened)
		})
	}
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { open(nil) }}
	response, err := pool.RoundTrip(request.WithContext(httptrace.WithClientTrace(ctx, trace)))
	if ctx.Err() == nil {
		open(err)
	} else {
		open(nil)
	}
	return response, err
}

func (g *dialGate) follow(pool http.RoundTripper, request *http.Request) (*http.Response, error) {
	select {
	case <-g.opened:
		if g.err != nil {
			if request.Body != nil {
				_ = request.Body.Close() // A RoundTripper must, and nothing has been sent.
			}
			return nil, g.err
		}
	case <-request.Context().Done():
	}
	return pool.RoundTrip(request)
}
