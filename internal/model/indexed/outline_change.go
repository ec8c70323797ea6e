package indexed

import (
	"github.com/sarnhold-transit/sheafstore/internal/model/blocks"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// CompileOutlineChange is CompileOutline with only some tiles: those whose entries differ from base, and those that
// Local.OriginNames needs. replacedTiles names the tiles of base that these replace, or that t lacks.
func (t *Topology) CompileOutlineChange(base *Topology, adjust LineageAdjuster) (_ *topology.Topology, replacedTiles []string, _ error) {
	noStrips, tileKeys := new(blocks.KeySet), new(blocks.KeySet)
	lineage, _, err := t.readLineage(listLineageKeys(noStrips, nil))
	if err != nil {
		return nil, nil, err
	}
	adjust(&lineage)
	for _, strip := range lineage.Strips {
		for tile := range strip.Joins {
			tileKeys.Add(blocks.Key(tile) + tileSalt)
		}
	}
	if err := base.tiles.VisitDifferences(t.tiles, func(keys []blocks.Key) { tileKeys.Add(keys[0]) }); err != nil {
		return nil, nil, err
	}
	replaced, _, err := readSpecs[topology.TileSpec](base.tiles, tileKeys)
	if err != nil {
		return nil, nil, err
	}
	for _, tile := range replaced {
		replacedTiles = append(replacedTiles, tile.Name)
	}
	file, err := t.readOutline(tileKeys)
	if err != nil {
		return nil, nil, err
	}
	compiled, err := topology.CompilePart(file, newPart(noStrips, nil), lineage)
	return compiled, replacedTiles, err
}
