package test

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func TestCLIChangesBeginAfterAPartialLine(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.write("west", newPositionWrite("west-tunnel", "a", 1))
	path := filepath.Join(t.TempDir(), "changes.jsonl")
	checkNoError(t, os.WriteFile(path, []byte(`{"tile":"we`), 0o600))
	output := must(os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0))(t)
	defer output.Close()
	for range 2 {
		command := exec.CommandContext(f.ctx, f.options.BinaryPath, "changes", "west", "--until-now", "--cursor-file", path+".cursors",
			"--topology", f.TopologyPath(), "--credentials", f.options.CredentialsDirectory)
		command.Stdout = output
		checkNoError(t, command.Run())
	}
	partial, rest, _ := strings.Cut(string(must(os.ReadFile(path))(t)), "\n")
	checkEqual(t, `{"tile":"we`, partial)
	checkEqual(t, "a=1", listKeysAndValues(rest))
}

func TestCLIChangesDropTheCursorOfARemovedTile(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	cursorPath := filepath.Join(t.TempDir(), "cursors.json")
	readChanges := func(flags ...string) commandResult {
		return f.runClientCommand("changes", append(flags, "--until-now", "--cursor-file", cursorPath)...)
	}
	f.applyGeneration(func(file *topology.File) {
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: "yard", Node: "n1", PrivateStrips: []string{"sidings"}})
	})
	readChanges().checkSuccess()
	path := f.editGeneration(func(file *topology.File) { file.Tiles = file.Tiles[:len(file.Tiles)-1] })
	f.runControlCommand("topology", "apply", path, "--delete-data").checkSuccess()
	f.write("west", newPositionWrite("west-tunnel", "a", 1))
	readChanges().checkFailure(`"yard" has been removed`, "--drop-cursor")
	checkEqual(t, "a=1", listKeysAndValues(readChanges("--drop-cursor", "yard").checkSuccess()))
	checkEqual(t, "", readChanges().checkSuccess())
	// K418.
	readChanges("--drop-cursor", "west,central,east").checkFailure("would leave no cursor", "--allow-gaps")
	checkEqual(t, "", readChanges().checkSuccess())
	named := readChanges("west", "central", "east", "yard")
	if named.checkFailure(`omit "yard"`); strings.Contains(named.stderr, "--drop-cursor") {
		t.Errorf("the error is %q, expected no advice to drop a cursor that the file lacks", named.stderr)
	}
}

func TestArchiverBeginsOnAClusterWithoutTiles(t *testing.T) {
	file := must(topology.Load(exampleTopologyPath))(t)
	tiles, overlaps := file.Tiles, file.Overlaps
	file.Tiles, file.Overlaps = nil, nil
	f := startFixture(t, localcluster.Options{TopologyPath: writeTopologyFile(t, file)})
	a := f.startArchiver(f.options.BinaryPath, t.TempDir())
	waitUntil(t, func() error {
		_, err := os.Stat(filepath.Join(a.directory, "archive.json"))
		return err
	})
	f.applyGeneration(func(file *topology.File) { file.Tiles, file.Overlaps = tiles, overlaps })
	f.write("west", newPositionWrite("west-tunnel", "a", 1))
	waitUntil(t, func() error {
		if !slices.Contains(a.readChanges(), archivedChange{Kind: "write", Key: "a"}) {
			return os.ErrNotExist
		}
		return nil
	})
	a.waitForAgreedRecord("west", "west-central", 1)
	checkEqual(t, 0, a.stop(syscall.SIGTERM))
}

