package server

import (
	"context"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestWatchOfTileWithoutOverlapsGetsRepeatedHeartbeats(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		entry, first := startWithFirstGeneration(t)
		_, err := entry.applyEditsOfFirstGeneration(t, first, 2, func(file *topology.File) {
			file.Tiles = append(file.Tiles, topology.TileSpec{Name: "yard", Node: file.Nodes[0].Name, PrivateStrips: []string{"yard"}})
		})
		requireNoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), testTimeoutMs*time.Millisecond)
		defer cancel()
		stream, err := entry.client.Watch(ctx, &sheafv1.WatchRequest{Tile: "yard", HeartbeatIntervalMs: 50})
		requireNoError(t, err)
		for responseCount := range 3 {
			if !stream.Receive() {
				t.Fatalf("the watch ended with %v after %d responses, expected 3", stream.Err(), responseCount)
			}
			if events := stream.Msg().Events; len(events) > 0 {
				t.Errorf("a response has the events %v, expected none", events)
			}
		}
	})
}
