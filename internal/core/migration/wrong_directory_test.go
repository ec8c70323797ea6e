package migration_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/migration"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func TestStateOfARolledBackUpgradeIsNotTaken(t *testing.T) {
	for _, names := range [][]string{{"n0"}, {"n1"}, {"n2"}, {"n3"}, {"n0", "n1"}, {"n0", "n3"}, {"n1", "n2"}} {
		t.Run(strings.Join(names, " "), func(t *testing.T) {
			first := newUpgrade(t, sim.NewOptions(1), nil)
			first.finishAndCheck("the first upgrade")
			move := first.Control(controller.Command{MoveTile: topology.NewTileID("t0"), ToNode: first.GetNode("n1").ID})
			first.waitUntil("t0 has moved", func() bool { return move.IsDone })
			first.RunFor(time.Second)

			u := newUpgrade(t, sim.NewOptions(2), nil)
			for _, name := range names {
				first.GetNode(name).Crash()
				u.GetNode(name).Disk = first.GetNode(name).Disk.Clone()
			}
			u.StartAll()
			u.RunFor(20 * time.Second)
			for _, n := range u.Nodes {
				_, detail := n.StateMachine().State()
				if !slices.Contains(names, n.Name) && (n.Local.Revision != 0 || !strings.Contains(detail, `check --data-dir on node "`+names[0])) {
					t.Fatalf("%s has revision %d and reports %q, expected it to refuse the state of %q", n, n.Local.Revision, detail, names)
				}
			}
			for _, name := range names {
				u.GetNode(name).Crash()
				u.GetNode(name).ReplaceDisk(loadDisk(t, name))
			}
			u.State = nil
			u.finishAndCheck("after the directory was corrected")
		})
	}
}

func TestTwoForeignDirectoriesStopTheMigration(t *testing.T) {
	for _, names := range [][]string{{"n1", "n3"}, {"n0", "n1"}} {
		u := newUpgrade(t, sim.NewOptions(1), nil)
		for _, name := range names {
			u.editReplica(u.GetNode(name), migration.MakeForeign)
		}
		u.StartAll()
		u.RunFor(10 * time.Second)
		if _, detail := u.GetNode("n0").StateMachine().State(); len(u.installed[topology.NewTileID("t0")]) > 0 || !strings.Contains(detail, "diverges") {
			t.Fatalf("n0 reports %q, expected it to refuse the replicas of %q", detail, names)
		}
	}
}

// Only two of four machines have the cluster state, as with two wrong directories, but the others have taken part in its creation.
func TestFoundersResumeAnUpgradeThatOnlyAMinorityHasStored(t *testing.T) {
	u := newUpgrade(t, sim.NewOptions(1), nil)
	u.dropMessages(func(part *sim.Packet) bool {
		return part.MessageType() == wire.TypeStateRequest && (part.From.Name == "n1" || part.From.Name == "n2")
	})
	u.StartAll()
	u.waitUntil("there is a controller", func() bool { return u.GetController() != nil })
	drain := u.Control(controller.Command{Drain: "m1"})
	u.RunFor(time.Second)
	drain.Cancel()
	undrain := u.Control(controller.Command{Undrain: "m1"})
	u.RunFor(time.Second)
	if revision := u.GetNode("n0").Local.Revision; revision < 2 || !undrain.IsDone {
		t.Fatalf("n0 has revision %d, expected that of both commands", revision)
	}
	for _, machine := range u.Machines {
		machine.LosePower()
	}
	u.Network.Intercept = nil
	u.finishAndCheck("after the power cut")
}

// The tiles of n0 have epochs already, so none of them waits for its recovery.
func TestNodeWithADivergentLogKeepsAllReplicasAndIsNotRedundant(t *testing.T) {
	u := newUpgrade(t, sim.NewOptions(1), nil)
	u.finishAndCheck("the first upgrade")
	n0, n1 := u.GetNode("n0"), u.GetNode("n1")
	u.dropMessages(func(part *sim.Packet) bool { return part.MessageType() == wire.TypeMigration })
	for _, n := range []*sim.Node{n0, n1} {
		n.Crash()
		if n.ReplaceDisk(loadDisk(t, n.Name)); n == n1 {
			u.editReplica(n, migration.MakeForeign)
		}
		n.Start()
		u.RunFor(10 * time.Second)
	}
	u.OnDurable = func(n *sim.Node, block []byte) {
		visitEntries(t, block, func(entry *stored.Entry) {
			if n == n0 && entry.Type == stored.EntryFormat1 {
				t.Errorf("n0 dropped its replica of node %x", entry.Tile)
			}
		})
	}
	u.Network.Intercept = nil
	u.RunFor(20 * time.Second)

	var survey *node.Survey
	n0.Submit(func(n *node.Node) {
		n.Survey(&node.SurveyRequest{MaxAge: time.Second, Timeout: time.Second, Done: func(result node.Survey) { survey = &result }})
	})
	u.waitUntil("the survey has ended", func() bool { return survey != nil })
	if survey.IsRedundant || !strings.Contains(survey.Detail, "diverges") {
		t.Fatalf("n0 reports IsRedundant %t and %q, expected the divergence", survey.IsRedundant, survey.Detail)
	}

	u.OnDurable = nil
	n1.Machine.Wipe()
	u.finishAndCheck("after n1 has started on an empty disk")
	if _, detail := n0.StateMachine().State(); strings.Contains(detail, "diverges") {
		t.Fatalf("n0 still reports %q", detail)
	}
}
