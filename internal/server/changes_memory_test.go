package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestLargeChangeWaitsForItsMemory(t *testing.T) {
	for name, selectNode := range map[string]func(*testCluster) (*testNode, *quota.Memory){
		"at the owner":           func(c *testCluster) (*testNode, *quota.Memory) { return c.west, c.west.server.limits.changeRecordBytes },
		"at the owner of a feed": func(c *testCluster) (*testNode, *quota.Memory) { return c.east, c.west.server.limits.changeRecordBytes },
		"at the relay":           func(c *testCluster) (*testNode, *quota.Memory) { return c.east, c.east.server.limits.changeRelayBytes },
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				c := startCluster(t)
				var writes []*sheafv1.Write
				var keys []string
				for index := range 20 {
					keys = append(keys, fmt.Sprint(index))
					writes = append(writes, newNoteWrite(keys[index], strings.Repeat("x", 60_000)))
				}
				c.west.commitWrites(t, writes...)
				called, memory := selectNode(c)
				memory.Usage.Add(memory.Capacity + 1)
				log, _ := called.followChanges(t, &sheafv1.StreamChangesRequest{Tiles: []string{"west"}})
				time.Sleep(3 * time.Second)
				log.checkKeys(t, "west")
				memory.Release(int(memory.Capacity + 1))
				waitUntil(t, "the change has arrived", func() bool { return len(log.listKeys("west")) > 0 })
				log.checkKeys(t, "west", keys...)
				waitUntil(t, "the memory is free", func() bool { return memory.Usage.Load() == 0 })
			})
		})
	}
}

// Slow consumers of other tiles hold all of the memory.
func TestWaitingChangeDelaysNoOtherTileAndNoSmallerChange(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClusterWithOptions(t, clusterOptions{addedTiles: []topology.TileSpec{{Name: "yard", Node: "n0", PrivateStrips: []string{"yard"}}}})
		c.west.waitUntilOwner(t, "yard")
		memory := c.west.server.limits.changeRecordBytes
		memory.Usage.Add(memory.Capacity + 1)
		defer memory.Release(int(memory.Capacity + 1))
		var writes []*sheafv1.Write
		for index := range 20 {
			writes = append(writes, newNoteWrite(fmt.Sprint(index), strings.Repeat("x", 60_000)))
		}
		c.west.commitWrites(t, writes...)
		log, _ := c.west.followChanges(t, &sheafv1.StreamChangesRequest{Tiles: []string{"west", "yard"}})
		time.Sleep(time.Second)
		for _, write := range writes {
			write.Strip = "yard"
		}
		for _, request := range [][]*sheafv1.Write{writes[:1], writes[1:4]} {
			_, err := c.west.client.Write(t.Context(), &sheafv1.WriteRequest{Tile: "yard", Writes: request})
			requireNoError(t, err)
		}
		time.Sleep(time.Second)
		log.checkKeys(t, "yard", "0", "1", "2", "3")
		log.checkKeys(t, "west")
	})
}
