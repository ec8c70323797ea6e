package gtfs

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// loadMergedFile returns the import with stored format 1 that merged B into tile a, and L into tile k.
func loadMergedFile(t *testing.T, labelsByTile map[string]map[string]string) *topology.File {
	file, err := topology.Load("testdata/unlabelled/short-shape-10.json")
	if err != nil {
		t.Fatal(err)
	}
	for index, spec := range file.Tiles {
		file.Tiles[index].Labels = labelsByTile[spec.Name]
	}
	return file
}

// editShortShape applies replacements to the result of addTerminus.
func editShortShape(t *testing.T, replacements ...string) fstest.MapFS {
	files := addTerminus(t, 1.108)
	for _, file := range files {
		file.Data = []byte(strings.NewReplacer(replacements...).Replace(string(file.Data)))
	}
	return files
}

var removeTerminus = []string{"1,M,12\n", ""}

func requireMergeRefusal(t *testing.T, files fstest.MapFS, current *topology.File) {
	t.Helper()
	if _, _, err := Import(files, Options{Current: compileFile(t, current)}); err == nil || !strings.Contains(err.Error(), "--original-feed") {
		t.Errorf("error %v, expected a refusal that names --original-feed", err)
	}
}

func requireAddedTiles(t *testing.T, files fstest.MapFS, options Options, expected ...string) *topology.File {
	t.Helper()
	next, _, err := Import(files, options)
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, spec := range next.Tiles[len(options.Current.File.Tiles):] {
		actual = append(actual, spec.Name)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the added tiles are %q, expected %q", actual, expected)
	}
	return next
}

func TestMergedStationGetsNoTileAfterAnotherTileIsEdited(t *testing.T) {
	for name, test := range map[string]struct {
		labelsByTile map[string]map[string]string
		addedTiles   []topology.TileSpec
	}{
		"any name label":       {labelsByTile: map[string]map[string]string{"a": {stopIDLabel: "A,B", nameLabel: "North"}}},
		"generated name label": {labelsByTile: map[string]map[string]string{"a": {stopIDLabel: "A,B", nameLabel: "A / B"}}},
		"dotted tile name":     {addedTiles: []topology.TileSpec{{Name: "yard.north", Node: "n0", PrivateStrips: []string{"depot-yard.north"}}}},
	} {
		t.Run(name, func(t *testing.T) {
			current, originalFeed := loadMergedFile(t, test.labelsByTile), editShortShape(t, removeTerminus...)
			current.Tiles = append(current.Tiles, test.addedTiles...)
			requireMergeRefusal(t, originalFeed, current)
			labelled := requireAddedTiles(t, originalFeed, Options{Current: compileFile(t, current), IsOriginalFeed: true})
			requireAddedTiles(t, editShortShape(t), Options{Current: compileFile(t, labelled)}, "M")
		})
	}
}

// The release with stored format 3 labelled only the merged tiles. M is a new station between E and F.
func TestOriginalFeedLabelsTheTilesWithOneStation(t *testing.T) {
	current := loadMergedFile(t, map[string]map[string]string{
		"a": {stopIDLabel: "A,B", nameLabel: "A / B"}, "k": {stopIDLabel: "K,L", nameLabel: "K / L"},
	})
	changedFeed := editShortShape(t, "M,M,1.10800", "M,M,1.04100", "1,M,12\n", "2,E,0\n2,M,1\n2,F,2\n", "R,1,S\n", "R,1,S\nR,2,S\n")
	requireMergeRefusal(t, changedFeed, current)
	labelled := requireAddedTiles(t, editShortShape(t, removeTerminus...), Options{Current: compileFile(t, current), IsOriginalFeed: true})
	requireAddedTiles(t, changedFeed, Options{Current: compileFile(t, labelled)}, "M")
}

func TestLabelledFileKeepsItsLinesIfStopIDsEqualTileNames(t *testing.T) {
	files := editShortShape(t, removeTerminus...)
	for _, name := range []string{"stops.txt", "stop_times.txt"} {
		files[name].Data = []byte(regexp.MustCompile(`(?m)^(1,)?[A-M],`).ReplaceAllStringFunc(string(files[name].Data), strings.ToLower))
	}
	labelled := requireAddedTiles(t, files, Options{Current: compileFile(t, loadMergedFile(t, nil)), IsOriginalFeed: true})
	if next := requireAddedTiles(t, files, Options{Current: compileFile(t, labelled)}); next.Generation != labelled.Generation {
		t.Errorf("the generation is %d, expected %d", next.Generation, labelled.Generation)
	}
}
