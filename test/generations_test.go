package test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func (f *fixture) cloneTopology() *topology.File {
	f.t.Helper()
	return must(topology.Load(writeTopologyFile(f.t, f.topology)))(f.t)
}

// assignAddresses gives the node the addresses that belong to label.
func (f *fixture) assignAddresses(node *topology.NodeSpec, label string) {
	f.t.Helper()
	var err error
	node.PeerAddress, node.ClientAddress, err = f.ports.AllocateNodeAddresses(label)
	checkNoError(f.t, err)
}

// publishGeneration makes the next generation the file of later node starts, if 'sheaf topology diff'
// accepts it.
func (f *fixture) publishGeneration(change func(*topology.File)) {
	f.t.Helper()
	f.topology.Generation++
	change(f.topology)
	path := writeTopologyFile(f.t, f.topology)
	f.runCommand("topology", "diff", f.TopologyPath(), path).checkSuccess()
	checkNoError(f.t, f.SetTopology(path))
}

// restartInTurn restarts nodes one at a time, each once 'sheaf status' permits it.
func (f *fixture) restartInTurn(names ...string) {
	f.t.Helper()
	for _, name := range names {
		f.runClientCommand("status", "--wait", "--can-restart", f.Node(name).Machine()).checkSuccess()
		f.restart(name)
	}
}

// addSouth adds the node n3 with the tile south, which joins line-a, and the tile yard on n0.
func (f *fixture) addSouth() {
	f.t.Helper()
	f.publishGeneration(func(file *topology.File) {
		node := topology.NodeSpec{Name: "n3", Machine: "m3", Backups: []string{"n1", "n2"}}
		f.assignAddresses(&node, node.Name)
		file.Nodes = append(file.Nodes, node)
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: "south", Node: "n3"}, topology.TileSpec{Name: "yard", Node: "n0"})
		file.Overlaps = append(file.Overlaps,
			topology.OverlapSpec{Name: "east-south", Tiles: []string{"east", "south"}, Strips: []topology.StripSpec{{Name: "line-a"}}},
			topology.OverlapSpec{Name: "west-yard", Tiles: []string{"west", "yard"}, Strips: []topology.StripSpec{{Name: "yard-gate"}}})
	})
	f.restartInTurn("n0", "n1", "n2")
	f.restart("n3")
	f.waitUntilRedundant()
}

func TestAddingNodesTilesAndOverlapsUnderLoad(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.write("west", client.Put("line-a", "signal-offset", "s1", client.Integer(1000)))
	stopAndCheck := f.startLoad()
	f.addSouth()
	f.write("yard", newPositionWrite("yard-gate", "train-7", 5))
	f.write("south", client.Put("line-a", "signal-offset", "s2", client.Integer(76000)))
	stopAndCheck()

	f.runClientCommand("status", "--wait").checkSuccess("4 of 4")
	checkInteger(t, f.readLocalCells("south"), "line-a/signal-offset/s1", 76000)
	checkInteger(t, f.readLocalCells("west"), "line-a/signal-offset/s2", 1000)
	checkInteger(t, f.readLocalCells("west"), "yard-gate/position/train-7", 5)
}

func TestRecalibrationIsMismatchUntilBothSidesRestart(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.write("west", newPositionWrite("west-tunnel", "train-7", 2000))
	f.readAgreed("central", "west-central")
	stopAndCheck := f.startLoad()
	f.publishGeneration(func(file *topology.File) { file.Overlaps[0].Strips[0].Maps["position"][1].Offset = 52100 })

	f.restartInTurn("n0")
	f.waitUntilOwner("west", "n0")
	for _, tile := range []string{"west", "central"} {
		waitUntil(t, func() error {
			response := must(f.store.ReadOverlap(f.ctx, &sheafv1.ReadOverlapRequest{Tile: tile, Overlap: "west-central"}))(t)
			checkEqual(t, unsettled, response.Status)
			if response.Reason != sheafv1.UnsettledReason_UNSETTLED_REASON_TOPOLOGY_MISMATCH {
				return fmt.Errorf("reason at tile %s is %v", tile, response.Reason)
			}
			return nil
		})
	}
	f.readAgreed("east", "central-east")
	f.write("west", newPositionWrite("west-tunnel", "train-8", 3000))

	// No disk holds the only copy of anything, so n1 may even lose its own during the mismatch.
	f.runClientCommand("status", "--wait", "--can-stop", "m1").checkSuccess()
	f.wipeAndRestart("n1")
	f.restartInTurn("n2")
	stopAndCheck()
	cells := indexCells(f.readAgreed("central", "west-central").Cells)
	checkInteger(t, cells, "west-tunnel/position/train-7", 50100)
	checkInteger(t, cells, "west-tunnel/position/train-8", 49100)
	checkInteger(t, indexCells(f.readAgreed("west", "west-central").Cells), "west-tunnel/position/0", 52100)
}

func TestAddingFieldAndRemovingOverlapUnderLoad(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	stopAndCheck := f.startLoad()
	f.publishGeneration(func(file *topology.File) {
		// The new field is the first in name order, which shifts the index of every other.
		file.Fields = append(file.Fields, topology.FieldSpec{Name: "acceleration", Type: "number"})
		file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: "east-central", Tiles: []string{"east", "central"}, Strips: file.Overlaps[1].Strips})
	})
	f.restartInTurn("n2")
	f.waitUntilOwner("east", "n2")
	f.write("east", client.Put("line-a", "acceleration", "train-7", client.Number(0.5)))
	f.restartInTurn("n0", "n1")
	f.waitUntilRedundant()
	f.publishGeneration(func(file *topology.File) { file.Overlaps = slices.Delete(file.Overlaps, 1, 2) })
	f.restartInTurn("n1", "n2", "n0")
	stopAndCheck()

	f.runClientCommand("status", "--wait").checkSuccess("2 of 2")
	checkEqual(t, client.Number(0.5), f.readLocalCells("west")["line-a/acceleration/train-7"].GetValue())
	checkInteger(t, indexCells(f.readAgreed("central", "east-central").Cells), "east-bridge/position/0", 0)
}

