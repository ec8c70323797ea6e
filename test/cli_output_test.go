package test

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

func TestRequireAgreedNeedsAnOwnerForAnEmptyStrip(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	readDepot := func(flags ...string) commandResult {
		return f.runCommand(append([]string{"get", "west", "west-depot", "--allow-stale", "--address", f.Node("n2").ClientAddress()}, flags...)...)
	}
	f.write("west", newPositionWrite("west-tunnel", "train-7", 1))
	f.waitUntilRedundant()
	// n2 answers from its own replica if the owner is late.
	clustertest.WaitUntil(t, "the owner answers the read", func() bool {
		result := readDepot("--require-agreed")
		if result.exitStatus != 0 {
			result.checkFailure("not agreed")
		}
		return result.exitStatus == 0
	})

	f.selectNodes("n2").Kill()
	f.write("west", newPositionWrite("west-depot", "train-8", 1))
	f.selectNodes("n0", "n1").Kill()
	checkNoError(t, f.selectNodes("n2").Start(f.ctx))
	readDepot().checkSuccess()
	readDepot("--require-agreed").checkFailure("not agreed")
}

func TestTopologyCommandsEscapeControlCharacters(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.applyGeneration(func(file *topology.File) { file.Tiles[0].Labels = map[string]string{"name": "ü\u009b2J\u202e"} })
	const expected = `"ü\u009b2J\u202e"`
	f.runCommand("topology", "get", "--address", f.Node("n0").ClientAddress()).checkSuccess(expected)
	f.runCommand("topology", "calibrate", f.editGeneration(func(*topology.File) {})).checkSuccess(expected)
}
