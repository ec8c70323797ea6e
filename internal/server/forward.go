package server

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

const (
	// forwardPattern lets the dashboard, which may call only its own origin, read both sides of an
	// overlap. The caller chooses a node of the topology by name; the address and the method are fixed.
	forwardPattern = "POST /forward/{node}" + sheafv1connect.SheafServiceReadOverlapProcedure
	// maxForwardedCallCount bounds the outgoing connections. An open dashboard has one call in flight.
	maxForwardedCallCount = 64
	// forwardTimeout ends a call to a silent node, or for a caller that stops reading.
	forwardTimeout = 5 * time.Second
)

// forwardedHeaders lists the only request headers that reach the other node. It checks the caller's
// token itself, so forwarding grants nothing that the caller lacks.
var forwardedHeaders = []string{"Authorization", "Content-Type", "Connect-Protocol-Version", "Connect-Timeout-Ms"}

// newForwardHandler returns the handler of forwardPattern. It streams the response and follows no redirect.
func (s *Server) newForwardHandler() http.Handler {
	// Calls are rare and go to any of up to 2,000 nodes, so no connection is kept.
	scheme, transport := "http", &http.Transport{DialContext: s.dialNode, DisableKeepAlives: true, DisableCompression: true}
	if s.security != nil {
		scheme, transport.TLSClientConfig = "https", s.security.ClientTLS.Clone()
	}
	calls := newQuota("forwarded_calls", maxForwardedCallCount)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		target := s.topology.NodesByName[request.PathValue("node")]
		if target == nil {
			s.refuseRequest(writer, request, connect.NewError(connect.CodeNotFound, fmt.Errorf("unknown node %.80q", request.PathValue("node"))))
			return
		}
		if err := calls.reserve(1); err != nil {
			s.refuseRequest(writer, request, err)
			return
		}
		defer calls.release(1)
		ctx, cancel := context.WithTimeout(request.Context(), forwardTimeout)
		defer cancel()
		getCall(ctx).writer.setWriteDeadline(time.Now().Add(2 * forwardTimeout)) // Leaves time to report the timeout.
		proxy := &httputil.ReverseProxy{
			Transport: transport,
			Rewrite: func(proxied *httputil.ProxyRequest) {
				proxied.Out.URL = &url.URL{Scheme: scheme, Host: target.ClientAddress, Path: sheafv1connect.SheafServiceReadOverlapProcedure}
				proxied.Out.Host, proxied.Out.Header = "", http.Header{}
				for _, name := range forwardedHeaders {
					proxied.Out.Header[name] = proxied.In.Header.Values(name)
				}
			},
			ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
				s.refuseRequest(writer, request, connect.NewError(connect.CodeUnavailable, fmt.Errorf("node %s did not answer: %w", target.Name, err)))
			},
		}
		proxy.ServeHTTP(writer, request.WithContext(ctx))
	})
}
