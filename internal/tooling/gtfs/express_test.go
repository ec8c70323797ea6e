package gtfs

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// wye has a direct run of 5 km from north to south, and a branch via an airport that is 700 m from the straight line.
type wye struct {
	// directShape lists the stops through which the direct run's shape leads. If it is empty, no route has a shape.
	directShape []string
	// The distances are values of shape_dist_traveled. Each half of the branch has halfBranchDistance.
	directDistance, halfBranchDistance float64
	lacksBranch, lacksDirectRun        bool
}

func (w wye) buildFeed() fstest.MapFS {
	locations := map[string]string{"north": "52.545,13.4", "airport": "52.5225,13.4103", "south": "52.5,13.4", "midpoint": "52.5225,13.4"}
	tables := map[string]string{
		"stops": "stop_id,stop_name,stop_lat,stop_lon\n", "routes": "route_id,route_short_name,route_type\n", "trips": "route_id,trip_id,shape_id\n",
		"stop_times": "trip_id,stop_id,stop_sequence,shape_dist_traveled\n", "shapes": "shape_id,shape_pt_lat,shape_pt_lon,shape_pt_sequence\n",
	}
	branch := []string{"north", "airport", "south"}
	for _, name := range branch {
		tables["stops"] += fmt.Sprintf("%s,%[1]s,%s\n", name, locations[name])
	}
	addRoute := func(name string, stops, shapeStops []string, distance float64) {
		tables["routes"] += fmt.Sprintf("%s,%[1]s,1\n", name)
		tables["trips"] += fmt.Sprintf("%s,%[1]s,%[1]s\n", name)
		for index, stopID := range stops {
			measure := ""
			if distance > 0 {
				measure = fmt.Sprint(float64(index) * distance)
			}
			tables["stop_times"] += fmt.Sprintf("%s,%s,%d,%s\n", name, stopID, index, measure)
		}
		for index := 0; len(w.directShape) > 0 && index < len(shapeStops); index++ {
			tables["shapes"] += fmt.Sprintf("%s,%s,%d\n", name, locations[shapeStops[index]], index)
		}
	}
	directRoute := "branch" // Without the airport, that route runs directly.
	if !w.lacksBranch {
		directRoute = "direct"
		addRoute("branch", branch, branch, w.halfBranchDistance)
	}
	if !w.lacksDirectRun {
		addRoute(directRoute, []string{"north", "south"}, w.directShape, w.directDistance)
	}
	files := fstest.MapFS{}
	for name, content := range tables {
		files[name+".txt"] = &fstest.MapFile{Data: []byte(content)}
	}
	return files
}

func checkWye(t *testing.T, feed wye, options Options, expectedOverlapCount int, expectedNote string) *topology.File {
	t.Helper()
	file, notes, err := Import(feed.buildFeed(), options)
	if err != nil {
		t.Fatal(err)
	}
	notes = slices.DeleteFunc(notes, func(note string) bool { return !strings.HasPrefix(note, "the run between") })
	isExpectedNote := len(notes) == 0 && expectedNote == "" || len(notes) == 1 && expectedNote != "" && strings.Contains(notes[0], expectedNote)
	if len(file.Overlaps) != expectedOverlapCount || !isExpectedNote {
		t.Errorf("the import has %d overlaps and the notes %q, expected %d and %q", len(file.Overlaps), notes, expectedOverlapCount, expectedNote)
	}
	return file
}

var straightShape, airportShape = []string{"north", "midpoint", "south"}, []string{"north", "airport", "south"}

func TestExpressRunSharesATrackOnlyAsTheFeedShows(t *testing.T) {
	const guessNote = `taken to pass through stop "airport"`
	for name, test := range map[string]struct {
		feed         wye
		overlapCount int
		note         string
	}{
		"shape beside the station":    {wye{directShape: straightShape}, 3, `passes 697 m from stop "airport"`},
		"shape through the station":   {wye{directShape: airportShape}, 2, ""},
		"no evidence":                 {wye{}, 2, guessNote},
		"equal distances":             {wye{directDistance: 5.4, halfBranchDistance: 2.7}, 2, ""},
		"different distances":         {wye{directDistance: 5.05, halfBranchDistance: 2.7}, 3, "shape_dist_traveled is 5.05"},
		"distances of straight lines": {wye{directDistance: 5004, halfBranchDistance: 2597}, 2, guessNote},
	} {
		t.Run(name, func(t *testing.T) { checkWye(t, test.feed, Options{}, test.overlapCount, test.note) })
	}
}

func TestExtensionAddsASeparateTrackBesideDeployedOnes(t *testing.T) {
	current, err := topology.Compile(checkWye(t, wye{lacksDirectRun: true}, Options{}, 2, ""))
	if err != nil {
		t.Fatal(err)
	}
	for _, lacksBranch := range []bool{false, true} {
		checkWye(t, wye{directShape: straightShape, lacksBranch: lacksBranch}, Options{Current: current}, 3, "passes 697 m from stop")
		checkWye(t, wye{directShape: airportShape, lacksBranch: lacksBranch}, Options{Current: current}, 2, "")
	}
}
