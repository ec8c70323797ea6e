package server

import (
	"fmt"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestChangesAcceptACursorForEachTileOfTheLargestTopology(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startCluster(t)
		request := &sheafv1.StreamChangesRequest{Tiles: []string{"west"}, AllowGaps: true}
		request.Cursors = c.east.readChanges(t, request).cursors
		for index := range topology.MaxTileCount - 1 {
			name := fmt.Sprintf("%0*d", topology.MaxNameBytes, index)
			request.Tiles, request.Cursors[name] = append(request.Tiles, name), request.Cursors["west"]
		}
		c.west.commitWrites(t, newNoteWrite("key", ""))
		c.east.readChanges(t, request).checkKeys(t, "west", "key")
	})
}
