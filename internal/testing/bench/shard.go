package bench

import (
	"fmt"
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

// assignShards returns the shard of each tile, by tile index. Each shard gets a compact region of about
// equal total load.
func assignShards(tiles []*tile, loads []float64, shardCount int) []int {
	locations, remainingLoad := make([][2]float64, len(tiles)), 0.0
	for index, t := range tiles {
		locations[index] = t.location
		remainingLoad += loads[index]
	}
	shards := make([]int, len(tiles))
	shardIndex, shardLoad := 0, 0.0
	for _, tileIndex := range topology.OrderByLocation(locations) {
		// The target is recomputed for each shard, because one busy tile can exceed it several times over.
		target := remainingLoad / float64(shardCount-shardIndex)
		if shardLoad > 0 && shardLoad+loads[tileIndex]/2 > target && shardIndex < shardCount-1 {
			shardIndex, shardLoad, remainingLoad = shardIndex+1, 0, remainingLoad-shardLoad
		}
		shards[tileIndex] = shardIndex
		shardLoad += loads[tileIndex]
	}
	return shards
}
