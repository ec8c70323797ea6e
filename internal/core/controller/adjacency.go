package controller

import (
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

// maxLoadedTileCount bounds the memory of the definitions that one task compiles, unless a node has more tiles.
const maxLoadedTileCount = 1000

// adjacency holds the neighbours of the tiles that the balancer may move. A task reads them from the document on demand.
type adjacency struct {
	document *clusterstate.Document
	// neighbours has one element for each overlap of a tile.
	neighbours map[cell.TileID][]cell.TileID
	isLoading  bool
}

// load reports whether the neighbours of the tiles of machines are known. If not, a later plan has them.
func (a *adjacency) load(p *plan, machines ...*machineModel) bool {
	document := p.state.Document
	if a.document != document {
		a.document, a.neighbours = document, map[cell.TileID][]cell.TileID{}
	}
	namesByTile := map[cell.TileID]string{}
	for _, node := range p.nodeList {
		if len(namesByTile) >= maxLoadedTileCount || !slices.Contains(machines, node.machine) {
			continue
		}
		p.countVisits(len(node.owned))
		for _, tile := range node.owned {
			if _, isKnown := a.neighbours[tile.Tile]; !isKnown {
				namesByTile[tile.Tile] = p.local.GetRoute(tile.Tile).Tile
			}
		}
	}
	if len(namesByTile) == 0 || a.isLoading {
		return len(namesByTile) == 0
	}
	a.isLoading = true
	controller := p.Controller
	p.Host.RunTask(func() func() {
		neighbours := readNeighbours(document, namesByTile)
		return func() {
			a.isLoading = false
			if a.document == document {
				maps.Copy(a.neighbours, neighbours)
			}
			controller.planSoon()
		}
	})
	return false
}

// readNeighbours gives the tiles no neighbours if document does not compile, which every node would have refused to install.
func readNeighbours(document *clusterstate.Document, namesByTile map[cell.TileID]string) map[cell.TileID][]cell.TileID {
	neighbours := map[cell.TileID][]cell.TileID{}
	for tile := range namesByTile {
		neighbours[tile] = nil
	}
	definitions, _ := document.DefineTiles(slices.Sorted(maps.Values(namesByTile)))
	for _, definition := range definitions {
		for _, overlap := range definition.Overlaps {
			neighbours[definition.ID] = append(neighbours[definition.ID], overlap.NeighbourID)
		}
	}
	return neighbours
}
