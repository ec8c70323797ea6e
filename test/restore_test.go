package test

import (
	"strings"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// The steps are those of "Back up and restore" in docs/operate/operations.md.
func TestBackupAndRestore(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.writeKeys("west", "west-depot", 10)
	var restores []func()
	for _, name := range f.Nodes().Names() {
		f.runControlCommand("status", "--wait", "--can-restart", "m"+name[1:]).checkSuccess()
		checkNoError(t, f.selectNodes(name).Stop())
		restores = append(restores, copyDirectories(t, f.selectNodes(name)))
		f.restart(name)
	}
	f.waitUntilRedundant()
	checkNoError(t, f.Nodes().Stop())
	f.restart(f.Nodes().Names()...)
	f.waitUntilRedundant()
	checkNoError(t, f.Nodes().Stop())
	restoreLaterCopy := copyDirectories(t, f.selectNodes("n2"))

	for _, restore := range restores {
		restore()
	}
	f.restart(f.Nodes().Names()...)
	f.runControlCommand("status", "--wait").checkSuccess()
	f.store = f.connect(client.Config{})
	f.checkKeys("west", "west-depot", 10)
	f.writeKeys("east", "east-bridge", 10)

	f.selectNodes("n2").Kill()
	restoreLaterCopy()
	checkNoError(t, f.selectNodes("n2").Start(f.ctx))
	f.waitForNodeStatus("n2", func(status *sheafv1.GetNodeStatusResponse) bool {
		return strings.Contains(status.Detail, "another history")
	})
	f.wipeAndRestart("n2")
	f.waitUntilRedundant()
	f.checkKeys("east", "east-bridge", 10)
}

func TestRollingBackupOfAnEarlierReleaseIsRestored(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{format1Commit, format2Commit, format3Commit} {
		t.Run(commit, func(t *testing.T) {
			f := startRelease(t, commit, localcluster.Options{})
			tiles := map[string]string{"west": "west-depot", "central": "line-a", "east": "east-bridge"}
			var restores []func()
			for _, name := range f.Nodes().Names() {
				for tile, strip := range tiles {
					f.writeKeys(tile, strip, 10)
				}
				// The second backup receives its records in batches.
				time.Sleep(time.Second)
				checkNoError(t, f.selectNodes(name).Stop())
				restores = append(restores, copyDirectories(t, f.selectNodes(name)))
				f.restart(name)
				f.waitUntilRedundant()
			}
			checkNoError(t, f.Nodes().Stop())
			for _, restore := range restores {
				restore()
			}
			f.installWorkingTree()
			f.restart(f.Nodes().Names()...)
			f.waitUntilRedundant()
			for tile, strip := range tiles {
				f.checkKeys(tile, strip, 10)
			}
		})
	}
}

// Each log on the clone's directory continues the cluster's own, as on the last copy of a rolling backup.
func TestCloneOfAStoppedFormat1ClusterIsNotAdopted(t *testing.T) {
	f := startRelease(t, format1Commit, localcluster.Options{})
	f.writeKeys("west", "west-depot", 10)
	checkNoError(t, f.Nodes().Stop())
	restoreOthers, restoreLast := copyDirectories(t, f.selectNodes("n0", "n1")), copyDirectories(t, f.selectNodes("n2"))
	f.restart(f.Nodes().Names()...)
	f.waitUntilRedundant()
	f.writeKeys("west", "west-depot", 20)
	// The second backup receives its records in batches.
	time.Sleep(time.Second)
	checkNoError(t, f.Nodes().Stop())
	restoreOthers()
	f.installWorkingTree()
	checkNoError(t, f.Nodes().Start(f.ctx))
	f.waitForLogText("n0", "to confirm its directory", "n2")
	f.checkUnsettled("to confirm its directory")

	checkNoError(t, f.selectNodes("n2").Stop())
	restoreLast()
	f.restart("n2")
	f.waitUntilRedundant()
	f.checkKeys("west", "west-depot", 10)
}

// checkUnsettled requires that the cluster does not settle in 8 s, and that its status contains expected.
func (f *fixture) checkUnsettled(expected string) {
	f.t.Helper()
	result := f.runControlCommand("status", "--wait", "--timeout", "8s")
	checkContains(f.t, result.stdout, "redundancy restored   no", expected)
}
