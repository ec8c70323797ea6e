package test

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// Positions are centimetres. positionTolerance is far above the difference of two noisy readings.
const sensorNoise, positionTolerance = 50, 500

// startMeasuredCity runs a generated city in which each tile keeps its own reading of a position.
func startMeasuredCity(t testing.TB, tileCount, overlapCount, nodeCount int) *fixture {
	deployment := generate.Deployment{NodeCount: nodeCount, MachineCount: nodeCount}
	file := must(generate.Generate(generate.Options{ClusterID: "city", TileCount: tileCount, OverlapCount: overlapCount, Deployment: deployment}))(t)
	index := slices.IndexFunc(file.Fields, func(field topology.FieldSpec) bool { return field.Name == generate.FieldPosition })
	file.Fields[index].Supersedes, file.Fields[index].Tolerance = topology.SupersedesOwn, positionTolerance
	return startFixture(t, localcluster.Options{TopologyPath: writeTopologyFile(t, file)})
}

// writeReadings makes both tiles of each overlap report keyCount trains on its first strip, with noise and their biases.
func (f *fixture) writeReadings(keyCount int, noise float64, biases map[string]float64) {
	f.t.Helper()
	random, writes := rand.New(rand.NewPCG(1, 1)), map[string][]*sheafv1.Write{}
	for _, overlap := range f.topology.Overlaps {
		strip := overlap.Strips[0]
		for key := range keyCount {
			position := random.Int64N(50_000)
			for side, restriction := range strip.GetRestriction(&topology.Field{Name: generate.FieldPosition}) {
				tile := overlap.Tiles[side]
				reading := restriction.Invert(0).Apply(position, 0) + int64(math.Round(biases[tile]+noise*random.NormFloat64()))
				writes[tile] = append(writes[tile], newPositionWrite(strip.Name, fmt.Sprint("train-", key), reading))
			}
		}
	}
	var group errgroup.Group
	group.SetLimit(32)
	for tile, batch := range writes {
		group.Go(func() error {
			_, err := f.store.Write(f.ctx, tile, batch...)
			return err
		})
	}
	checkNoError(f.t, group.Wait())
}

// waitForPairs returns the first result for positions that has keyCount pairs for each overlap.
func (f *fixture) waitForPairs(keyCount int) (response *sheafv1.GetDisagreementsResponse) {
	f.t.Helper()
	waitUntil(f.t, func() (err error) {
		response, err = f.store.GetDisagreements(f.ctx, &sheafv1.GetDisagreementsRequest{Field: generate.FieldPosition})
		if expected := uint64(keyCount * len(f.topology.Overlaps)); err == nil && response.Fields[0].PairCount != expected {
			return fmt.Errorf("the pair count is %d, expected %d", response.Fields[0].PairCount, expected)
		}
		return err
	})
	return response
}

func checkBiasedTiles(t testing.TB, field *sheafv1.FieldDisagreements, expected map[string]float64) {
	t.Helper()
	if int(field.BiasedTileCount) != len(expected) || field.UndecidedTileCount+field.UnexplainedOverlapCount != 0 {
		t.Fatalf("expected only the biases %v: %v", expected, field)
	}
	for _, tile := range field.Tiles[:len(expected)] {
		if math.Abs(tile.Bias-expected[tile.Tile]) > 100 {
			t.Fatalf("the bias is {%v}, expected %v within 100", tile, expected[tile.Tile])
		}
	}
}

func (f *fixture) getAllMetrics() (text string) {
	for _, node := range f.Nodes() {
		response, err := clustertest.HTTPClient.Get(node.URL() + "/metrics")
		checkNoError(f.t, err)
		text += string(must(io.ReadAll(response.Body))(f.t))
		checkNoError(f.t, response.Body.Close())
	}
	return text
}

