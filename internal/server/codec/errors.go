package codec

import (
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// NotOwnerError refuses a request for a tile that this node does not own.
type NotOwnerError struct {
	Route *topology.Route
	// Owner has no node unless another one is known to own the tile. Detail then says why this one does not.
	Owner  node.Ownership
	Detail string
}

func (e *NotOwnerError) Error() string {
	if e.Owner.Node == nil {
		return e.Detail
	}
	return fmt.Sprintf("tile %q is owned by node %q at %s", e.Route.Tile, e.Owner.Node.Name, e.Owner.Node.ClientAddress)
}

// Unwrap returns the *node.Error that classifies e.
func (e *NotOwnerError) Unwrap() error {
	code := node.CodeFailedPrecondition
	if e.Owner.Node == nil {
		code = node.CodeUnavailable
	}
	return &node.Error{Code: code, IsRefused: true, IsNotOwner: true, Message: e.Error()}
}

// ClassifyError returns the code of a failed request, and whether it certainly had no effect.
func ClassifyError(err error) (code connect.Code, isRefused bool) {
	if failure, isNodeError := errors.AsType[*node.Error](err); isNodeError {
		return connect.Code(failure.Code), failure.IsRefused
	}
	if failure, isConnectError := errors.AsType[*connect.Error](err); isConnectError {
		return failure.Code(), false
	}
	return connect.CodeUnavailable, false
}

// ConvertError returns the form of err in which a stream or a multiplexed connection reports it.
func ConvertError(err error) *sheafv1.WriteError {
	code, _ := ClassifyError(err)
	message := &sheafv1.WriteError{Code: code.String(), Message: err.Error()}
	if failure, isConnectError := errors.AsType[*connect.Error](err); isConnectError {
		message.Message = failure.Message()
	}
	if failure, isNodeError := errors.AsType[*node.Error](err); isNodeError {
		message.MinProducerStamp, message.ExpiryAgeMs = failure.Expiry.MinIssueTime, failure.Expiry.AgeMs
		message.ForwardedClaim = failure.IsForwardedClaim
	}
	if refusal, isNotOwner := errors.AsType[*NotOwnerError](err); isNotOwner {
		if message.NotOwner = true; refusal.Owner.Node != nil {
			message.OwnerAddress, message.OwnerEpoch = refusal.Owner.Node.ClientAddress, refusal.Owner.Epoch
		}
	}
	return message
}

// AppendWriteError appends the sheaf.v1.WriteResponse of a request that failed on a WriteStream.
func AppendWriteError(buffer []byte, err error) []byte {
	response := &sheafv1.WriteResponse{Outcome: sheafv1.WriteOutcome_WRITE_OUTCOME_UNKNOWN, Error: ConvertError(err)}
	if _, isRefused := ClassifyError(err); isRefused {
		response.Outcome = sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED
	}
	response.Error.Message = strings.ToValidUTF8(response.Error.Message, "")
	buffer, _ = proto.MarshalOptions{}.MarshalAppend(buffer, response) // Only a string that is not UTF-8 fails.
	return buffer
}

// DecodeWriteError returns the error of an encoded sheaf.v1.WriteResponse, or nil if the request committed.
func DecodeWriteError(data []byte) (failure *sheafv1.WriteError, isRefused bool) {
	for reader := (fieldReader{remaining: data}); reader.readField(); {
		if reader.tag == tagResponseOutcome && reader.scalar == uint64(sheafv1.WriteOutcome_WRITE_OUTCOME_COMMITTED) {
			return nil, false
		}
	}
	var response sheafv1.WriteResponse
	if err := proto.Unmarshal(data, &response); err != nil || response.Error == nil {
		return &sheafv1.WriteError{Code: connect.CodeInternal.String(), Message: "the owner sent a malformed response"}, false
	}
	return response.Error, response.Outcome == sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED
}
