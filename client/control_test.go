package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func (n *fakeNode) GetClusterStatus(context.Context, *sheafv1.GetClusterStatusRequest) (*sheafv1.GetClusterStatusResponse, error) {
	return n.clusterStatus.Load(), nil
}

func (n *fakeNode) GetTopologyFile(context.Context, *sheafv1.GetTopologyFileRequest) (*sheafv1.GetTopologyFileResponse, error) {
	return &sheafv1.GetTopologyFileResponse{Generation: n.fileGeneration.Load()}, nil
}

func TestTopologyFileIsOfTheCurrentGeneration(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		answers := []*sheafv1.GetNodeStatusResponse{{Generation: 1}, {Generation: 1}}
		for name, status := range map[string]*sheafv1.GetClusterStatusResponse{
			"controller":    {NodeCount: 3, Controller: &sheafv1.ControllerStatus{Node: "n0", Generation: 2}},
			"no controller": {NodeCount: 3, Nodes: []*sheafv1.GetNodeStatusResponse{{Generation: 1}, {Generation: 2}}},
			"replica out of the surveyor's reach": {
				NodeCount: 3, Nodes: answers, UnreachableNodes: []string{"n0"}, Controller: &sheafv1.ControllerStatus{Replicas: []string{"n0"}},
			},
		} {
			nodes := startFakeCluster(t, 3)
			nodes[0].update(func() { nodes[0].topology.Generation = 2 })
			nodes[0].clusterStatus.Store(status)
			for index, generation := range []uint64{2, 1, 1} {
				nodes[index].fileGeneration.Store(generation)
			}
			for range 20 {
				if status.Controller.GetNode() != "" {
					if file, err := nodes[0].connect(t, client.Config{}).GetTopologyFile(t.Context()); file.GetGeneration() != 2 {
						t.Fatalf("%s: GetTopologyFile gave generation %d and error %v, expected 2", name, file.GetGeneration(), err)
					}
				}
				if file, err := nodes[0].connect(t, client.Config{}).GetTopologyFileAllowingStale(t.Context()); file.GetGeneration() != 2 {
					t.Fatalf("%s: generation is %d and error is %v, expected 2", name, file.GetGeneration(), err)
				}
			}
		}
	})
}

func TestTopologyFileOfAMinorityIsNotReturned(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		node.clusterStatus.Store(&sheafv1.GetClusterStatusResponse{NodeCount: 3, Nodes: []*sheafv1.GetNodeStatusResponse{{}}})
		if _, err := node.connect(t, client.Config{RetryTimeout: 50 * time.Millisecond}).GetTopologyFileAllowingStale(t.Context()); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("error is %v, expected unavailable", err)
		}
	})
}

func TestTopologyFileNeedsAController(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		store := node.connect(t, client.Config{RetryTimeout: 50 * time.Millisecond})
		node.clusterStatus.Store(&sheafv1.GetClusterStatusResponse{NodeCount: 2, Nodes: []*sheafv1.GetNodeStatusResponse{{}}})
		if _, err := store.GetTopologyFile(t.Context()); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("error is %v without a controller, expected unavailable", err)
		}
		node.clusterStatus.Store(&sheafv1.GetClusterStatusResponse{NodeCount: 2, Controller: &sheafv1.ControllerStatus{Node: "n0"}})
		if _, err := store.GetTopologyFile(t.Context()); err != nil {
			t.Errorf("error is %v with a controller, expected none", err)
		}
	})
}

// Drain succeeds only at the node named "controller", which the others do not reach.
func (n *fakeNode) Drain(_ context.Context, _ *sheafv1.DrainRequest, stream *connect.ServerStream[sheafv1.DrainResponse]) error {
	if n.name != "controller" {
		return connect.NewError(connect.CodeUnavailable, errors.New("no controller answers"))
	}
	return stream.Send(&sheafv1.DrainResponse{Progress: &sheafv1.CommandProgress{Complete: true}})
}

func TestCommandReachesASeedThatTheTopologyLacks(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		nodes := startFakeCluster(t, 3)
		store := nodes[0].connect(t, client.Config{Seeds: []string{nodes[1].address, nodes[0].startNode(t, "controller").address}})
		if err := store.Drain(t.Context(), "m0", nil); err != nil {
			t.Error(err)
		}
	})
}
