package client_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

func (n *fakeNode) GetClusterStatus(context.Context, *sheafv1.GetClusterStatusRequest) (*sheafv1.GetClusterStatusResponse, error) {
	return &sheafv1.GetClusterStatusResponse{Controller: n.controller.Load()}, nil
}

func (n *fakeNode) GetTopologyFile(context.Context, *sheafv1.GetTopologyFileRequest) (*sheafv1.GetTopologyFileResponse, error) {
	return &sheafv1.GetTopologyFileResponse{Generation: n.fileGeneration.Load()}, nil
}

func TestTopologyFileIsOfTheControllersGeneration(t *testing.T) {
	nodes := startFakeCluster(t, 3)
	for index, generation := range []uint64{2, 1, 1} {
		nodes[index].fileGeneration.Store(generation)
	}
	_, err := nodes[0].connect(t, client.Config{RetryTimeout: 50 * time.Millisecond}).GetTopologyFile(t.Context())
	if connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("error without a controller is %v, expected unavailable", err)
	}
	nodes[0].controller.Store(&sheafv1.ControllerStatus{Node: "n0", Generation: 2})
	for range 20 {
		if file, err := nodes[0].connect(t, client.Config{}).GetTopologyFile(t.Context()); file.GetGeneration() != 2 {
			t.Fatalf("generation is %d and error is %v, expected 2", file.GetGeneration(), err)
		}
	}
}
