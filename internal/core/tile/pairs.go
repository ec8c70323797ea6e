package tile

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/pairing"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxPairStepCount bounds the cells and summaries of one call of SummarizePairs, which then takes about a millisecond.
const maxPairStepCount = 2000

// Pairs describes the pairs of readings on the overlaps of one tile.
type Pairs struct {
	Tile      *topology.LocalTile
	Summaries []pairing.Summary
}

// SummarizePairs describes some of those tiles that the node serves with their current definition. It must be called again
// with remaining until that is empty.
func (h *Host) SummarizePairs(tiles []*topology.LocalTile, window time.Duration) (results []Pairs, remaining []*topology.LocalTile) {
	for budget := maxPairStepCount; len(tiles) > 0 && budget > 0; tiles = tiles[1:] {
		t := h.getTile(tiles[0])
		if t == nil || !t.hasCurrentDefinition() {
			continue
		}
		cellCount, isScanned := t.sampler.ContinueScan(budget)
		if !isScanned {
			break
		}
		summaries := t.sampler.Summarize(window)
		results = append(results, Pairs{tiles[0], summaries})
		budget -= cellCount + len(summaries)
	}
	return results, tiles
}
