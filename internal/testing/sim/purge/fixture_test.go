package purge

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

var fixtureName = flag.String("write-fixture", "", "the `directory` in test/testdata that TestPresentFormatOpens replaces with its fixture")

func TestPresentFormatOpens(t *testing.T) {
	directory := t.TempDir()
	if *fixtureName != "" {
		directory = filepath.Join(testdataDirectory, *fixtureName)
	}
	l := startLine(t, 3, 4, func(config *node.Config) { config.MinRewriteBytes, config.MinCheckpointBytes = 1000, 4000 })
	if err := l.saveFixture(directory, l.createFixture()); err != nil {
		t.Fatal(err)
	}
	checkFixture(t, directory, 4)
}

// createFixture stores every kind of record, and ends with a power loss in the middle of a change of voters.
func (l line) createFixture() (content fixtureContent) {
	content.ReceiptTimestamp = l.writeAsProducer()
	l.resize(4)
	l.write(3, "line", written, "of-removed-tile")
	l.write(2, "pair2", written, "of-removed-strip")
	l.resize(3)
	l.resize(4)
	for _, move := range []*sim.Operation{l.beginMove("t0", l.Nodes[2]), l.beginMove("t1", l.findSpareNode("t1"))} {
		l.require(l.RunUntil(time.Minute, func() bool { return move.IsDone }) && move.Err == nil, "the move to complete, but it is %+v", move)
	}
	for index := range 200 {
		l.write(index%4, "line", cell.NewInteger(int64(index)), fmt.Sprint("key", index%7))
		l.write(index%3, fmt.Sprint("pair", index%3), cell.NewInteger(int64(index)), fmt.Sprint("key", index%5))
	}
	l.write(1, "line", written, "purged", "deleted")
	content.Promised = l.write(1, "line", cell.Deleted, "purged")
	l.RunFor(forgetDuration)
	l.require(l.inspect(3, "line", "purged") == "", "the key to be purged")

	l.dropGossip(l.GetOwner("t3"))
	l.write(3, "line", cell.NewInteger(3), "conflict")
	l.write(0, "line", cell.NewInteger(0), "conflict")
	l.Network.Intercept = nil
	l.RunFor(3 * time.Second)
	l.require(l.inspect(1, "line", "conflict").Summarize().LiveCount == 2, "a conflict")
	l.requireLive(3, "line", "of-removed-tile")
	l.write(2, "line", cell.Deleted, "deleted")
	for tile := range 4 {
		// A tile that nobody reads would defer the broadcast.
		n, key := l.getKey(tile, "line", "deleted")
		n.Submit(func(machine *node.Node) {
			machine.ReadTile(&node.ReadTileRequest{Tile: key.Strip.Tile, Timeout: time.Second, IsLocal: true, Done: func(node.TileResult, error) {}})
		})
	}
	l.RunFor(100 * time.Millisecond)
	content.Cells = l.describeCells(4)

	isChanging := false
	l.OnDurable = func(_ *sim.Node, block []byte) {
		l.require(codec.VisitFrames(block, func(frame []byte) error {
			var entry stored.Entry
			err := entry.Decode(frame)
			isChanging = isChanging || entry.Header.IsChanging()
			return err
		}) == nil, "a block that decodes")
	}
	l.beginMove("t2", l.findSpareNode("t2"))
	l.require(l.RunUntil(time.Second, func() bool { return isChanging }), "a change of voters to begin")
	for _, machine := range l.Machines {
		machine.LosePower()
	}
	return content
}

func (l line) beginMove(tile string, target *sim.Node) *sim.Operation {
	return l.Control(controller.Command{MoveTile: l.Topology.RoutesByTile[tile].ID, ToNode: target.ID})
}

// findSpareNode returns a node that has no replica of tile.
func (l line) findSpareNode(tile string) *sim.Node {
	return l.Nodes[slices.IndexFunc(l.Nodes, func(n *sim.Node) bool { return !slices.Contains(l.ListReplicas(tile), n) })]
}

func (l line) saveFixture(directory string, content fixtureContent) error {
	err := os.RemoveAll(filepath.Join(directory, "nodes"))
	for _, n := range l.Nodes {
		nodeDirectory := filepath.Join(directory, "nodes", n.Name)
		names, listErr := n.Disk.List()
		err = errors.Join(err, listErr, os.MkdirAll(nodeDirectory, 0o755))
		for _, name := range names {
			data, readErr := n.Disk.ReadFile(name)
			err = errors.Join(err, readErr, os.WriteFile(filepath.Join(nodeDirectory, name), data, 0o644))
		}
	}
	encoded, encodeErr := json.MarshalIndent(content, "", " ")
	return errors.Join(err, encodeErr, os.WriteFile(filepath.Join(directory, "expected.json"), append(encoded, '\n'), 0o644))
}
