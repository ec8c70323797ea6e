package test

import (
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func TestApplyWaitsForANewTileWhoseAddedNodeNeverStarts(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.applyFile(f.editGeneration(f.appendSouth)).checkSuccess("take it when they return: n3")
	status := must(f.store.GetClusterStatus(f.ctx, &sheafv1.GetClusterStatusRequest{NodesOnly: true}))(t)
	checkEqual(t, 0, len(status.OwnerlessTiles))
}

// The three tiles of the example have all their replicas on n0, n1 and n2.
func TestLostTilesAreRemovedOnlyIfTheirWritesAreAbandoned(t *testing.T) {
	f := startControlledFixture(t, 3, localcluster.Options{})
	f.runControlCommand("topology", "apply", f.editGeneration(func(file *topology.File) { addSouthLine(file, "n3") })).checkSuccess()
	f.write("east", newPositionWrite("line-a", "train-7", 5))
	f.readAgreed("south", "east-south")
	f.selectNodes("n0", "n1", "n2").Kill()

	apply := []string{"topology", "apply", "--delete-data", "--revert", "--address", f.Node("n3").ClientAddress(), f.editGeneration(func(file *topology.File) {
		file.Tiles, file.Overlaps = []topology.TileSpec{{Name: "south", Node: "n3", PrivateStrips: []string{"line-a"}}}, nil
	})}
	f.runCommand(append(apply, "--timeout", "5s")...).checkFailure(`"east"`, "--abandon-writes")
	f.runCommand("cluster", "declare-lost", "m0", "m1", "m2", "--address", f.Node("n3").ClientAddress()).checkSuccess()
	f.runCommand(append(apply, "--abandon-writes")...).checkSuccess("generation 3 is applied")
	checkInteger(t, f.readLocalCells("south"), "line-a/position/train-7", 5)
	f.write("south", newPositionWrite("line-a", "train-7", 6))
	checkInteger(t, f.readLocalCells("south"), "line-a/position/train-7", 6)
}