func TestCalibrationByReadingsDrivesTheSpreadToZero(t *testing.T) {
	const keyCount = 2
	f, biases := startMeasuredCity(t, 24, 70, 4), map[string]float64{"t5": 2500, "t17": -800}
	f.runClientCommand("disagreements").checkSuccess(`field "position": cannot decide: no key was read by both tiles`)
	f.writeReadings(keyCount, 0, biases)
	checkBiasedTiles(t, f.waitForPairs(keyCount).Fields[0], biases)
	f.runClientCommand("disagreements").checkSuccess("Tiles: 2 biased and 0 undecided of 24", "t5    2500", "t17   -800")
	clustertest.WaitUntil(t, "the metrics name both tiles", func() bool {
		metrics := f.getAllMetrics()
		return strings.Contains(metrics, `sheaf_tile_bias{field="position",tile="t5"} 2500`) &&
			strings.Contains(metrics, `sheaf_tile_bias{field="position",tile="t17"} -800`)
	})

	calibration := f.runCommand("topology", "calibrate", "--readings", "--topology", f.TopologyPath())
	calibration.checkSuccess()
	checkContains(t, calibration.stderr, `tile "t5" has a bias of 2500`)
	path := filepath.Join(t.TempDir(), "calibrated.json")
	checkNoError(t, os.WriteFile(path, []byte(calibration.stdout), 0o600))
	f.applyFile(path).checkSuccess()
	if field := f.waitForPairs(keyCount).Fields[0]; field.Energy != 0 || field.BiasedTileCount != 0 {
		t.Errorf("expected no energy and no biased tile: %v", field)
	}
	for _, overlap := range f.topology.Overlaps {
		for _, cell := range f.readAgreed(overlap.Tiles[0], overlap.Name).Cells {
			if cell.Spread != 0 || len(cell.Conflicts) != 1 {
				t.Fatalf("the cell of %s is {%v}, expected two readings with a spread of 0", overlap.Name, cell)
			}
		}
	}
	checkContains(t, f.runCommand("topology", "calibrate", "--readings", "--topology", f.TopologyPath()).stderr, "offsets moved: 0;")
}

func TestDisagreementsAreFoundWhileANodeIsDown(t *testing.T) {
	const keyCount = 3
	f, biases := startMeasuredCity(t, 24, 70, 4), map[string]float64{"t5": 2500}
	f.writeReadings(keyCount, sensorNoise, biases)
	f.waitForPairs(keyCount)
	for _, stop := range []func(){f.selectNodes("n1").Pause, f.selectNodes("n1").Kill} {
		stop()
		response := f.waitForPairs(keyCount)
		checkBiasedTiles(t, response.Fields[0], biases)
		if !slices.Contains(response.UnreachableNodes, "n1") {
			t.Errorf("the unreachable nodes are %q, expected n1", response.UnreachableNodes)
		}
	}
	printed := new(sheafv1.GetDisagreementsResponse)
	checkNoError(t, protojson.Unmarshal([]byte(f.runClientCommand("disagreements", "--json", "--field", "position").checkSuccess()), printed))
	checkBiasedTiles(t, printed.Fields[0], biases)

	for expected, request := range map[connect.Code]*sheafv1.GetDisagreementsRequest{
		connect.CodeInvalidArgument:    {WindowMs: 3_600_001},
		connect.CodeNotFound:           {Field: "speed"},
		connect.CodeFailedPrecondition: {Field: generate.FieldNote},
	} {
		_, err := f.store.GetDisagreements(f.ctx, request)
		checkCode(t, err, expected)
	}
}

// BenchmarkDisagreements times the call for three biased tiles of a city and of a country.
func BenchmarkDisagreements(b *testing.B) {
	for _, tileCount := range []int{20, 2000} {
		b.Run(fmt.Sprint(tileCount, "-tiles"), func(b *testing.B) {
			f := startMeasuredCity(b, tileCount, 20*tileCount, 8)
			biases := map[string]float64{"t3": 2500, fmt.Sprint("t", tileCount/2): -800, fmt.Sprint("t", tileCount-2): 400}
			f.writeReadings(2, sensorNoise, biases)
			b.Log(f.waitForPairs(2).Fields[0].Tiles[:3])
			for name, call := range map[string]func(){
				"Go":   func() { checkBiasedTiles(b, f.waitForPairs(2).Fields[0], biases) },
				"all":  func() { must(f.store.GetDisagreements(f.ctx, &sheafv1.GetDisagreementsRequest{IncludeAll: true}))(b) },
				"JSON": func() { checkEqual(b, 200, f.postJSON("n0", "GetDisagreements", "{}").statusCode) },
				"CLI":  func() { f.runCommand("disagreements", "--address", f.Node("n0").ClientAddress()).checkSuccess() },
				"calibrate": func() {
					f.runCommand("topology", "calibrate", "--readings", "--address", f.Node("n0").ClientAddress()).checkSuccess()
				},
				"metrics": func() { f.getAllMetrics() },
			} {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						call()
					}
				})
			}
		})
	}
}
