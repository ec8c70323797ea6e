package gtfs

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// minCopiedCount is the number of added stations at the locations of deployed tiles from which they count as a copy of
// the network, if they are also most of the added or of the deployed ones. A new line has a few, at its interchanges.
const minCopiedCount = 5

// CheckAdditions describes what next adds to previous because it was imported from a feed with other IDs: copies of
// stations and lines that remain, and tracks that are too short to join their tiles.
func CheckAdditions(previous, next *topology.Topology) []string {
	return slices.Concat(listCopiedStations(previous, next), listCopiedLines(previous, next), listImpossibleTracks(previous, next))
}

func listCopiedStations(previous, next *topology.Topology) (problems []string) {
	tiles, _ := listDeployedTiles(next.File)
	remaining := map[point][]*deployedTile{}
	var added []*deployedTile
	for _, current := range tiles {
		switch {
		case len(current.Location) == 0:
		case previous.RoutesByTile[current.Name] != nil:
			remaining[point(current.Location)] = append(remaining[point(current.Location)], current)
		case current.hasStopIDs():
			added = append(added, current)
		}
	}
	coincident := slices.DeleteFunc(slices.Clone(added), func(current *deployedTile) bool { return remaining[point(current.Location)] == nil })
	isNetworkCopied := len(coincident) >= minCopiedCount && 2*len(coincident) > min(len(added), len(remaining))
	for _, current := range coincident {
		for _, original := range remaining[point(current.Location)] {
			isNewNeighbour := func(neighbour *deployedTile) bool {
				return !slices.ContainsFunc(original.neighbours, func(other *deployedTile) bool { return slices.Equal(other.Location, neighbour.Location) })
			}
			if isNetworkCopied || !slices.ContainsFunc(current.neighbours, isNewNeighbour) {
				problems = append(problems, fmt.Sprintf("tile %q is a copy of the station of tile %q, which remains", current.Name, original.Name))
				break
			}
		}
	}
	return problems
}

func listCopiedLines(previous, next *topology.Topology) (problems []string) {
	lines := listDeployedLines(next.File)
	for _, added := range lines {
		for _, original := range lines {
			if added.slug == original.slug && previous.GetStrip(added.name) == nil && previous.GetStrip(original.name) != nil && maps.Equal(added.tiles, original.tiles) {
				problems = append(problems, fmt.Sprintf("strip %q is a copy of the line of strip %q, which remains", added.name, original.name))
			}
		}
	}
	return problems
}

// measureBorder returns the length in metres of an overlap that an import has made of a track.
func measureBorder(compiled *topology.Topology, overlap topology.OverlapSpec) (length float64, isTrack bool) {
	index := slices.IndexFunc(overlap.Strips, func(strip topology.StripSpec) bool { return strip.Name == borderStripPrefix+overlap.Name })
	position := compiled.FieldsByName[generate.FieldPosition]
	if index < 0 || position == nil {
		return 0, false
	}
	sides := overlap.Strips[index].GetRestriction(position)
	return math.Abs(float64(sides[1].Offset-sides[0].Offset)) / centimetresPerMetre, true
}

func listImpossibleTracks(previous, next *topology.Topology) (problems []string) {
	existing := indexOverlaps(previous.File)
	for _, overlap := range next.File.Overlaps {
		first, second := next.RoutesByTile[overlap.Tiles[0]], next.RoutesByTile[overlap.Tiles[1]]
		length, isTrack := measureBorder(next, overlap)
		isImported := isTrack && first.Labels[stopIDLabel]+second.Labels[stopIDLabel] != ""
		if _, exists := existing[overlap.Name]; exists || !isImported || len(first.Location) == 0 || len(second.Location) == 0 {
			continue
		}
		if distance := measureDistance(first.Location, second.Location); distance > length+2*maxStationShift {
			problems = append(problems, fmt.Sprintf("overlap %q is a track of %.0f m between tiles that are %.0f m apart", overlap.Name, length, distance))
		}
	}
	return problems
}
