package dev

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

const (
	// By default there is one train for every overlapsPerTrain overlaps, up to maxDefaultTrainCount:
	// about 1,000 writes/s, which leaves a laptop responsive.
	overlapsPerTrain     = 5
	maxDefaultTrainCount = 200
	// maxTrainCount bounds --trains. Each train is a goroutine; sheaf bench generates real load.
	maxTrainCount = 10_000
)

// railNetwork is a topology seen as tracks: a train runs from tile to tile across overlaps.
type railNetwork struct {
	*topology.Topology
	// crossings lists, for each tile, the ways to leave it.
	crossings map[string][]crossing
	// positionField receives the trains' positions. It is nil if the topology has no field.
	positionField *topology.Field
	// occupancyField receives an estimate that both sides write. It may be nil.
	occupancyField *topology.Field
}

// crossing is an overlap in one direction.
type crossing struct {
	overlap *topology.OverlapSpec
	// strip is the overlap's strip that the fewest overlaps list: its border rather than a whole line.
	strip *topology.StripSpec
	// side is the index in overlap.Tiles of the tile that the train leaves.
	side int
}

func (c crossing) getDestination() string { return c.overlap.Tiles[1-c.side] }

func newRailNetwork(compiled *topology.Topology) *railNetwork {
	network := &railNetwork{Topology: compiled, crossings: make(map[string][]crossing), positionField: compiled.FieldsByName[generate.FieldPosition]}
	if network.positionField == nil && len(compiled.Fields) > 0 {
		isInteger := func(field *topology.Field) bool { return field.Type == cell.KindInteger }
		network.positionField = compiled.Fields[max(0, slices.IndexFunc(compiled.Fields, isInteger))]
	}
	if field := compiled.FieldsByName[generate.FieldOccupancy]; field != nil && field.Type == cell.KindNumber {
		network.occupancyField = field
	}

	listingCounts := make(map[string]int)
	for _, overlap := range compiled.File.Overlaps {
		for _, strip := range overlap.Strips {
			listingCounts[strip.Name]++
		}
	}
	for index := range compiled.File.Overlaps {
		overlap := &compiled.File.Overlaps[index]
		if len(overlap.Strips) == 0 {
			continue
		}
		strip := slices.MinFunc(overlap.Strips, func(left, right topology.StripSpec) int { return listingCounts[left.Name] - listingCounts[right.Name] })
		for side, tile := range overlap.Tiles {
			network.crossings[tile] = append(network.crossings[tile], crossing{overlap, &strip, side})
		}
	}
	return network
}

// chooseTrainCount returns 0 if there is nothing to write to, and otherwise requested or the default.
func (r *railNetwork) chooseTrainCount(requested *int) int {
	switch {
	case len(r.crossings) == 0 || r.positionField == nil:
		return 0
	case requested != nil:
		return *requested
	default:
		return min(maxDefaultTrainCount, 1+len(r.File.Overlaps)/overlapsPerTrain)
	}
}

// listNearestNodes returns first, and the preferred nodes of the tiles nearest to tile in overlaps crossed, up to nodeCount.
func (r *railNetwork) listNearestNodes(first, tile string, nodeCount int) []string {
	nodes := []string{first}
	queue, isQueued := []string{tile}, map[string]bool{tile: true}
	for ; r.RoutesByTile[tile] != nil && len(queue) > 0 && len(nodes) < nodeCount; queue = queue[1:] {
		if node := r.RoutesByTile[queue[0]].Node.Name; !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
		for _, exit := range r.crossings[queue[0]] {
			if neighbour := exit.getDestination(); !isQueued[neighbour] {
				queue, isQueued[neighbour] = append(queue, neighbour), true
			}
		}
	}
	return nodes
}
