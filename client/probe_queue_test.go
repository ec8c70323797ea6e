package client_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// readEachTile returns the number of reads that have succeeded within timeout.
func readEachTile(t *testing.T, store *client.Client, tileCount int, timeout time.Duration) int {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var calls sync.WaitGroup
	successes := make(chan struct{}, tileCount)
	for index := range tileCount {
		calls.Go(func() {
			if _, err := store.ReadOverlap(ctx, &sheafv1.ReadOverlapRequest{Tile: fmt.Sprint(index), Overlap: "o"}); err == nil {
				successes <- struct{}{}
			}
		})
		time.Sleep(3 * time.Millisecond)
	}
	calls.Wait()
	return len(successes)
}

// K226
func TestTilesOfASilentOwnerShareTheirProbes(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const tileCount = 80
		cluster, store := connectToOverloadedCluster(t, tileCount, multiplex.KindResponse, &sheafv1.ReadOverlapResponse{})
		cluster.isOwnerDisconnected.Store(true)
		readEachTile(t, store, tileCount, 9*time.Second)
		if actual := cluster.gatewayCallCount.Load(); actual < 3 || actual > 12 {
			t.Errorf("the tiles made %d probes through the gateway in 9 s, expected 3 to 12", actual)
		}
	})
}

func TestAllTilesOfAnUnreachableOwnerMoveToAGatewayTogether(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const tileCount = 80
		cluster, _ := connectToOverloadedCluster(t, tileCount, multiplex.KindResponse, &sheafv1.ReadOverlapResponse{})
		cluster.isOwnerDisconnected.Store(true)
		gateway := startHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == multiplex.Path || request.URL.Path == sheafv1connect.SheafServiceGetTopologyProcedure {
				cluster.ServeHTTP(writer, request)
			} else {
				writer.Header().Set("Content-Type", "application/proto")
			}
		}))
		cluster.topology.Nodes[1].ClientAddress = gateway
		store := connectInMemory(t, client.Config{Seeds: []string{gateway}, DialContext: cluster.dial})
		if actual := readEachTile(t, store, tileCount, time.Second); actual != tileCount {
			t.Errorf("%d reads succeeded within 1 s, expected %d", actual, tileCount)
		}
	})
}
