package test

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func TestRepeatedRestoreIsRefusedAfterAnApplyHasDeletedData(t *testing.T) {
	source := startFixture(t, localcluster.Options{})
	source.writeKeys("west", "west-depot", 20)
	path := source.saveSnapshot()
	target := source.startRestoreTarget(path, localcluster.Options{})
	target.runRestore(path).checkSuccess("restored 20 keys")
	target.runRestore(path).checkSuccess("an earlier command has restored")
	for _, strips := range [][]string{nil, {"west-depot"}} {
		next := target.editGeneration(func(file *topology.File) { file.Tiles[0].PrivateStrips = strips })
		target.runCommand("topology", "apply", next, "--delete-data", "--topology", next).checkSuccess()
	}
	target.runRestore(path).checkFailure("may have deleted its data")
}
