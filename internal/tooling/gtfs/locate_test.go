package gtfs

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The track from J to E first runs north, beside that from J to N1 and N2, and then turns. Route A also serves P and Q.
var forkTables = map[string]string{
	"stops.txt":  "stop_id,stop_name,stop_lat,stop_lon\nJ,J,1,0\nN1,N1,1.008,0\nN2,N2,1.018,0\nE,E,1.01,0.014\nP,P,1.2,0\nQ,Q,1.21,0\nB,B,1.1,0.1\n",
	"routes.txt": "route_id,route_short_name,route_type\nA,Red,2\n",
	"trips.txt":  "route_id,trip_id,shape_id,trip_route_type\nA,north,,\nA,east,bend,106\nA,apart,,\nA,bus,,714\n",
	"stop_times.txt": "trip_id,stop_id,stop_sequence\nnorth,J,1\nnorth,N1,2\nnorth,N2,3\neast,J,1\neast,E,2\napart,P,1\napart,Q,2\n" +
		"bus,J,1\nbus,B,2\n",
	"shapes.txt": "shape_id,shape_pt_lat,shape_pt_lon,shape_pt_sequence\nbend,1,0,1\nbend,1.006,0.002,2\nbend,1.01,0.004,3\nbend,1.01,0.014,4\n",
}

func importFork(t *testing.T, options Options, replacements ...string) (*topology.File, Schedule) {
	t.Helper()
	files := fstest.MapFS{}
	for name, text := range forkTables {
		files[name] = &fstest.MapFile{Data: []byte(strings.NewReplacer(replacements...).Replace(text))}
	}
	file, _, importError := Import(files, options)
	schedule, scheduleError := readSchedule(files)
	if err := errors.Join(importError, scheduleError); err != nil {
		t.Fatal(err)
	}
	return file, schedule
}

func locateVehicle(t *testing.T, file *topology.File, schedule Schedule, vehicle Vehicle) (Placement, error) {
	t.Helper()
	network, err := NewNetwork(file)
	if err != nil {
		t.Fatal(err)
	}
	vehicle.RouteID = "A"
	return network.Locate(vehicle, schedule)
}

func TestLocateKeepsAVehicleOnItsBranch(t *testing.T) {
	file, schedule := importFork(t, Options{})
	for vehicle, expectedTile := range map[Vehicle]string{
		{StopID: "E", Longitude: 0.002, Latitude: 1.006}:      "J",
		{TripID: "east", Longitude: 0.002, Latitude: 1.006}:   "J",
		{TripID: "north", Longitude: 0.002, Latitude: 1.006}:  "N1",
		{Longitude: 0.002, Latitude: 1.006}:                   "",
		{StopID: "N1", Longitude: 0.0001, Latitude: 1.006}:    "N1",
		{StopID: "N2", Longitude: 0.0001, Latitude: 1.006}:    "",
		{Longitude: 0.0001, Latitude: 1.006}:                  "",
		{StopID: "N2", Longitude: 0.0001, Latitude: 1.008}:    "N1",
		{Longitude: 0.0001, Latitude: 1.008}:                  "N1",
		{Longitude: 0.0001, Latitude: 1.015}:                  "N2",
		{TripID: "north", Longitude: 0.0135, Latitude: 1.010}: "E",
	} {
		if actual, err := locateVehicle(t, file, schedule, vehicle); actual.Tile != expectedTile || errors.Is(err, ErrAmbiguousBranch) != (expectedTile == "") {
			t.Errorf("Locate returned %+v and error %v for %+v, expected tile %q", actual, err, vehicle, expectedTile)
		}
	}
}

