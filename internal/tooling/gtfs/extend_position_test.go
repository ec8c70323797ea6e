package gtfs

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/google/go-cmp/cmp"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

const metresPerDegreeAtEquator = 111195

type testStop struct {
	name string
	// x and y are in metres.
	x, y float64
}

// importTrips imports trips such as "R a b c", which list a route and its stop IDs. Route R is a metro, and B a bus.
func importTrips(t *testing.T, options Options, stops map[string]testStop, trips ...string) *topology.Topology {
	t.Helper()
	tables := map[string]string{
		"stops.txt": "stop_id,stop_name,stop_lat,stop_lon\n", "routes.txt": "route_id,route_short_name,route_type\nR,R,1\nB,B,3\n",
		"trips.txt": "route_id,trip_id\n", "stop_times.txt": "trip_id,stop_id,stop_sequence\n",
	}
	for id, entry := range stops {
		tables["stops.txt"] += fmt.Sprintf("%s,%s,%f,%f\n", id, entry.name, entry.y/metresPerDegreeAtEquator, 10+entry.x/metresPerDegreeAtEquator)
	}
	for tripID, text := range trips {
		fields := strings.Fields(text)
		tables["trips.txt"] += fmt.Sprintf("%s,%d\n", fields[0], tripID)
		for sequence, id := range fields[1:] {
			tables["stop_times.txt"] += fmt.Sprintf("%d,%s,%d\n", tripID, id, sequence)
		}
	}
	files := fstest.MapFS{}
	for name, text := range tables {
		files[name] = &fstest.MapFile{Data: []byte(text)}
	}
	file, _, err := Import(files, options)
	if err != nil {
		t.Fatal(err)
	}
	return compileFile(t, file)
}

func TestStopsOfOtherRoutesDoNotMergeOrSplitStations(t *testing.T) {
	stops := map[string]testStop{
		"1": {"Market", 0, 190}, "2": {"Harbour", 0, 1320},
		"10": {"West", 0, -1000}, "11": {"Market", 0, 0}, "12": {"Market", 0, 380}, "13": {"Harbour", 0, 1500}, "14": {"Harbour", 0, 1540},
	}
	imported := importTrips(t, Options{}, stops, "R 10 11 12 13", "R 14 12 11 10", "B 1 2")
	expected := []string{"harbour_13", "market_11", "market_12", "west_10"}
	if difference := cmp.Diff(expected, slices.Sorted(maps.Keys(imported.RoutesByTile))); difference != "" {
		t.Error(difference)
	}
}

func TestExtensionKeepsTrackDistancesOnABranchedLine(t *testing.T) {
	locations := [][2]float64{{0, 0}, {600, 0}, {1700, 0}, {-700, 0}, {-1200, 0}, {0, 1600}, {0, 343}, {0, 1300}, {0, 2000}, {300, 343}}
	// The IDs decide from which terminus, and in which order, each import walks the branches.
	for rotation := range 2 * len(locations) {
		ids, stops := make([]string, len(locations)), map[string]testStop{}
		for index, location := range locations {
			ids[index] = fmt.Sprint("S", (index*(1+rotation/len(locations)*2)+rotation)%len(locations))
			stops[ids[index]] = testStop{ids[index], location[0], location[1]}
		}
		formatTrip := func(indexes ...int) (text string) {
			for _, index := range indexes {
				text += " " + ids[index]
			}
			return "R" + text
		}
		current := importTrips(t, Options{}, stops, formatTrip(0, 1, 2), formatTrip(0, 3, 4), formatTrip(0, 5))
		next := importTrips(t, Options{Current: current}, stops, formatTrip(0, 1, 2), formatTrip(0, 3, 4), formatTrip(0, 6, 7, 5, 8), formatTrip(6, 9))
		for _, pair := range [][3]int{{0, 6, 343}, {6, 7, 957}, {7, 5, 300}, {5, 8, 400}, {0, 8, 2000}, {6, 9, 300}} {
			distance := getDistance(next, "line-R", ids[pair[0]], ids[pair[1]]) / centimetresPerMetre
			if deviation := max(distance, -distance) - int64(pair[2]); deviation < -2 || deviation > 2 {
				t.Errorf("IDs %v: stations %d and %d are %d m apart, expected %d m", ids, pair[0], pair[1], distance, pair[2])
			}
		}
	}
}

func TestExtensionKeepsTheDirectionOfALineWithOneRemainingStation(t *testing.T) {
	stops := map[string]testStop{"a": {"a", -2000, 0}, "b": {"b", 0, 0}, "c": {"c", 3000, 0}, "west": {"west", -700, 0}, "east": {"east", 900, 0}}
	for _, deployed := range []string{"R a b", "R b c", "R a b c"} {
		current := importTrips(t, Options{Deployment: generate.Deployment{NodeCount: 2, MachineCount: 2}}, stops, deployed)
		for _, trip := range []string{"R west b", "R b east", "R west b east"} {
			next := importTrips(t, Options{Current: current}, stops, trip)
			ids := slices.Concat(strings.Fields(deployed)[1:], strings.Fields(trip)[1:])
			for _, from := range ids {
				for _, to := range ids {
					actual, expected := math.Abs(float64(getDistance(next, "line-R", from, to)/centimetresPerMetre)), stops[to].x-stops[from].x
					if expected > 0 && math.Abs(actual-expected) > 2 {
						t.Errorf("%q extended by %q: %s and %s are %g m apart, expected %g m", deployed, trip, from, to, actual, expected)
					}
				}
			}
		}
	}
}

func TestExtensionMeasuresANewBranchFromItsJunction(t *testing.T) {
	stops := map[string]testStop{"j": {"j", 0, 0}, "west": {"west", -1000, 0}, "east": {"east", 1000, 0}, "north": {"north", 0, 1000}, "new": {"new", 600, 800}}
	current := importTrips(t, Options{}, stops, "R west j east", "R j north")
	// The track to the member that is nearest to the new station keeps its deployed length.
	stops["north"] = testStop{"north", 0, 850}
	next := importTrips(t, Options{Current: current}, stops, "R west j east", "R j north", "R j new")
	if actual := math.Abs(float64(getDistance(next, "junction-"+makeName("j", "j"), "j", "new") / centimetresPerMetre)); math.Abs(actual-1000) > 2 {
		t.Errorf("the new station is %g m from the junction, expected 1000 m", actual)
	}
}
