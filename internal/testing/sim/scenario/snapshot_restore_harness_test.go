package scenario

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/restorer"
)

// savedCluster is a snapshot with the cluster that it came from.
type savedCluster struct {
	*scenario
	source *restorer.Source
	// shown is the result of describeCells when the snapshot was saved.
	shown map[string]string
}

// makeOffsetLineFile has the nodes a to d. The strip "line" runs through tiles, each of which counts "peak" from its own offset.
func makeOffsetLineFile(generation uint64, tiles ...string) *topology.File {
	file := makeGroupFile(generation, "abcd")
	for index, tile := range tiles {
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: tile, Node: file.Nodes[int(tile[0])%4].Name, PrivateStrips: []string{tile}})
		if index > 0 {
			offsets := []topology.MapSpec{{Offset: int64(tiles[index-1][0])}, {Offset: int64(tile[0])}}
			strip := topology.StripSpec{Name: "line", Maps: map[string][]topology.MapSpec{"peak": offsets}}
			file.Overlaps = append(file.Overlaps, topology.OverlapSpec{
				Name: tiles[index-1] + "-" + tile, Tiles: tiles[index-1 : index+1], Strips: []topology.StripSpec{strip},
			})
		}
	}
	return file
}

// makeTileRequest returns a write of the key that path, of the form "TILE/STRIP/FIELD/NAME", names.
func makeTileRequest(path string) *promise.Request {
	parts := strings.Split(path, "/")
	return &promise.Request{Tile: parts[0], Writes: []*promise.Write{{Key: promise.Key{Strip: parts[1], Field: parts[2], Name: parts[3]}}}}
}

// commitRequests submits requests at once, so that those of one key conflict.
func (s *scenario) commitRequests(requests ...*promise.Request) {
	s.t.Helper()
	var attempts []*promise.Attempt
	for _, request := range requests {
		attempts = append(attempts, s.checker.SubmitWrite(request, nil))
	}
	for _, attempt := range attempts {
		s.requireOutcome(attempt, promise.OutcomeAcknowledged)
	}
	s.RunFor(100 * time.Millisecond)
}

// describeCells returns what a client would see of each key at each tile: the siblings in order, with the names of their tiles.
func (s *scenario) describeCells() map[string]string {
	described := map[string]string{}
	for _, route := range s.Topology.Routes {
		owner := s.GetOwner(route.Tile)
		for _, strip := range owner.Local.TilesByName[route.Tile].Strips {
			for _, c := range owner.StateMachine().InspectTiles().InspectStrip(strip) {
				path := strings.Join([]string{route.Tile, strip.Name, c.Field.Name, c.Name}, "/")
				described[path] = fmt.Sprint(strip.AppendSiblings(nil, c.Field, c.Register))
			}
		}
	}
	return described
}

// saveLine saves a cluster whose IDs are not the hashes of their names: tile p has left the line, q has left and joined it
// again, and t and the field "late" were added. It has a conflict, and a delete that is not purged. keyCount more keys follow.
func saveLine(t *testing.T, seed uint64, keyCount int) savedCluster {
	t.Helper()
	s := newScenario(t, makeOffsetLineFile(1, "p", "q", "r", "s"), seed, nil)
	s.Options.Trace = nil
	s.startAll()
	s.commitRequests(makeTileRequest("p/line/peak/departed"), makeTileRequest("q/line/peak/rejoined"), makeTileRequest("r/r/note/private"))
	s.commitRequests(makeTileRequest("p/line/peak/conflict"), makeTileRequest("s/line/peak/conflict"),
		makeTileRequest("s/line/note/deleted"))
	second := makeOffsetLineFile(2, "r", "s")
	second.Tiles = append(second.Tiles, makeOffsetLineFile(2, "q").Tiles...)
	s.awaitOperation(s.beginApply(second))
	s.RunFor(settleTime)
	third := makeOffsetLineFile(3, "q", "r", "s", "t")
	third.Fields = append(third.Fields, topology.FieldSpec{Name: "late", Type: "integer"})
	s.awaitOperation(s.beginApply(third))
	s.RunFor(settleTime)
	deletion := makeTileRequest("t/line/note/deleted")
	deletion.Writes[0].IsDelete = true
	s.commitRequests(deletion, makeTileRequest("q/line/late/joined"), makeTileRequest("t/t/late/added"))
	for index := range keyCount {
		s.commitRequests(makeTileRequest(fmt.Sprint("r/line/peak/key", index)))
	}
	s.requireConvergence()
	// This overlap has replaced one of its name, so its versions are high.
	read := s.awaitRead(s.checker.ReadOverlap(promise.OverlapQuery{Tile: "r", Overlap: "q-r", Timeout: time.Second}, nil))
	s.require(read.Status == node.StatusAgreed, "an agreed read")
	return s.saveCluster()
}

