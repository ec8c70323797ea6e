package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// The copies are taken during a rolling restart, so that the logs on n0 pass for those of the last copy. Its topology has removed the tile yard.
func TestDirectoryThatARestoreLeftOutDoesNotSpreadItsTopology(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.applyGeneration(func(file *topology.File) {
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: "yard", Node: "n1", PrivateStrips: []string{"sidings"}})
	})
	f.writeKeys("yard", "sidings", 10)
	restoresByNode := map[string]func(){}
	for _, name := range f.Nodes().Names() {
		f.waitUntilRedundant()
		checkNoError(t, f.selectNodes(name).Stop())
		restoresByNode[name] = copyDirectories(t, f.selectNodes(name))
		f.restart(name)
	}
	backupPath := f.TopologyPath()
	path := f.editGeneration(func(file *topology.File) {
		file.Tiles = slices.DeleteFunc(file.Tiles, func(tile topology.TileSpec) bool { return tile.Name == "yard" })
	})
	f.runCommand("topology", "apply", path, "--delete-data", "--topology", path).checkSuccess("is applied")
	f.waitUntilRecorded(f.topology.Generation)

	f.Nodes().Kill()
	checkNoError(t, f.SetTopology(backupPath))
	restoresByNode["n1"]()
	restoresByNode["n2"]()
	checkNoError(t, f.Nodes().Start(f.ctx))
	f.store = f.connect(client.Config{})
	for _, name := range []string{"n1", "n2"} {
		f.waitForNodeStatus(name, func(status *sheafv1.GetNodeStatusResponse) bool {
			return status.Generation == f.topology.Generation-1 && strings.Contains(status.Detail, `node "n0" is of another history`)
		})
	}

	restoresByNode["n0"]()
	f.restart("n0")
	f.store = f.connect(client.Config{})
	f.checkKeys("yard", "sidings", 10)
	f.waitUntilRecorded(f.topology.Generation - 1)
}

// n2 stops first and is excluded, so the disks alone look like those of one old copy beside a replica that has been down.
func TestDirectoryThatARestoreLeftOutDoesNotSpreadItsLogs(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.writeKeys("west", "west-depot", 10)
	f.waitUntilRedundant()
	restoresByNode := map[string]func(){}
	for _, name := range []string{"n2", "n1", "n0"} {
		checkNoError(t, f.selectNodes(name).Stop())
		restoresByNode[name] = copyDirectories(t, f.selectNodes(name))
	}
	f.restart(f.Nodes().Names()...)
	f.waitUntilRedundant()
	f.writeKeys("west", "west-depot", 20)
	f.waitUntilGapIsRecorded()

	checkNoError(t, f.selectNodes("n2").Stop())
	f.Nodes().Kill()
	restoresByNode["n1"]()
	restoresByNode["n2"]()
	checkNoError(t, f.Nodes().Start(f.ctx))
	f.store = f.connect(client.Config{})
	for _, name := range []string{"n1", "n2"} {
		f.waitForNodeStatus(name, func(status *sheafv1.GetNodeStatusResponse) bool {
			return strings.Contains(status.Detail, `node "n0" is of another history`)
		})
	}

	restoresByNode["n0"]()
	f.restart("n0")
	f.store = f.connect(client.Config{})
	f.waitUntilRedundant()
	checkEqual(t, 10, len(f.readLocalCells("west")))
}

// n1 has been restored but has not run since, n2 is down, and n0 returns on a copy from the discarded history.
func TestDiscardedCopyDoesNotElectWithANodeThatMissedTheRestore(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.writeKeys("west", "west-depot", 10)
	f.waitUntilRedundant()
	f.Nodes().Kill()
	restoreAll, restoreSecond := copyDirectories(t, f.Nodes()), copyDirectories(t, f.selectNodes("n1"))
	f.restart(f.Nodes().Names()...)
	f.waitUntilRedundant()
	checkNoError(t, f.selectNodes("n2").Stop())
	f.writeKeys("west", "west-depot", 20)
	f.Nodes().Kill()
	restoreDiscarded := copyDirectories(t, f.selectNodes("n0"))

	restoreAll()
	f.restart(f.Nodes().Names()...)
	f.store = f.connect(client.Config{})
	f.waitUntilRedundant()
	f.waitUntilGapIsRecorded()
	f.Nodes().Kill()
	restoreSecond()
	restoreDiscarded()
	checkNoError(t, f.selectNodes("n0", "n1").Start(f.ctx))
	f.waitForNodeStatus("n0", func(status *sheafv1.GetNodeStatusResponse) bool {
		return strings.Contains(status.Detail, "of another history than the one that last ran here")
	})
	checkContains(t, f.postJSON("n1", "ReadTile", `{"tile": "west"}`).body, `"unavailable"`)
}

// waitUntilGapIsRecorded waits until every host record has the gap that the present revision follows.
func (f *fixture) waitUntilGapIsRecorded() {
	f.t.Helper()
	waitUntil(f.t, func() error {
		status, err := f.store.GetNodeStatus(f.ctx, f.Node("n0").ClientAddress())
		if err != nil {
			return err
		}
		for _, path := range must(filepath.Glob(filepath.Join(f.options.DataDirectory, "state", "sheaf", "origin-*")))(f.t) {
			content := strings.TrimSpace(string(must(os.ReadFile(path))(f.t)))
			var gapEnd uint64
			_, _ = fmt.Sscanf(content, "%s %s %s %q %s %d", new(string), new(string), new(string), new(string), new(string), &gapEnd)
			if gapEnd == 0 || status.Revision-gapEnd >= clusterstate.MinGapSize {
				return fmt.Errorf("the record %s is %q, expected a gap that ends just before revision %d", path, content, status.Revision)
			}
		}
		return nil
	})
}

// waitUntilRecorded waits until every host record has generation.
func (f *fixture) waitUntilRecorded(generation uint64) {
	f.t.Helper()
	waitUntil(f.t, func() error {
		paths := must(filepath.Glob(filepath.Join(f.options.DataDirectory, "state", "sheaf", "origin-*")))(f.t)
		checkEqual(f.t, 2*len(f.Nodes()), len(paths))
		for _, path := range paths {
			content := string(must(os.ReadFile(path))(f.t))
			if !strings.Contains(content, fmt.Sprintf(` %d "`, generation)) || !strings.HasSuffix(content, "\n") {
				return fmt.Errorf("the record %s is %q, expected generation %d", path, content, generation)
			}
		}
		return nil
	})
}
