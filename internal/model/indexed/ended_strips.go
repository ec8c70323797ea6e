package indexed

import (
	"github.com/sarnhold-transit/sheafstore/internal/model/blocks"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// listing is one mention of a tile's strip in a file.
type listing struct{ tile, strip string }

// visitAddedListings visits at least the listings of the tiles with tileKeys that t has and other lacks.
func (t *Topology) visitAddedListings(other *Topology, tileKeys *blocks.KeySet, visit func(listing)) error {
	tiles, _, err := readSpecs[topology.TileSpec](subtractBlocks(t.tiles, other.tiles), tileKeys)
	if err != nil {
		return err
	}
	for _, tile := range tiles {
		for _, strip := range tile.PrivateStrips {
			visit(listing{tile.Name, strip})
		}
	}
	return visitOverlapListings(subtractBlocks(t.overlaps, other.overlaps), tileKeys, visit)
}

func visitOverlapListings(list blocks.List, keys *blocks.KeySet, visit func(listing)) error {
	overlaps, _, err := readSpecs[topology.OverlapSpec](list, keys)
	for _, overlap := range overlaps {
		for _, strip := range overlap.Strips {
			for _, tile := range overlap.Tiles {
				visit(listing{tile, strip.Name})
			}
		}
	}
	return err
}

// FindEndedStrips returns the strips of tiles that base still continues and t does not, and may add those that neither continues.
// It compiles nothing, and decodes only the blocks that differ and the listings of the strips that those have lost.
func (t *Topology) FindEndedStrips(base *Topology, tiles []*topology.LocalTile) (map[*topology.LocalStrip]bool, error) {
	var tileKeys, stripKeys blocks.KeySet
	for _, tile := range tiles {
		tileKeys.Add(makeTileKey(tile.Name))
		for _, strip := range tile.Strips {
			stripKeys.Add(makeStripKey(topology.NewStripID(strip.Name)))
		}
	}
	isRemoved, err := t.findRemovedListings(base, &tileKeys)
	if err != nil {
		return nil, err
	}
	// A generation that the node has missed may have removed a strip or a membership that t has again.
	lineage, _, err := t.readLineage(listLineageKeys(&stripKeys, nil))
	if err != nil {
		return nil, err
	}
	ended := map[*topology.LocalStrip]bool{}
	for _, tile := range tiles {
		for _, strip := range tile.Strips {
			if isRemoved[listing{tile.Name, strip.Name}] || !lineage.KeepsIdentities(strip) {
				ended[strip] = true
			}
		}
	}
	return ended, nil
}

// findRemovedListings returns those that base has and t lacks. It is exact for the tiles with tileKeys.
func (t *Topology) findRemovedListings(base *Topology, tileKeys *blocks.KeySet) (map[listing]bool, error) {
	isRemoved := map[listing]bool{}
	if err := base.visitAddedListings(t, tileKeys, func(removed listing) { isRemoved[removed] = true }); err != nil {
		return nil, err
	}
	keepListing := func(kept listing) { delete(isRemoved, kept) }
	if err := t.visitAddedListings(base, tileKeys, keepListing); err != nil || len(isRemoved) == 0 {
		return isRemoved, err
	}
	// An unchanged overlap of the tile may list the strip too.
	var stripKeys blocks.KeySet
	for removed := range isRemoved {
		stripKeys.Add(makeStripKey(topology.NewStripID(removed.strip)))
	}
	return isRemoved, visitOverlapListings(t.overlaps, &stripKeys, keepListing)
}
