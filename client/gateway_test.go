package client_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// connectThroughIsolatedGateway returns a client that reaches only its two seeds, of which the first reaches no owner.
func connectThroughIsolatedGateway(t *testing.T) *client.Client {
	node := startFakeNode(t)
	node.update(func() {
		node.serveWatch = func(ctx context.Context, stream *connect.ServerStream[sheafv1.WatchResponse]) error {
			err := stream.Send(&sheafv1.WatchResponse{Events: []*sheafv1.WatchEvent{{Overlap: "a", Status: agreed}}})
			<-ctx.Done()
			return err
		}
	})
	isolated, healthy := node.startNode(t, "isolated"), node.startNode(t, "healthy")
	_ = node.server.Close()
	isolated.isIsolated.Store(true)
	return healthy.connect(t, client.Config{Seeds: []string{isolated.address}, RetryTimeout: 20 * time.Second})
}

func TestWriteLeavesAnIsolatedGateway(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		checkWriteSucceeds(t, connectThroughIsolatedGateway(t), 1)
	})
}

func TestWatchLeavesAnIsolatedGateway(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		watchUntil(t, connectThroughIsolatedGateway(t), &sheafv1.WatchRequest{HeartbeatIntervalMs: 60_000}, func(event *sheafv1.WatchEvent) bool { return event.Status == agreed })
	})
}

func TestCallLeavesAnOwnerThatNeverAnswers(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		nodes := startReadableCluster(t)
		store := nodes[2].connect(t, withoutTimeouts)
		_ = nodes[0].server.Close()
		// Like a packet filter, it neither answers nor refuses.
		listener := memnet.Listen(t, nodes[0].address)
		defer listener.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if _, err := store.Write(ctx, tileName, newWrite("k", 1)); err != nil {
			t.Error(err)
		}
	})
}

func TestStaleReadLeavesReplicasThatNeverAnswer(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		nodes := startReadableCluster(t)
		gateway := nodes[0].startNode(t, "gateway")
		gateway.update(func() {
			gateway.topology.Nodes = append(gateway.topology.Nodes, &sheafv1.NodeRoute{Name: gateway.name, ClientAddress: gateway.address})
		})
		store := gateway.connect(t, withoutTimeouts)
		for _, node := range nodes {
			_ = node.server.Close()
			listener := memnet.Listen(t, node.address)
			defer listener.Close()
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if _, err := store.ReadOverlap(ctx, &sheafv1.ReadOverlapRequest{Tile: tileName, Overlap: "a", AllowStale: true}); err != nil {
			t.Error(err)
		}
	})
}
