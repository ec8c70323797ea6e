package test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/snapshot"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

// counterWriter writes the same rising number to its key in each of its strips, in one request.
type counterWriter struct {
	tile, key    string
	strips       []string
	acknowledged atomic.Int64
}

// startCounterWriters runs several on each tile of the example, until stop is called.
func (f *fixture) startCounterWriters() (writers []*counterWriter, stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	var running sync.WaitGroup
	for tile, strips := range map[string][]string{
		"west": {"west-depot", "west-tunnel", "line-a"}, "central": {"west-tunnel", "east-bridge"}, "east": {"east-bridge", "line-a"},
	} {
		for index := range 4 {
			w := &counterWriter{tile: tile, key: fmt.Sprint(tile, "-", index), strips: strips}
			writers = append(writers, w)
			running.Go(func() { w.writeUntilCancelled(ctx, f) })
		}
	}
	stop = func() {
		cancel()
		running.Wait()
	}
	f.t.Cleanup(stop)
	return writers, stop
}

func (w *counterWriter) writeUntilCancelled(ctx context.Context, f *fixture) {
	for counter := int64(1); ; counter++ {
		var writes []*sheafv1.Write
		for _, strip := range w.strips {
			writes = append(writes, newPositionWrite(strip, w.key, counter))
		}
		if _, err := f.store.Write(ctx, w.tile, writes...); err != nil {
			if ctx.Err() == nil {
				f.t.Errorf("tile %s: %v", w.tile, err)
			}
			return
		}
		w.acknowledged.Store(counter)
	}
}

// waitForCounters returns each writer's acknowledged number once it has risen.
func (f *fixture) waitForCounters(writers []*counterWriter) (counters []int64) {
	for _, w := range writers {
		previous := w.acknowledged.Load()
		waitUntil(f.t, func() error {
			if w.acknowledged.Load() == previous {
				return fmt.Errorf("key %s is still at %d", w.key, previous)
			}
			return nil
		})
	}
	for _, w := range writers {
		counters = append(counters, w.acknowledged.Load())
	}
	return counters
}

// checkCounters requires whole requests, and at least minCounters.
func checkCounters(t *testing.T, writers []*counterWriter, minCounters []int64, getCounter func(w *counterWriter, strip string) int64) {
	t.Helper()
	for index, w := range writers {
		first := getCounter(w, w.strips[0])
		for _, strip := range w.strips {
			if actual := getCounter(w, strip); actual != first || actual < minCounters[index] {
				t.Errorf("key %s is %d in strip %s and %d in strip %s, expected one value of at least %d",
					w.key, first, w.strips[0], actual, strip, minCounters[index])
			}
		}
	}
}

// readSnapshotCounters returns the argument of checkCounters for the file at path.
func readSnapshotCounters(t *testing.T, path string) func(*counterWriter, string) int64 {
	content := must(os.ReadFile(path))(t)
	reader := must(snapshot.NewReader(bytes.NewReader(content), int64(len(content))))(t)
	return func(w *counterWriter, strip string) (counter int64) {
		checkNoError(t, reader.VisitStrip(topology.NewStripID(strip), func(part snapshot.StripPart) error {
			for key, register := range part.Cells() {
				for entry := range register.Entries() {
					if string(key[section.FieldIDSize:]) == w.key {
						counter = entry.Value.Integer()
					}
				}
			}
			return nil
		}))
		return counter
	}
}

func (f *fixture) runSave(path string, flags ...string) commandResult {
	f.t.Helper()
	return f.runCommand(append([]string{"snapshot", "save", path, "--topology", f.TopologyPath()}, flags...)...)
}

// K179: copies of the directories, taken one machine at a time, held a request's border cell without its private one.
func TestSnapshotsUnderLoadHoldWholeRequests(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	writers, stop := f.startCounterWriters()
	path := filepath.Join(t.TempDir(), "snapshot")
	var minCounters []int64
	for index := range 6 {
		minCounters = f.waitForCounters(writers)
		if index == 3 {
			f.selectNodes("n0").Kill()
		}
		f.runSave(path, "--timeout", "1m").checkSuccess("verified")
		checkCounters(t, writers, minCounters, readSnapshotCounters(t, path))
	}
	stop()

	target := f.startRestoreTarget(path, localcluster.Options{})
	target.runRestore(path).checkSuccess()
	checkCounters(t, writers, minCounters, func(w *counterWriter, strip string) int64 {
		return target.readAgreedCells(w.tile)[strip+"/position/"+w.key].GetValue().GetInteger()
	})
}

