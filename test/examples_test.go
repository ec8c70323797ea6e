package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func TestGatewayExampleHandsTrainOver(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	runProgram(t, "go", "run", "../examples/gateway", "--address", f.Node("n0").ClientAddress()).
		checkSuccess("west offered train-7 at position 2000", "central accepted train-7 at position 50000", "west released train-7")
	response := f.readAgreed("west", "west-central")
	checkEqual(t, uint32(0), response.ConflictCount)
	checkInteger(t, indexCells(response.Cells), "west-tunnel/position/train-7", 2500)
}

func TestDispatcherExampleProceedsOnlyOnAgreedBorderWithoutConflicts(t *testing.T) {
	const sourceDirectory = "../examples/dispatcher"
	compiler := filepath.Join(sourceDirectory, "node_modules", ".bin", "tsc")
	if _, err := os.Stat(compiler); err != nil {
		t.Skip("run 'npm ci' in examples/dispatcher to enable this test")
	}
	f := startFixture(t, localcluster.Options{RelayNetwork: true, NodeFlags: withoutFailover})
	runProgram(t, compiler, "--project", sourceDirectory).checkSuccess()
	runDispatcher := func() commandResult {
		return runProgram(t, "node", filepath.Join(sourceDirectory, "dist", "dispatcher.js"), f.Node("n1").URL())
	}

	f.writeConflict("train-7")
	f.readAgreed("central", "west-central")
	runDispatcher().checkFailure("HOLD: cells with conflicts: 1")
	f.write("central", client.Delete("west-tunnel", "position", "train-7"), client.Put("west-tunnel", "occupancy", "track-1", client.Number(0.75)))
	runDispatcher().checkFailure(`HOLD: "track-1" is occupied`)
	f.write("central", client.Put("west-tunnel", "occupancy", "track-1", client.Number(0)))
	runDispatcher().checkSuccess("PROCEED")
	f.selectNodes("n0").Pause()
	runDispatcher().checkFailure("HOLD: the border is not agreed")
	f.selectNodes("n1").Kill()
	runDispatcher().checkFailure("HOLD: the read failed")
}
