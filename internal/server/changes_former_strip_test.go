package server

import (
	"slices"
	"testing"
	"time"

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

// K331 and K343. West has founded line-a, and joins east-bridge later.
func TestChangesNameAFormerStripOnlyWhileItExists(t *testing.T) {
	for _, strip := range []string{"line-a", "east-bridge"} {
		t.Run(strip, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				c := startCluster(t)
				store := connectStore(t, c.west)
				request := &sheafv1.StreamChangesRequest{Tiles: []string{"west"}}
				request.Cursors = c.east.readChanges(t, request).cursors
				checkStripName := func(expected string) {
					t.Helper()
					time.Sleep(time.Second)
					log := c.east.readChanges(t, request)
					if log.checkKeys(t, "west", "k"); log.changes["west"][0].Writes[0].Strip != expected {
						t.Errorf("the change is %v, expected the strip %q", log.changes["west"][0], expected)
					}
				}
				editTopology(t, store, func(file *topology.File) {
					file.Overlaps = append(file.Overlaps, topology.OverlapSpec{
						Name: "west-east", Tiles: []string{"west", "east"}, Strips: []topology.StripSpec{{Name: "east-bridge"}},
					})
					file.Tiles[2].PrivateStrips = slices.DeleteFunc(file.Tiles[2].PrivateStrips, func(name string) bool { return name == "east-bridge" })
				})
				time.Sleep(time.Second)
				c.west.commitWrites(t, client.Put(strip, "note", "k", client.Text("")))
				keepAt := func(tileIndex int) func(*topology.File) {
					return func(file *topology.File) {
						file.Overlaps = nil
						for index := range file.Tiles {
							file.Tiles[index].PrivateStrips = []string{"own-" + file.Tiles[index].Name}
						}
						if tileIndex > 0 {
							file.Tiles[tileIndex].PrivateStrips = append(file.Tiles[tileIndex].PrivateStrips, strip)
						}
					}
				}
				editTopology(t, store, keepAt(2))
				checkStripName(strip)
				editTopology(t, store, keepAt(0))
				checkStripName("")
				editTopology(t, store, keepAt(1))
				checkStripName("")
			})
		})
	}
}
