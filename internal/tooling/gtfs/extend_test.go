package gtfs

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

var additionPattern = regexp.MustCompile(`^(tile|overlap) "[^"]+" (is added|gains strip)`)

func compileFile(t *testing.T, file *topology.File) *topology.Topology {
	t.Helper()
	compiled, err := topology.Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	return compiled
}

// extendWithEdits imports the edited fixture as an extension of current, and checks that it only adds.
func extendWithEdits(t *testing.T, current *topology.File, replacements ...string) *topology.Topology {
	t.Helper()
	previous := compileFile(t, current)
	file, _ := importEdited(t, Options{Current: previous}, replacements...)
	next := compileFile(t, file)
	difference := topology.Diff(previous, next, false)
	if len(difference.Refusals) > 0 || len(difference.Changes) == 0 || slices.ContainsFunc(difference.Changes, func(change string) bool { return !additionPattern.MatchString(change) }) {
		t.Fatalf("difference is %+v, expected only additions", difference)
	}
	return next
}

// addLocalLine has a station at 0.0225 degrees, between Market at 0.02 and Terminus at 0.03, and a branch from it.
var addLocalLine = []string{
	"Bus Depot,", "Halt,A,0,0.0225,0,\nQuarry,Q,0.05,0.0225,0,\nBus Depot,",
	"bus,99,3", "bus,99,3\nadded,L,1",
	"bus,daily", "added,daily,added,\nadded,daily,branch,\nbus,daily",
	"night,B", "added,M,1\nadded,A,2\nadded,T,3\nbranch,A,1\nbranch,Q,2\nnight,B",
}

// getDistance returns the position at tile from of what tile to has at position 0 of strip.
func getDistance(compiled *topology.Topology, strip, from, to string) int64 {
	position := compiled.FieldsByName[generate.FieldPosition]
	fromFrame, _ := findFrame(compiled.GetStrip(strip), from)
	toFrame, _ := findFrame(compiled.GetStrip(strip), to)
	return toFrame.Get(position).Then(fromFrame.Get(position).Invert(0), 0).Offset
}

func TestExtensionKeepsAnOverlapThatANewLineSplits(t *testing.T) {
	for _, sign := range []int64{1, -1} {
		current := importFixture(t, Options{})
		// The operator has recalibrated the spur, and may have reversed its direction.
		for _, overlap := range current.Overlaps {
			for _, strip := range overlap.Strips {
				if strip.Name == "line-x_spur" {
					strip.Maps[generate.FieldPosition][1].Offset *= sign
					strip.Maps[generate.FieldSignalOffset] = []topology.MapSpec{{}, {Offset: 7}}
				}
			}
		}
		next := extendWithEdits(t, current, addLocalLine...)
		whole, part := getDistance(next, "line-x_spur", "market-old_M", "terminus_T"), getDistance(next, "line-x_spur", "market-old_M", "halt_A")
		if fraction := float64(part) / float64(whole); fraction < 0.249 || fraction > 0.251 {
			t.Errorf("sign %d: the new station is at %d of %d, expected a quarter", sign, part, whole)
		}
		if actual, expected := next.RoutesByTile["halt_A"].Node.Name, next.RoutesByTile["market-old_M"].Node.Name; actual != expected {
			t.Errorf("the new tile is on node %s, expected %s of the nearest tile", actual, expected)
		}
	}
}

func TestExtensionFollowsTheTileCount(t *testing.T) {
	for _, tileCount := range []int{3, 5, 8, 40} {
		current := importFixture(t, Options{TileCount: tileCount})
		// The feed renames a station, which must keep its tile.
		unchanged, _ := importEdited(t, Options{Current: compileFile(t, current)}, "West,W", "Westend,W")
		if unchanged.Generation != current.Generation {
			t.Errorf("%d tiles: the same network gives the changes %q", tileCount, topology.Diff(compileFile(t, current), compileFile(t, unchanged), true).Changes)
		}
		next := extendWithEdits(t, current, addLocalLine...)
		isSubdivided := slices.ContainsFunc(next.File.Tiles, func(tile topology.TileSpec) bool { return strings.HasPrefix(tile.Name, "halt_A.Q.") })
		if next.RoutesByTile["quarry_Q"] == nil || isSubdivided != (tileCount == 40) {
			t.Errorf("%d tiles: the extension has the tiles %v", tileCount, next.File.Tiles)
		}
	}
}
