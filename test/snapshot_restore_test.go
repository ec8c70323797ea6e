package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/core/restore"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/restorer"
)

func (f *fixture) saveSnapshot() (path string) {
	f.t.Helper()
	path = filepath.Join(f.t.TempDir(), "snapshot")
	f.runSave(path).checkSuccess()
	return path
}

func (f *fixture) runRestore(path string, flags ...string) commandResult {
	f.t.Helper()
	arguments := []string{"snapshot", "restore", path, "--topology", f.TopologyPath(), "--credentials", f.options.CredentialsDirectory}
	return f.runCommand(append(arguments, flags...)...)
}

// startRestoreTarget starts a second cluster in the test, from the output of 'sheaf snapshot topology' with flags.
func (f *fixture) startRestoreTarget(snapshotPath string, options localcluster.Options, flags ...string) *fixture {
	f.t.Helper()
	content := f.runCommand(append([]string{"snapshot", "topology", snapshotPath}, flags...)...).checkSuccess()
	options.TopologyPath = filepath.Join(f.t.TempDir(), "target.json")
	checkNoError(f.t, os.WriteFile(options.TopologyPath, []byte(content), 0o600))
	return startFixture(serialTest{f.t.(*testing.T)}, options)
}

// checkRestoredTiles requires that each tile of the example shows a client the same in both clusters.
func checkRestoredTiles(t *testing.T, source, target *fixture, tiles ...string) {
	t.Helper()
	for _, tile := range tiles {
		expected, actual := source.readAgreedCells(tile), target.readAgreedCells(tile)
		for key, cell := range expected {
			if !proto.Equal(actual[key], cell) {
				t.Errorf("tile %s: %s is {%v}, expected {%v}", tile, key, actual[key], cell)
			}
		}
		if len(actual) != len(expected) || len(expected) == 0 {
			t.Errorf("tile %s has %d cells, expected %d and at least 1", tile, len(actual), len(expected))
		}
	}
}

func TestRestoreOnOtherAndFewerMachines(t *testing.T) {
	source := startFixture(t, localcluster.Options{RelayNetwork: true})
	source.writeConflict("conflict")
	source.writeKeys("west", "west-depot", 3000)
	source.write("east", newPositionWrite("line-a", "departed", 7))
	retry := &sheafv1.WriteRequest{Tile: "west", ProducerId: "gateway", Sequence: new(uint64(1)), Writes: listPositionWrites("line-a", 2)}
	firstAnswer := must(source.getService("n0").Write(t.Context(), retry))(t)
	removal := source.editGeneration(func(file *topology.File) { file.Tiles, file.Overlaps = file.Tiles[:2], file.Overlaps[:1] })
	source.runCommand("topology", "apply", removal, "--delete-data", "--topology", removal).checkSuccess()
	path := source.saveSnapshot()

	machines := filepath.Join(t.TempDir(), "machines.json")
	checkNoError(t, os.WriteFile(machines, []byte(`{"format_version": 1, "cluster_id": "staging", "generation": 1, "nodes": [
		{"name": "a", "machine": "a", "peer_address": "127.0.0.1:1", "client_address": "127.0.0.1:2"},
		{"name": "b", "machine": "b", "peer_address": "127.0.0.1:3", "client_address": "127.0.0.1:4"}]}`), 0o600))
	credentials := filepath.Join(t.TempDir(), "credentials")
	target := source.startRestoreTarget(path, localcluster.Options{CredentialsDirectory: credentials}, "--nodes-from", machines)
	readerDirectory := t.TempDir()
	for _, name := range []string{"ca.crt", "read.token"} {
		checkNoError(t, os.Link(filepath.Join(credentials, name), filepath.Join(readerDirectory, name)))
	}
	target.runRestore(path, "--credentials", readerDirectory).checkFailure("has the role read, and the call needs admin")

	// The target's client has connected before the restore replaces its tiles.
	target.runRestore(path).checkSuccess("restored 3004 keys", "into 2 tiles")
	checkRestoredTiles(t, source, target, "west", "central")
	secondAnswer := must(target.getService("a").Write(t.Context(), retry))(t)
	if fmt.Sprint(secondAnswer.Results) != fmt.Sprint(firstAnswer.Results) {
		t.Errorf("the retry has the results %v, expected %v", secondAnswer.Results, firstAnswer.Results)
	}
	target.runRestore(path).checkSuccess("an earlier command has restored")
	if results := target.write("central", newPositionWrite("west-tunnel", "conflict", 3)); len(results[0].Supersedes) != 2 {
		t.Errorf("the write supersedes %v, expected both sides of the conflict", results[0].Supersedes)
	}
	target.runRestore(path).checkFailure("has been written since")
	source.runRestore(path).checkFailure("this very cluster")
	source.write("west", newPositionWrite("west-tunnel", "unaffected", 1))
	next := target.editGeneration(func(file *topology.File) { file.Tiles[0].PrivateStrips = append(file.Tiles[0].PrivateStrips, "added") })
	target.runCommand("topology", "apply", next, "--topology", next, "--credentials", credentials).checkSuccess("is applied")
}

