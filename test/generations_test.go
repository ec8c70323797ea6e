package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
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

// setBaseGeneration makes file an edit of the generation before it, unless that is the default or the executable is too old for that.
func (f *fixture) setBaseGeneration(file *topology.File) {
	f.t.Helper()
	file.BaseGeneration = 0
	if file.Generation > 2 && strings.Contains(f.runCommand("topology", "schema").checkSuccess(), "base_generation") {
		file.BaseGeneration = file.Generation - 1
	}
}

// editGeneration makes the next generation the file of later node starts, and returns its path.
func (f *fixture) editGeneration(change func(*topology.File)) string {
	f.t.Helper()
	f.topology.Generation++
	f.setBaseGeneration(f.topology)
	change(f.topology)
	path := writeTopologyFile(f.t, f.topology)
	if directory := f.options.CredentialsDirectory; directory != "" {
		f.runCommand("credentials", "create", "--topology", path, "--output-dir", directory).checkSuccess()
	}
	checkNoError(f.t, f.SetTopology(path))
	return path
}

// applyFile runs 'sheaf topology apply' at n2.
func (f *fixture) applyFile(path string) commandResult {
	f.t.Helper()
	return f.runCommand("topology", "apply", path, "--address", f.Node("n2").ClientAddress(), "--credentials", f.options.CredentialsDirectory)
}

// applyGeneration applies the next generation, and checks that this restarts no node that remains.
func (f *fixture) applyGeneration(change func(*topology.File)) {
	f.t.Helper()
	path := f.editGeneration(change)
	running := slices.DeleteFunc(f.Nodes(), func(node *localcluster.Node) bool { return !node.IsRunning() })
	f.applyFile(path).checkSuccess("is applied")
	checkNoError(f.t, running.CheckRunning())
}

func (f *fixture) appendNode(file *topology.File, name, machine string) {
	f.t.Helper()
	node := topology.NodeSpec{Name: name, Machine: machine}
	f.assignAddresses(&node, name)
	file.Nodes = append(file.Nodes, node)
}

// appendSouth adds the node n3 with the tile south, which joins line-a, and the tile yard on n0.
func (f *fixture) appendSouth(file *topology.File) {
	f.t.Helper()
	f.appendNode(file, "n3", "m3")
	file.Tiles = append(file.Tiles, topology.TileSpec{Name: "south", Node: "n3"}, topology.TileSpec{Name: "yard", Node: "n0"})
	file.Overlaps = append(file.Overlaps,
		topology.OverlapSpec{Name: "east-south", Tiles: []string{"east", "south"}, Strips: []topology.StripSpec{{Name: "line-a"}}},
		topology.OverlapSpec{Name: "west-yard", Tiles: []string{"west", "yard"}, Strips: []topology.StripSpec{{Name: "yard-gate"}}})
}

// addSouth starts n3 before the cluster has it.
func (f *fixture) addSouth() {
	f.t.Helper()
	path := f.editGeneration(f.appendSouth)
	checkNoError(f.t, f.selectNodes("n3").Start(f.ctx))
	f.applyFile(path).checkSuccess("is applied")
	f.waitUntilRedundant()
}

// replaceNodeName removes a node from file, and gives its first placements to another.
func replaceNodeName(file *topology.File, removed, replacement string) {
	file.Nodes = slices.DeleteFunc(file.Nodes, func(node topology.NodeSpec) bool { return node.Name == removed })
	for index := range file.Nodes {
		file.Nodes[index].Backups = nil
	}
	for index, tile := range file.Tiles {
		if tile.Node == removed {
			file.Tiles[index].Node = replacement
		}
	}
}

// waitUntilRetired waits until a removed node has exited with status 0.
func (f *fixture) waitUntilRetired(name string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, name+" has exited", func() bool { return !f.Node(name).IsRunning() })
	checkContains(f.t, f.Node(name).CheckRunning().Error(), "exit status 0", "has been removed from the topology")
	checkEqual(f.t, true, f.Node(name).IsRetired())
}

// withoutBalancing keeps the tiles on the nodes that a test expects.
var withoutBalancing = localcluster.Options{NodeFlags: []string{"--disable-balancing"}}

