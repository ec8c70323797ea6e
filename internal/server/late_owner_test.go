package server

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// K226: each tile was probed through each other node, which then sent suspicions for each tile.
func TestWorkForALateOwnerDoesNotGrowWithItsTiles(t *testing.T) {
	for _, tileCount := range []int{2, 80} {
		for _, usesGateway := range []bool{false, true} {
			t.Run(fmt.Sprintf("tileCount=%d,usesGateway=%v", tileCount, usesGateway), func(t *testing.T) { checkInputsOfLateOwner(t, tileCount, usesGateway) })
		}
	}
}

// checkInputsOfLateOwner lets a Go client wait for a read of each of tileCount tiles, whose owner's event loop is late. It counts
// the other inputs that reach that owner meanwhile: datagrams and forwarded probes.
func checkInputsOfLateOwner(t *testing.T, tileCount int, usesGateway bool) {
	const lateness, maxInputCount = 6 * time.Second, 120
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		options, routes := clusterOptions{hasSpare: true}, map[string]string{}
		for index := range tileCount {
			name := fmt.Sprint("t", index)
			options.addedTiles = append(options.addedTiles, topology.TileSpec{Name: name, Node: "n0", PrivateStrips: []string{name}})
		}
		cluster := startClusterWithOptions(t, options)
		for _, tile := range options.addedTiles {
			if cluster.west.waitUntilOwner(t, tile.Name); usesGateway {
				routes[tile.Name] = cluster.spare.local.Self.ClientAddress
			}
		}
		store, err := client.Connect(t.Context(), client.Config{
			Seeds: []string{cluster.spare.local.Self.ClientAddress}, Routes: routes, DialContext: memnet.Dial, ResponseTimeout: 2 * lateness,
		})
		requireNoError(t, err)
		defer store.Close()
		readTiles := func() {
			var reads sync.WaitGroup
			for _, tile := range options.addedTiles {
				reads.Go(func() {
					if _, err := store.ReadTile(context.Background(), &sheafv1.ReadTileRequest{Tile: tile.Name, Local: true, TimeoutMs: testTimeoutMs}); err != nil {
						t.Error(err)
					}
				})
				time.Sleep(time.Millisecond)
			}
			reads.Wait()
		}
		readTiles()
		resume := cluster.west.pauseEventLoop(t)
		time.AfterFunc(lateness, func() {
			cluster.west.mutex.Lock()
			if actual := len(cluster.west.submitted) - tileCount; actual <= 0 || actual > maxInputCount {
				t.Errorf("the owner got %d inputs besides the reads in %v, expected 1 to %d", actual, lateness, maxInputCount)
			}
			cluster.west.mutex.Unlock()
			resume()
		})
		readTiles()
	})
}
