package client

import (
	"errors"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

func TestWriteThatEndsAtAnotherNodeIsNoFailedPrecondition(t *testing.T) {
	for isNotOwner, expected := range map[bool]connect.Code{true: connect.CodeUnavailable, false: connect.CodeFailedPrecondition} {
		err := newWriteError(decodeWriteError(&sheafv1.WriteResponse{
			Outcome: sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, Error: &sheafv1.WriteError{Code: "failed_precondition", NotOwner: isNotOwner},
		}), false)
		if connect.CodeOf(err) != expected || !errors.Is(err, ErrRefused) {
			t.Errorf("NotOwner %t gave %v, expected a refusal with %v", isNotOwner, err, expected)
		}
	}
}
