package gtfs

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/google/go-cmp/cmp"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// The fixture lies on the equator, where 0.01 degrees are 111,195 cm. It has a ring line with a square
// shape, a spur with an express trip and no shape, a separate funicular, and a bus route.
const fixtureDirectory = "testdata/ring"

var tableNames = []string{"stops.txt", "routes.txt", "trips.txt", "stop_times.txt", "shapes.txt"}

// editFixture returns the fixture with edit applied to the text of each file.
func editFixture(t testing.TB, edit func(text string) string) fstest.MapFS {
	files := fstest.MapFS{}
	for _, name := range tableNames {
		data, err := os.ReadFile(filepath.Join(fixtureDirectory, name))
		if err != nil {
			t.Fatal(err)
		}
		files[name] = &fstest.MapFile{Data: []byte(edit(string(data)))}
	}
	return files
}

func importFixture(t *testing.T, options Options) *topology.File {
	t.Helper()
	file, _, err := ImportPath(fixtureDirectory, options)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func TestImportBuildsBordersJunctionsAndLines(t *testing.T) {
	var actual []string
	for _, overlap := range importFixture(t, Options{}).Overlaps {
		line := overlap.Name + ":"
		for _, strip := range overlap.Strips {
			line += fmt.Sprint(" ", strings.TrimSuffix(strip.Name, "-"+overlap.Name), " ", strip.GetRestriction(&topology.Field{Name: generate.FieldPosition})[1])
		}
		actual = append(actual, line)
	}
	slices.Sort(actual)
	if difference := cmp.Diff([]string{
		"east_E--market-old_M: border -x+111195 junction-east_E x+111195 line-x_spur x-111195",
		"east_E--placa-nord_N: border -x+222390 junction-east_E x+222390 line-o_ring x+222390",
		"east_E--south_S: border -x+222390 junction-east_E x+222390 line-o_ring x-222390",
		"hill_H1--hill_H2: border -x+111195 line-funicular x-111195",
		"market-old_M--terminus_T: border -x+111195 line-x_spur x-111195",
		"placa-nord_N--west_W: border -x+222390 line-o_ring x-667170",
		"south_S--west_W: border -x+222390 line-o_ring x-222390",
	}, actual); difference != "" {
		t.Error(difference)
	}
}

func TestImportMeetsTheTileCount(t *testing.T) {
	for _, tileCount := range []int{2, 3, 7, 8, 9, 2000} {
		file := importFixture(t, Options{TileCount: tileCount})
		if len(file.Tiles) != tileCount {
			t.Errorf("tile count is %d, expected %d", len(file.Tiles), tileCount)
		}
		if tileCount == 2000 && !slices.ContainsFunc(file.Tiles, func(tile topology.TileSpec) bool { return strings.HasPrefix(tile.Name, "south_S.W.1of") }) {
			t.Error("no tile lies between South and West")
		}
		for _, tile := range file.Tiles {
			if strings.HasPrefix(tile.Name, "south_S.W.") && math.Min(tile.Location[0], tile.Location[1]) != -0.01 {
				t.Errorf("tile %s is at %v, expected it on the square shape", tile.Name, tile.Location)
			}
		}
	}
	if _, _, err := ImportPath(fixtureDirectory, Options{TileCount: 1}); err == nil || !strings.Contains(err.Error(), "expected at least 2") {
		t.Errorf("error is %v, expected the number of separate parts", err)
	}
}

func TestImportSelectsRouteTypes(t *testing.T) {
	if overlaps := importFixture(t, Options{RouteTypes: []int{3}}).Overlaps; len(overlaps) != 1 || overlaps[0].Name != "bus-depot_B--east_E" {
		t.Errorf("overlaps are %v, expected only the bus route's", overlaps)
	}
}

func TestImportIgnoresHowTheFilesWereSaved(t *testing.T) {
	expected := importFixture(t, Options{TileCount: 20})
	for name, edit := range map[string]func(string) string{
		"BOM and CRLF":          func(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") },
		"empty rows":            func(text string) string { return "\n" + strings.ReplaceAll(text, "\n", "\n,,\n") },
		"integers with a point": strings.NewReplacer(",9\n", ",9.0\n", ",10\n", ",1E+01\n").Replace,
		"upper-case header with spaces": func(text string) string {
			header, rows, _ := strings.Cut(text, "\n")
			return strings.ReplaceAll(strings.ToUpper(header), ",", " , ") + "\n" + rows
		},
		"reversed and repeated rows": func(text string) string {
			lines := strings.Split(text, "\n")
			slices.Reverse(lines[1:])
			return strings.Join(append(lines, lines[2]), "\n")
		},
	} {
		actual, _, err := Import(editFixture(t, edit), Options{TileCount: 20})
		if difference := cmp.Diff(expected, actual); difference != "" {
			t.Errorf("%s: error %v, difference %s", name, err, difference)
		}
	}
}

func TestImportReadsAZipArchiveWithADirectory(t *testing.T) {
	for prefix, otherEntries := range map[string][]string{
		"feed/":         {"__MACOSX/feed/._stops.txt"},
		`feed\2027\`:    {`feed\`, `feed\2027\`},
		"":              {"Erl\x84uterung.pdf"},
		"Fahrpl\x84ne/": nil,
	} {
		var data bytes.Buffer
		archive, path := zip.NewWriter(&data), filepath.Join(t.TempDir(), "feed.zip")
		contents := map[string][]byte{}
		for _, name := range otherEntries {
			contents[name] = nil
		}
		for name, file := range editFixture(t, strings.Clone) {
			contents[prefix+name] = file.Data
		}
		for name, content := range contents {
			entry, err := archive.Create(name)
			if err == nil {
				_, err = entry.Write(content)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		if err := errors.Join(archive.Close(), os.WriteFile(path, data.Bytes(), 0o600)); err != nil {
			t.Fatal(err)
		}
		actual, _, err := ImportPath(path, Options{})
		if difference := cmp.Diff(importFixture(t, Options{}), actual); difference != "" {
			t.Errorf("prefix %q: error %v, difference %s", prefix, err, difference)
		}
	}
}

// importEdited imports the fixture after the replacements, which alternate between old and new text.
func importEdited(t *testing.T, options Options, replacements ...string) (file *topology.File, notes string) {
	t.Helper()
	file, noteList, err := Import(editFixture(t, strings.NewReplacer(replacements...).Replace), options)
	if err != nil {
		t.Fatal(err)
	}
	return file, strings.Join(noteList, "\n")
}

// listEntries describes each tile, and each strip of each overlap, without the nodes.
func listEntries(file *topology.File) (entries []string) {
	for _, tile := range file.Tiles {
		entries = append(entries, fmt.Sprint(tile.Name, " ", tile.Labels, tile.Location, tile.PrivateStrips))
	}
	for _, overlap := range file.Overlaps {
		for _, strip := range overlap.Strips {
			entries = append(entries, fmt.Sprint(overlap.Name, overlap.Tiles, strip.Name, strip.GetRestriction(&topology.Field{Name: generate.FieldPosition})))
		}
	}
	return entries
}

func TestImportWithAnotherLineOnlyAdds(t *testing.T) {
	// The new route and its stations have the names of existing ones, and IDs that sort before theirs.
	extended, _ := importEdited(t, Options{},
		"Bus Depot,", "East,A,0.2,0.2,0,\nHill,C,0.21,0.2,0,\n\"Market, Old\",A10,0.0001,0.02,0,\nBus Depot,",
		"bus,99,3", "bus,99,3\nadded,O,1",
		"bus,daily", "added,daily,added,\nbus,daily",
		"night,B", "added,A,1\nadded,C,2\nadded,W,3\nnight,B")
	entries := strings.ReplaceAll(strings.Join(listEntries(extended), "\n"), "M2,A10", "M2")
	original := importFixture(t, Options{})
	for _, entry := range listEntries(original) {
		if !strings.Contains(entries, entry) {
			t.Errorf("the second import lacks %s", entry)
		}
	}
	if len(extended.Tiles) != len(original.Tiles)+2 {
		t.Errorf("tile count is %d, expected %d", len(extended.Tiles), len(original.Tiles)+2)
	}
}

func TestImportNamesAndLabelsEntries(t *testing.T) {
	for _, test := range []struct {
		tileCount    int
		replacements []string
		expected     string
	}{
		{0, nil, "placa-nord_N map[name:Plaça Nord stop_ids:N,N1,N2]"},
		{0, nil, "market-old_M map[name:Market, Old stop_ids:M,M2]"},
		{2, nil, "hill_H1 map[name:Hill / Hill stop_ids:H1,H2]"},
		{0, []string{"South,", `Park "South",`}, `park-south_S map[name:Park "South" stop_ids:S]`},
		{0, []string{"South,", "S\xfcd,"}, "s-d_S map[name:S\uFFFDd stop_ids:S]"},
		{0, []string{"route_type", "route_type,route_long_name", "funicular,,7", "funicular,,7,Hill Railway"}, "line-hill-railway_funicular["},
		{0, []string{"funicular,daily,up", "spur,daily,up"}, "line-x_spur.H1["},
		{2000, []string{"South,S,", strings.Repeat("s", 99) + "," + strings.Repeat("S", maxKeyBytes) + ",", ",S,", "," + strings.Repeat("S", maxKeyBytes) + ","}, "s_SSSSSSSSSSSSSSSS "},
	} {
		file, _ := importEdited(t, Options{TileCount: test.tileCount}, test.replacements...)
		if entries := strings.Join(listEntries(file), "\n"); !strings.Contains(entries, test.expected) {
			t.Errorf("expected %s in\n%s", test.expected, entries)
		}
	}
}

func TestImportFollowsShapeDistances(t *testing.T) {
	// The shape passes B after 0.003 degrees, turns at 0.02 and ends at B.
	const shapeLength, shortestLength = 411_422, 33_359
	for _, test := range []struct {
		name           string
		shapeMeasures  [3]string
		stopMeasures   [2]string
		expectedLength int64
		hasNote        bool
	}{
		{"kilometres", [3]string{"0", "2.224", "4.114"}, [2]string{"0", "4.114"}, shapeLength, false},
		{"rounded up", [3]string{"0", "2.224", "4.114"}, [2]string{"0", "4.12"}, shapeLength, false},
		{"inside segments", [3]string{"0", "20", "37"}, [2]string{"1", "36"}, 389_183, false},
		{"no measures", [3]string{}, [2]string{}, shortestLength, false},
		{"no measures in the shape", [3]string{}, [2]string{"0", "4.114"}, shortestLength, true},
		{"different units", [3]string{"0", "2224", "4114"}, [2]string{"0", "4.114"}, shortestLength, true},
		{"decreasing", [3]string{"0", "2.224", "4.114"}, [2]string{"4.114", "0"}, shortestLength, true},
	} {
		files := fstest.MapFS{}
		for name, text := range map[string]string{
			"stops.txt":  "stop_id,stop_lat,stop_lon\nA,0,1\nB,0,1.003",
			"routes.txt": "route_id,route_type\nR,1",
			"trips.txt":  "route_id,trip_id,shape_id\nR,1,S\nR,2,S",
			"stop_times.txt": fmt.Sprintf("trip_id,stop_id,stop_sequence,shape_dist_traveled\n1,A,1,\n1,B,2,\n2,A,1,%s\n2,B,2,%s",
				test.stopMeasures[0], test.stopMeasures[1]),
			"shapes.txt": fmt.Sprintf("shape_id,shape_pt_lat,shape_pt_lon,shape_pt_sequence,shape_dist_traveled\nS,0,1,1,%s\nS,0,1.02,2,%s\nS,0,1.003,3,%s",
				test.shapeMeasures[0], test.shapeMeasures[1], test.shapeMeasures[2]),
		} {
			files[name] = &fstest.MapFile{Data: []byte(text)}
		}
		file, notes, err := Import(files, Options{})
		if err != nil {
			t.Fatal(err)
		}
		length := file.Overlaps[0].Strips[0].Maps[generate.FieldPosition][1].Offset
		if max(length-test.expectedLength, test.expectedLength-length) > 1 || (len(notes) > 0) != test.hasNote {
			t.Errorf("%s: length is %d cm with notes %q, expected %d cm and hasNote %t", test.name, length, notes, test.expectedLength, test.hasNote)
		}
	}
}

func TestImportReportsImplausibleLocations(t *testing.T) {
	file, notes := importEdited(t, Options{}, "circle,-0.01,0.01,3", "circle,0,0,3\ncircle,-0.01,0.01,3", "N1,0.01,0.0001", "N1,0,0")
	if difference := cmp.Diff(importFixture(t, Options{}), file); difference != "" || !strings.Contains(notes, "at 0,0: 1") {
		t.Errorf("notes are %q, expected one shape point at 0,0; difference %s", notes, difference)
	}
	if _, notes := importEdited(t, Options{}, "H2,0.11", "H2,41.1"); !strings.Contains(notes, `stops "H1" and "H2" is 4559 km long`) {
		t.Errorf("notes are %q, expected the length between H1 and H2", notes)
	}
}

func TestImportLocatesErrors(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"South,S,-0.01", "South,S,-91", `stops.txt, line 6: stop_lat is "-91"`},
		{"South,S,-0.01,0", "South,S,,", `stop_times.txt, line 4: stop "S" has no stop_lat`},
		{"South,S,-0.01,0", "South,S,0.0,0.0", `stop "S" has no stop_lat and stop_lon in stops.txt, or has the placeholder 0,0`},
		{"-0.0001,0,N", "-0.0001,0,n", `stop_times.txt, line 6: stop "N2" has parent_station "n", which is not in stops.txt`},
		{"N,0.01,0,1,", "N,0.01,0,1,N1", `the parent_station chain of stop "N1" in stops.txt has a cycle`},
		{"Terminus,", `"Terminus,`, `stops.txt: record on line 10`},
		{"Terminus,T", `The "End","T`, `stops.txt: parse error on line 10`},
		{"South,S,", "South,E,", `stops.txt, line 6: stop_id "E" appears twice`},
		{"clockwise,S,9", "clockwise,Z,9", `stop_times.txt, line 4: stop_id "Z" is not in stops.txt`},
		{"clockwise,S,9", "clockwise,S,ninth", `stop_sequence is "ninth"`},
		{"circle,0.01,0,1", "circle,0,01,0,1", `shapes.txt, line 2: the row has 5 values, expected 4`},
		{"bus,daily", "tram,daily", `trips.txt, line 6: route_id "tram" is not in routes.txt`},
		{"\n", "\r", `lines end with CR alone`},
		{",", ";", `has no column "stop_id", expected comma-separated`},
	} {
		files := editFixture(t, func(text string) string { return strings.ReplaceAll(text, test.old, test.replacement) })
		if _, _, err := Import(files, Options{}); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected %s", err, test.expected)
		}
	}
}

// Stored data refers to these names, so they must never change.
func TestMakeName(t *testing.T) {
	for _, test := range []struct{ displayName, id, expected string }{
		{"8 Av", "L01", "8-av_L01"},
		{"A", "A", "A"},
		{"", "place-pktrm", "place-pktrm"},
		{"Alexanderplatz", "de:11000:900100003", "alexanderplatz__30af3a7e5eda"},
		{"", "a--b", "_a82fb5800b7a"},
	} {
		if actual := makeName(test.displayName, test.id); actual != test.expected {
			t.Errorf("name of %q with ID %q is %q, expected %q", test.displayName, test.id, actual, test.expected)
		}
	}
}

func TestMakeSlug(t *testing.T) {
	for text, expected := range map[string]string{
		"Barcelona - Plaça Catalunya": "barcelona-placa-catalunya",
		" 34 St/Penn (A) ":            "34-st-penn-a",
		"$(!)":                        "",
		"a" + strings.Repeat("역", 20): "a" + strings.Repeat("역", 11),
	} {
		if actual := makeSlug(text); actual != expected {
			t.Errorf("slug of %q is %q, expected %q", text, actual, expected)
		}
	}
}

// FuzzImport checks that a feed that can be read always gives a valid topology.
func FuzzImport(f *testing.F) {
	fixture := editFixture(f, strings.Clone)
	for index, name := range tableNames {
		f.Add(uint8(index), fixture[name].Data, uint8(5*index))
	}
	f.Fuzz(func(t *testing.T, table uint8, data []byte, tileCount uint8) {
		files := editFixture(t, strings.Clone)
		files[tableNames[int(table)%len(tableNames)]].Data = data
		file, _, err := Import(files, Options{TileCount: int(tileCount)})
		if _, isInvalid := errors.AsType[*topology.ValidationError](err); isInvalid {
			t.Fatal(err)
		}
		if err == nil && tileCount > 0 && len(file.Tiles) != int(tileCount) {
			t.Fatalf("tile count is %d, expected %d", len(file.Tiles), tileCount)
		}
	})
}
