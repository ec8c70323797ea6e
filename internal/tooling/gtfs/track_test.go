package gtfs

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"testing/fstest"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

func locateOnLine(metres float64) (east, north float64) { return 0, metres }

func locateOnRing(metres float64) (east, north float64) {
	const radius = 2400 / (2 * math.Pi)
	return radius * math.Cos(metres/radius), radius * math.Sin(metres/radius)
}

// importRoutes has the stations A to F, 400 m apart, and a shape of 2,400 m that starts 201 m before A.
func importRoutes(t *testing.T, options Options, locate func(float64) (float64, float64), routes map[string]string) *topology.File {
	t.Helper()
	files := fstest.MapFS{}
	addRow := func(name, header, format string, arguments ...any) {
		if files[name] == nil {
			files[name] = &fstest.MapFile{Data: []byte(header + "\n")}
		}
		files[name].Data = fmt.Appendf(files[name].Data, format+"\n", arguments...)
	}
	formatPoint := func(metres int) string {
		east, north := locate(float64(metres))
		return fmt.Sprintf("%.7f,%.7f", 1+north/metresPerDegree, 10+east/metresPerDegree)
	}
	for index, name := range "ABCDEF" {
		addRow("stops.txt", "stop_id,stop_name,stop_lat,stop_lon", "%c,%[1]c,%s", name, formatPoint(400*index+1))
	}
	for index := range 97 {
		addRow("shapes.txt", "shape_id,shape_pt_lat,shape_pt_lon,shape_pt_sequence", "shape,%s,%d", formatPoint(25*index-200), index)
	}
	for _, name := range slices.Sorted(maps.Keys(routes)) {
		addRow("routes.txt", "route_id,route_short_name,route_type", "%s,%[1]s,0", name)
		addRow("trips.txt", "route_id,trip_id,shape_id", "%s,%[1]s,shape", name)
		for index, station := range routes[name] {
			addRow("stop_times.txt", "trip_id,stop_id,stop_sequence", "%s,%c,%d", name, station, index)
		}
	}
	file, _, err := Import(files, options)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func TestTrackLengthsIgnoreTheDirectionAndStartOfAShape(t *testing.T) {
	for stations, locate := range map[string]func(float64) (float64, float64){"FEDCBA": locateOnLine, "ABCDEFA": locateOnRing, "AFEDCBA": locateOnRing} {
		overlaps := importRoutes(t, Options{}, locate, map[string]string{"local": stations}).Overlaps
		for _, overlap := range overlaps {
			if actual := overlap.Strips[0].GetRestriction(&topology.Field{Name: generate.FieldPosition})[1].Offset; actual < 39_800 || actual > 40_200 || len(overlaps) != len(stations)-1 {
				t.Errorf("trip %s: overlap %s, one of %d, has %d cm, expected 40,000", stations, overlap.Name, len(overlaps), actual)
			}
		}
	}
}

func checkTrackLengths(t *testing.T, stations string, locate func(float64) (float64, float64), toleranceCentimetres int64) {
	t.Helper()
	for _, overlap := range importRoutes(t, Options{}, locate, map[string]string{"local": stations}).Overlaps {
		if actual := overlap.Strips[0].GetRestriction(&topology.Field{Name: generate.FieldPosition})[1].Offset; max(actual-40_000, 40_000-actual) > toleranceCentimetres {
			t.Errorf("trip %s: overlap %s has %d cm, expected 40,000", stations, overlap.Name, actual)
		}
	}
}

func TestNoTrackIsFarShorterThanTheDistanceOfItsStations(t *testing.T) {
	// The shape begins 10 m before B, so it lacks the track from A.
	locateOnShortShape := func(metres float64) (float64, float64) {
		if math.Mod(metres, 400) == 1 {
			return 0, metres
		}
		return 0, max(metres, 390)
	}
	for stations, locate := range map[string]func(float64) (float64, float64){"ABCDEFEDCBA": locateOnLine, "FEDCBABCDEF": locateOnLine, "ABCDEF": locateOnShortShape} {
		checkTrackLengths(t, stations, locate, 200)
	}
}

func TestNoTrackTakesADetourAlongItsShape(t *testing.T) {
	// The shape runs out and back on tracks 30 m apart, and the stations alternate between them.
	locateOnRoundTrip := func(metres float64) (float64, float64) {
		if math.Mod(metres, 400) == 1 {
			return 30 * math.Mod(math.Floor(metres/400), 2), metres
		}
		if metres <= 1000 {
			return 0, metres
		}
		return 30, 2000 - metres
	}
	for stations, locate := range map[string]func(float64) (float64, float64){"DCBABCD": locateOnRing, "ABCBA": locateOnRoundTrip} {
		checkTrackLengths(t, stations, locate, 1000)
	}
}

func TestExtensionRunsThroughAClosedStation(t *testing.T) {
	for _, tileCount := range []int{0, 10} {
		current := compileFile(t, importRoutes(t, Options{TileCount: tileCount}, locateOnLine, map[string]string{"local": "ABCD", "express": "ACD"}))
		for _, routes := range []map[string]string{{"local": "ACD", "express": "ACD"}, {"express": "AD"}, {"local": "ACD", "express": "ACD", "added": "AC"}} {
			next := importRoutes(t, Options{Current: current}, locateOnLine, routes)
			if len(next.Overlaps) != len(current.File.Overlaps) || (next.Generation > current.File.Generation) != (routes["added"] != "") {
				t.Errorf("%d tiles, routes %v: the changes are %q, expected only the strip of an added route", tileCount, routes, topology.Diff(current, compileFile(t, next), true).Changes)
			}
		}
	}
}

func TestTrackReachesAStationBeyondTheEndOfItsShape(t *testing.T) {
	// The shape runs 20 m beside the stations, and repeats its end points, which are 60 m short of A and F.
	locate := func(metres float64) (float64, float64) {
		if math.Mod(metres, 400) == 1 {
			return 0, metres
		}
		return 20, min(max(metres, 61), 1941)
	}
	for _, stations := range []string{"ABCDEF", "FEDCBA"} {
		checkTrackLengths(t, stations, locate, 200)
	}
}
