package migration_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/migration"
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
