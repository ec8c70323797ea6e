package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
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

func newWriteError(cause error, mayHaveCommitted bool) error {
	outcome := ErrRefused
	if mayHaveCommitted {
		outcome = ErrUnknownOutcome
	}
	// A caller takes failed_precondition to mean that another write has changed the key.
	if getNotOwnerMetadata(cause) != nil && connect.CodeOf(cause) == connect.CodeFailedPrecondition {
		cause = newCodedError(connect.CodeUnavailable, "the last attempt did not reach the tile's owner: %w", cause)
	}
	return fmt.Errorf("%w: %w", outcome, cause)
}

func newCodedError(code connect.Code, format string, arguments ...any) error {
	coded := connect.NewError(code, fmt.Errorf(format, arguments...))
	coded.Meta() // The first call writes to the error, which the calls of one connection share.
	return coded
}

// convertContextError returns the error of a call whose ctx has ended. It has the code that Connect gives to
// such a call, and wraps the context's cause.
func convertContextError(ctx context.Context) error {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return newCodedError(connect.CodeDeadlineExceeded, "%w", context.Cause(ctx))
	}
	return newCodedError(connect.CodeCanceled, "%w", context.Cause(ctx))
}

// convertConnectionError gives the code unavailable to an error without a code.
func convertConnectionError(address string, err error) error {
	if errors.As(err, new(*connect.Error)) {
		return err
	}
	return newCodedError(connect.CodeUnavailable, "node at %s: %w", address, err)
}

// newReplacedError is the error of an attempt that was interrupted because its target was replaced.
func newReplacedError(called *target) error {
	return newCodedError(connect.CodeUnavailable, "the tile is no longer served at %s", called.address)
}

// getNotOwnerMetadata returns nil unless err says that the called node does not own the tile. The code of
// such an error may be failed_precondition, like that of a failed write precondition.
func getNotOwnerMetadata(err error) http.Header {
	if coded, isCoded := errors.AsType[*connect.Error](err); isCoded && coded.Meta().Get(sheafv1.NotOwnerHeader) == "true" {
		return coded.Meta()
	}
	return nil
}

// getOwnerHint returns the owner that a refusal names, or "".
func getOwnerHint(err error) (address string, epoch uint64) {
	metadata := getNotOwnerMetadata(err)
	epoch, _ = strconv.ParseUint(metadata.Get(sheafv1.EpochHeader), 10, 64)
	return metadata.Get(sheafv1.OwnerHeader), epoch
}

// suggestsStaleRoute reports whether the tile may be served at another address.
func suggestsStaleRoute(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeUnavailable || code == connect.CodeDeadlineExceeded || getNotOwnerMetadata(err) != nil
}

// isMisrouted reports whether err is that of a call that did not reach the tile's owner, or lost it.
func isMisrouted(err error) bool {
	return getNotOwnerMetadata(err) != nil || connect.CodeOf(err) == connect.CodeUnavailable && !connect.IsWireError(err)
}

// isTransient reports whether a later attempt may succeed.
func isTransient(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeResourceExhausted || code == connect.CodeAborted || suggestsStaleRoute(err)
}

// isSessionRejection reports whether the session of a read may have caused err. A session from before a restore
// can be of a later tile than the cluster has, which a node reports as unavailable.
func isSessionRejection(err error) bool {
	return connect.CodeOf(err) == connect.CodeInvalidArgument || strings.Contains(err.Error(), "is from a later tile")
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

// decodeWriteError returns nil for a committed request.
func decodeWriteError(response *sheafv1.WriteResponse) error {
	if response.Outcome == sheafv1.WriteOutcome_WRITE_OUTCOME_COMMITTED {
		return nil
	}
	var code connect.Code
	if code.UnmarshalText([]byte(response.Error.GetCode())) != nil {
		code = connect.CodeUnknown
	}
	err := connect.NewWireError(code, errors.New(response.Error.GetMessage()))
	response.Error.SetExpiryHeaders(err.Meta())
	if response.Error.GetForwardedClaim() {
		err.Meta().Set(sheafv1.ForwardedClaimHeader, "true")
	}
	if address := response.Error.GetOwnerAddress(); address != "" || response.Error.GetNotOwner() {
		err.Meta().Set(sheafv1.NotOwnerHeader, "true")
		err.Meta().Set(sheafv1.OwnerHeader, address)
		err.Meta().Set(sheafv1.EpochHeader, strconv.FormatUint(response.Error.OwnerEpoch, 10))
	}
	return err
}

func getResponseField(response *http.Response, name string) string {
	return cmp.Or(response.Trailer.Get(name), response.Header.Get(name))
}

// maxErrorBodyBytes bounds what is read of a refusal in the Connect protocol.
const maxErrorBodyBytes = 4 << 10

func describeResponse(response *http.Response) string {
	message, _ := url.PathUnescape(getResponseField(response, "Grpc-Message"))
	if message == "" && strings.HasPrefix(response.Header.Get("Content-Type"), "application/json") {
		var failure struct{ Message string }
		_ = json.NewDecoder(io.LimitReader(response.Body, maxErrorBodyBytes)).Decode(&failure) // The status serves otherwise.
		message = failure.Message
	}
	return cmp.Or(message, "HTTP status "+response.Status)
}

// decodeRefusal returns an error if a node or a proxy has rejected the call as a whole, and a retry would not help.
func decodeRefusal(response *http.Response) error {
	number, _ := strconv.ParseUint(getResponseField(response, "Grpc-Status"), 10, 32)
	code := connect.Code(number)
	switch {
	case code == connect.CodeUnauthenticated || response.StatusCode == http.StatusUnauthorized:
		code = connect.CodeUnauthenticated
	case code == connect.CodePermissionDenied || response.StatusCode == http.StatusForbidden:
		code = connect.CodePermissionDenied
	case response.StatusCode == http.StatusRequestEntityTooLarge:
		code = connect.CodeInvalidArgument
	default:
		return nil
	}
	return newCodedError(code, "%s", describeResponse(response))
}
