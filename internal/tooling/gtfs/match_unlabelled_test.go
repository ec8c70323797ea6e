package gtfs

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// addTerminus returns the feed testdata/short-shape with a further station M beyond L.
func addTerminus(t *testing.T, latitude float64) fstest.MapFS {
	files := fstest.MapFS{}
	for name, addedRow := range map[string]string{
		"stops.txt": fmt.Sprintf("M,M,%.5f,10\n", latitude), "stop_times.txt": "1,M,12\n", "routes.txt": "", "trips.txt": "", "shapes.txt": "",
	} {
		data, err := os.ReadFile("testdata/short-shape/" + name)
		if err != nil {
			t.Fatal(err)
		}
		files[name] = &fstest.MapFile{Data: append(data, addedRow...)}
	}
	return files
}

func TestNewStationGetsATileOnlyOnceMergedTilesHaveLabels(t *testing.T) {
	for _, tileCount := range []int{7, 10} {
		for _, latitude := range []float64{1.108, 1.2} {
			t.Run(fmt.Sprintf("%d tiles, terminus at %v", tileCount, latitude), func(t *testing.T) {
				current, err := topology.LoadTopology(fmt.Sprintf("testdata/unlabelled/short-shape-%d.json", tileCount))
				if err != nil {
					t.Fatal(err)
				}
				changedFeed := addTerminus(t, latitude)
				if _, _, err := Import(changedFeed, Options{Current: current}); err == nil || !strings.Contains(err.Error(), "--original-feed") {
					t.Fatalf("error %v, expected a refusal that names --original-feed", err)
				}
				labelled, _, err := ImportPath("testdata/short-shape", Options{Current: current, IsOriginalFeed: true})
				if err != nil {
					t.Fatal(err)
				}
				next, _, err := Import(changedFeed, Options{Current: compileFile(t, labelled)})
				if err != nil {
					t.Fatal(err)
				}
				if added := next.Tiles[tileCount:]; len(added) != 1 || added[0].Name != "M" {
					t.Errorf("the added tiles are %v, expected only M", added)
				}
			})
		}
	}
}

func TestOriginalFeedIsRefusedIfItsMergesYieldOtherTiles(t *testing.T) {
	current, err := topology.LoadTopology("testdata/unlabelled/short-shape-10.json")
	if err != nil {
		t.Fatal(err)
	}
	const expected = "do not merge into the deployed tiles"
	if _, _, err := Import(addTerminus(t, 1.2), Options{Current: current, IsOriginalFeed: true}); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error %v, expected it to contain %q", err, expected)
	}
}

// The release with stored format 1 merged B into tile a. The labels leave B as the only station without a tile.
func TestMergedStationGetsNoTileAfterItsTrackHasChanged(t *testing.T) {
	for name, test := range map[string]struct {
		replacements  []string
		stopIDsByTile map[string]string
	}{
		"longer track":              {[]string{"B,B,1.00899,10", "B,B,1.00899,10.005"}, map[string]string{"k": "K,L,M"}},
		"without absorbing station": {[]string{"1,A,0\n", ""}, map[string]string{"c": "C", "k": "K,L,M"}},
	} {
		t.Run(name, func(t *testing.T) {
			current, err := topology.Load("testdata/unlabelled/short-shape-10.json")
			if err != nil {
				t.Fatal(err)
			}
			changedFeed := addTerminus(t, 1.108)
			for _, file := range changedFeed {
				file.Data = []byte(strings.NewReplacer(test.replacements...).Replace(string(file.Data)))
			}
			setStopIDs(current, test.stopIDsByTile)
			const expected = `may have been merged into tile "a"`
			if _, _, err := Import(changedFeed, Options{Current: compileFile(t, current)}); err == nil || !strings.Contains(err.Error(), expected) {
				t.Fatalf("error %v, expected it to contain %q", err, expected)
			}
			setStopIDs(current, map[string]string{"a": "A,B"})
			current.Tiles[0].Labels[nameLabel] = "A / B"
			next, _, err := Import(changedFeed, Options{Current: compileFile(t, current)})
			if err != nil {
				t.Fatal(err)
			}
			if added := next.Tiles[len(current.Tiles):]; len(added) > 0 {
				t.Errorf("the added tiles are %v, expected none", added)
			}
		})
	}
}
