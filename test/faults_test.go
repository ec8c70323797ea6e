package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

func TestWipingEachNodeUnderLoadLosesNothing(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	stopAndCheck := f.startLoad()
	for _, node := range f.Nodes().Names() {
		f.wipeAndRestart(node)
		f.waitUntilRedundant()
	}
	stopAndCheck()
	checkEqual(t, len(f.readAgreed("west", "west-central").Cells), len(f.readAgreed("central", "west-central").Cells))
}

func TestKillingAllNodesUnderLoadLosesNothing(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	stopAndCheck := f.startLoad()
	for range 3 {
		f.waitUntilRedundant()
		f.Nodes().Kill()
		f.restart(f.Nodes().Names()...)
	}
	stopAndCheck()
}

func TestOldDiskCatchesUpBeforeServing(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	checkNoError(t, f.selectNodes("n0").Save())
	f.writeKeys("west", "west-depot", 100)
	checkNoError(t, f.selectNodes("n0").RollBack())
	checkNoError(t, f.selectNodes("n0").Start(f.ctx))
	f.checkKeys("west", "west-depot", 100)
}

// startWatch returns a function that skips events until one satisfies isExpected.
func (f *fixture) startWatch(tile, overlap string) (waitForEvent func(isExpected func(*sheafv1.WatchEvent) bool) *sheafv1.WatchEvent) {
	events, failure := make(chan *sheafv1.WatchEvent), make(chan error, 1)
	go func() {
		failure <- f.store.Watch(f.ctx, &sheafv1.WatchRequest{Tile: tile, Overlaps: []string{overlap}}, func(event *sheafv1.WatchEvent) error {
			select {
			case events <- event:
			case <-f.ctx.Done():
			}
			return nil
		})
	}()
	return func(isExpected func(*sheafv1.WatchEvent) bool) *sheafv1.WatchEvent {
		f.t.Helper()
		var event *sheafv1.WatchEvent
		for timeout := time.After(hangTimeout); ; {
			select {
			case event = <-events:
				if isExpected(event) {
					return event
				}
			case err := <-failure:
				f.t.Fatal(err)
			case <-timeout:
				f.t.Fatalf("no expected event within %v; the last was {%v}", hangTimeout, event)
			}
		}
	}
}

func isAgreedEvent(event *sheafv1.WatchEvent) bool { return event.Status == agreed }

// withoutFailover holds the flags with which a silent node keeps its tiles for the length of a test.
var withoutFailover = []string{"--failure-timeout", "1m"}

func TestPausedNeighbourUnsettlesReadsAndWatches(t *testing.T) {
	f := startFixture(t, localcluster.Options{NodeFlags: withoutFailover})
	f.write("west", newPositionWrite("west-tunnel", "train-7", 2000))
	waitAtWest, waitAtCentral := f.startWatch("west", "west-central"), f.startWatch("central", "west-central")
	waitAtWest(isAgreedEvent)
	waitAtCentral(isAgreedEvent)

	f.selectNodes("n1").Pause()
	response := must(f.store.ReadOverlap(f.ctx, &sheafv1.ReadOverlapRequest{Tile: "west", Overlap: "west-central"}))(t)
	if response.Status != unsettled || response.Version != 0 || response.Reason == sheafv1.UnsettledReason_UNSETTLED_REASON_UNSPECIFIED {
		t.Fatalf("response is {%v}, expected it unsettled with a reason and no version", response)
	}
	checkInteger(t, indexCells(response.Cells), "west-tunnel/position/train-7", 2000)
	f.write("west", newPositionWrite("west-depot", "train-8", 1))
	cells := indexCells(must(f.store.ReadTile(f.ctx, &sheafv1.ReadTileRequest{Tile: "west"}))(t).Cells)
	checkEqual(t, []bool{false, true}, []bool{cells["west-tunnel/position/train-7"].GetSettled(), cells["west-depot/position/train-8"].GetSettled()})
	f.runClientCommand("get", "east", "--overlap", "central-east", "--require-agreed").checkFailure("unsettled (")

	isNodeUnreachable := func(event *sheafv1.WatchEvent) bool {
		return event.Reason == sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE
	}
	waitAtWest(func(event *sheafv1.WatchEvent) bool { return event.Status == unsettled && !isNodeUnreachable(event) })
	waitAtCentral(isNodeUnreachable)

	f.selectNodes("n1").Resume()
	waitAtWest(isAgreedEvent)
	waitAtCentral(isAgreedEvent)
	f.write("west", newPositionWrite("west-tunnel", "train-7", 3000))
	position := int64(0)
	waitAtCentral(func(event *sheafv1.WatchEvent) bool {
		for _, cell := range event.Cells {
			position = cell.Value.GetInteger()
		}
		return position == 49000 && isAgreedEvent(event)
	})
}

