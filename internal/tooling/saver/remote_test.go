package saver

import (
	"errors"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

func TestRedirectionCountsAsUnavailable(t *testing.T) {
	refusal := connect.NewError(connect.CodeFailedPrecondition, errors.New("the upgrade is not finalized"))
	redirection := connect.NewError(connect.CodeFailedPrecondition, errors.New(`tile "west" is owned by node "n2"`))
	redirection.Meta().Set(sheafv1.NotOwnerHeader, "true")
	for err, expected := range map[error]node.Code{refusal: node.CodeFailedPrecondition, redirection: node.CodeUnavailable} {
		if converted, _ := errors.AsType[*node.Error](convertError(err)); converted == nil || converted.Code != expected {
			t.Errorf("%v becomes %+v, expected code %v", err, converted, expected)
		}
	}
}
