package migration_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/migration"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// waitUntil runs the simulation until isDone holds.
func (u *upgrade) waitUntil(description string, isDone func() bool) {
	u.t.Helper()
	if !u.RunUntil(stepTimeout, isDone) {
		u.t.Fatalf("timeout while waiting until %s: %v", description, u.Err())
	}
}

// applyEdit applies the next generation of the fixture's file.
func (u *upgrade) applyEdit(edit func(*topology.File)) {
	u.t.Helper()
	file, err := topology.Load(fixtureDirectory + "/topology.json")
	requireNoError(u.t, err)
	file.Generation++
	edit(file)
	next, err := topology.Compile(file)
	requireNoError(u.t, err)
	u.AddNodes(next)
	u.waitUntil("there is a controller", func() bool { return u.GetController() != nil })
	operation, err := u.Apply(next, false)
	requireNoError(u.t, err)
	u.waitUntil("the generation is applied", func() bool { return operation.IsDone })
	requireNoError(u.t, operation.Err)
	u.SetTopology(next)
	for _, machine := range u.Machines {
		machine.InstallTopology()
	}
}

func (u *upgrade) dropMessages(isDropped func(part *sim.Packet) bool) {
	u.Network.Intercept = func(packet *sim.Packet) bool {
		for _, part := range packet.Split() {
			if !isDropped(part) {
				u.Schedule(time.Millisecond, func() { u.Network.Deliver(part) })
			}
		}
		return true
	}
}

// startWithoutElectionsOf lets the backups n1 and n3 recover their own logs, while machine wins no election.
func (u *upgrade) startWithoutElectionsOf(machine *sim.Machine) {
	u.dropMessages(func(part *sim.Packet) bool {
		return part.MessageType() == wire.TypeQuery && part.From.Machine == machine
	})
	u.StartAll()
	u.waitUntil("n1 and n3 own their tiles", func() bool {
		return u.GetNode("n1").GetOwnerEpoch("t2") != 0 && u.GetNode("n3").GetOwnerEpoch("t6") != 0
	})
	u.Network.Intercept = nil
}

func TestDeclarationOfLossCreatesNoEmptyTile(t *testing.T) {
	u := newUpgrade(t, sim.NewOptions(1), nil)
	lost := u.GetNode("n0").Machine
	u.startWithoutElectionsOf(lost)
	lost.Wipe()
	u.RunFor(time.Second)
	for _, n := range u.Nodes {
		n.Submit(func(n *node.Node) { n.DeclareLost(lost.Name) })
	}
	u.RunFor(10 * time.Second)
	if nodes := u.installed[topology.NewTileID("t0")]; len(nodes) > 0 {
		t.Fatalf("%v created t0, expected them to wait for n0", nodes)
	}
	u.finishAndCheck("after n0 has started on an empty disk")
}

func TestEditedFileIsRefusedAndCreatesNoState(t *testing.T) {
	for name, edit := range map[string]func(*topology.File){
		"later generation": func(file *topology.File) { file.Generation++ },
		"renamed strips": func(file *topology.File) {
			for _, overlap := range file.Overlaps {
				for index := range overlap.Strips {
					overlap.Strips[index].Name += "-renamed"
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			u, refusalCount := newUpgrade(t, sim.NewOptions(1), edit), 0
			u.OnFatalError = func(*sim.Node, error) { refusalCount++ }
			u.StartAll()
			u.RunFor(10 * time.Second)
			if refusalCount == 0 || len(u.installed) > 0 {
				t.Fatalf("%d nodes refused and %d logs were created, expected refusals and no log", refusalCount, len(u.installed))
			}
		})
	}
}

// editReplica converts the directory of holder, with a change to its replica of the log of n0.
func (u *upgrade) editReplica(holder *sim.Node, edit migration.ReplicaEdit) {
	_, _, err := storage.OpenDirectory(holder.Disk, storage.Identity{ClusterID: "city", NodeName: holder.Name}, storage.Options{
		IsSynchronous: true,
		ConvertFormat1: func(blocks [][]byte) ([][]byte, error) {
			return migration.ConvertWithEdit(blocks, u.GetNode("n0").ID, edit)
		},
	}, func([]byte) error { return nil })
	requireNoError(u.t, err)
	holder.Disk.EndProcess()
}

func TestReplicaThatEndsBeforeTheGreatestIsNotForeign(t *testing.T) {
	u := newUpgrade(t, sim.NewOptions(1), nil)
	u.editReplica(u.GetNode("n0"), migration.AdvanceOffsets)
	u.GetNode("n3").Machine.Wipe()
	u.finishAndCheck("with a backup that has missed a trim")
}

func TestEmptyReplicasShowThatALogIsForeign(t *testing.T) {
	u := newUpgrade(t, sim.NewOptions(1), nil)
	u.editReplica(u.GetNode("n0"), migration.MakeForeign)
	u.editReplica(u.GetNode("n1"), migration.ClearLog)
	u.editReplica(u.GetNode("n3"), migration.ClearLog)
	u.StartAll()
	u.RunFor(10 * time.Second)
	if _, detail := u.GetNode("n0").StateMachine().State(); !strings.Contains(detail, `log on node "n0" diverges`) {
		t.Fatalf("n0 reports %q, expected it to refuse its own replica", detail)
	}
}

func TestDivergentDirectoryStopsTheMigration(t *testing.T) {
	u := newUpgrade(t, sim.NewOptions(1), nil)
	foreign := u.GetNode("n1")
	u.editReplica(foreign, migration.MakeForeign)
	u.StartAll()
	u.RunFor(10 * time.Second)
	requireNoError(t, u.Err())
	if _, detail := u.GetNode("n0").StateMachine().State(); len(u.installed[topology.NewTileID("t0")]) > 0 || !strings.Contains(detail, `log on node "n1" diverges`) {
		t.Fatalf("n0 reports %q, expected it to refuse the replica of n1", detail)
	}
	foreign.Machine.Wipe()
	u.finishAndCheck("after n1 has started on an empty disk")
}

func TestCopyFromBeforeTheUpgradeRejoinsAfterTilesHaveMoved(t *testing.T) {
	u := newUpgrade(t, sim.NewOptions(1), nil)
	u.finishAndCheck("the upgrade")
	u.applyEdit(func(file *topology.File) {
		for index := range file.Tiles {
			file.Tiles[index].Node, file.Tiles[index].Pinned = "n2", true
		}
	})
	for _, n := range u.Nodes {
		u.RunFor(5 * time.Second)
		if n.Crash(); n.Name == "n3" {
			n.ReplaceDisk(loadDisk(t, n.Name))
		}
		n.Start()
	}
	u.finishAndCheck("after n3 was restored")
}

func TestFrozenReplicaOfARemovedNodeIsDropped(t *testing.T) {
	u := newUpgrade(t, sim.NewOptions(1), nil)
	u.StartAll()
	u.RunFor(900 * time.Millisecond)
	u.GetNode("n0").Crash()
	holder := u.GetNode("n1")
	if !u.hasFormat1(holder) {
		t.Fatal("n1 has completed the migration before the crash")
	}
	u.applyEdit(func(file *topology.File) {
		file.Nodes = file.Nodes[1:]
		for index := range file.Nodes {
			file.Nodes[index].Backups = []string{file.Nodes[(index+1)%3].Name, file.Nodes[(index+2)%3].Name}
		}
		for index := range file.Tiles {
			file.Tiles[index].Node = "n2"
		}
	})
	u.RunFor(10 * time.Second)
	if u.hasFormat1(holder) {
		t.Fatal("n1 still holds data of format 1")
	}
}
