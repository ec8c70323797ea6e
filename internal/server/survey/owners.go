package survey

import (
	"slices"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// packOwnedTiles moves the tiles without sums from the report of one node to its OwnedTiles. Those are nearly all in a wave that
// reads few overlaps, and a message for each would cost the root of a large cluster several megabytes.
func packOwnedTiles(report *sheafv1.SubtreeReport, node string) {
	owned := &sheafv1.OwnedTiles{Node: node}
	report.Tiles = slices.DeleteFunc(report.Tiles, func(tile *sheafv1.TileReport) bool {
		hasSums := tile.AgreedOverlapCount+tile.KnownResidualCount > 0
		if !hasSums {
			owned.Tiles, owned.Epochs = append(owned.Tiles, tile.Tile), append(owned.Epochs, tile.Epoch)
		}
		return !hasSums
	})
	if len(owned.Tiles) > 0 {
		report.OwnedTiles = append(report.OwnedTiles, owned)
	}
}

// tileOwner is the zero value for a tile without an owner. sums may be nil.
type tileOwner struct {
	node  string
	epoch uint64
	sums  *sheafv1.TileReport
}

// tileOwners holds the owner with the highest epoch for each tile of this node's topology.
type tileOwners struct {
	local *topology.Local
	// byRoute is parallel to local.Routes. count is the number of its elements that are set.
	byRoute []tileOwner
	count   int
}

func chooseOwners(local *topology.Local, report *sheafv1.SubtreeReport) *tileOwners {
	o := &tileOwners{local: local, byRoute: make([]tileOwner, local.Routes.Len())}
	for _, tile := range report.Tiles {
		o.addOwner(tile.Tile, tileOwner{tile.Node, tile.Epoch, tile})
	}
	for _, owned := range report.OwnedTiles {
		for index := range min(len(owned.Tiles), len(owned.Epochs)) {
			o.addOwner(owned.Tiles[index], tileOwner{node: owned.Node, epoch: owned.Epochs[index]})
		}
	}
	return o
}

func (o *tileOwners) addOwner(tile string, added tileOwner) {
	index, exists := o.local.FindRouteIndex(tile)
	if !exists || added.node == "" {
		return
	}
	switch known := &o.byRoute[index]; {
	case known.node == "":
		*known = added
		o.count++
	case added.epoch > known.epoch:
		*known = added
	}
}

func (o *tileOwners) findOwner(tile string) (owner tileOwner, exists bool) {
	if index, isDefined := o.local.FindRouteIndex(tile); isDefined {
		owner = o.byRoute[index]
	}
	return owner, owner.node != ""
}

func (o *tileOwners) isComplete() bool { return o.count == len(o.byRoute) }