func TestAddingNodesTilesAndOverlapsUnderLoad(t *testing.T) {
	for name, addSouth := range map[string]func(*fixture){
		"started before the apply": (*fixture).addSouth,
		"started after the apply": func(f *fixture) {
			path := f.editGeneration(f.appendSouth)
			content := must(os.ReadFile(path))(f.t)
			applied := make(chan error, 1)
			go func() {
				applied <- f.store.ApplyTopology(f.ctx, content, client.ApplyOptions{}, func(*sheafv1.ApplyTopologyResponse) {})
			}()
			for _, node := range []string{"n0", "n1", "n2"} {
				f.waitForNodeStatus(node, func(status *sheafv1.GetNodeStatusResponse) bool { return status.Generation == 2 })
			}
			f.restart("n3")
			checkNoError(f.t, <-applied)
		},
	} {
		t.Run(name, func(t *testing.T) {
			// The credentials of n3 are created after the other nodes have started.
			f := startFixture(t, localcluster.Options{CredentialsDirectory: filepath.Join(t.TempDir(), "credentials")})
			f.write("west", client.Put("line-a", "signal-offset", "s1", client.Integer(1000)))
			stopAndCheck := f.startLoad()
			addSouth(f)
			f.write("yard", newPositionWrite("yard-gate", "train-7", 5))
			f.write("south", client.Put("line-a", "signal-offset", "s2", client.Integer(76000)))
			stopAndCheck()

			f.runClientCommand("status", "--wait", "--credentials", f.options.CredentialsDirectory).checkSuccess("4 of 4")
			checkNoError(t, f.Nodes().CheckRunning())
			checkInteger(t, f.readLocalCells("south"), "line-a/signal-offset/s1", 76000)
			checkInteger(t, f.readLocalCells("west"), "line-a/signal-offset/s2", 1000)
			checkInteger(t, f.readLocalCells("west"), "yard-gate/position/train-7", 5)
		})
	}
}

func TestDefaultBudgetsFollowTheTiles(t *testing.T) {
	f := startFixture(t, localcluster.Options{NodeFlags: []string{"--disable-balancing", "--gossip-packets-per-second", "10000"}})
	f.applyGeneration(func(file *topology.File) {
		for index := range 7 {
			file.Tiles = append(file.Tiles, topology.TileSpec{Name: fmt.Sprint("siding-", index), Node: "n0"})
		}
	})
	for _, traffic := range must(f.store.GetNodeStatus(f.ctx, f.Node("n0").ClientAddress()))(t).Traffic {
		if traffic.Class == "gossip" {
			checkEqual(t, uint64(30_000_000), traffic.BudgetBytesPerSecond)
			checkEqual(t, uint64(10_000), traffic.BudgetPacketsPerSecond)
			return
		}
	}
	t.Fatal("the status has no gossip class")
}

func TestRecalibrationReachesANodeThatWasDown(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.write("west", newPositionWrite("west-tunnel", "train-7", 2000))
	f.readAgreed("central", "west-central")
	stopAndCheck := f.startLoad()
	firstGeneration := f.TopologyPath()
	checkNoError(t, f.selectNodes("n0").Stop())
	f.applyGeneration(func(file *topology.File) { file.Overlaps[0].Strips[0].Maps["position"][1].Offset = 52100 })
	f.readAgreed("east", "central-east")
	f.write("west", newPositionWrite("west-tunnel", "train-8", 3000))

	// Both return with the old file: n0 with the old cluster state, and n1 with none.
	checkNoError(t, f.SetTopology(firstGeneration))
	f.restart("n0")
	f.waitUntilOwner("west", "n0")
	f.runClientCommand("status", "--wait", "--can-stop", "m1").checkSuccess()
	f.wipeAndRestart("n1")
	f.waitUntilOwner("central", "n1")
	stopAndCheck()
	cells := indexCells(f.readAgreed("central", "west-central").Cells)
	checkInteger(t, cells, "west-tunnel/position/train-7", 50100)
	checkInteger(t, cells, "west-tunnel/position/train-8", 49100)
	checkInteger(t, indexCells(f.readAgreed("west", "west-central").Cells), "west-tunnel/position/0", 52100)
}