func TestWritesWithoutBackupFailAndNeverAppear(t *testing.T) {
	f := startFixture(t, localcluster.Options{RelayNetwork: true})
	store := f.connect(client.Config{DisableRetries: true, ResponseTimeout: hangTimeout})
	f.Network().Partition([]string{"n0"}, []string{"n1"}, []string{"n2"})
	waitUntil(t, func() error {
		_, err := store.Write(f.ctx, "west", newPositionWrite("west-tunnel", "failed", 1))
		checkCode(t, err, connect.CodeUnavailable)
		if !errors.Is(err, client.ErrRefused) {
			return err
		}
		return nil
	})
	f.Network().Heal()
	f.write("west", newPositionWrite("west-tunnel", "committed", 1))
	f.waitUntilRedundant()
	f.wipeAndRestart("n0")
	if cells := f.readAgreed("central", "west-central").Cells; len(cells) != 1 || cells[0].Key != "committed" {
		t.Errorf("cells are %v, expected only the committed one", cells)
	}
}

// killBackup kills n2, which must be one of three voters of every tile and of the cluster state.
func (f *fixture) killBackup() (waitUntilExcluded func()) {
	f.t.Helper()
	logOffsets := map[string]int{}
	for _, node := range f.Nodes() {
		logOffsets[node.LogPath()] = len(must(os.ReadFile(node.LogPath()))(f.t))
	}
	f.selectNodes("n2").Kill()
	return func() { f.waitUntilExcluded(logOffsets) }
}

// waitUntilExcluded waits until every tile and the cluster state have excluded n2, which they do independently, and
// n0 has committed a write since. logOffsets holds the size of each log file before n2 was killed.
func (f *fixture) waitUntilExcluded(logOffsets map[string]int) {
	f.t.Helper()
	names := []string{`"(cluster state)"`}
	for _, tile := range f.topology.Tiles {
		names = append(names, tile.Name)
	}
	for _, name := range names {
		pattern := regexp.MustCompile(`"changed the voters of a tile".* tile=` + regexp.QuoteMeta(name) + ` .*voter_count=2`)
		waitUntil(f.t, func() error {
			for path, offset := range logOffsets {
				if pattern.Match(must(os.ReadFile(path))(f.t)[offset:]) {
					return nil
				}
			}
			return fmt.Errorf("no node has logged a line that matches %s", pattern)
		})
	}
	f.waitForNodeStatus("n0", func(status *sheafv1.GetNodeStatusResponse) bool {
		return slices.ContainsFunc(status.Backups, func(backup *sheafv1.BackupStatus) bool { return backup.Node == "n2" && !backup.Counted })
	})
	f.writeKeys("west", "west-depot", 1)
}

func TestRestartWithExcludedBackup(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	waitUntilExcluded := f.killBackup()
	f.writeKeys("west", "west-depot", 100)
	waitUntilExcluded()
	f.selectNodes("n0").Kill()
	f.restart("n0")
	f.writeKeys("west", "west-depot", 200)
	f.wipeAndRestart("n0")
	f.checkKeys("west", "west-depot", 200)

	f.restart("n2")
	f.waitUntilRedundant()
	f.wipeAndRestart("n1")
	f.checkKeys("west", "west-depot", 200)
}

