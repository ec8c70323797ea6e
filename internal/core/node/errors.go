package node

import "fmt"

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
	// OwnerAddress is the client address of the tile's owner, if that is another node.
	OwnerAddress string
}

func (e *Error) Error() string { return e.Message }

func newRefusal(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, IsRefused: true, Message: fmt.Sprintf(format, arguments...)}
}

// SupersededError stops a node that has learned of a higher incarnation of itself. The driver must
// build a new Node from the disk, with Config.MinIncarnation above Incarnation.
type SupersededError struct{ Incarnation uint64 }

func (e *SupersededError) Error() string {
	return fmt.Sprintf("a peer has seen incarnation %d of this node, which must recover again", e.Incarnation)
}
