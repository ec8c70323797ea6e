package test

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func (f *fixture) getIdentity() string {
	return must(f.store.GetClusterStatus(f.ctx, nil))(f.t).Identity
}

// waitUntilReplaced requires that the nodes refuse every kind of call with the reason, and returns the paths of their markers.
func (f *fixture) waitUntilReplaced(nodes localcluster.Group, newIdentity string) (markerPaths []string) {
	f.t.Helper()
	reason := "cluster " + newIdentity + " has replaced this node's cluster"
	for _, name := range nodes.Names() {
		f.waitForNodeStatus(name, func(status *sheafv1.GetNodeStatusResponse) bool { return strings.Contains(status.Detail, reason) })
		checkContains(f.t, f.postJSON(name, "ReadTile", `{"tile": "west", "allowStale": true}`).body, `"unavailable"`, reason)
		checkContains(f.t, f.postJSON(name, "Write", `{"tile": "west"}`).body, `"unavailable"`, reason)
		waitUntil(f.t, func() error {
			paths := must(filepath.Glob(filepath.Join(f.Node(name).DataDirectory(), "cluster-*-replaced-by-"+newIdentity)))(f.t)
			if len(paths) != 1 {
				return fmt.Errorf("node %s has the markers %q, expected one", name, paths)
			}
			markerPaths = append(markerPaths, paths[0])
			return nil
		})
	}
	return markerPaths
}

func TestReplaceStopsOnlyTheNamedClusterAtOtherAddresses(t *testing.T) {
	source := startFixture(t, localcluster.Options{})
	source.write("west", newPositionWrite("west-depot", "saved", 1))
	path, sourceIdentity := source.saveSnapshot(), source.getIdentity()
	target := source.startRestoreTarget(path, localcluster.Options{})
	targetIdentity := target.getIdentity()
	target.runRestore(path, "--replace", "west").checkFailure("16 hexadecimal digits")
	target.runRestore(path, "--replace", targetIdentity).checkFailure("expected another", sourceIdentity)
	target.runRestore(path).checkSuccess("restored 1 keys")
	target.runRestore(path, "--replace", "00000000000000ab").checkSuccess("replaces cluster 00000000000000ab, which is not the snapshot's")
	time.Sleep(2 * time.Second) // The source's nodes get several notices a second.
	source.write("west", newPositionWrite("west-depot", "later", 1))

	watchContext, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	watch := must(source.getService("n0").Watch(watchContext, &sheafv1.WatchRequest{Tile: "west"}))(t)
	watch.Receive()
	target.runRestore(path, "--replace", sourceIdentity).checkSuccess("replaces cluster " + sourceIdentity)
	source.waitUntilReplaced(source.Nodes(), targetIdentity)
	for watch.Receive() {
	}
	checkContains(t, fmt.Sprint(watch.Err()), "has replaced")
	target.write("west", newPositionWrite("west-depot", "new", 1))

	target.Nodes().Kill()
	source.Nodes().Kill()
	checkNoError(t, source.Nodes().Start(t.Context()))
	markerPaths := source.waitUntilReplaced(source.Nodes(), targetIdentity)

	// The directories are intact.
	checkNoError(t, source.Nodes().Stop())
	for _, markerPath := range markerPaths {
		checkNoError(t, os.Remove(markerPath))
	}
	source.restart(source.Nodes().Names()...)
	checkInteger(t, source.readAgreedCells("west"), "west-depot/position/later", 1)
}

func TestReplacedNodeTellsAPeerThatTheNewClusterCannotReach(t *testing.T) {
	source := startFixture(t, localcluster.Options{})
	path, sourceIdentity := source.saveSnapshot(), source.getIdentity()
	target := source.startRestoreTarget(path, localcluster.Options{})
	targetIdentity := target.getIdentity()
	first, rest := source.selectNodes("n0"), source.selectNodes("n1", "n2")
	rest.Kill()
	target.runRestore(path, "--replace", sourceIdentity).checkSuccess()
	source.waitUntilReplaced(first, targetIdentity)
	target.Nodes().Kill()
	checkNoError(t, rest.Start(t.Context()))
	source.waitUntilReplaced(rest, targetIdentity)
}

func TestReplacedNodesAcknowledgeNoWriteAfterTheirStart(t *testing.T) {
	source := startFixture(t, localcluster.Options{})
	path, sourceIdentity := source.saveSnapshot(), source.getIdentity()
	target := source.startRestoreTarget(path, localcluster.Options{})
	source.Nodes().Kill()
	target.runRestore(path, "--replace", sourceIdentity).checkSuccess()
	checkNoError(t, source.Nodes().Start(t.Context()))
	write := &sheafv1.WriteRequest{Tile: "west", Writes: []*sheafv1.Write{newPositionWrite("west-depot", "late", 1)}}
	waitUntil(t, func() error {
		_, err := source.getService("n0").Write(t.Context(), write)
		if err == nil {
			t.Fatal("the replaced cluster has acknowledged a write")
		}
		if !strings.Contains(err.Error(), "has replaced") {
			return err
		}
		return nil
	})
	source.waitUntilReplaced(source.Nodes(), target.getIdentity())
}

// The new cluster has the file of the earlier one, whose node n2 runs on through the restore.
func TestNodeOfTheReplacedClusterStopsAtTheSameAddresses(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.write("east", newPositionWrite("east-bridge", "saved", 1))
	path, earlierIdentity := f.saveSnapshot(), f.getIdentity()
	pair, third := f.selectNodes("n0", "n1"), f.selectNodes("n2")
	third.Pause()
	checkNoError(t, pair.Wipe())
	checkNoError(t, pair.Start(t.Context()))
	seed := f.Node("n0").ClientAddress()
	f.runCommand("cluster", "init", "--address", seed, "--abandon", earlierIdentity).checkSuccess("2 of 3 nodes")
	f.runCommand("snapshot", "restore", path, "--address", seed, "--replace", earlierIdentity).checkSuccess("restored 1 keys")
	third.Resume()
	f.store = f.connect(client.Config{})
	f.waitUntilReplaced(third, f.getIdentity())

	files := readDirectoryFiles(t, f.Node("n2").DataDirectory())
	f.restart("n0")
	f.write("east", newPositionWrite("east-bridge", "new", 1))
	if !maps.Equal(files, readDirectoryFiles(t, f.Node("n2").DataDirectory())) {
		t.Error("the directory of n2 has changed since its replacement")
	}
	checkNoError(t, third.Wipe())
	checkNoError(t, third.Start(t.Context(), "--identity", f.getIdentity()))
	f.waitUntilRedundant()
	checkInteger(t, f.readAgreedCells("east"), "east-bridge/position/saved", 1)
}

func readDirectoryFiles(t *testing.T, directory string) map[string]string {
	contents := map[string]string{}
	for _, entry := range must(os.ReadDir(directory))(t) {
		contents[entry.Name()] = string(must(os.ReadFile(filepath.Join(directory, entry.Name())))(t))
	}
	return contents
}
