package mixing

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

var shapes = []generate.Shape{generate.ShapeCorridor, generate.ShapeRing}

func runScenario(t *testing.T, name string, options Options) *Result {
	t.Helper()
	scenario, err := FindScenario(name)
	if err != nil {
		t.Fatal(err)
	}
	result, err := Run(t.Context(), scenario, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(result)
	return result
}

// The times in this test are simulated, so they do not depend on the machine.
func TestSimulatedTargets(t *testing.T) {
	const tileCount, expectedHopCount = 64, 3
	isWithinMessageLimit := func(r *Result) bool { return r.MessagesPerTile.Broadcast > 1.9 && r.MessagesPerTile.GetTotal() <= 3 }
	checks := map[string]func(*Result) bool{
		"isolated":  isWithinMessageLimit,
		"sustained": isWithinMessageLimit,
		// A watched tile adds a commit to its broadcast. Two tiles share one watched overlap, and both need a round on it.
		"watched": func(r *Result) bool {
			actual := r.MessagesPerTile
			return actual.Broadcast > 1.9 && actual.GetTotal()-actual.Overlap <= 4 && actual.Overlap <= 2
		},
		"healthy": func(r *Result) bool {
			return r.MaxHopCount == expectedHopCount && r.GetLatency(1) < 15*time.Millisecond
		},
		"dead-relays":  func(r *Result) bool { return r.GetLatency(1) > 50*time.Millisecond && r.GetLatency(1) < time.Second },
		"no-shortcuts": func(r *Result) bool { return r.GetLatency(1) < 15*time.Second },
		"neighbours-only": func(r *Result) bool {
			return r.MaxHopCount == 0 && r.GetLatency(0.5) > 30*time.Millisecond && r.GetLatency(1) < 75*time.Millisecond
		},
		"conflicts": func(r *Result) bool {
			return r.Conflicts.SiblingCount == tileCount && r.Conflicts.ClearanceTime < 50*time.Millisecond
		},
	}
	for _, shape := range shapes {
		for _, name := range ListScenarioNames() {
			t.Run(fmt.Sprint(shape, "/", name), func(t *testing.T) {
				t.Parallel()
				result := runScenario(t, name, Options{Layout: Layout{Shape: shape, TileCount: tileCount, Seed: 1}, WriteCount: 40, WritesPerSecond: 20})
				if !checks[name](result) {
					t.Errorf("the result misses its target: %v", result)
				}
			})
		}
	}
}

func TestSharedMachinesAddNoMessages(t *testing.T) {
	options := Options{Layout: Layout{Shape: generate.ShapeCorridor, TileCount: 64, TilesPerMachine: 4, Seed: 1}, WriteCount: 40, WritesPerSecond: 20}
	for _, name := range []string{"isolated", "sustained"} {
		if result := runScenario(t, name, options); result.MessagesPerTile.GetTotal() > 2.3 {
			t.Errorf("the result is %v, expected learned cells to leave with the heartbeats", result)
		}
	}
}

func TestWatchedJunctionCostsLittleMoreThanMinimum(t *testing.T) {
	costs, err := MeasureCosts(t.Context(), 64, 1)
	if err != nil {
		t.Fatal(err)
	}
	actual, minimum := costs[0].Actual, costs[0].Minimum
	if actual.CountDatagrams() > 1.25*minimum.CountDatagrams() || actual.Fsyncs > 1.1*minimum.Fsyncs || actual.Fsyncs < costs[0].TileCount {
		t.Errorf("a write costs %+v, expected at most 25%% more datagrams and 10%% more fsyncs than %+v", actual, minimum)
	}
}

func TestProcessesSpreadWritesAndClearConflicts(t *testing.T) {
	options := Options{
		Layout:     Layout{Shape: generate.ShapeRing, TileCount: MinTileCount, Seed: 1},
		BinaryPath: clustertest.BuildBinary(t), ParentDirectory: t.TempDir(), WriteCount: 5, WritesPerSecond: 20,
	}
	if result := runScenario(t, "dead-relays", options); result.MaxHopCount == 0 || len(result.Latencies) != options.WriteCount {
		t.Errorf("the result is %v, expected %d broadcast writes", result, options.WriteCount)
	}
	if result := runScenario(t, "conflicts", options); result.Conflicts.SiblingCount < 2 {
		t.Errorf("the result is %v, expected concurrent writes", result)
	}
}

func TestRoundsMatchClosedForms(t *testing.T) {
	const tileCount = 64
	for _, shape := range shapes {
		actual, err := MeasureRounds(t.Context(), Layout{Shape: shape, TileCount: tileCount, Seed: 1})
		if err != nil {
			t.Fatal(err)
		}
		angle, eccentricity := math.Pi/tileCount, tileCount-1
		if shape == generate.ShapeRing {
			angle, eccentricity = 2*angle, tileCount/2
		}
		// The slowest mode starts at twice the mean and shrinks by λ₂/3 in each round.
		gap := 2 - 2*math.Cos(angle)
		diffusion := 3 * math.Log(2/diffusionTolerance) / gap
		if math.Abs(actual.SpectralGap/gap-1) > 1e-6 || math.Abs(float64(actual.Diffusion)/diffusion-1) > 0.01 ||
			actual.NeighbourJoins != eccentricity+commitRoundCount || actual.Broadcast != sheaf.ComputeBroadcastDepth(tileCount)+commitRoundCount {
			t.Errorf("rounds are %+v, expected gap %g, diffusion %.0f, %d neighbour joins and the tree's depth, both with one commit", actual, gap, diffusion, eccentricity)
		}
	}
}

func TestEveryHopCrossesNodes(t *testing.T) {
	l, err := newLine(Layout{Shape: generate.ShapeRing, TileCount: 1000, NodeCount: MinPackedNodeCount})
	if err != nil {
		t.Fatal(err)
	}
	for _, edge := range slices.Concat(l.overlaps, l.shortcuts) {
		if l.getOwner(edge.Tail) == l.getOwner(edge.Head) {
			t.Errorf("edge %v stays within node %s", edge, l.getOwner(edge.Tail))
		}
	}
}

func TestTrackerRejectsUnmappedPosition(t *testing.T) {
	l, err := newLine(Layout{Shape: generate.ShapeCorridor, TileCount: MinTileCount})
	if err != nil {
		t.Fatal(err)
	}
	tracker := newTracker(l, make([]bool, MinTileCount))
	tracker.addWrite(0, "key", 7, 0)
	tracker.recordArrival(5, "key", 7, time.Millisecond)
	if _, err := tracker.listLatencies(); err == nil || !strings.Contains(err.Error(), "tile 5 shows position 7") {
		t.Errorf("the error is %v, expected one for tile 5", err)
	}
}