func TestLocateSkipsAVehicleWhereItsTrackCrossesAnotherSegment(t *testing.T) {
	file, _ := importFork(t, Options{}, "bend,1.006,0.002,2", "bend,1.004,-0.002,2", "bend,1.01,0.004,3", "bend,1.006,0,3")
	if actual, err := locateVehicle(t, file, Schedule{}, Vehicle{Latitude: 1.006}); !errors.Is(err, ErrAmbiguousBranch) {
		t.Errorf("Locate returned %+v and error %v, expected ErrAmbiguousBranch", actual, err)
	}
	if actual, err := locateVehicle(t, file, Schedule{}, Vehicle{StopID: "E", Latitude: 1.006}); actual.Tile != "J" {
		t.Errorf("with a stop_id, Locate returned %+v and error %v, expected tile \"J\"", actual, err)
	}
}

func TestLocateMeasuresMergedStationsFromTheirTile(t *testing.T) {
	// The second list gives the stations that are merged one name.
	for _, replacements := range [][]string{nil, {"N1,N1", "N1,J"}} {
		file, schedule := importFork(t, Options{TileCount: 5}, replacements...)
		const expectedCentimetres = 0.008 * metresPerDegree * centimetresPerMetre
		for _, vehicle := range []Vehicle{{StopID: "N1"}, {Latitude: 1.008}} {
			if actual, err := locateVehicle(t, file, schedule, vehicle); !strings.HasSuffix(actual.Tile, "J") || math.Abs(math.Abs(float64(actual.Position))-expectedCentimetres) > 100 {
				t.Errorf("Locate returned %+v and error %v for %+v, expected %.0f cm from J", actual, err, vehicle, expectedCentimetres)
			}
		}
		if actual, err := locateVehicle(t, file, Schedule{}, Vehicle{StopID: "N1"}); !errors.Is(err, ErrMergedStop) {
			t.Errorf("without a schedule, Locate returned %+v and error %v, expected ErrMergedStop", actual, err)
		}
	}
	file, _ := importFork(t, Options{}, "N1,N1,1.008,0\n", "N1,North / West,1.008,0\nN1a,North / West,1.008,0\n")
	if actual, err := locateVehicle(t, file, Schedule{}, Vehicle{StopID: "N1a"}); err != nil {
		t.Errorf("Locate returned %+v and error %v, expected a single station whose name has the separator", actual, err)
	}
}

func TestLocateMeasuresBeyondATerminus(t *testing.T) {
	file, _ := importFork(t, Options{})
	before, _ := locateVehicle(t, file, Schedule{}, Vehicle{Latitude: 1.014})
	if beyond, err := locateVehicle(t, file, Schedule{}, Vehicle{Latitude: 1.022}); beyond.Position == 0 || math.Abs(float64(before.Position+beyond.Position)) > 2 {
		t.Errorf("Locate returned %+v and error %v, expected the opposite of %+v", beyond, err, before)
	}
}

func TestLocateFindsThePartsOfARouteWithAndWithoutItsID(t *testing.T) {
	file, _ := importFork(t, Options{})
	for _, overlap := range file.Overlaps {
		for index := 0; !slices.Contains(overlap.Tiles, "P") && index < len(overlap.Strips); index++ {
			overlap.Strips[index].RouteID = ""
		}
	}
	for _, stopID := range []string{"J", "P"} {
		if actual, err := locateVehicle(t, file, Schedule{}, Vehicle{StopID: stopID}); actual.Tile != stopID {
			t.Errorf("Locate returned %+v and error %v, expected tile %q", actual, err, stopID)
		}
	}
}

func TestReplacementBusIsNoTrack(t *testing.T) {
	file, schedule := importFork(t, Options{})
	if len(file.Tiles) != 6 || !schedule.IsRailReplacement("bus") || schedule.IsRailReplacement("east") {
		t.Errorf("the tiles are %v, expected the 6 rail stations, and only the trip \"bus\" as a replacement", file.Tiles)
	}
	if file, _ := importFork(t, Options{RouteTypes: []int{2, 714}}); len(file.Tiles) != 7 {
		t.Errorf("the tiles are %v, expected the bus stop too if RouteTypes has its type", file.Tiles)
	}
}
