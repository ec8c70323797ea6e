package purge

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// simulationStartTime is the wall clock with which every simulation begins, in Unix milliseconds.
const simulationStartTime = 1_893_456_000_000

// addPrivateTile applies a generation with one more tile, whose only strip has its name.
func (l line) addPrivateTile(tile int) {
	l.t.Helper()
	file, name := *l.Topology.File, getTileName(tile)
	file.Generation++
	file.Tiles = append(slices.Clone(file.Tiles), topology.TileSpec{Name: name, Node: file.Nodes[0].Name, PrivateStrips: []string{name}})
	next, err := topology.Compile(&file)
	l.require(err == nil, "a valid file, but: %v", err)
	addition, err := l.Apply(next, false)
	l.require(err == nil, "a valid change, but: %v", err)
	l.require(l.RunUntil(20*time.Second, func() bool { return addition.IsDone }) && addition.Err == nil, "the addition to complete, but it is %+v", addition)
	l.RunFor(time.Second)
}

// requireAdmission sends the first request of producer to a tile of addPrivateTile.
func (l line) requireAdmission(tile int, producer string, isAdmitted bool) {
	l.t.Helper()
	n, key := l.getKey(tile, getTileName(tile), "key")
	request := &node.WriteRequest{Tile: key.Strip.Tile, Producer: producer, Sequence: 1, Writes: []node.Write{{Key: key, Value: written}}}
	err := errors.New("no response")
	request.Done = func(_ node.WriteResults, failure error) { err = failure }
	n.Submit(func(machine *node.Node) { machine.Write(request) })
	l.RunFor(100 * time.Millisecond)
	var refusal *node.Error
	if isAdmitted {
		l.require(err == nil, "producer %q to commit, but: %v", producer, err)
	} else {
		l.require(errors.As(err, &refusal) && refusal.Code == node.CodeOutOfRange, "producer %q to get out_of_range, but the error is %v", producer, err)
	}
}

// Format 3 kept no permanent list of the tiles that its generations removed, so any name that is added may be one of them.
func TestAddedTileRefusesProducersFromBeforeTheUpgrade(t *testing.T) {
	l := loadFixture(t, filepath.Join(testdataDirectory, "format-3"))
	l.StartAll()
	l.RunFor(5 * time.Second)
	l.addPrivateTile(4)
	l.restartAll()
	l.addPrivateTile(5)
	earlierProducers := []string{fmt.Sprintf("@%d:gateway", simulationStartTime), fmt.Sprintf("@%d:ahead", 2*simulationStartTime), "gateway"}
	for _, tile := range []int{4, 5} {
		for _, producer := range earlierProducers {
			l.requireAdmission(tile, producer, false)
		}
		l.requireAdmission(tile, fmt.Sprintf("@%d:gateway", topology.ComputeIssueTimeLimit(0)+1), true)
	}
	l.RunFor(11 * time.Minute)
	l.requireAdmission(4, "gateway", true)
	l.requireAdmission(5, "gateway", true)
	l.require(l.GetOwner("t3").Local.TilesByName["t3"].ReuseTime == 0, "no reuse time for the tile that format 3 has added")
}

func TestAddedTileAdmitsEarlierProducersWithoutAnUpgrade(t *testing.T) {
	l := startLine(t, 2, 3)
	for _, tile := range []int{2, 3} {
		l.addPrivateTile(tile)
		l.requireAdmission(tile, "@1:gateway", true)
	}
}