// K591.
func TestArchiverRestartsAfterTheRemovalOfANamedTile(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	addYard := func(file *topology.File) {
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: "yard", Node: "n1", PrivateStrips: []string{"sidings"}})
	}
	f.applyGeneration(addYard)
	a := f.startArchiver(f.options.BinaryPath, t.TempDir(), "--tiles", "west,yard")
	waitForChange := func(expected archivedChange) {
		t.Helper()
		waitUntil(t, func() error {
			if !slices.Contains(a.readChanges(), expected) {
				return os.ErrNotExist
			}
			return nil
		})
	}
	a.waitForAgreedRecord("west", "west-central", 0)
	f.write("yard", newPositionWrite("sidings", "first", 1))
	waitForChange(archivedChange{Kind: "write", Key: "first"})
	path := f.editGeneration(func(file *topology.File) { file.Tiles = file.Tiles[:len(file.Tiles)-1] })
	f.runControlCommand("topology", "apply", path, "--delete-data").checkSuccess()
	waitForChange(archivedChange{Kind: "gap_tile_removed"})
	checkEqual(t, 0, a.stop(syscall.SIGTERM))

	f.write("west", newPositionWrite("west-tunnel", "second", 1))
	a = f.startArchiver(f.options.BinaryPath, a.directory, "--tiles", "west,yard")
	waitForChange(archivedChange{Kind: "write", Key: "second"})
	f.applyGeneration(addYard)
	f.write("yard", newPositionWrite("sidings", "third", 1))
	waitForChange(archivedChange{Kind: "write", Key: "third"})
	checkEqual(t, 0, a.stop(syscall.SIGTERM))
	f.runCommand(append(f.listArchiveArguments(a.directory), "--tiles", "west,misspelled")...).checkFailure(`"misspelled"`)
}

func TestStreamsDoNotStallAtARestore(t *testing.T) {
	source := startFixture(t, localcluster.Options{})
	source.write("west", newPositionWrite("west-tunnel", "saved", 1))
	path := source.saveSnapshot()
	target := source.startRestoreTarget(path, localcluster.Options{})
	ctx, cancel := context.WithTimeout(target.ctx, time.Minute)
	defer cancel()
	service := sheafv1connect.NewChangeServiceClient(newHTTP2Client(), "http://"+target.Node("n2").ClientAddress(), connect.WithGRPC())
	changes := must(service.StreamChanges(ctx, &sheafv1.StreamChangesRequest{AllowGaps: true, FromNow: true}))(t)
	checkEqual(t, true, changes.Receive())
	var watches []*connect.ServerStreamForClient[sheafv1.WatchResponse]
	for _, request := range []*sheafv1.WatchRequest{{Tile: "west"}, {Tiles: []string{"west", "central"}}} {
		watch := must(target.newGRPCClient("n2").Watch(ctx, request))(t)
		checkEqual(t, true, watch.Receive())
		watches = append(watches, watch)
	}

	target.runRestore(path).checkSuccess()
	target.write("west", newPositionWrite("west-tunnel", "later", 2))
	hasChanges := func(part *sheafv1.TileChanges) bool { return len(part.Changes) > 0 }
	for !slices.ContainsFunc(changes.Msg().Tiles, hasChanges) {
		if !changes.Receive() {
			t.Fatalf("the stream has ended with %v, expected the write after the restore", changes.Err())
		}
	}
	for _, watch := range watches {
		for watch.Receive() {
		}
		checkEqual(t, connect.CodeUnavailable, connect.CodeOf(watch.Err()))
	}
}

func TestCLIChangesUntilNowFailIfInterrupted(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.selectNodes("n0", "n1").Kill()
	command := exec.CommandContext(f.ctx, f.options.BinaryPath, "changes", "west", "--until-now",
		"--address", f.Node("n2").ClientAddress(), "--credentials", f.options.CredentialsDirectory)
	warnings := bufio.NewReader(must(command.StderrPipe())(t))
	checkNoError(t, command.Start())
	checkContains(t, must(warnings.ReadString('\n'))(t), "waiting for the owners")
	checkNoError(t, command.Process.Signal(syscall.SIGTERM))
	checkContains(t, string(must(io.ReadAll(warnings))(t)), "the output is incomplete")
	_ = command.Wait()
	checkEqual(t, 1, command.ProcessState.ExitCode())
}
