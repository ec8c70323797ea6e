package calm

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/citysim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// testOverlap is one overlap of an idle city, whose results a test falsifies before the oracle sees them.
type testOverlap struct {
	*simulation
	overlap           *topology.LocalOverlap
	reader, neighbour *citysim.Gateway
}

func startTestOverlap(t *testing.T) *testOverlap {
	s, err := newSimulation(t.Context(), NewScenario(testTileCount))
	if err != nil {
		t.Fatal(err)
	}
	reader := s.Gateways["t0"]
	overlap := reader.Tile.Overlaps[0]
	return &testOverlap{s, overlap, reader, s.Gateways[overlap.Neighbour]}
}

// write writes a key at one side, to the strip that no third tile shares.
func (o *testOverlap) write(gateway *citysim.Gateway, position int64) {
	strip := o.overlap.Strips[slices.IndexFunc(o.overlap.Strips, func(strip *topology.LocalStrip) bool { return len(strip.Members) == 2 })]
	field := gateway.Node.Local.FieldsByName[generate.FieldPosition]
	o.sendWrite(gateway, bench.Write{Strip: strip.Name, Field: field, Key: "train", Value: cell.NewInteger(position)})
	o.RunFor(2 * citysim.ReadTimeout)
}

func (o *testOverlap) read() (result node.OverlapResult) {
	request := &node.ReadOverlapRequest{Overlap: o.overlap, Timeout: citysim.ReadTimeout, Done: func(r node.OverlapResult, _ error) { result = r }}
	o.reader.Node.Submit(func(n *node.Node) { n.ReadOverlap(request) })
	o.RunFor(2 * citysim.ReadTimeout)
	return result
}

func (o *testOverlap) cutOverlap() {
	sides := []*sim.Node{o.reader.Node, o.neighbour.Node}
	o.Network.Block(sides, sides)
}

// falseResults lists, by the rule that it breaks, how to obtain a false result after a true one.
var falseResults = map[string]func(o *testOverlap, previous node.OverlapResult) node.OverlapResult{
	"not fresh": func(o *testOverlap, previous node.OverlapResult) node.OverlapResult {
		o.write(o.neighbour, 2)
		return previous
	},
	"not held": func(o *testOverlap, previous node.OverlapResult) node.OverlapResult {
		o.cutOverlap()
		o.write(o.reader, 2)
		unsettled := o.read()
		unsettled.Status, unsettled.Version = node.StatusAgreed, previous.Version+2
		return unsettled
	},
	"not identical": func(o *testOverlap, previous node.OverlapResult) node.OverlapResult {
		o.write(o.neighbour, 2)
		next := o.read()
		next.Version = previous.Version
		return next
	},
	"not ordered": func(o *testOverlap, previous node.OverlapResult) node.OverlapResult {
		o.RunFor(time.Second)
		previous.Version--
		return previous
	},
}

func TestOracleRejectsFalseResults(t *testing.T) {
	newCheckers := map[string]func(*testOverlap) func(node.OverlapResult) error{
		"overlap read": func(o *testOverlap) func(node.OverlapResult) error {
			return func(result node.OverlapResult) error { return o.oracle.checkOverlapRead(&result, o.Now()) }
		},
		"watch event": func(o *testOverlap) func(node.OverlapResult) error {
			w := o.oracle.newWatcher(o.overlap, func(*acknowledgement) {})
			return func(result node.OverlapResult) error {
				return w.applyEvent(&node.WatchEvent{OverlapResult: result}, true)
			}
		},
	}
	for kind, newChecker := range newCheckers {
		for rule, falsify := range falseResults {
			t.Run(kind+" "+rule, func(t *testing.T) {
				t.Parallel()
				o := startTestOverlap(t)
				checkResult := newChecker(o)
				o.write(o.neighbour, 1)
				agreed := o.read()
				if err := checkResult(agreed); agreed.Status != node.StatusAgreed || err != nil {
					t.Fatalf("status %d with error %v, expected a true agreed result", agreed.Status, err)
				}
				if err := checkResult(falsify(o, agreed)); err == nil || !strings.HasPrefix(err.Error(), rule) {
					t.Errorf("error is %v, expected %q", err, rule)
				}
			})
		}
	}
}

func TestOracleJudgesOnlySettledCellsOfTileRead(t *testing.T) {
	o := startTestOverlap(t)
	o.write(o.neighbour, 1)
	stale := node.TileResult{Cells: o.read().Cells}
	o.write(o.neighbour, 2)
	if err := o.oracle.checkTileRead(&stale, o.Now()); err != nil {
		t.Errorf("error is %v for cells that are not settled, expected none", err)
	}
	for index := range stale.Cells {
		stale.Cells[index].IsSettled = true
	}
	if err := o.oracle.checkTileRead(&stale, o.Now()); err == nil {
		t.Error("no error for a stale settled cell")
	}
}
