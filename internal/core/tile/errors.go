package tile

import (
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/core/producer"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// Code classifies a failed request. The numbers equal those of gRPC.
type Code uint32

// The codes that a node returns.
const (
	CodeInvalidArgument    Code = 3
	CodeNotFound           Code = 5
	CodeAlreadyExists      Code = 6
	CodeResourceExhausted  Code = 8
	CodeFailedPrecondition Code = 9
	CodeAborted            Code = 10
	CodeOutOfRange         Code = 11
	CodeUnavailable        Code = 14
)

// Error is the failure of one request.
type Error struct {
	Code Code
	// IsRefused is true if the attempt certainly had no effect. Otherwise its outcome is unknown.
	IsRefused bool
	Message   string
	// IsNotOwner marks a refusal by a node that does not own the tile now.
	IsNotOwner bool
	// Expiry is set if the tile refuses the request's producer for good.
	Expiry producer.Expiry
	// Decider, unless 0, is the tile to which the owner should forward the claim. IsForwardedClaim marks the result of that.
	Decider          cell.TileID
	IsForwardedClaim bool
}

func (e *Error) Error() string { return e.Message }

// NewRefusal returns the failure of a request that had no effect.
func NewRefusal(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, IsRefused: true, Message: fmt.Sprintf(format, arguments...)}
}
