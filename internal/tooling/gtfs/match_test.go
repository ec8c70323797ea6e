package gtfs

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// loadUnlabelledRing returns the fixture as the release with stored format 1 imported it.
func loadUnlabelledRing(t *testing.T, tileCount int) *topology.File {
	file, err := topology.Load(fmt.Sprintf("testdata/unlabelled/ring-%d.json", tileCount))
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func setStopIDs(file *topology.File, stopIDsByTile map[string]string) {
	for index, spec := range file.Tiles {
		if stopIDs := stopIDsByTile[spec.Name]; stopIDs != "" {
			file.Tiles[index].Labels = map[string]string{stopIDLabel: stopIDs}
		}
	}
}

func requireNoChange(t *testing.T, current *topology.File, replacements ...string) {
	t.Helper()
	next, _ := importEdited(t, Options{Current: compileFile(t, current)}, replacements...)
	if difference := cmp.Diff(current, next); difference != "" {
		t.Errorf("the edits %q change the topology:\n%s", replacements, difference)
	}
}

var (
	changeStopID     = []string{",T,", ",T9,"}
	exchangeStopIDs  = []string{",T,", ",W,", ",W,", ",T,"}
	changeRouteID    = []string{"spur,", "branch,"}
	exchangeRouteIDs = []string{"spur,", "ring,", "ring,", "spur,"}
)

func TestExtensionFindsTheTilesAndLinesOfAnImportWithoutIDs(t *testing.T) {
	for _, tileCount := range []int{8, 20} {
		current := loadUnlabelledRing(t, tileCount)
		for _, replacements := range [][]string{nil, {"West,W", "Westend,W"}, changeStopID, exchangeStopIDs, changeRouteID, exchangeRouteIDs} {
			requireNoChange(t, current, replacements...)
		}
		// The new halt could have been merged into either neighbour.
		setStopIDs(current, map[string]string{"market-old": "M,M2", "terminus": "T"})
		next := extendWithEdits(t, current, addLocalLine...)
		var stations []string
		for _, spec := range next.File.Tiles[tileCount:] {
			if spec.Labels != nil {
				stations = append(stations, spec.Name)
			}
		}
		_, isOnSpur := findFrame(next.GetStrip("line-x"), "halt_A")
		if slices.Sort(stations); !slices.Equal(stations, []string{"halt_A", "quarry_Q"}) || !isOnSpur || next.GetStrip("line-x_spur") != nil {
			t.Errorf("%d tiles: the added stations are %q, expected only the new ones, with halt_A on the deployed strip line-x", tileCount, stations)
		}
		requireNoChange(t, next.File, addLocalLine...)
	}
}

func TestExtensionLabelsTheMergedTilesOfAnImportWithoutIDs(t *testing.T) {
	current := loadUnlabelledRing(t, 3)
	labelled, _ := importEdited(t, Options{Current: compileFile(t, current), IsOriginalFeed: true})
	changes := topology.Diff(compileFile(t, current), compileFile(t, labelled), false).Changes
	if len(changes) == 0 || slices.ContainsFunc(changes, func(change string) bool { return !strings.Contains(change, "labels change") }) {
		t.Fatalf("the changes are %q, expected only labels", changes)
	}
	requireNoChange(t, labelled)
	if next := extendWithEdits(t, labelled, addLocalLine...); len(next.File.Tiles) != 5 {
		t.Errorf("the extension has the tiles %v, expected 2 further ones", next.File.Tiles)
	}
}

func TestExtensionRefusesChangedIDs(t *testing.T) {
	for name, test := range map[string]struct{ replacements, expectedTexts []string }{
		"changed stop":        {changeStopID, []string{`stop "T9" (Terminus)`}},
		"exchanged stops":     {exchangeStopIDs, []string{`stop "T" (West)`, `stop "W" (Terminus)`}},
		"exchanged namesakes": {[]string{"H1", "H2", "H2", "H1"}, []string{`stop "H1" (Hill)`}},
		"reused stop":         {[]string{"East,E,0,0.01", "Airport,E,0,0.4"}, []string{`stop "E" (Airport) is 43366 m from tile "east_E"`}},
		"changed route":       {[]string{"ring,", "loop,"}, []string{`route "loop" (O)`, `"line-o_ring"`}},
		"changed and renamed": {[]string{"ring,O", "loop,P", "ring,", "loop,"}, []string{`route "loop" (P)`, `"line-o_ring"`}},
		"exchanged routes":    {exchangeRouteIDs, []string{`route "spur" (O)`, `"line-o_ring"`}},
	} {
		for _, tileCount := range []int{5, 8, 40} {
			current := compileFile(t, importFixture(t, Options{TileCount: tileCount}))
			_, _, err := Import(editFixture(t, strings.NewReplacer(test.replacements...).Replace), Options{Current: current})
			for _, expected := range test.expectedTexts {
				if err == nil || !strings.Contains(err.Error(), expected) {
					t.Errorf("%s, %d tiles: error %v, expected it to contain %s", name, tileCount, err, expected)
				}
			}
		}
	}
}

func TestExtensionAcceptsRenamedRoutesSmallMovesAndCorrectedLabels(t *testing.T) {
	for _, tileCount := range []int{8, 40} {
		current := importFixture(t, Options{TileCount: tileCount})
		requireNoChange(t, current, "spur,X", "spur,Y", "Terminus,T,0,0.03", "Terminus,T,0,0.033")
		index := slices.IndexFunc(current.Tiles, func(spec topology.TileSpec) bool { return spec.Name == "terminus_T" })
		current.Tiles[index].Labels[stopIDLabel] = "T9"
		requireNoChange(t, current, changeStopID...)
	}
}

// K592: one strip of the route matched, and its other strip then seemed to have lost its route.
func TestExtensionAcceptsANamesakeOfARouteWhosePartsHaveJoined(t *testing.T) {
	addPart := []string{"funicular,daily,up", "spur,daily,up"}
	current, _ := importEdited(t, Options{}, addPart...)
	extendWithEdits(t, current, "funicular,daily,up,", "spur,daily,up,\nfunicular,daily,down,", "funicular,,7", "funicular,X,2",
		"up,H1,1", "up,T,0\nup,H1,1\ndown,H2,1\ndown,H1,2")
}

func TestCheckAdditionsFindsCopiesAndImpossibleTracks(t *testing.T) {
	current := compileFile(t, importFixture(t, Options{}))
	for expected, replacements := range map[string][]string{
		`tile "terminus_T9" is a copy of the station of tile "terminus_T"`:   changeStopID,
		`strip "line-x_branch" is a copy of the line of strip "line-x_spur"`: changeRouteID,
		`overlap "terminus_T--hill_H2" is a track of 1112 m`:                 {"Hill,H2,0.11,0", "Hill,H2,0,0.04", "up,H1", "up,T"},
	} {
		// This adds the entries of a separate import by their names alone.
		imported, _ := importEdited(t, Options{}, replacements...)
		for index := range imported.Overlaps {
			overlap := &imported.Overlaps[index]
			overlap.Strips = slices.DeleteFunc(overlap.Strips, func(strip topology.StripSpec) bool { return strip.Name == "line-funicular" })
		}
		next, err := extendTopology(current, imported, nil)
		if err != nil {
			t.Fatal(err)
		}
		if actual := CheckAdditions(current, compileFile(t, next)); len(actual) != 1 || !strings.Contains(actual[0], expected) {
			t.Errorf("the problems are %q, expected only: %s", actual, expected)
		}
	}
	if actual := CheckAdditions(current, extendWithEdits(t, current.File, addLocalLine...)); len(actual) > 0 {
		t.Errorf("a new line has the problems %q, expected none", actual)
	}
}

// The last track was the shortest for the release with stored format 1, because the shape ends 150 m before L.
func TestExtensionRepeatsMergesWithTheTrackLengthsOfFormat1(t *testing.T) {
	current, err := topology.LoadTopology("testdata/unlabelled/short-shape-7.json")
	if err != nil {
		t.Fatal(err)
	}
	next, _, err := ImportPath("testdata/short-shape", Options{Current: current, IsOriginalFeed: true})
	if err != nil {
		t.Fatal(err)
	}
	actual := map[string]string{}
	for _, spec := range next.Tiles {
		actual[spec.Name] = spec.Labels[stopIDLabel]
	}
	if difference := cmp.Diff(map[string]string{"a": "A,B", "c": "C,D", "e": "E,F", "g": "G,H", "i": "I", "j": "J", "k": "K,L"}, actual); difference != "" {
		t.Error(difference)
	}
}

// The release with stored format 1 merged B into tile a, and L into tile k.
func TestExtensionRequiresLabelsForAFewStationsThatMayBeMerged(t *testing.T) {
	for name, test := range map[string]struct {
		stopIDsByTile     map[string]string
		expectedErrors    []string
		expectedTileCount int
		addedTiles        []topology.TileSpec
	}{
		"with an added tile": {expectedErrors: []string{`"A,B"`, `"K,L"`}, addedTiles: []topology.TileSpec{{Name: "workshop", Node: "n0", PrivateStrips: []string{"tools"}}}},
		"unlabelled":         {expectedErrors: []string{`stop "B" (B)`, `tile "a"`, `"A,B"`, `stop "L" (L)`, `tile "k"`, `"K,L"`}},
		"labelled as merged": {stopIDsByTile: map[string]string{"a": "A,B", "k": "K,L"}, expectedTileCount: 10},
		"labelled as new":    {stopIDsByTile: map[string]string{"a": "A", "c": "C", "k": "K"}, expectedTileCount: 12},
	} {
		t.Run(name, func(t *testing.T) {
			current, err := topology.Load("testdata/unlabelled/short-shape-10.json")
			if err != nil {
				t.Fatal(err)
			}
			setStopIDs(current, test.stopIDsByTile)
			current.Tiles = append(current.Tiles, test.addedTiles...)
			next, _, err := ImportPath("testdata/short-shape", Options{Current: compileFile(t, current)})
			for _, expected := range test.expectedErrors {
				if err == nil || !strings.Contains(err.Error(), expected) {
					t.Errorf("error %v, expected it to contain %s", err, expected)
				}
			}
			if test.expectedErrors != nil {
				return
			}
			if err != nil {
				t.Fatal(err)
			}
			if len(next.Tiles) != test.expectedTileCount {
				t.Errorf("the extension has %d tiles, expected %d", len(next.Tiles), test.expectedTileCount)
			}
		})
	}
}
