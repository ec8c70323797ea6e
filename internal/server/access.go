package server

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// rejectForeignRequests protects a cluster without credentials from web pages: the Origin check
// stops cross-site requests, and the Host check stops DNS rebinding.
func (s *Server) rejectForeignRequests(next http.Handler) http.Handler {
	if s.security != nil {
		return next
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := s.checkLoopbackHeaders(request); err != nil {
			s.refuseRequest(writer, request, connect.NewError(connect.CodePermissionDenied, err))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func (s *Server) checkLoopbackHeaders(request *http.Request) error {
	const format = "header %s is %.80q; a node without credentials accepts only localhost and loopback addresses"
	if !isLoopback(&url.URL{Host: request.Host}) {
		return fmt.Errorf(format, "Host", request.Host)
	}
	for _, origin := range request.Header.Values("Origin") {
		if parsed, err := url.Parse(origin); (err != nil || !isLoopback(parsed)) && !slices.Contains(s.allowedOrigins, origin) {
			return fmt.Errorf(format+", and the origins in --allow-origin", "Origin", origin)
		}
	}
	return nil
}

// isLoopback ignores the port, which location need not have.
func isLoopback(location *url.URL) bool {
	return topology.IsLoopbackAddress(net.JoinHostPort(location.Hostname(), "80"))
}
