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
		"east--market-old: border -x+111195 junction-east x+111195 line-x x-111195",
		"east--placa-nord: border -x+222390 junction-east x+222390 line-o x+222390",
		"east--south: border -x+222390 junction-east x+222390 line-o x-222390",
		"hill--hill_2: border -x+111195 line-funicular x-111195",
		"market-old--terminus: border -x+111195 line-x x-111195",
		"placa-nord--west: border -x+222390 line-o x-667170",
		"south--west: border -x+222390 line-o x-222390",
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
		for _, tile := range file.Tiles {
			if strings.HasPrefix(tile.Name, "south.west.") && math.Min(tile.Location[0], tile.Location[1]) != -0.01 {
				t.Errorf("tile %s is at %v, expected it on the square shape", tile.Name, tile.Location)
			}
		}
	}
	if _, _, err := ImportPath(fixtureDirectory, Options{TileCount: 1}); err == nil || !strings.Contains(err.Error(), "expected at least 2") {
		t.Errorf("error is %v, expected the number of separate parts", err)
	}
}

func TestImportSelectsRouteTypes(t *testing.T) {
	if overlaps := importFixture(t, Options{RouteTypes: []int{3}}).Overlaps; len(overlaps) != 1 || overlaps[0].Name != "bus-depot--east" {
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
	files := fstest.MapFS{"__MACOSX/feed/._stops.txt": {}}
	for name, file := range editFixture(t, strings.Clone) {
		files["feed/"+name] = file
	}
	var data bytes.Buffer
	archive, path := zip.NewWriter(&data), filepath.Join(t.TempDir(), "feed.zip")
	if err := errors.Join(archive.AddFS(files), archive.Close(), os.WriteFile(path, data.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
	actual, _, err := ImportPath(path, Options{})
	if difference := cmp.Diff(importFixture(t, Options{}), actual); difference != "" {
		t.Errorf("error %v, difference %s", err, difference)
	}
}

func TestImportLocatesErrors(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"South,S,-0.01", "South,S,-91", `stops.txt, line 6: stop_lat is "-91"`},
		{"South,S,-0.01,0", "South,S,,", `stop_times.txt, line 4: stop "S" has no stop_lat`},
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