func TestFailedSaveNamesTheTilesAndKeepsTheEarlierFile(t *testing.T) {
	// The tile west and its backups are on n0, n1 and n2, and the cluster state is on n3, n4 and n5.
	file := must(topology.Load(exampleTopologyPath))(t)
	for index := range 6 {
		if index >= len(file.Nodes) {
			address := func(base int) string { return fmt.Sprint("127.0.0.1:", base+index) }
			file.Nodes = append(file.Nodes, topology.NodeSpec{
				Name: fmt.Sprint("n", index), Machine: fmt.Sprint("m", index), PeerAddress: address(7100), ClientAddress: address(8100),
			})
		}
		file.Nodes[index].Backups = []string{fmt.Sprint("n", index/3*3+(index+1)%3), fmt.Sprint("n", index/3*3+(index+2)%3)}
	}
	file.Tiles[1].Node, file.Tiles[2].Node = "n3", "n4"
	f := startFixture(t, localcluster.Options{TopologyPath: writeTopologyFile(t, file), NodeFlags: []string{"--disable-balancing"}})
	path := filepath.Join(t.TempDir(), "snapshot")
	f.runSave(path).checkSuccess()
	expected := must(os.ReadFile(path))(t)

	f.selectNodes("n0", "n1").Kill()
	f.runSave(path, "--timeout", "3s").checkFailure(`no owner serves "west";`)
	entries := must(os.ReadDir(filepath.Dir(path)))(t)
	if !bytes.Equal(must(os.ReadFile(path))(t), expected) || len(entries) != 1 {
		t.Errorf("the directory holds %v, expected only the earlier snapshot, unchanged", entries)
	}
}

func TestSnapshotNeedsTheWriteTokenAndInspectionNamesDamage(t *testing.T) {
	clusterDirectory, readerDirectory := filepath.Join(t.TempDir(), "credentials"), t.TempDir()
	f := startFixture(t, localcluster.Options{CredentialsDirectory: clusterDirectory})
	f.write("west", newPositionWrite("west-tunnel", "kept", 1), newPositionWrite("west-depot", "kept", 2),
		client.Delete("line-a", "position", "gone"))
	for _, name := range []string{"ca.crt", "read.token"} {
		checkNoError(t, os.Link(filepath.Join(clusterDirectory, name), filepath.Join(readerDirectory, name)))
	}
	path := filepath.Join(t.TempDir(), "snapshot")
	f.runSave(path, "--credentials", readerDirectory).checkFailure("use a write token")
	saved := f.runSave(path, "--credentials", clusterDirectory, "--json").checkSuccess()
	if inspected := f.runCommand("snapshot", "inspect", path, "--json").checkSuccess(); inspected != saved {
		t.Errorf("inspect prints %s, expected what save has printed: %s", inspected, saved)
	}
	var summary struct {
		Identity   string `json:"identity"`
		Generation int    `json:"generation"`
		TileCount  int    `json:"tile_count"`
		KeyCount   int    `json:"key_count"`
	}
	checkNoError(t, json.Unmarshal([]byte(saved), &summary))
	identity := must(f.store.GetClusterStatus(f.ctx, nil))(t).Identity
	if summary.Identity != identity || summary.Generation != 1 || summary.TileCount != 3 || summary.KeyCount != 2 {
		t.Errorf("the summary is %+v, expected identity %s, generation 1, 3 tiles and 2 keys", summary, identity)
	}
	if mode := must(os.Stat(path))(t).Mode(); mode != 0o600 {
		t.Errorf("the file has mode %v, expected 0600", mode)
	}

	content := must(os.ReadFile(path))(t)
	flipped := bytes.Clone(content)
	flipped[len(flipped)/2] ^= 1
	for expected, damaged := range map[string][]byte{
		"is truncated": content[:len(content)-1], "is damaged: block at byte": flipped,
		"not a Sheafstore snapshot": []byte(strings.Repeat("{", 99)),
	} {
		checkNoError(t, os.WriteFile(path, damaged, 0o600))
		f.runCommand("snapshot", "inspect", path).checkFailure(expected)
	}
}

func TestSnapshotIsRefusedUntilTheUpgradeIsFinalized(t *testing.T) {
	f := startRelease(t, clustertest.PreviousReleaseCommit, localcluster.Options{})
	f.installWorkingTree()
	path := filepath.Join(t.TempDir(), "snapshot")
	for _, node := range f.Nodes().Names() {
		f.runSave(path).checkFailure("sheaf cluster finalize-upgrade")
		f.restart(node)
		f.waitUntilRedundant()
	}
	f.runSave(path).checkFailure("sheaf cluster finalize-upgrade")
	f.runCommand("cluster", "finalize-upgrade", "--topology", f.TopologyPath()).checkSuccess()
	f.runSave(path).checkSuccess()
}

func TestSnapshotIgnoresANodeThatMissedTheFinalization(t *testing.T) {
	f := startRollingFixture(t)
	machines := f.MachineNames()
	outdated, upgraded := f.Machine(machines[0]), f.Machine(machines[1])[0]
	f.restartWith(f.workingTreePath, machines[1:]...)
	f.runControlCommand("status", "--wait", "--can-restart", machines[0]).checkSuccess()
	outdated.Pause()
	credentials := "--credentials=" + f.options.CredentialsDirectory
	f.runCommand("cluster", "finalize-upgrade", "--address", upgraded.ClientAddress(), credentials).checkSuccess()
	outdated.Resume()
	path := filepath.Join(t.TempDir(), "snapshot")
	f.runCommand("snapshot", "save", path, "--address", outdated[0].ClientAddress(), credentials).checkSuccess()
}