func TestAddingFieldAndRemovingOverlapUnderLoad(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	stopAndCheck := f.startLoad()
	f.applyGeneration(func(file *topology.File) {
		// The new field is the first in name order, which shifts the index of every other.
		file.Fields = append(file.Fields, topology.FieldSpec{Name: "acceleration", Type: "number"})
		file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: "east-central", Tiles: []string{"east", "central"}, Strips: file.Overlaps[1].Strips})
	})
	f.write("east", client.Put("line-a", "acceleration", "train-7", client.Number(0.5)))
	f.applyGeneration(func(file *topology.File) { file.Overlaps = slices.Delete(file.Overlaps, 1, 2) })
	stopAndCheck()

	f.runClientCommand("status", "--wait").checkSuccess("2 of 2")
	checkEqual(t, client.Number(0.5), f.readLocalCells("west")["line-a/acceleration/train-7"].GetValue())
	checkInteger(t, indexCells(f.readAgreed("central", "east-central").Cells), "east-bridge/position/0", 0)
}

func TestReplacingMachineAtOtherAddressesUnderLoad(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	stopAndCheck := f.startLoad()
	checkNoError(t, f.selectNodes("n0").Wipe())
	f.applyGeneration(func(file *topology.File) { f.assignAddresses(&file.Nodes[0], "the replacement of n0") })
	f.restart("n0")
	f.waitUntilOwner("west", "n0")
	f.waitForRoute(f.store, "west", f.topology.Nodes[0].ClientAddress)
	stopAndCheck()
	f.readAgreed("west", "west-central")
}

func TestChangingEveryAddressUnderLoad(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	stopAndCheck := f.startLoad()
	firstGeneration := f.TopologyPath()
	f.applyGeneration(func(file *topology.File) {
		for index, node := range file.Nodes {
			f.assignAddresses(&file.Nodes[index], "moved "+node.Name)
		}
	})
	checkAddresses := func() {
		for _, node := range f.topology.Nodes {
			waitUntil(t, func() error { return getError(f.store.GetNodeStatus(f.ctx, node.ClientAddress)) })
			checkEqual(t, node.ClientAddress, f.Node(node.Name).ClientAddress())
		}
	}
	checkAddresses()
	// A restart opens only the addresses of the cluster state, whatever the file says.
	checkNoError(t, f.SetTopology(firstGeneration))
	for _, node := range f.topology.Nodes {
		f.waitUntilRedundant()
		f.restart(node.Name)
	}
	checkAddresses()
	stopAndCheck()
	f.readAgreed("west", "west-central")
}

func getError[T any](_ T, err error) error { return err }

func TestReplacingNodeInTwoGenerationsUnderLoad(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	stopAndCheck := f.startLoad()
	path := f.editGeneration(func(file *topology.File) { f.appendNode(file, "n3", "m3") })
	checkNoError(t, f.selectNodes("n3").Start(f.ctx))
	f.applyFile(path).checkSuccess(`node "n3" is added`)
	path = f.editGeneration(func(file *topology.File) { replaceNodeName(file, "n0", "n3") })
	f.applyFile(path).checkSuccess(`node "n0" is removed`)
	f.waitUntilRetired("n0")
	f.waitUntilRedundant()
	// The new node must hold everything, since n1 is its only other voter.
	waitUntil(t, func() error { return getError(f.store.GetNodeStatus(f.ctx, f.Node("n3").ClientAddress())) })
	f.runClientCommand("status", "--wait", "--can-stop", "m1").checkSuccess()
	f.selectNodes("n1").Kill()
	stopAndCheck()
	f.readAgreed("west", "west-central")
}

func TestRemovingBackupUnderLoad(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.addSouth()
	stopAndCheck := f.startLoad()
	withNode := f.TopologyPath()
	f.applyGeneration(func(file *topology.File) { replaceNodeName(file, "n1", "n3") })
	f.waitUntilRetired("n1")
	f.waitUntilRedundant()
	// A node reports only the backups of the tiles that it owns.
	f.runControlCommand("cluster", "move-tile", "west", "n0").checkSuccess()
	f.waitForNodeStatus("n0", func(status *sheafv1.GetNodeStatusResponse) bool {
		return slices.ContainsFunc(status.Backups, func(backup *sheafv1.BackupStatus) bool { return backup.Node == "n3" && backup.Counted })
	})
	// The removed node stays removed, although its file has it.
	result := f.runCommand("node", "--topology", withNode, "--name", "n1", "--data-dir", f.Node("n1").DataDirectory())
	result.checkSuccess()
	checkContains(t, result.stderr, "has been removed from the topology")

	// With n2 excluded, only the new backup can restore n0.
	f.waitUntilRedundant()
	waitUntilExcluded := f.killBackup()
	waitUntilExcluded()
	f.wipeAndRestart("n0")
	f.restart("n2")
	stopAndCheck()
}

