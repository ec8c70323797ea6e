package controller

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A tile serves without the controller, so two replicas that are cut off go on serving it after its removal. Clients
// name a tile, and could not tell it from a successor: they would lose writes to it, and see its lower versions as agreed.
// The name is therefore free only once at most one replica lacks the removal:
//
//	controller          commits revision R without the tile    RemovedTiles lists its replicas A, B and C
//	controller -> A, B, C   Ping                               while a change that adds the name waits
//	A, B -> controller      Pong(revision R)                   both have dropped the log, so C has no quorum
//	controller          commits the successor

// recordRemovedTiles lists in next the tiles that it removes, and the earlier ones that may still be served.
func (c *Controller) recordRemovedTiles(next *clusterstate.State) {
	next.RemovedTiles = c.listUnfencedTiles()
	for _, placement := range c.state.Placements {
		if next.Find(placement.Tile) != nil {
			continue
		}
		holders := slices.Clone(placement.Replicas)
		if report := c.tiles[placement.Tile]; report != nil {
			// A move may not have replaced its outgoing voter yet.
			for _, voter := range report.Voters {
				holders = append(holders, voter.Node)
			}
		}
		slices.Sort(holders)
		next.RemovedTiles = append(next.RemovedTiles, clusterstate.RemovedTile{
			Name: c.Host.Topology().RoutesByID[placement.Tile].Tile, Revision: next.Revision, Holders: slices.Compact(holders),
		})
	}
}

// listUnfencedTiles returns the removed tiles that two nodes of the topology may still serve.
func (c *Controller) listUnfencedTiles() (tiles []clusterstate.RemovedTile) {
	local := c.Host.Topology()
	for _, tile := range c.state.RemovedTiles {
		tile.Holders = slices.DeleteFunc(slices.Clone(tile.Holders), func(node topology.NodeID) bool {
			return local.NodesByID[node] == nil || node == local.Self.ID || c.Link.GetPeer(node).Revision >= tile.Revision
		})
		if len(tile.Holders) >= 2 {
			tiles = append(tiles, tile)
		}
	}
	return tiles
}

// forgetFencedTiles keeps the list out of later deltas once the periodic reports have shown the revision.
func (p *plan) forgetFencedTiles() {
	if tiles := p.listUnfencedTiles(); len(tiles) < len(p.state.RemovedTiles) && p.next != nil {
		p.next.RemovedTiles = tiles
	}
}

// describeReusedTiles returns "" unless change adds a tile whose predecessor may still be served.
func (c *Controller) describeReusedTiles(change *clusterstate.Change) (detail string) {
	isPinged := map[topology.NodeID]bool{}
	for _, tile := range c.listUnfencedTiles() {
		if !change.TileNames[tile.Name] {
			continue
		}
		var names []string
		for _, node := range tile.Holders {
			if names = append(names, c.Host.Topology().NodesByID[node].Name); !isPinged[node] {
				isPinged[node] = true
				c.sendPing(node)
			}
		}
		detail = fmt.Sprintf("the nodes %q may still serve the removed tile %q; reconnect them, remove them in a generation of their own, or use another name", names, tile.Name)
	}
	return detail
}
