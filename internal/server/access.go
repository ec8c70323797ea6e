package server

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// permission is what a path requires of the caller's token.
type permission uint8

const (
	permissionRead permission = iota
	permissionWrite
)

// requirePermission refuses a caller whose bearer token lacks the permission, before reading its body.
func (s *Server) requirePermission(required permission, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		err := s.checkPermission(required, request)
		if err == nil {
			next.ServeHTTP(writer, request)
			return
		}
		if errors.Is(err, errUnauthenticated) {
			writer.Header().Set("WWW-Authenticate", "Bearer")
		}
		s.refuseRequest(writer, request, err)
	})
}

var (
	errUnauthenticated = &node.Error{Code: node.Code(connect.CodeUnauthenticated), IsRefused: true,
		Message: `expected the header "Authorization: Bearer TOKEN" with this cluster's read or write token`}
	errReadToken = &node.Error{Code: node.Code(connect.CodePermissionDenied), IsRefused: true,
		Message: "the read token does not permit writes; use the write token"}
)

func (s *Server) checkPermission(required permission, request *http.Request) error {
	if s.security == nil {
		return nil
	}
	var canRead, canWrite bool
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		canRead, canWrite = s.security.Authorize(strings.TrimSpace(token))
	}
	switch {
	case !canRead && !canWrite:
		return errUnauthenticated
	case required == permissionWrite && !canWrite:
		return errReadToken
	default:
		return nil
	}
}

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
