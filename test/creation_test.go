package test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/isolation"
)

// recreateCluster wipes the nodes of the cluster with identity, and creates another cluster on their hosts.
func (f *fixture) recreateCluster(identity string) {
	f.t.Helper()
	checkNoError(f.t, f.Nodes().Wipe())
	checkNoError(f.t, f.Nodes().Start(f.ctx))
	f.runControlCommand("cluster", "init", "--abandon", identity).checkSuccess("created the cluster")
}

// checkCreationIsRefused checks that the running, empty nodes wait for the operator to give up the cluster with identity.
func (f *fixture) checkCreationIsRefused(identity string) {
	f.t.Helper()
	advice := "sheaf cluster init --abandon " + identity
	f.waitForNodeStatus("n0", func(status *sheafv1.GetNodeStatusResponse) bool { return strings.Contains(status.Detail, advice) })
	f.runControlCommand("cluster", "init").checkFailure("check --data-dir", advice)
	f.runControlCommand("cluster", "init", "--abandon", "0123456789abcdef").checkFailure(advice)
	for _, name := range f.Nodes().Names() {
		checkContains(f.t, f.postJSON(name, "ReadOverlap", `{"tile": "west", "overlap": "west-central"}`).body, `"unavailable"`)
	}
}

// The nodes' directories are behind a symbolic link, which stands for a mount point.
func TestBootstrapOnWrongDirectoriesCreatesNoCluster(t *testing.T) {
	for name, test := range map[string]struct{ hidesVolume, changesPath, changesNamespace, keepsOneRecord bool }{
		"other path":                  {changesPath: true},
		"missing mount":               {hidesVolume: true},
		"missing mount at other path": {hidesVolume: true, changesPath: true},
		"other path in new container": {changesPath: true, changesNamespace: true},
		"one host with a record":      {hidesVolume: true, keepsOneRecord: true},
	} {
		t.Run(name, func(t *testing.T) {
			dataDirectory, volume := t.TempDir(), isolation.CreateDiskDirectory(t)
			mountPoint := filepath.Join(dataDirectory, "nodes")
			checkNoError(t, os.Symlink(volume, mountPoint))
			f := startFixture(t, localcluster.Options{DataDirectory: dataDirectory})
			f.writeKeys("west", "west-depot", 10)
			f.waitUntilRecorded(f.topology.Generation)
			identity := f.getIdentity()
			f.Nodes().Kill()

			for _, path := range must(filepath.Glob(filepath.Join(dataDirectory, "state", "sheaf", "*")))(t) {
				// A new network namespace and another path change the keys of both origin-* files.
				isUnreachable := test.changesNamespace && strings.HasPrefix(filepath.Base(path), "origin-")
				if isUnreachable || test.keepsOneRecord && !strings.Contains(string(must(os.ReadFile(path))(t)), `/n1"`) {
					checkNoError(t, os.Remove(path))
				}
			}
			if test.hidesVolume {
				checkNoError(t, errors.Join(os.Remove(mountPoint), os.Symlink(isolation.CreateDiskDirectory(t), mountPoint)))
			}
			for _, node := range f.Nodes() {
				flags := []string{"--bootstrap"}
				if test.changesPath {
					flags = append(flags, "--data-dir", t.TempDir())
				}
				checkNoError(t, f.selectNodes(node.Name()).Start(f.ctx, flags...))
			}
			f.checkCreationIsRefused(identity)

			f.Nodes().Kill()
			checkNoError(t, errors.Join(os.Remove(mountPoint), os.Symlink(volume, mountPoint)))
			f.restart(f.Nodes().Names()...)
			f.checkKeys("west", "west-depot", 10)
		})
	}
}

// A script that repeats the command, or keeps the flag, must not give up the cluster that it has created.
func TestInitAbandonsOnlyTheNamedCluster(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.waitUntilRecorded(f.topology.Generation)
	first := f.getIdentity()
	f.runControlCommand("cluster", "init", "--abandon", first).checkFailure("exists already")
	f.runControlCommand("cluster", "init", "--abandon", first[1:]).checkFailure("--abandon", "16 hexadecimal digits")
	f.recreateCluster(first)
	f.store = f.connect(client.Config{})
	f.waitUntilRedundant()
	second := f.getIdentity()
	waitUntil(t, func() error {
		for _, path := range must(filepath.Glob(filepath.Join(f.options.DataDirectory, "state", "sheaf", "*")))(t) {
			if !strings.HasPrefix(string(must(os.ReadFile(path))(t)), second) {
				return errors.New("the record " + path + " does not name the new cluster")
			}
		}
		return nil
	})

	checkNoError(t, f.Nodes().Wipe())
	checkNoError(t, f.Nodes().Start(f.ctx, "--bootstrap"))
	f.checkCreationIsRefused(second)
	f.runControlCommand("cluster", "init", "--abandon", first).checkFailure("--abandon " + second)
}

func TestInitWaitsForEveryNode(t *testing.T) {
	f := newFixture(t, localcluster.Options{})
	arguments := []string{"cluster", "init", "--topology", f.TopologyPath(), "--wait"}
	checkNoError(t, f.selectNodes("n0", "n1").Start(f.ctx))
	f.runCommand(append(arguments, "--timeout", "100ms")...).checkFailure("--timeout", `"n2"`)
	startErrors := make(chan error, 1)
	go func() { startErrors <- f.selectNodes("n2").Start(f.ctx) }()
	f.runCommand(arguments...).checkSuccess("3 of 3 nodes")
	checkNoError(t, <-startErrors)
}

func TestHostsThatCannotKeepARecordIgnoreBootstrap(t *testing.T) {
	f := newFixture(t, localcluster.Options{Environment: []string{"XDG_STATE_HOME=" + os.DevNull}})
	checkNoError(t, f.Nodes().Start(f.ctx, "--bootstrap"))
	f.store = f.connect(client.Config{})
	f.waitForNodeStatus("n2", func(status *sheafv1.GetNodeStatusResponse) bool {
		return strings.Contains(status.Detail, "every node of the file is empty")
	})
	f.waitForLogText("n0", "ignoring --bootstrap", "XDG_STATE_HOME")
	f.runControlCommand("cluster", "init").checkSuccess("3 of 3 nodes")
	f.waitUntilRedundant()
}
