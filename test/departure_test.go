package test

import (
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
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

	apply := f.makeSurvivorApply(topology.TileSpec{Name: "south", Node: "n3", PrivateStrips: []string{"line-a"}})
	f.runCommand(append(apply, "--timeout", "5s")...).checkFailure(`"east"`, "--abandon-writes")
	f.runCommand("cluster", "declare-lost", "m0", "m1", "m2", "--address", f.Node("n3").ClientAddress()).checkSuccess()
	f.runCommand(append(apply, "--abandon-writes")...).checkFailure(`strip "line-a"`, "only tiles that have joined it later", "--recreate-lost-logs")
	checkInteger(t, f.readLocalCells("south"), "line-a/position/train-7", 5)

	apply = f.makeSurvivorApply(topology.TileSpec{Name: "south", Node: "n3", PrivateStrips: []string{"line-b"}})
	f.runCommand(append(apply, "--abandon-writes")...).checkSuccess(`tile "south" loses strip "line-a", which drops its data`, "is applied")
	f.write("south", newPositionWrite("line-b", "train-7", 6))
	checkInteger(t, f.readLocalCells("south"), "line-b/position/train-7", 6)
}

// makeSurvivorApply returns the arguments that apply, at n3, a generation with only tile.
func (f *fixture) makeSurvivorApply(tile topology.TileSpec) []string {
	path := f.editGeneration(func(file *topology.File) { file.Tiles, file.Overlaps = []topology.TileSpec{tile}, nil })
	return []string{"topology", "apply", "--delete-data", "--revert", "--address", f.Node("n3").ClientAddress(), path}
}

// The tile south misses the delete of east, whose machines are then lost.
func TestForcedRemovalKeepsNoValueThatALostTileMayHaveDeleted(t *testing.T) {
	f := startControlledFixture(t, 3, localcluster.Options{RelayNetwork: true})
	f.runControlCommand("topology", "apply", f.editGeneration(addSouthBorder)).checkSuccess()
	f.write("east", newPositionWrite("border", "train-7", 5))
	f.write("south", newPositionWrite("yard", "train-8", 7))
	f.readAgreed("south", "east-south")
	lost, deletion := f.selectNodes("n0", "n1", "n2"), client.Delete("border", "position", "train-7")
	f.Network().Partition(lost.Names(), []string{"n3", "n4", "n5"})
	f.write("east", deletion)
	lost.Kill()
	f.Network().Heal()

	f.runCommand("cluster", "declare-lost", "m0", "m1", "m2", "--address", f.Node("n3").ClientAddress()).checkSuccess()
	apply := append(f.makeSurvivorApply(topology.TileSpec{Name: "south", Node: "n3", PrivateStrips: []string{"border", "yard"}}), "--abandon-writes")
	f.runCommand(apply...).checkFailure(`strip "border"`, `tile "south"`, `key "train-7"`, "Nothing was applied")
	checkInteger(t, f.readLocalCells("south"), "border/position/train-7", 5)
	f.write("south", deletion)
	f.runCommand(apply...).checkSuccess("generation 3 is applied")
	checkInteger(t, f.readLocalCells("south"), "yard/position/train-8", 7)
	checkEqual(t, true, f.readLocalCells("south")["border/position/train-7"].GetValue() == nil)
	f.write("south", newPositionWrite("border", "train-7", 6))
	checkInteger(t, f.readLocalCells("south"), "border/position/train-7", 6)
}

// addSouthBorder adds the tile south on n3 with a private strip, and a strip of which it and east are the founders.
func addSouthBorder(file *topology.File) {
	file.Tiles = append(file.Tiles, topology.TileSpec{Name: "south", Node: "n3", PrivateStrips: []string{"yard"}})
	file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: "east-south", Tiles: []string{"east", "south"}, Strips: []topology.StripSpec{{Name: "border"}}})
}
