package indexed

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/blocks"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Link stands for the overlaps that have the same coordinator and the same follower, which are indexes of tiles.
type Link struct{ Coordinator, Follower, OverlapCount uint32 }

// ListLinks returns the links with indexes into tileNames, which must list every tile. It reads the overlaps' keys, and decodes
// only the overlaps of tiles that share their key.
func (t *Topology) ListLinks(tileNames []string) ([]Link, error) {
	tilesByKey, sharedKeys := make(map[blocks.Key]uint32, len(tileNames)), new(blocks.KeySet)
	for index, name := range tileNames {
		key := makeTileKey(name)
		if _, isShared := tilesByKey[key]; isShared {
			sharedKeys.Add(key)
		}
		tilesByKey[key] = uint32(index)
	}
	decoded, decodedIndexes, err := readSpecs[topology.OverlapSpec](t.overlaps, sharedKeys)
	if err != nil {
		return nil, err
	}
	var links []Link
	linkIndexes, overlapIndex := map[[2]uint32]int{}, 0
	for keys := range t.overlaps.ListKeys() {
		index, isDecoded := slices.BinarySearch(decodedIndexes, overlapIndex)
		overlapIndex++
		var tiles [2]uint32
		for side, key := range keys[firstTileKeyIndex:firstStripKeyIndex] {
			tiles[side] = tilesByKey[key]
			if isDecoded && sharedKeys.Has(key) {
				tiles[side] = uint32(slices.Index(tileNames, decoded[index].Tiles[side]))
			}
		}
		if _, exists := linkIndexes[tiles]; !exists {
			linkIndexes[tiles] = len(links)
			links = append(links, Link{Coordinator: tiles[0], Follower: tiles[1]})
		}
		links[linkIndexes[tiles]].OverlapCount++
	}
	return links, nil
}

// FindOverlaps returns the overlap with name, and those of the tile and of the strip with it.
func (t *Topology) FindOverlaps(name string) ([]topology.OverlapSpec, error) {
	var keys blocks.KeySet
	keys.Add(makeOverlapKey(topology.NewOverlapID(name)), makeTileKey(name), makeStripKey(topology.NewStripID(name)))
	overlaps, _, err := readSpecs[topology.OverlapSpec](t.overlaps, &keys)
	return slices.DeleteFunc(overlaps, func(overlap topology.OverlapSpec) bool {
		hasStrip := slices.ContainsFunc(overlap.Strips, func(strip topology.StripSpec) bool { return strip.Name == name })
		return overlap.Name != name && !slices.Contains(overlap.Tiles, name) && !hasStrip
	}), err
}

// FindPrivateStripTile returns the name of the tile that has the named private strip, or "".
func (t *Topology) FindPrivateStripTile(strip string) (string, error) {
	var keys blocks.KeySet
	keys.Add(makeStripKey(topology.NewStripID(strip)))
	tiles, _, err := readSpecs[topology.TileSpec](t.tiles, &keys)
	for _, tile := range tiles {
		if slices.Contains(tile.PrivateStrips, strip) {
			return tile.Name, nil
		}
	}
	return "", err
}
