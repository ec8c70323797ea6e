package scenario

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/pairing"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// readingsScenario has the tiles a, b and c along the wide strip "line". b measures it in reverse, and reads bias too much.
type readingsScenario struct{ *scenario }

const bias, reversedOffset = 2500, 52000

func startReadingsScenario(t *testing.T, seed uint64) readingsScenario {
	reversed := topology.MapSpec{Scale: new(-1), Offset: reversedOffset}
	newOverlap := func(first, second string, maps ...topology.MapSpec) topology.OverlapSpec {
		strips := []topology.StripSpec{{Name: "line", Maps: map[string][]topology.MapSpec{"position": maps}}}
		return topology.OverlapSpec{Name: first + "-" + second, Tiles: []string{first, second}, Strips: strips}
	}
	file := makeFile([]topology.NodeSpec{makeNode("a", "m0", "b", "c"), makeNode("b", "m1", "c", "a"), makeNode("c", "m2", "a", "b")},
		newOverlap("a", "b", topology.MapSpec{}, reversed), newOverlap("b", "c", reversed, topology.MapSpec{}))
	file.Fields = append(file.Fields, topology.FieldSpec{Name: "position", Type: "integer", Supersedes: topology.SupersedesOwn})
	s := readingsScenario{newScenario(t, file, seed, nil)}
	s.startAll()
	return s
}

// reportPosition makes every owner of each tile write its reading of position, and ignores the outcome.
func (s readingsScenario) reportPosition(key string, position int64) {
	for _, n := range s.Nodes {
		for _, tile := range n.Local.Tiles {
			write := node.Write{Key: node.Key{Strip: tile.StripsByName["line"], Field: n.Local.FieldsByName["position"], Name: key}}
			if write.Value = cell.NewInteger(position); tile.Name == "b" {
				write.Value = cell.NewInteger(reversedOffset - position + bias)
			}
			if isOwner(n, tile.Name) {
				request := &node.WriteRequest{Tile: tile, Writes: []node.Write{write}, Done: func(node.WriteResults, error) {}}
				n.Submit(func(machine *node.Node) { machine.Write(request) })
			}
		}
	}
}

// summarizePairs returns, by overlap, the statistics of the side with the most pairs.
func (s readingsScenario) summarizePairs(window time.Duration) map[string]pairing.Statistics {
	best := map[string]pairing.Statistics{}
	for _, n := range s.Nodes {
		n.Submit(func(machine *node.Node) {
			tiles, _ := machine.SummarizePairs(n.Local.Tiles, window)
			for _, tile := range tiles {
				for _, summary := range tile.Summaries {
					if summary.Count > best[summary.Overlap.Name].Count {
						best[summary.Overlap.Name] = summary.Statistics
					}
				}
			}
		})
	}
	s.RunFor(time.Millisecond)
	return best
}

func (s readingsScenario) requireBias(window time.Duration, minCount uint64) {
	s.t.Helper()
	actual := s.summarizePairs(window)
	for overlap, mean := range map[string]float64{"a-b": -bias, "b-c": bias} {
		s.require(actual[overlap].Count >= minCount && actual[overlap].Mean == mean && actual[overlap].Variance == 0,
			fmt.Sprintf("at least %d pairs on %s that all differ by %v, but they are %+v", minCount, overlap, mean, actual[overlap]))
	}
}

func TestPairsOfAMovingTrainShowTheBiasUnderWrongClocks(t *testing.T) {
	s := startReadingsScenario(t, 1)
	s.GetNode("a").Machine.SetWallClock(time.Hour, false)
	s.GetNode("b").Machine.SetWallClock(-time.Hour, false)
	const stepCount = 40
	for step := range int64(stepCount) {
		s.reportPosition("train", 500*step)
		s.RunFor(250 * time.Millisecond)
	}
	s.requireBias(time.Minute, stepCount-1)
}

func TestPairsOutlastFailoversAndPartitions(t *testing.T) {
	for seed := range uint64(6) {
		s, random := startReadingsScenario(t, seed), rand.New(rand.NewPCG(seed, 1))
		reportSignals := func(count int) {
			for range count {
				s.reportPosition(fmt.Sprint("signal-", random.IntN(3)), 1000)
				s.RunFor(100 * time.Millisecond)
			}
		}
		reportSignals(30)
		victim := s.Nodes[seed%3]
		if seed < 3 {
			victim.Crash()
		} else {
			s.isolate(victim)
		}
		s.RunFor(time.Second)
		s.requireBias(time.Minute, 30)
		reportSignals(30)
		s.requireBias(time.Minute, 60)
		s.requireBias(2*time.Second, 15)
	}
}