func TestRefusedRestoreChangesNothing(t *testing.T) {
	source := startFixture(t, localcluster.Options{})
	source.writeKeys("west", "west-tunnel", 100)
	path := source.saveSnapshot()
	file := must(topology.Load(exampleTopologyPath))(t)
	file.Overlaps[0].Strips[0].Maps = nil
	miscalibrated := startFixture(serialTest{t}, localcluster.Options{TopologyPath: writeTopologyFile(t, file)})
	miscalibrated.runRestore(path).checkFailure("would drop or misread", `overlap "west-central" has the maps`, "sheaf snapshot topology")

	target := source.startRestoreTarget(path, localcluster.Options{})
	content, damagedPath := must(os.ReadFile(path))(t), filepath.Join(t.TempDir(), "damaged")
	checkNoError(t, os.WriteFile(damagedPath, content[:len(content)-1], 0o600))
	target.runRestore(damagedPath).checkFailure("truncated")
	content[len(content)-100] ^= 1
	checkNoError(t, os.WriteFile(damagedPath, content, 0o600))
	target.runRestore(damagedPath).checkFailure("damaged")
	target.write("east", newPositionWrite("east-bridge", "early", 1))
	target.runRestore(path).checkFailure(`tile "east" has been written`, "newly created")
	checkInteger(t, target.readAgreedCells("central"), "east-bridge/position/early", 1)
	if cells := target.readAgreedCells("west"); len(cells) > 0 {
		t.Errorf("tile west has %d cells, expected none", len(cells))
	}
}

// interruptedCluster ends a restore after the first part of a tile.
type interruptedCluster struct{ *restorer.RemoteCluster }

var errInterrupted = errors.New("the command is killed")

func (c interruptedCluster) CallTile(ctx context.Context, request *restore.TileRequest) (restore.Status, error) {
	if request.Part != nil && request.Part.Index > 0 {
		return restore.Status{}, errInterrupted
	}
	return c.RemoteCluster.CallTile(ctx, request)
}

