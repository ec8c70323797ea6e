package client

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// Every failed write matches exactly one of ErrRefused and ErrUnknownOutcome under errors.Is.
// connect.CodeOf returns the code of any error of this package.
var (
	// ErrRefused marks a write that certainly had no effect.
	ErrRefused = errors.New("write refused")
	// ErrUnknownOutcome marks a write that has taken, or may still take, effect entirely or not at all.
	ErrUnknownOutcome = errors.New("write outcome unknown")
	// ErrClosed is the cause of a failure after Client.Close.
	ErrClosed = errors.New("client is closed")
)

// ownerHeader is in the metadata of the error with which a node refuses a tile that it does not own. Its
// code, failed_precondition, is also that of a failed write precondition.
const ownerHeader = "Sheaf-Owner"

func newWriteError(cause error, mayHaveCommitted bool) error {
	outcome := ErrRefused
	if mayHaveCommitted {
		outcome = ErrUnknownOutcome
	}
	return fmt.Errorf("%w: %w", outcome, cause)
}

func newCodedError(code connect.Code, format string, arguments ...any) error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

// convertConnectionError gives the code unavailable to an error without a code.
func convertConnectionError(address string, err error) error {
	if errors.As(err, new(*connect.Error)) {
		return err
	}
	return newCodedError(connect.CodeUnavailable, "node at %s: %w", address, err)
}

// suggestsStaleRoute reports whether the tile's node may have another address.
func suggestsStaleRoute(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeUnavailable, connect.CodeDeadlineExceeded:
		return true
	case connect.CodeFailedPrecondition:
		coded, _ := errors.AsType[*connect.Error](err)
		return coded.Meta().Get(ownerHeader) != ""
	default:
		return false
	}
}

// isTransient reports whether a later attempt may succeed.
func isTransient(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeResourceExhausted || code == connect.CodeAborted || suggestsStaleRoute(err)
}

// normalizeError gives the code unavailable to the error of a broken connection, which Connect reports
// as canceled, internal, invalid_argument or unknown, depending on the moment. ctx is that of the call.
func normalizeError(ctx context.Context, err error) error {
	var coded *connect.Error
	if ctx.Err() != nil || connect.IsWireError(err) || errors.Is(err, proto.Error) || !errors.As(err, &coded) {
		return err
	}
	switch coded.Code() {
	case connect.CodeCanceled, connect.CodeInternal, connect.CodeInvalidArgument, connect.CodeUnknown:
		return connect.NewError(connect.CodeUnavailable, coded.Unwrap())
	default:
		return err
	}
}
