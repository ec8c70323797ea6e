package server

// A gRPC retry policy repeats a call whose connection broke before the response headers, although its write may have committed.

import (
	"errors"
	"net/http"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// isGRPCRetry reports that a retry or hedging policy has sent earlier attempts of request.
func isGRPCRetry(request *http.Request) bool {
	attemptCount := request.Header.Get("Grpc-Previous-Rpc-Attempts")
	return attemptCount != "" && attemptCount != "0"
}

// checkRepeatable returns an error of unknown outcome unless the encoded sheaf.v1.WriteRequest in data is safe to apply in a retry.
func checkRepeatable(data []byte) error {
	if codec.HasWriteSequence(data) {
		return nil
	}
	return connect.NewError(connect.CodeUnknown, errors.New("a gRPC retry policy has repeated a write without producerId and sequence; this attempt was not applied, but an earlier one may have been"))
}

// forbidGRPCRetry keeps a retry policy from replacing a refusal with the error of checkRepeatable.
func forbidGRPCRetry(writer http.ResponseWriter) {
	writer.Header().Set(http.TrailerPrefix+"Grpc-Retry-Pushback-Ms", "-1")
}

// retriedWriteError is the failure of a write that an earlier attempt may have committed, so it is no refusal.
type retriedWriteError struct{ cause error }

func (e retriedWriteError) Error() string { return e.cause.Error() }

// Unwrap lists the classification first, so that it overrides that of the cause.
func (e retriedWriteError) Unwrap() []error {
	code, _ := codec.ClassifyError(e.cause)
	return []error{&node.Error{Code: node.Code(code)}, e.cause}
}
