package server

import (
	"net/http"
	"strconv"
)

// addContentLength gives the response of a unary Connect call its length. That response has no end marker, so over
// HTTP/1.0 nothing else tells a proxy that a crash has cut it.
func addContentLength(kind callKind, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if kind == unaryCall && !isEnveloped(request) {
			writer = singleMessageWriter{writer}
		}
		next.ServeHTTP(writer, request)
	})
}

// singleMessageWriter takes the whole body in one Write, as Connect provides it.
type singleMessageWriter struct{ http.ResponseWriter }

func (w singleMessageWriter) Write(data []byte) (int, error) {
	w.Header().Set("Content-Length", strconv.Itoa(len(data)))
	return w.ResponseWriter.Write(data)
}
