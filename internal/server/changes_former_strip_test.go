package server

import (
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestChangesNameAStripThatTheirTileHasLeft(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startCluster(t)
		request := &sheafv1.StreamChangesRequest{Tiles: []string{"west"}}
		request.Cursors = c.east.readChanges(t, request).cursors
		strips := []string{"line-a", "west-tunnel", "west-depot"}
		for _, strip := range strips {
			c.west.commitWrites(t, client.Put(strip, "note", strip, client.Text("")))
		}
		editTopology(t, connectStore(t, c.west), func(file *topology.File) {
			file.Overlaps = file.Overlaps[1:]
			file.Tiles[0].PrivateStrips, file.Tiles[1].PrivateStrips = []string{"other"}, []string{"west-tunnel"}
		})
		log := c.east.readChanges(t, request)
		log.checkKeys(t, "west", strips...)
		for index, expected := range []string{"line-a", "west-tunnel", ""} {
			if actual := log.changes["west"][index].Writes[0].Strip; actual != expected {
				t.Errorf("the write to %s names the strip %q, expected %q", strips[index], actual, expected)
			}
		}
	})
}
