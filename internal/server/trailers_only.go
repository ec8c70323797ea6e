package server

import (
	"net/http"
	"strings"
)

const grpcStatusHeader = "Grpc-Status"

// mayOmitHeaders reports whether the request is one of gRPC, whose errors may be Trailers-Only responses. A gRPC client
// applies its retry policy only to those, and Connect never sends them.
func mayOmitHeaders(request *http.Request) bool {
	return request.ProtoMajor > 1 && isGRPC(request) && !strings.HasPrefix(request.Header.Get("Content-Type"), "application/grpc-web")
}

// moveTrailersToHeaders makes net/http send one HEADERS frame that ends the stream, provided that nothing is written or flushed.
func moveTrailersToHeaders(header http.Header) {
	for key, values := range header {
		if name, isTrailer := strings.CutPrefix(key, http.TrailerPrefix); isTrailer {
			delete(header, key)
			header[http.CanonicalHeaderKey(name)] = values
		}
	}
	header.Del("Trailer")
	header["Content-Length"] = nil
}

// headerRecorder lets an error's status be set after WriteHeader.
type headerRecorder struct{ http.ResponseWriter }

func (headerRecorder) WriteHeader(int) {}
