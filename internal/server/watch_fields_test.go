package server

import (
	"maps"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestOpenWatchesEqualNewOnesAfterEachChangeOfAField(t *testing.T) {
	getReading := func(file *topology.File) *topology.FieldSpec { return &file.Fields[len(file.Fields)-1] }
	for name, edit := range map[string]func(*topology.File){
		"merge":      func(file *topology.File) { getReading(file).Merge = "max" },
		"tolerance":  func(file *topology.File) { getReading(file).Tolerance = 100 },
		"supersedes": func(file *topology.File) { getReading(file).Supersedes, getReading(file).Tolerance = "", 0 },
		"ttl_ms":     func(file *topology.File) { getReading(file).TTLMs = new(int64(1000)) },
		"removal":    func(file *topology.File) { file.Fields = file.Fields[:len(file.Fields)-1] },
		"maps":       func(file *topology.File) { file.Overlaps[0].Strips[0].Maps, file.Overlaps[0].Strips[1].Maps = nil, nil },
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				reading := topology.FieldSpec{Name: "reading", Type: "integer", Supersedes: topology.SupersedesOwn, Tolerance: 500}
				c := startClusterWithOptions(t, clusterOptions{addedFields: []topology.FieldSpec{reading}})
				c.west.commitWrites(t, client.Put("west-depot", "reading", "k", client.Integer(1)))
				for _, strip := range []string{"line-a", "west-tunnel"} {
					c.west.commitWrites(t, client.Put(strip, "reading", strip, client.Integer(1400)))
					c.central.commitWrites(t, client.Put(strip, "reading", strip, client.Integer(1000)))
				}
				c.central.writeOffset(t, "central", "line-a", "offset", 20_000)
				requests := []*sheafv1.WatchRequest{{Tiles: []string{"west", "central", "east"}}, {Tile: "west"}}
				var open []*console
				for _, request := range requests {
					open = append(open, startConsole(t, c.east.client, request))
				}
				time.Sleep(2 * time.Second)
				editTopology(t, connectStore(t, c.west), edit)
				time.Sleep(5 * time.Second)
				for index, request := range requests {
					checkEqualCopies(t, open[index], startConsole(t, c.east.client, request))
				}
			})
		})
	}
}

// checkEqualCopies requires every subject of expected to be agreed in both consoles, with the same cells.
func checkEqualCopies(t *testing.T, actual, expected *console) {
	t.Helper()
	time.Sleep(2 * time.Second)
	actual.mutex.Lock()
	defer actual.mutex.Unlock()
	expected.mutex.Lock()
	defer expected.mutex.Unlock()
	if len(expected.cells) == 0 || actual.err != nil {
		t.Errorf("the new watch has %d subjects, and the open one the error %v", len(expected.cells), actual.err)
	}
	for subject, cells := range expected.cells {
		isEqual := maps.EqualFunc(actual.cells[subject], cells, func(a, b *sheafv1.Cell) bool { return proto.Equal(a, b) })
		if !isEqual || !isAgreed(actual.last[subject]) || !isAgreed(expected.last[subject]) {
			t.Errorf("%s is %v with %v, expected it to be agreed with %v", subject, actual.last[subject].GetStatus(), actual.cells[subject], cells)
		}
	}
}

func TestDistrictThatResumesInOtherCoordinatesGetsASnapshot(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startCluster(t)
		c.west.writeOffset(t, "west", "line-a", "offset", 20_000)
		first := startConsole(t, c.east.client, &sheafv1.WatchRequest{Tiles: []string{"west", "central", "east"}})
		time.Sleep(2 * time.Second)
		var point *sheafv1.ResumePoint
		first.use(func() {
			point = &sheafv1.ResumePoint{Tile: first.last["line-a"].Tile, Strip: "line-a", Digest: first.last["line-a"].Digest}
		})
		for firstTile, tiles := range map[string][]string{"west": {"west", "east", "central"}, "central": {"central", "west", "east"}} {
			resumed := startConsole(t, c.east.client, &sheafv1.WatchRequest{Tiles: tiles, ResumePoints: []*sheafv1.ResumePoint{point}})
			resumed.waitUntilAgreed(t, "west-central", "central-east", "line-a", "west-depot")
			resumed.use(func() {
				if hasCells := len(resumed.cells["line-a"]) > 0; hasCells != (firstTile != point.Tile) {
					t.Errorf("in the coordinates of %s, a copy of those of %s gets the cells %v", firstTile, point.Tile, resumed.cells["line-a"])
				}
			})
		}
	})
}
