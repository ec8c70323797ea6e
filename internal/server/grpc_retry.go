package server

// A gRPC retry policy repeats a call whose connection broke before the response headers, although its write may have committed.

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/producer"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// isGRPCRetry reports that a retry or hedging policy has sent earlier attempts of request.
func isGRPCRetry(request *http.Request) bool {
	attemptCount := request.Header.Get("Grpc-Previous-Rpc-Attempts")
	return attemptCount != "" && attemptCount != "0"
}

// checkRepeatable returns an error of unknown outcome unless the encoded sheaf.v1.WriteRequest in data is safe to apply in a retry.
func checkRepeatable(request *http.Request, data []byte) error {
	switch {
	case isRepeatable(request, data):
		return nil
	case codec.HasWriteSequence(data):
		return connect.NewError(connect.CodeUnknown, errors.New("a gRPC retry or hedging policy has repeated a write with a precondition; "+
			"this attempt was not applied, but an earlier one may have been; send it again in a new call, with the same sequence"))
	}
	return connect.NewError(connect.CodeUnknown, errors.New("a gRPC retry policy has repeated a write without producerId and sequence; this attempt was not applied, but an earlier one may have been"))
}

// isRepeatable reports that a later attempt of the write in data may be applied. A hedged one could otherwise meet a precondition
// whose failure the first attempt has already reported.
func isRepeatable(request *http.Request, data []byte) bool {
	return codec.HasWriteSequence(data) && (!mayBeHedged(request) || !codec.HasWritePrecondition(data))
}

// forbidGRPCRetry keeps a retry policy from replacing a refusal with the error of checkRepeatable.
func forbidGRPCRetry(writer http.ResponseWriter) {
	writer.Header().Set(http.TrailerPrefix+"Grpc-Retry-Pushback-Ms", "-1")
}

// retriedWriteError is the failure of a write that another attempt may commit or have committed, so it is no refusal.
type retriedWriteError struct{ cause error }

func (e retriedWriteError) Error() string { return e.cause.Error() }

// Unwrap lists the classification first, so that it overrides that of the cause.
func (e retriedWriteError) Unwrap() []error {
	code, _ := codec.ClassifyError(e.cause)
	unknown := &node.Error{Code: node.Code(code)}
	if failure, isNodeError := errors.AsType[*node.Error](e.cause); isNodeError {
		unknown.Expiry, unknown.IsForwardedClaim = failure.Expiry, failure.IsForwardedClaim
	}
	return []error{unknown, e.cause}
}

// mayBeHedged reports that the caller's library has hedging policies. A first attempt does not show whether one applies, nor
// whether a later attempt is in transit. The libraries for Go, Connect and gRPC-Web have none.
func mayBeHedged(request *http.Request) bool {
	if !isGRPC(request) || strings.HasPrefix(request.Header.Get("Content-Type"), "application/grpc-web") {
		return false
	}
	return strings.Contains(request.UserAgent(), "grpc-") && !strings.Contains(request.UserAgent(), "grpc-go")
}

// mayCommitInLaterAttempt reports that a hedged attempt of a write that isRepeatable may commit, although request has failed with err.
// A name or a token may come to exist, and another node may have it already. An expiry is final only if it is that of a producerID
// with an issue time, at the tile that counts its sequences.
func mayCommitInLaterAttempt(request *http.Request, err error, producerID string) bool {
	if !mayBeHedged(request) {
		return false
	}
	failure, isNodeError := errors.AsType[*node.Error](err)
	code, _ := codec.ClassifyError(err)
	if coded, isCoded := errors.AsType[*connect.Error](err); isCoded {
		code = coded.Code()
	}
	if isNodeError && failure.Expiry != (producer.Expiry{}) {
		return failure.IsForwardedClaim || !producer.HasIssueTime(producerID)
	}
	return isNodeError && failure.IsNotOwner || slices.Contains(changeableRefusalCodes, code)
}

// changeableRefusalCodes are those of the refusals that another attempt of the same request may not get.
var changeableRefusalCodes = []connect.Code{
	connect.CodeUnavailable, connect.CodeResourceExhausted, connect.CodeNotFound, connect.CodeFailedPrecondition,
	connect.CodeUnauthenticated, connect.CodePermissionDenied,
}

func (w *pendingWrite) getProducerID() string {
	return cmp.Or(w.request.Producer, codec.FindWriteProducer(w.Data))
}

// isRepeatableIfHedged is isRepeatable for a library that can hedge. It misses the precondition of a request that was not admitted.
func (w *pendingWrite) isRepeatableIfHedged() bool {
	return (w.HasSequence || w.request.Producer != "") && !codec.HasWritePrecondition(w.Data) &&
		!slices.ContainsFunc(w.request.Writes, func(write node.Write) bool { return write.HasPrecondition })
}