func TestBootstrapIsNeededOnceAndOtherwiseChangesNothing(t *testing.T) {
	f := newFixture(t, localcluster.Options{})
	checkNoError(t, f.Nodes().Start(f.ctx))
	f.store = f.connect(client.Config{})
	f.waitForNodeStatus("n0", func(status *sheafv1.GetNodeStatusResponse) bool {
		return strings.Contains(status.Detail, "--bootstrap")
	})
	waitUntil(t, func() error {
		if log := must(os.ReadFile(f.Node("n0").LogPath()))(t); !strings.Contains(string(log), "start it with --bootstrap") {
			return fmt.Errorf("the log does not say what the node waits for:\n%s", log)
		}
		return nil
	})
	checkContains(t, f.postJSON("n0", "ReadTile", `{"tile": "west"}`).body, `"code":"unavailable"`)
	response, err := clustertest.HTTPClient.Get(f.Node("n0").URL() + "/readyz")
	checkNoError(t, err)
	defer response.Body.Close()
	checkEqual(t, http.StatusServiceUnavailable, response.StatusCode)

	f.Nodes().Kill()
	checkNoError(t, f.Nodes().Start(f.ctx, "--bootstrap"))
	f.waitUntilRedundant()
	// A completed first start is a record, even with no writes.
	f.wipeAndRestart("n0")
	f.writeKeys("west", "west-depot", 100)
	f.waitUntilRedundant()

	checkNoError(t, f.selectNodes("n0").Wipe())
	f.selectNodes("n1", "n2").Pause()
	checkNoError(t, f.selectNodes("n0").Start(f.ctx, "--bootstrap"))
	status := f.waitForNodeStatus("n0", func(status *sheafv1.GetNodeStatusResponse) bool { return strings.Contains(status.Detail, "n1") })
	checkEqual(t, sheafv1.NodeState_NODE_STATE_RECOVERING, status.State)
	f.selectNodes("n1", "n2").Resume()
	f.checkKeys("west", "west-depot", 100)
}

func TestPipelinedWritesToOneKeyKeepTheirOrderAcrossCrash(t *testing.T) {
	const writeCount = 3000
	f := startFixture(t, localcluster.Options{})
	type outcome struct {
		position int64
		results  []*sheafv1.WriteResult
		err      error
	}
	outcomes := make(chan outcome, writeCount)
	for position := range int64(writeCount) {
		f.store.WriteAsync(f.ctx, "west", []*sheafv1.Write{newPositionWrite("west-depot", "k", position)},
			func(results []*sheafv1.WriteResult, err error) { outcomes <- outcome{position, results, err} })
	}
	results := make([]*sheafv1.WriteResult, writeCount)
	for index := range writeCount {
		if index == 1 {
			f.selectNodes("n0").Kill()
			f.restart("n0")
		}
		if finished := <-outcomes; finished.err == nil {
			results[finished.position] = finished.results[0]
		} else if !errors.Is(finished.err, client.ErrRefused) {
			t.Fatalf("write %d: %v", finished.position, finished.err)
		}
	}
	// Each committed write supersedes exactly the one called before it.
	var previous []*sheafv1.Version
	for _, result := range slices.DeleteFunc(results, func(result *sheafv1.WriteResult) bool { return result == nil }) {
		checkEqual(t, previous, result.Supersedes)
		previous = []*sheafv1.Version{result.Version}
	}
	checkInteger(t, f.readLocalCells("west"), "west-depot/position/k", writeCount-1)
}

func TestDeletesAndConflictsSurviveSnapshotsAndWipes(t *testing.T) {
	// The test compares the deleted key too, and may outlast the default delay.
	f := startFixture(t, localcluster.Options{RelayNetwork: true, NodeFlags: []string{"--purge-delay", "1h"}})
	f.write("central", newPositionWrite("west-tunnel", "deleted", 1))
	f.writeConflict("conflict")
	f.readAgreed("west", "west-central")
	f.write("west", client.Delete("west-tunnel", "position", "deleted"))
	expected := indexCells(f.readAgreed("central", "west-central").Cells)
	f.overwriteText(6)
	for _, node := range []string{"n0", "n1"} {
		f.waitUntilRedundant()
		f.wipeAndRestart(node)
	}
	checkEqual(t, expected, indexCells(f.readAgreed("central", "west-central").Cells))
}
