package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

func TestClusterGainsSitesAndSurvivesTheLossOfOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ring.json")
	generate := runProgram(t, clustertest.BuildBinary(t), "topology", "generate", "--shape", "ring", "--tiles", "6", "--machines", "6")
	checkNoError(t, os.WriteFile(path, []byte(generate.checkSuccess()), 0o600))
	f := startFixture(t, localcluster.Options{TopologyPath: path})
	run := func(arguments ...string) commandResult {
		return f.runCommand(append(arguments, "--topology", f.TopologyPath())...)
	}
	stripsByTile := map[string]string{}
	for _, overlap := range f.topology.Overlaps {
		stripsByTile[overlap.Tiles[0]] = overlap.Strips[0].Name
	}

	f.applyGeneration(func(file *topology.File) {
		for index, site := range []string{"west", "west", "central", "central", "east", "east"} {
			file.Nodes[index].Site = site
		}
	})
	f.waitUntilRedundant()
	run("status", "--wait", "--can-stop", "west").checkSuccess("site central", "2 of 2 nodes answered", "site west can stop")
	run("status", "--can-stop", "north").checkFailure(`"north" is not in generation 2`)
	run("cluster", "drain", "east").checkSuccess(`site "east" is drained`)
	run("status").checkSuccess("m4, m5")
	run("cluster", "undrain", "east").checkSuccess(`site "east" may own`)
	run("cluster", "declare-lost", "west").checkFailure("still answers")

	f.waitUntilRedundant()
	for tile, strip := range stripsByTile {
		f.writeKeys(tile, strip, 10)
	}
	f.Nodes().Kill()
	checkNoError(t, f.selectNodes("n0", "n1").Wipe())
	checkNoError(t, f.selectNodes("n2", "n3", "n4", "n5").Start(f.ctx))
	run("cluster", "declare-lost", "west").checkSuccess(`["m0" "m1"] are declared lost`)
	for tile, strip := range stripsByTile {
		f.checkKeys(tile, strip, 10)
	}
	run("status", "--can-restart", "east").checkFailure(`site "east" must not restart`)
	f.restart("n0", "n1")
	f.waitUntilRedundant()
}
