package server

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"net/http"

	"connectrpc.com/connect"
)

const (
	// maxHealthRequestBytes limits the only body that is read for a caller without a token. It holds the name of a service.
	maxHealthRequestBytes = 4 << 10
	// maxSharedAnonymousCount is the number of unadmitted calls from which an authenticated connection, such as that of
	// a proxy, resets further calls without a token. They could otherwise make the node close it.
	maxSharedAnonymousCount = 64
)

// countUnadmittedCalls counts each HTTP/2 call, except while admitCall does, until its stream closes: net/http keeps a
// goroutine for a response that the client does not take, even after the handler has returned. An HTTP/1 connection has one call at a time.
func (s *Server) countUnadmittedCalls(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		hasToken := s.hasValidToken(request)
		if hasToken && s.security != nil {
			getConnection(request.Context()).quota.MarkAuthenticated()
		}
		if request.ProtoMajor > 1 {
			connection, maxCount := getConnection(request.Context()).quota, math.MaxInt
			if !hasToken && connection.IsAuthenticated() {
				maxCount = maxSharedAnonymousCount
			}
			if !connection.BeginUnadmittedCall(maxCount) {
				panic(http.ErrAbortHandler)
			}
			isClosed := writer.(http.CloseNotifier).CloseNotify() //nolint:staticcheck // The request's context ends before the response is sent.
			go func() {
				<-isClosed
				connection.AddUnadmittedCalls(-1)
			}()
			if request.Method != http.MethodPost {
				discardBody(request)
			}
			defer discardBody(request)
			s.yield() // One read of the connection may start many calls.
		}
		next.ServeHTTP(writer, request)
	})
}

// discardBody frees what HTTP/2 has buffered of the request, up to streamWindowBytes, and drops what arrives later.
func discardBody(request *http.Request) {
	if request.ProtoMajor > 1 {
		_ = request.Body.Close() // It cannot fail.
	}
}

// bufferHealthRequest reads the whole request of a health check, so that none of it is held while the response waits.
func (s *Server) bufferHealthRequest(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxHealthRequestBytes))
		if err != nil {
			s.refuseRequest(writer, request, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("read a health check of at most %d bytes: %w", maxHealthRequestBytes, err)))
			return
		}
		buffered := *request
		buffered.Body = io.NopCloser(bytes.NewReader(body))
		next.ServeHTTP(writer, &buffered)
	})
}
