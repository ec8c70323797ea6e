package bench

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Shard is one of Count generators that send a run's load together. A shard owns a region of tiles. It
// both writes and watches the strips of that region, so each latency is timed on one clock and each key
// is checked against a complete history.
type Shard struct {
	Index int
	Count int
}

// ParseShard parses "INDEX/COUNT", where INDEX starts at 0.
func ParseShard(text string) (Shard, error) {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexError := strconv.Atoi(indexText)
	count, countError := strconv.Atoi(countText)
	if indexError != nil || countError != nil || index < 0 || index >= count {
		return Shard{}, fmt.Errorf("shard is %q, expected INDEX/COUNT with 0 <= INDEX < COUNT", text)
	}
	return Shard{Index: index, Count: count}, nil
}

// assignShards returns the shard of each tile, by tile index. If shardCount is a multiple of the number of sites, each
// site has consecutive shards of its own, in name order, so that a generator can run in the site of its tiles.
func (c *cityPlan) assignShards(shardCount int, rush rushHour) []int {
	tilesBySite := map[string][]*tile{}
	for _, t := range c.model.tiles {
		tilesBySite[t.node.site] = append(tilesBySite[t.node.site], t)
	}
	if shardCount%len(tilesBySite) != 0 {
		tilesBySite = map[string][]*tile{"": c.model.tiles}
	}
	shards, shardsPerSite := make([]int, len(c.model.tiles)), shardCount/len(tilesBySite)
	loads, rushAnchors := c.computeTileLoads(), c.findRushAnchors(rush)
	for siteIndex, site := range slices.Sorted(maps.Keys(tilesBySite)) {
		tiles := sortByLocation(tilesBySite[site])
		for index, shardIndex := range divideRegion(tiles, loads, rushAnchors, shardsPerSite) {
			shards[tiles[index].index] = siteIndex*shardsPerSite + shardIndex
		}
	}
	return shards
}

// divideRegion returns the shard of each of tiles. Each shard gets consecutive tiles of about equal total load. The
// exception is rushAnchors, which go to the shards in turn, because the rush hour is more than one generator can send.
func divideRegion(tiles []*tile, loads []float64, rushAnchors map[*tile]bool, shardCount int) []int {
	remainingLoad := 0.0
	for _, t := range tiles {
		if !rushAnchors[t] {
			remainingLoad += loads[t.index]
		}
	}
	shards := make([]int, len(tiles))
	shardIndex, shardLoad, rushAnchorCount := 0, 0.0, 0
	for index, t := range tiles {
		if rushAnchors[t] {
			shards[index] = rushAnchorCount % shardCount
			rushAnchorCount++
			continue
		}
		// The target is recomputed for each shard, because one busy tile can exceed it several times over.
		target := remainingLoad / float64(shardCount-shardIndex)
		if shardLoad > 0 && shardLoad+loads[t.index]/2 > target && shardIndex < shardCount-1 {
			shardIndex, shardLoad, remainingLoad = shardIndex+1, 0, remainingLoad-shardLoad
		}
		shards[index] = shardIndex
		shardLoad += loads[t.index]
	}
	return shards
}

// sortByLocation returns tiles in an order in which consecutive ones are near each other.
func sortByLocation(tiles []*tile) []*tile {
	locations := make([][2]float64, len(tiles))
	for index, t := range tiles {
		locations[index] = t.location
	}
	sorted := make([]*tile, len(tiles))
	for position, index := range topology.OrderByLocation(locations) {
		sorted[position] = tiles[index]
	}
	return sorted
}

// clearForeignRoutes replaces the routes of other shards with nil.
func (p *plan) clearForeignRoutes(routes []*route) {
	for index, r := range routes {
		if _, isOwned := p.firstKeys[r.strip.name]; !isOwned {
			routes[index] = nil
		}
	}
}

// releaseForeignParts unlinks what only the planning needs, so that each garbage collection under load marks only this
// shard's strips and overlaps. No other plan can be made from the model afterwards.
func (p *plan) releaseForeignParts() {
	for _, s := range p.model.strips {
		s.overlaps = nil
		if _, isOwned := p.firstKeys[s.name]; !isOwned {
			s.members = nil
		}
	}
	p.model.strips, p.model.overlaps = nil, nil
}