func TestInterruptedRestoreOutlastsARestartAndTakesAnotherFile(t *testing.T) {
	source := startFixture(t, localcluster.Options{})
	source.write("east", newPositionWrite("line-a", "first", 1))
	earlierPath := source.saveSnapshot()
	source.writeKeys("west", "west-tunnel", 5000)
	laterPath := source.saveSnapshot()
	target := source.startRestoreTarget(laterPath, localcluster.Options{})
	later := must(sim.OpenSnapshot(must(os.ReadFile(laterPath))(t)))(t)
	_, err := restorer.Restore(t.Context(), interruptedCluster{restorer.NewRemoteCluster(target.store)}, later,
		restorer.Options{Attempt: 1})
	if !errors.Is(err, errInterrupted) {
		t.Fatalf("the restore returns %v, expected the interruption", err)
	}
	target.Nodes().Kill()
	checkNoError(t, target.Nodes().Start(t.Context()))

	const advice = "if 'sheaf snapshot restore' was interrupted, repeat it"
	waitUntil(t, func() error {
		if output := target.runClientCommand("status").stdout; strings.Count(output, advice) < 4 {
			return fmt.Errorf("expected the controller and each node to report the restore:\n%s", output)
		}
		return nil
	})
	for _, node := range target.Nodes().Names() {
		_, err := target.getService(node).ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: "central", AllowStale: true})
		checkCode(t, err, connect.CodeUnavailable)
		checkContains(t, err.Error(), advice)
	}
	target.runClientCommand("put", "west", "west-tunnel", "position", "early", "1").checkFailure(advice)

	target.runRestore(earlierPath).checkSuccess("restored 1 keys")
	if cells := target.readAgreedCells("central"); len(cells) != 1 {
		t.Errorf("tile central has %d cells, expected only that of the earlier snapshot", len(cells))
	}
	target.waitUntilRedundant()
}

// The new cluster has the addresses of the earlier one, and lacks its last write.
func TestNothingOfTheEarlierClusterIsMisreadAfterARestore(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.writeKeys("west", "west-depot", 10_001)
	f.write("west", newPositionWrite("west-tunnel", "train", 1))
	path, service := f.saveSnapshot(), f.getService("n0")
	session := must(service.Write(t.Context(),
		&sheafv1.WriteRequest{Tile: "west", Writes: listPositionWrites("west-tunnel", 1)}))(t).Session
	version := f.readAgreed("west", "west-central").Version
	pageToken := must(service.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: "west"}))(t).NextPageToken
	digest := receiveFirstEvent(t, service, 0).Digest

	earlier := must(client.Connect(t.Context(), client.Config{Seeds: []string{f.Node("n0").ClientAddress()}, RetryTimeout: time.Second}))(t)
	defer earlier.Close()
	f.recreateCluster(f.getIdentity())
	checkNoError(t, f.Nodes().WaitUntilReady(t.Context()))
	f.runRestore(path).checkSuccess()

	_, err := earlier.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: "west", AllowStale: true})
	checkCode(t, err, connect.CodeUnavailable)
	checkContains(t, err.Error(), "needs a new client")
	_, err = earlier.Write(t.Context(), "west", newPositionWrite("west-tunnel", "train", 2))
	checkContains(t, fmt.Sprint(err), "needs a new client")

	f.store = f.connect(client.Config{})
	service = f.getService("n0")
	if restored := f.readAgreed("west", "west-central"); restored.Version <= version || len(restored.Cells) != 1 {
		t.Errorf("the overlap has version %d with %d cells, expected more than %d with 1", restored.Version, len(restored.Cells), version)
	}
	_, err = service.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: "west", Session: session})
	checkCode(t, err, connect.CodeInvalidArgument)
	_, err = service.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: "west", PageToken: pageToken})
	checkCode(t, err, connect.CodeInvalidArgument)
	_, err = service.ReadOverlap(t.Context(), &sheafv1.ReadOverlapRequest{Tile: "west", Overlap: "west-central", AtVersion: version})
	checkCode(t, err, connect.CodeNotFound)
	if event := receiveFirstEvent(t, service, digest); !event.Snapshot || len(event.Cells) != 1 {
		t.Errorf("the resumed watch begins with {%v}, expected a snapshot with 1 cell", event)
	}
}

// receiveFirstEvent watches west-central at west.
func receiveFirstEvent(t *testing.T, service sheafv1connect.SheafServiceClient, resumeDigest uint64) *sheafv1.WatchEvent {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	request := &sheafv1.WatchRequest{Tile: "west", ResumeWithChanges: true, ResumeDigests: map[string]uint64{"west-central": resumeDigest}}
	stream := must(service.Watch(ctx, request))(t)
	for stream.Receive() {
		if events := stream.Msg().Events; len(events) > 0 {
			return events[0]
		}
	}
	t.Fatalf("the watch ends without an event: %v", stream.Err())
	return nil
}