func TestUnsafeTopologyIsRefusedAndARestartIgnoresIt(t *testing.T) {
	f := startFixture(t, withoutBalancing)
	f.writeKeys("west", "west-depot", 10)
	f.write("west", client.Put("west-depot", "note", "k", client.Text("text")))
	firstGeneration := f.TopologyPath()
	f.applyGeneration(func(*topology.File) {})
	current := f.TopologyPath()
	writeUnsafeFile := func(change func(*topology.File)) string {
		file := f.cloneTopology()
		file.Generation++
		change(file)
		return writeTopologyFile(f.t, file)
	}
	checkData := func() {
		f.waitUntilOwner("west", "n0")
		f.checkKeys("west", "west-depot", 10)
		checkEqual(t, client.Text("text"), f.readLocalCells("west")["west-depot/note/k"].GetValue())
		checkEqual(t, uint64(2), must(f.store.GetNodeStatus(f.ctx, f.Node("n0").ClientAddress()))(t).Generation)
		f.waitUntilRedundant()
	}
	for changedName, path := range map[string]string{
		"generation": firstGeneration,
		"west-depot": writeUnsafeFile(func(file *topology.File) { file.Tiles[0].PrivateStrips = nil }),
		"note":       writeUnsafeFile(func(file *topology.File) { file.Fields[3].Type = "number" }),
		"m9":         writeUnsafeFile(func(file *topology.File) { file.Nodes[0].Machine = "m9" }),
	} {
		f.runCommand("topology", "diff", current, path).checkFailure(changedName)
		f.applyFile(path).checkFailure(changedName)
		checkNoError(t, f.SetTopology(path))
		f.restart("n0")
		checkData()
		// A wiped node runs on its file until it has fetched the cluster state.
		f.wipeAndRestart("n0")
		checkData()
	}
	checkEqual(t, 8, strings.Count(string(must(os.ReadFile(f.Node("n0").LogPath()))(t)), `level=WARN msg="the node runs from the cluster state and ignores its topology file`))
	checkNoError(t, f.SetTopology(current))
	f.restart("n0")
	checkData()
}

func TestNodeDoesNotOwnTilesThatOnlyItsFileGivesIt(t *testing.T) {
	for name, stop := range map[string]func(localcluster.Group) error{"restarted": localcluster.Group.Stop, "wiped": localcluster.Group.Wipe} {
		for _, generationStep := range []uint64{0, 1} {
			t.Run(fmt.Sprint(name, " with generation +", generationStep), func(t *testing.T) {
				f := startFixture(t, withoutBalancing)
				f.addSouth()
				f.write("west", newPositionWrite("yard-gate", "train-7", 5))
				f.readAgreed("yard", "west-yard")
				current, moved := f.TopologyPath(), f.cloneTopology()
				moved.Generation += generationStep
				moved.Tiles[0].Node, moved.Tiles[4].Node = "n3", "n3"
				checkNoError(t, errors.Join(stop(f.selectNodes("n3")), f.SetTopology(writeTopologyFile(t, moved))))
				checkNoError(t, f.selectNodes("n3").Start(f.ctx, "--bootstrap"))
				checkBorder := func() {
					response, err := f.getService("n3").ReadOverlap(f.ctx, &sheafv1.ReadOverlapRequest{Tile: "yard", Overlap: "west-yard"})
					if err == nil {
						checkInteger(t, indexCells(response.Cells), "yard-gate/position/train-7", 5)
					} else {
						checkCode(t, err, connect.CodeUnavailable)
					}
				}
				checkBorder()
				// South returns to n3 only after the delay for a preferred node, so n3 has had time for the other two.
				f.waitUntilOwner("south", "n3")
				checkEqual(t, uint32(1), must(f.store.GetNodeStatus(f.ctx, f.Node("n3").ClientAddress()))(t).OwnedTileCount)
				checkBorder()

				checkNoError(t, f.SetTopology(current))
				f.restart("n3")
				f.waitUntilRedundant()
				checkInteger(t, indexCells(f.readAgreed("yard", "west-yard").Cells), "yard-gate/position/train-7", 5)
			})
		}
	}
}
