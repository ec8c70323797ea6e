package purge

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const testdataDirectory = "../../../../test/testdata"

// fixtureContent is the expected.json of a fixture. Promised is below every promise of the strip "line".
type fixtureContent struct {
	Cells                      map[string]string
	ReceiptTimestamp, Promised uint64
}

// describeCells lists the live writes of every cell of every tile.
func (l line) describeCells(tileCount int) map[string]string {
	cells := map[string]string{}
	for tile := range tileCount {
		n := l.GetOwner(getTileName(tile))
		for _, strip := range n.Local.TilesByName[getTileName(tile)].Strips {
			for _, c := range n.StateMachine().InspectTiles().InspectStrip(strip) {
				for _, sibling := range strip.AppendSiblings(nil, c.Field, c.Register) {
					cells[fmt.Sprint(strip.Tile.Name, "/", strip.Name, "/", c.Name)] += fmt.Sprintf("%d@%s kind %d value %d;", sibling.Timestamp, sibling.Origin, sibling.Value.Kind, sibling.Value.Integer())
				}
			}
		}
	}
	return cells
}

// writeAsProducer returns the timestamp of the producer's first request, or 0 if it fails.
func (l line) writeAsProducer() (timestamp uint64) {
	n, key := l.getKey(0, "own", "of-producer")
	request := &node.WriteRequest{Tile: key.Strip.Tile, Producer: "gateway", Sequence: 1, Writes: []node.Write{{Key: key, Value: written}}}
	request.Done = func(results node.WriteResults, _ error) {
		for version := range results.All() {
			timestamp = version.Timestamp
		}
	}
	n.Submit(func(machine *node.Node) { machine.Write(request) })
	l.RunFor(100 * time.Millisecond)
	return timestamp
}

func TestFormat2DataDirectoriesOpen(t *testing.T) {
	checkFixture(t, filepath.Join(testdataDirectory, "format-2"), 2).checkFinalization(5)
}

func TestFormat3DataDirectoriesOpen(t *testing.T) {
	checkFixture(t, filepath.Join(testdataDirectory, "format-3"), 4).checkFinalization(5)
}

func TestFormat5DataDirectoriesOpen(t *testing.T) {
	checkFixture(t, filepath.Join(testdataDirectory, "format-5"), 4).checkFinalization(5)
}

func TestFormat6DataDirectoriesOpen(t *testing.T) {
	checkFixture(t, filepath.Join(testdataDirectory, "format-6"), 4).checkFinalization(6)
}

// checkFinalization requires initialFormat until the finalization, and format 7 with the same cells after it and a restart.
func (l line) checkFinalization(initialFormat byte) {
	requireFormat := func(expected byte) {
		for _, n := range l.Nodes {
			manifest, err := n.Disk.ReadFile("manifest")
			l.require(err == nil && manifest[len("SHEAFLOG")] == expected, "stored format %d on %s, but the manifest is %q", expected, n, manifest)
		}
	}
	requireFormat(initialFormat)
	l.RunFor(3 * time.Second)
	expected := l.describeLiveCells()
	finalization := l.FinalizeUpgrade()
	l.RunUntil(10*time.Second, func() bool { return finalization.IsDone })
	l.require(finalization.IsDone && finalization.Err == nil, "the finalization to complete, but it is %+v", finalization)
	l.RunFor(100 * time.Millisecond)
	requireFormat(7)
	l.restartAll()
	l.RunFor(3 * time.Second)
	actual := l.describeLiveCells()
	l.require(maps.Equal(actual, expected), "the cells %v, but they are %v", expected, actual)
}

// describeLiveCells leaves out the fixture's deleted key, which may be purged at any time.
func (l line) describeLiveCells() map[string]string {
	cells := l.describeCells(4)
	maps.DeleteFunc(cells, func(path, _ string) bool { return strings.HasSuffix(path, "/deleted") })
	return cells
}

// loadFixture starts no node. The files are of generation 1, which lacks the fourth tile. The clocks are behind the stored promises.
func loadFixture(t *testing.T, directory string) line {
	t.Helper()
	l := line{sim.NewCluster(compileLine(t, 1, 3, 4), sim.NewOptions(1)), t}
	for _, n := range l.Nodes {
		var err error
		n.Disk, err = memdisk.Load(os.DirFS(filepath.Join(directory, "nodes", n.Name)))
		l.require(err == nil, "the files of %s to load, but that returned %v", n, err)
	}
	return l
}

func checkFixture(t *testing.T, directory string, generation uint64) line {
	t.Helper()
	var expected fixtureContent
	data, err := os.ReadFile(filepath.Join(directory, "expected.json"))
	if err = errors.Join(err, json.Unmarshal(data, &expected)); err != nil {
		t.Fatal(err)
	}
	l := loadFixture(t, directory)
	l.StartAll()
	l.require(l.WaitUntilReady(10*time.Second), "the nodes to be ready, but the run has error %v", l.Err())
	l.RunFor(3 * time.Second)
	l.require(l.State.Document.Generation == generation && l.GetOwner("t0") == l.Nodes[2], "generation %d, and t0 at the node that it was moved to", generation)
	actual := l.describeCells(4)
	l.require(maps.Equal(actual, expected.Cells), "the cells %v, but they are %v", expected.Cells, actual)
	l.require(l.writeAsProducer() == expected.ReceiptTimestamp, "a retry to return its first result")
	l.require(l.write(3, "line", written, "new") > expected.Promised, "a timestamp above the stored promise")
	return l
}

// Format 3 kept no list of the strips that its generations removed, and a tile that has not reported may still serve one.
func TestNameIsAddedAfterTheUpgradeOnlyOnceRedefinedTilesHaveReported(t *testing.T) {
	l := loadFixture(t, filepath.Join(testdataDirectory, "format-3"))
	l.Network.Intercept = func(packet *sim.Packet) bool {
		return slices.ContainsFunc(packet.Split(), func(part *sim.Packet) bool { return part.MessageType() == wire.TypeReport })
	}
	l.StartAll()
	l.RunFor(5 * time.Second)
	file := *l.Topology.File
	file.Generation, file.Fields = file.Generation+1, append(slices.Clone(file.Fields), topology.FieldSpec{Name: "added", Type: "text"})
	next, err := topology.Compile(&file)
	l.require(err == nil, "a valid file, but: %v", err)
	addition, err := l.Apply(next, false)
	l.require(err == nil, "a valid change, but: %v", err)
	l.RunFor(5 * time.Second)
	l.require(strings.Contains(addition.Progress.Detail, "removed before the upgrade"), "the addition to wait, but it is %+v", addition)
	l.Network.Intercept = nil
	l.require(l.RunUntil(20*time.Second, func() bool { return addition.IsDone }) && addition.Err == nil, "the addition to complete, but it is %+v", addition)
}
