package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

const largeClusterTileCount = 3000

// topologyMeter counts the topology responses of one client and their routes. It fails the requests while isFailing is set.
type topologyMeter struct {
	responseCount, routeCount atomic.Int64
	isFailing                 atomic.Bool
}

func connectToLargeCluster(t *testing.T) (*client.Client, *topologyMeter) {
	node, meter := startFakeNode(t), new(topologyMeter)
	node.update(func() {
		for index := range largeClusterTileCount - 1 {
			route := &sheafv1.TileRoute{Name: fmt.Sprint("t", index), Node: node.name, Replicas: []string{node.name}}
			node.topology.Tiles = append(node.topology.Tiles, route)
		}
	})
	measure := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if meter.isFailing.Load() {
				return nil, connect.NewError(connect.CodeUnavailable, errors.New("the node is restarting"))
			}
			response, err := next(ctx, request)
			if _, isTopology := request.Any().(*sheafv1.GetTopologyRequest); isTopology && err == nil {
				meter.responseCount.Add(1)
				meter.routeCount.Add(int64(len(response.Any().(*sheafv1.GetTopologyResponse).Tiles)))
			}
			return response, err
		}
	})
	return node.connect(t, client.Config{CallOptions: []connect.ClientOption{connect.WithInterceptors(measure)}}), meter
}

func TestClientOfALargeClusterFetchesOnlyTheRoutesThatItUses(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		store, meter := connectToLargeCluster(t)
		meter.isFailing.Store(true)
		time.AfterFunc(2*time.Second, func() { meter.isFailing.Store(false) })
		if _, err := store.Write(t.Context(), tileName, newWrite("k", 1)); err != nil || meter.routeCount.Load() != 1 {
			t.Fatalf("the first write fetched %d routes and has the error %v, expected 1 and none", meter.routeCount.Load(), err)
		}
		for _, unknown := range []string{"unknown", "\xff"} {
			if _, err := store.GetAddress(t.Context(), unknown); err == nil {
				t.Errorf("the unknown tile %q has an address", unknown)
			}
		}
		if _, err := store.Write(t.Context(), tileName, newWrite("k", 2)); err != nil {
			t.Errorf("the error of a later write is %v", err)
		}
		if topology, err := store.GetTopology(t.Context()); err != nil || len(topology.Tiles) != largeClusterTileCount {
			t.Errorf("GetTopology lists %d tiles with the error %v, expected %d", len(topology.GetTiles()), err, largeClusterTileCount)
		}
	})
}

func TestClientOfManyTilesFetchesAllRoutesAtOnce(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		store, meter := connectToLargeCluster(t)
		for index := range 1000 {
			if _, err := store.GetAddress(t.Context(), fmt.Sprint("t", index)); err != nil {
				t.Fatal(err)
			}
		}
		if actual := meter.responseCount.Load(); actual > 100 {
			t.Errorf("1,000 tiles took %d topology requests, expected at most 100", actual)
		}
	})
}

func TestSlowResponseWithAllRoutesIsNotRequestedFromOtherNodes(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeCluster(t, 5)[0]
		node.update(func() {
			for index := range largeClusterTileCount {
				node.topology.Tiles = append(node.topology.Tiles, &sheafv1.TileRoute{Name: fmt.Sprint("t", index), Node: node.name})
			}
		})
		var requestCount atomic.Int64
		delay := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
			return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
				if selection, isTopology := request.Any().(*sheafv1.GetTopologyRequest); isTopology && selection.MaxTileCount == 0 {
					requestCount.Add(1)
					time.Sleep(400 * time.Millisecond)
				}
				return next(ctx, request)
			}
		})
		store := node.connect(t, client.Config{CallOptions: []connect.ClientOption{connect.WithInterceptors(delay)}})
		if _, err := store.GetAddress(t.Context(), tileName); err != nil {
			t.Fatal(err)
		}
		if _, err := store.GetTopology(t.Context()); err != nil || requestCount.Load() != 1 {
			t.Errorf("GetTopology sent %d requests with the error %v, expected 1 and none", requestCount.Load(), err)
		}
	})
}
