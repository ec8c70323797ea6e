package node

import (
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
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
}

func (e *Error) Error() string { return e.Message }

func newRefusal(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, IsRefused: true, Message: fmt.Sprintf(format, arguments...)}
}

// newNotOwnerError refuses a request for a tile that the node does not serve.
func (n *Node) newNotOwnerError(tile *topology.LocalTile) *Error {
	name := n.local.Self.Name
	err := newRefusal(CodeUnavailable, "node %q does not own tile %q", name, tile.Name)
	if err.IsNotOwner = true; n.err != nil {
		err.Message = fmt.Sprintf("node %q has stopped: %v", name, n.err)
	} else if n.quarantineReason != "" {
		err.Message += ": " + n.quarantineReason
	} else if n.creator != nil {
		err.Message += ": " + n.describeMissingState()
	} else if detail := n.host.GetLog(tile.ID).DescribeWait(); detail != "" {
		err.Message += ": " + detail
	} else if n.health.IsUnhealthy() {
		err.Message += ", and is unhealthy: " + n.health.Detail
	}
	return err
}