func (s *scenario) saveCluster() savedCluster {
	s.t.Helper()
	source, err := s.SaveSnapshot()
	s.require(err == nil, fmt.Sprint("a valid snapshot, but: ", err))
	return savedCluster{s, source, s.describeCells()}
}

// makeTargetFile places the snapshot's topology on the nodes x, y and z.
func (saved savedCluster) makeTargetFile() *topology.File {
	file, err := saved.source.State.Document.ReadFile()
	saved.require(err == nil, fmt.Sprint("the snapshot's topology, but: ", err))
	file.Generation, file.Nodes = 1, makeGroupFile(1, "xyz").Nodes
	for index := range file.Tiles {
		file.Tiles[index].Node = file.Nodes[index%len(file.Nodes)].Name
	}
	return file
}

// startTarget returns a new cluster that may take any of snapshots. configure may be nil.
func startTarget(t *testing.T, seed uint64, configure func(*node.Config), snapshots ...savedCluster) *scenario {
	t.Helper()
	s := newScenario(t, snapshots[0].makeTargetFile(), seed, configure)
	for _, saved := range snapshots {
		s.checker.ExpectRestore(saved.source, saved.checker)
	}
	s.startAll()
	return s
}

var errInterrupted = errors.New("the command is killed")

// restoreWithHook runs a command with small parts. beforeCall, unless nil, gets the number and the description of each distinct call.
func (s *scenario) restoreWithHook(saved savedCluster, beforeCall func(index int, description string) error) error {
	command, index, previous := s.NewRestorer(), -1, ""
	command.Options.PartBytes = 300
	deadline := s.Now() + 3*stepTimeout
	command.BeforeCall = func(description string) error {
		if s.Now() > deadline {
			return fmt.Errorf("the command still repeats %q", description)
		}
		if beforeCall == nil || description == previous {
			return nil
		}
		index, previous = index+1, description
		return beforeCall(index, description)
	}
	_, err := command.Run(saved.source)
	return err
}

// requireRestore requires that a command succeeds, and that every tile at once shows what it did in the saved cluster.
func (s *scenario) requireRestore(saved savedCluster) {
	s.t.Helper()
	err := s.restoreWithHook(saved, nil)
	s.require(err == nil, fmt.Sprint("the restore to succeed, but: ", err))
	s.requireCells(saved.shown)
}

func (s *scenario) requireCells(expected map[string]string) {
	s.t.Helper()
	actual := s.describeCells()
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		s.require(actual[key] == expected[key], fmt.Sprintf("%s to be %s, but it is %q", key, expected[key], actual[key]))
	}
	s.require(len(actual) == len(expected), fmt.Sprintf("%d cells, but there are %d", len(expected), len(actual)))
}

// countAnswers reads, watches and writes every tile at every node, in every mode, and returns how many of those succeed.
func (s *scenario) countAnswers() (answerCount int) {
	s.t.Helper()
	var reads []*promise.Read
	var attempts []*promise.Attempt
	for _, n := range s.Nodes {
		for _, tile := range n.Local.Tiles {
			for _, target := range []promise.Target{{Node: n}, {Node: n, AllowsStale: true, IsReplicaRead: true}} {
				reads = append(reads,
					s.checker.ReadTile(promise.TileQuery{Target: target, Tile: tile.Name, Timeout: 50 * time.Millisecond}, nil))
				query := promise.OverlapQuery{
					Target: target, Tile: tile.Name, Overlap: tile.Overlaps[0].Name, Timeout: 50 * time.Millisecond,
				}
				reads = append(reads, s.checker.ReadOverlap(query, nil))
			}
			s.checker.StartWatchAt(n, tile.Name, nil)
			request := makeTileRequest(tile.Name + "/line/note/probe")
			request.Node = n
			attempts = append(attempts, s.checker.SubmitWrite(request, nil))
		}
	}
	s.RunFor(settleTime)
	for _, read := range reads {
		if s.awaitRead(read).Err == nil {
			answerCount++
		}
	}
	for _, attempt := range attempts {
		if attempt.Outcome != promise.OutcomeRefused {
			answerCount++
		}
	}
	for _, n := range s.Nodes {
		if n.IsRunning() {
			answerCount += int(n.StateMachine().Summarize().WatchCount)
		}
	}
	return answerCount
}

func (s *scenario) losePowerEverywhere() {
	for _, machine := range s.Machines {
		machine.LosePower()
	}
	s.StartAll()
}
