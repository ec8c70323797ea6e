package randomized

import (
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// startDistrictWatches watches most strips of tile as its part of a district, and one of them at a source on any of its tiles.
func (r *run) startDistrictWatches(tile *topology.LocalTile) {
	omitted, strip := pick(r.random, tile.Strips...), pick(r.random, tile.Strips...)
	isSelected := func(candidate *topology.LocalStrip) bool { return candidate.Name != omitted.Name || omitted == strip }
	sourceTile := pick(r.random, strip.Members...).Name
	started := []*promise.Watch{r.checker.StartPart(&r.district, r.pickServer(tile.Name), tile.Name, isSelected)}
	if r.cluster.Topology.RoutesByTile[sourceTile] != nil {
		started = append(started, r.checker.StartSource(&r.district, r.pickServer(sourceTile), sourceTile, strip.Name))
	}
	for _, watch := range started {
		if watch != nil {
			r.watches = append(r.watches, watch)
		}
	}
}
