package test

import (
	"fmt"
	"slices"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func TestNodeAddedAgainOnAnotherMachineKeepsItsDirectory(t *testing.T) {
	f := startControlledFixture(t, 1, localcluster.Options{})
	f.waitUntilRedundant()
	spare, withoutSpare := f.selectNodes("n3"), f.cloneTopology()
	withoutSpare.Generation, withoutSpare.Nodes = 2, withoutSpare.Nodes[:3]
	f.applyFile(writeTopologyFile(t, withoutSpare)).checkSuccess(`node "n3" is removed`)
	f.waitUntilRetired("n3")
	restoreDirectory, directory := copyDirectories(t, spare), f.Node("n3").DataDirectory()
	f.applyFile(f.editGeneration(func(file *topology.File) { file.Generation, file.BaseGeneration, file.Nodes[3].Machine = 3, 2, "m2" })).checkSuccess()
	checkNoError(t, spare.Start(f.ctx, "--machine", "m2"))
	hasRejoined := func(status *sheafv1.GetNodeStatusResponse) bool {
		return status.Generation == 3 && status.RedundancyRestored
	}
	f.waitForNodeStatus("n3", hasRejoined)
	// A crash before the node has stored generation 3 leaves the old log beside the present marker.
	spare.Kill()
	marker := storage.ReadMarker(directory)
	restoreDirectory()
	checkNoError(t, storage.WriteMarker(directory, marker))
	checkNoError(t, spare.Start(f.ctx, "--machine", "m2"))
	f.waitForNodeStatus("n3", hasRejoined)
	// The marker no longer applies once generation 3 is stored.
	f.checkNewMachineIsRefused("n3", "m2")
	checkNoError(t, f.selectNodes("n0", "n1", "n2").Start(f.ctx))
	checkNoError(t, spare.Start(f.ctx, "--machine", "m2"))
	f.waitForNodeStatus("n3", hasRejoined)
}

func TestEmptyNodeExitsIfOnlyItsFilePlacesItOnTheMachine(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.waitUntilRedundant()
	f.selectNodes("n1").Kill()
	file := f.cloneTopology()
	file.Generation, file.Nodes[1].Machine = 2, "m9"
	f.runCommand("node", "--topology", writeTopologyFile(t, file), "--name", "n1", "--machine", "m9", "--data-dir", t.TempDir()).
		checkFailure(`belongs to machine "m1"`)
}

func TestMemberExitsIfAnUnappliedFilePlacesItOnANewMachine(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.waitUntilRedundant()
	f.checkNewMachineIsRefused("n1", "m1")
}

// checkNewMachineIsRefused stops all nodes, so that only the directory of the named one can contradict its file.
func (f *fixture) checkNewMachineIsRefused(name, storedMachine string) {
	f.Nodes().Kill()
	file := f.cloneTopology()
	file.Generation += 10
	file.Nodes[slices.IndexFunc(file.Nodes, func(node topology.NodeSpec) bool { return node.Name == name })].Machine = "m9"
	f.runCommand("node", "--topology", writeTopologyFile(f.t, file), "--name", name, "--machine", "m9", "--data-dir", f.Node(name).DataDirectory()).
		checkFailure(fmt.Sprintf("belongs to machine %q", storedMachine))
}
