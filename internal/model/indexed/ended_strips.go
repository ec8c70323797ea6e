package indexed

import (
	"slices"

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
	overlaps, _, err := readSpecs[topology.OverlapSpec](subtractBlocks(t.overlaps, other.overlaps), tileKeys)
	for _, overlap := range overlaps {
		for _, strip := range overlap.Strips {
			for _, tile := range overlap.Tiles {
				visit(listing{tile, strip.Name})
			}
		}
	}
	return err
}

// ListTilesLosingStrips returns the names of at least those of tiles, which base defines, whose definition in t does not continue
// every strip. It compiles nothing, and decodes only the blocks that differ.
func (t *Topology) ListTilesLosingStrips(base *Topology, tiles []*topology.LocalTile) (names []string, _ error) {
	var tileKeys, stripKeys blocks.KeySet
	for _, tile := range tiles {
		tileKeys.Add(makeTileKey(tile.Name))
		for _, strip := range tile.Strips {
			stripKeys.Add(makeStripKey(topology.NewStripID(strip.Name)))
		}
	}
	isRemoved := map[listing]bool{}
	if err := base.visitAddedListings(t, &tileKeys, func(removed listing) { isRemoved[removed] = true }); err != nil {
		return nil, err
	}
	if err := t.visitAddedListings(base, &tileKeys, func(added listing) { delete(isRemoved, added) }); err != nil {
		return nil, err
	}
	// A generation that the node has missed may have removed a strip or a membership that t has again.
	lineage, _, err := t.readLineage(listLineageKeys(&stripKeys, nil))
	if err != nil {
		return nil, err
	}
	mayHaveEnded := func(strip *topology.LocalStrip) bool {
		return isRemoved[listing{strip.Tile.Name, strip.Name}] || !lineage.KeepsIdentities(strip)
	}
	for _, tile := range tiles {
		if slices.ContainsFunc(tile.Strips, mayHaveEnded) {
			names = append(names, tile.Name)
		}
	}
	return names, nil
}
