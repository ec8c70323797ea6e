package mixing

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

func TestStartingNodeContactsItsShortcuts(t *testing.T) {
	const restartedTileIndex = 64
	for _, disablesShortcuts := range []bool{false, true} {
		l, err := newLine(Layout{Shape: generate.ShapeCorridor, TileCount: 100, Seed: 1})
		requireSuccess(t, err)
		options := sim.NewOptions(1)
		options.Configure = func(config *node.Config) { config.DisableShortcuts = disablesShortcuts }
		cluster, err := startSimulation(l.file, options)
		requireSuccess(t, err)
		// An empty node recovers from its backups. Its shortcuts have long since made their own contact. The first
		// node would not do: it is the controller, which answers every node.
		restarted := cluster.GetNode(l.getOwner(restartedTileIndex))
		cluster.RunFor(warmUpDuration)
		restarted.Crash()
		isContacted := map[string]bool{}
		cluster.OnReceive = func(packet *sim.Packet) {
			isContacted[packet.To.Name] = isContacted[packet.To.Name] || packet.From == restarted
		}
		restarted.Start()
		cluster.RunFor(warmUpDuration)
		requireSuccess(t, cluster.Err())
		ordinaryLinks, shortcutCount := l.listLinks(l.overlaps), 0
		// A failover may need any replica of a neighbour of any tile that the node hosts.
		for _, tile := range restarted.Local.Tiles {
			for _, overlap := range tile.Overlaps {
				for _, replica := range restarted.Local.GetRoute(overlap.NeighbourID).Replicas {
					ordinaryLinks[nodePair{restarted.Name, replica.Name}] = true
				}
			}
		}
		for link := range l.listLinks(l.shortcuts) {
			if link[0] == restarted.Name && !ordinaryLinks[link] {
				if shortcutCount++; isContacted[link[1]] == disablesShortcuts {
					t.Errorf("contact with %s is %t while disablesShortcuts is %t", link[1], isContacted[link[1]], disablesShortcuts)
				}
			}
		}
		if shortcutCount == 0 {
			t.Errorf("tile %d has no shortcut, expected several", restartedTileIndex)
		}
	}
}