func TestMovingNodeToEmptyMachineUnderLoad(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	stopAndCheck := f.startLoad()
	f.waitUntilRedundant()
	checkNoError(t, f.selectNodes("n0").Wipe())
	f.publishGeneration(func(file *topology.File) {
		file.Nodes[0].Machine = "m3"
		f.assignAddresses(&file.Nodes[0], "n0 on m3")
	})
	// n0 starts first, because the other nodes need their backup to recover.
	checkNoError(t, f.selectNodes("n0").Start(f.ctx))
	f.restart("n1")
	f.restart("n2")
	f.waitUntilRedundant()
	stopAndCheck()
	checkEqual(t, f.topology.Nodes[0].ClientAddress, must(f.store.GetAddress(f.ctx, "west"))(t))
	f.readAgreed("west", "west-central")
}

func TestChangingBackupUnderLoad(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.addSouth()
	stopAndCheck := f.startLoad()
	f.publishGeneration(func(file *topology.File) { file.Nodes[0].Backups = []string{"n3", "n2"} })
	f.restartInTurn("n3", "n0", "n1", "n2")
	f.waitUntilRedundant()
	status := must(f.store.GetNodeStatus(f.ctx, f.Node("n0").ClientAddress()))(t)
	if !slices.ContainsFunc(status.Backups, func(backup *sheafv1.BackupStatus) bool { return backup.Node == "n3" && backup.Counted }) {
		t.Fatalf("backups are %v, expected n3 to count", status.Backups)
	}
	// With n2 excluded, only the new backup can restore n0.
	f.selectNodes("n2").Kill()
	f.waitUntilExcluded()
	f.wipeAndRestart("n0")
	f.restart("n2")
	stopAndCheck()
}

func TestUnsafeTopologyIsRefusedByNode(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.writeKeys("west", "west-depot", 10)
	f.write("west", client.Put("west-depot", "note", "k", client.Text("text")))
	firstGeneration := f.TopologyPath()
	f.publishGeneration(func(*topology.File) {})
	f.restartInTurn("n0", "n1", "n2")
	f.waitUntilRedundant()
	runNode := func(path string) commandResult {
		return f.runCommand("node", "--topology", path, "--name", "n0", "--data-dir", f.Node("n0").DataDirectory())
	}
	writeUnsafeFile := func(change func(*topology.File)) string {
		file := f.cloneTopology()
		file.Generation++
		change(file)
		return writeTopologyFile(f.t, file)
	}
	unsafeFiles := map[string]string{
		"west-depot": writeUnsafeFile(func(file *topology.File) { file.Tiles[0].PrivateStrips = nil }),
		"note":       writeUnsafeFile(func(file *topology.File) { file.Fields[3].Type = "number" }),
		"west":       writeUnsafeFile(func(file *topology.File) { file.Tiles[0].Node = "n1" }),
	}
	// A refused generation must leave no trace that rejects the current one.
	restartAndCheck := func() {
		f.restart("n0")
		f.waitUntilOwner("west", "n0")
		f.checkKeys("west", "west-depot", 10)
		f.waitUntilRedundant()
	}
	checkNoError(t, f.selectNodes("n0").Stop())
	runNode(firstGeneration).checkFailure("generation")
	for changedName, path := range unsafeFiles {
		f.runCommand("topology", "diff", f.TopologyPath(), path).checkFailure(changedName)
		runNode(path).checkFailure("would drop stored data", changedName)
	}
	restartAndCheck()

	// A wiped node refuses a file that drops data, from what the other replicas hold.
	for _, changedName := range []string{"west-depot", "note"} {
		checkNoError(t, f.selectNodes("n0").Wipe())
		runNode(unsafeFiles[changedName]).checkFailure("would drop stored data")
		restartAndCheck()
	}
}

// A wiped node has no previous file to compare with, so it starts with one that gives it another node's tiles.
func TestWipedNodeDoesNotCreateTilesThatItsFileMovesToIt(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.addSouth()
	f.write("west", newPositionWrite("yard-gate", "train-7", 5))
	f.readAgreed("yard", "west-yard")
	current, moved := f.TopologyPath(), f.cloneTopology()
	moved.Generation++
	moved.Tiles[0].Node, moved.Tiles[4].Node = "n3", "n3"
	checkNoError(t, errors.Join(f.selectNodes("n3").Wipe(), f.SetTopology(writeTopologyFile(t, moved))))
	checkNoError(t, f.selectNodes("n3").Start(f.ctx, "--bootstrap"))

	// South returns to n3 only after the delay for a preferred node, so n3 has had time for the other two.
	f.waitUntilOwner("south", "n3")
	checkEqual(t, uint32(1), must(f.store.GetNodeStatus(f.ctx, f.Node("n3").ClientAddress()))(t).OwnedTileCount)
	response, err := f.getService("n3").ReadOverlap(f.ctx, &sheafv1.ReadOverlapRequest{Tile: "yard", Overlap: "west-yard"})
	if err == nil {
		checkInteger(t, indexCells(response.Cells), "yard-gate/position/train-7", 5)
	} else {
		checkCode(t, err, connect.CodeUnavailable)
	}

	checkNoError(t, f.SetTopology(current))
	f.restart("n3")
	f.waitUntilRedundant()
	checkInteger(t, indexCells(f.readAgreed("yard", "west-yard").Cells), "yard-gate/position/train-7", 5)
}
