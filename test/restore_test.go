package test

import (
	"strings"
	"testing"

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
