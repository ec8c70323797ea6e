package client_test

import (
	"context"
	"errors"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

// Drain succeeds only at the node named "controller", which the others do not reach.
func (n *fakeNode) Drain(_ context.Context, _ *sheafv1.DrainRequest, stream *connect.ServerStream[sheafv1.DrainResponse]) error {
	if n.name != "controller" {
		return connect.NewError(connect.CodeUnavailable, errors.New("no controller answers"))
	}
	return stream.Send(&sheafv1.DrainResponse{Progress: &sheafv1.CommandProgress{Complete: true}})
}

func TestCommandReachesASeedThatTheTopologyLacks(t *testing.T) {
	nodes := startFakeCluster(t, 3)
	store := nodes[0].connect(t, client.Config{Seeds: []string{nodes[1].address, nodes[0].startNode(t, "controller").address}})
	if err := store.Drain(t.Context(), "m0", nil); err != nil {
		t.Error(err)
	}
}
