package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/clock"
)

// archiver is a process of `sheaf archive`.
type archiver struct {
	*fixture
	directory string
	command   *exec.Cmd
	log       bytes.Buffer
}

func (f *fixture) listArchiveArguments(directory string) []string {
	return []string{"archive", directory, "--topology", f.TopologyPath(), "--credentials", f.options.CredentialsDirectory, "--file-interval", "1s"}
}

func (f *fixture) startArchiver(binaryPath, directory string, flags ...string) *archiver {
	command := exec.CommandContext(f.ctx, binaryPath, append(f.listArchiveArguments(directory), flags...)...)
	a := &archiver{fixture: f, directory: directory, command: command}
	a.command.Stderr = &a.log
	checkNoError(f.t, a.command.Start())
	f.t.Cleanup(func() {
		if a.command.ProcessState == nil {
			a.stop(syscall.SIGKILL)
		}
		if f.t.Failed() {
			f.t.Logf("the archiver's log:\n%s", &a.log)
		}
	})
	return a
}

func (a *archiver) stop(signal syscall.Signal) (exitStatus int) {
	checkNoError(a.t, a.command.Process.Signal(signal))
	_ = a.command.Wait()
	return a.command.ProcessState.ExitCode()
}

type replayResult struct {
	Time           time.Time
	Status, Reason string
	Version        uint64 `json:",string"`
	Runs           []uint64
	Cells          []json.RawMessage
	Writers        []struct{ Key, Origin, Token string }
}

func (a *archiver) replay(overlap string, arguments ...string) (result replayResult) {
	a.t.Helper()
	output := a.runCommand(append([]string{"replay", a.directory, overlap, "--json"}, arguments...)...).checkSuccess()
	checkNoError(a.t, json.Unmarshal([]byte(output), &result))
	return result
}

func (a *archiver) replayAt(overlap string, at time.Time) replayResult {
	a.t.Helper()
	return a.replay(overlap, "--at", at.Format(time.RFC3339Nano))
}

// waitForRecord returns the first last record that is from after the call, and that check accepts.
func (a *archiver) waitForRecord(overlap string, check func(replayResult) bool) (result replayResult) {
	a.t.Helper()
	start := time.Now()
	waitUntil(a.t, func() error {
		if _, err := os.Stat(filepath.Join(a.directory, "archive.json")); err != nil {
			return err
		}
		result = a.replay(overlap)
		if result.Time.Before(start) || !check(result) {
			return fmt.Errorf("the last record of %s is %+v", overlap, result)
		}
		return nil
	})
	return result
}

// waitForAgreedRecord waits until the archive shows the overlap as an agreed read does, with writerCount writers.
func (a *archiver) waitForAgreedRecord(tile, overlap string, writerCount int) replayResult {
	a.t.Helper()
	return a.waitForRecord(overlap, func(result replayResult) bool {
		read := a.readAgreed(tile, overlap)
		expected := indexCells(read.Cells)
		isEqual := func(encoded json.RawMessage) bool {
			cell := new(sheafv1.Cell)
			checkNoError(a.t, protojson.Unmarshal(encoded, cell))
			return proto.Equal(cell, expected[cell.Strip+"/"+cell.Field+"/"+cell.Key])
		}
		return result.Status == "agreed" && result.Version == read.Version && len(result.Writers) == writerCount &&
			len(result.Cells) == len(expected) && !slices.ContainsFunc(result.Cells, func(cell json.RawMessage) bool { return !isEqual(cell) })
	})
}

type archivedChange struct {
	Kind string `parquet:"kind"`
	Key  string `parquet:"key,optional"`
}

func (a *archiver) readChanges() (rows []archivedChange) {
	for _, path := range must(filepath.Glob(filepath.Join(a.directory, "changes", "*.parquet")))(a.t) {
		rows = append(rows, must(parquet.ReadFile[archivedChange](path))(a.t)...)
	}
	return rows
}

// checkArchivedKeys requires each key of fixture.writeKeys in exactly expectedCount writes, and no gap.
func (a *archiver) checkArchivedKeys(keyCount, expectedCount int) {
	a.t.Helper()
	counts := map[string]int{}
	for _, row := range a.readChanges() {
		if strings.HasPrefix(row.Kind, "gap") {
			a.t.Errorf("the archive has a row of kind %s", row.Kind)
		}
		counts[row.Key]++
	}
	for _, write := range listPositionWrites("", keyCount) {
		if counts[write.Key] != expectedCount {
			a.t.Fatalf("the archive has %d writes of key %s, expected %d", counts[write.Key], write.Key, expectedCount)
		}
	}
}

func TestReplayShowsWhatABorderHeldAndWhoWroteIt(t *testing.T) {
	file := must(topology.Load(exampleTopologyPath))(t)
	file.Fields[3].TTLMs = new(int64(1))
	f := startFixture(t, localcluster.Options{
		TopologyPath: writeTopologyFile(t, file), NodeFlags: withoutFailover, CredentialsDirectory: filepath.Join(t.TempDir(), "credentials"),
	})
	f.write("west", newPositionWrite("west-tunnel", "early", 1), newPositionWrite("west-tunnel", "gone", 2))
	beforeStart := time.Now()
	a := f.startArchiver(f.options.BinaryPath, filepath.Join(t.TempDir(), "archive"))
	first := a.waitForAgreedRecord("west", "west-central", 2)
	f.runCommand(f.listArchiveArguments(a.directory)...).checkFailure("another archiver uses it")

	bearer, _, err := f.store.CreateToken(f.ctx, &sheafv1.Token{Name: "gateway-7", Role: "write"})
	checkNoError(t, err)
	getToken := func(context.Context) (string, error) { return bearer, nil }
	gateway := f.connect(client.Config{CredentialsDirectory: f.options.CredentialsDirectory, GetToken: getToken})
	must(gateway.Write(f.ctx, "east", client.Put("line-a", "note", "fog", client.Text("\x1b[2J"))))(t)
	f.write("west", client.Delete("west-tunnel", "position", "gone"))
	waitUntil(t, func() error {
		if !indexCells(f.readAgreed("west", "west-central").Cells)["line-a/note/fog"].GetExpired() {
			return errors.New("the note has not expired")
		}
		return nil
	})
	second := a.waitForAgreedRecord("west", "west-central", 3)
	f.runCommand("replay", a.directory, "west-central", "--require-agreed", "--at", second.Time.Format(time.RFC3339Nano)).
		checkSuccess(`"\x1b[2J" expired`, "@east", "gateway-7", "deleted")

	f.selectNodes("n1").Pause()
	f.write("west", newPositionWrite("west-tunnel", "alone", 3))
	third := a.waitForRecord("west-central", func(result replayResult) bool {
		return result.Status == "unsettled" && len(result.Cells) == 4 && len(result.Writers) == 4
	})
	f.selectNodes("n1").Resume()
	a.waitForAgreedRecord("west", "west-central", 4)

	f.applyGeneration(func(file *topology.File) { file.Overlaps[1].Name = "renamed" })
	a.waitForAgreedRecord("central", "renamed", 1)
	a.waitForRecord("central-east", func(result replayResult) bool { return result.Status == "unknown" && result.Reason == "removed" })
	checkEqual(t, 0, a.stop(syscall.SIGTERM))
	afterStop := time.Now()
	f.Nodes().Kill()

	for _, expected := range []replayResult{first, second, third} {
		checkEqual(t, expected, a.replayAt("west-central", expected.Time))
	}
	for _, at := range []time.Time{beforeStart, afterStop} {
		f.runCommand("replay", a.directory, "west-central", "--require-agreed", "--at", at.Format(time.RFC3339Nano)).checkFailure("unknown (no record)")
	}
}

func TestArchiverResumesAfterKillsFailoversAndAFullDisk(t *testing.T) {
	const keyCount = 200
	f := startFixture(t, localcluster.Options{})
	directory := t.TempDir()
	a := f.startArchiver(f.options.BinaryPath, directory)
	a.waitForAgreedRecord("west", "west-central", 0)
	roundCount := 0
	writeRound := func() {
		for _, write := range listPositionWrites("west-tunnel", keyCount) {
			f.store.WriteAsync(f.ctx, "west", []*sheafv1.Write{write}, func([]*sheafv1.WriteResult, error) {})
		}
		f.write("west", newPositionWrite("west-depot", "last", 0))
		roundCount++
	}
	var stopTimes []time.Time
	for index := range 3 {
		writeRound()
		time.Sleep(time.Duration(index) * 150 * time.Millisecond)
		a.stop(syscall.SIGKILL)
		stopTimes = append(stopTimes, time.Now())
		writeRound()
		if index == 1 {
			f.selectNodes("n0").Kill()
			writeRound()
		}
		a = f.startArchiver(f.options.BinaryPath, directory)
		a.waitForAgreedRecord("west", "west-central", keyCount)
	}
	a.stop(syscall.SIGTERM)
	writeRound()
	runProgram(t, writeWrapper(t, "ulimit -f 16"), f.listArchiveArguments(directory)...).checkFailure("file too large")
	a = f.startArchiver(f.options.BinaryPath, directory)
	a.waitForAgreedRecord("west", "west-central", keyCount)
	checkEqual(t, 0, a.stop(syscall.SIGTERM))
	a.checkArchivedKeys(keyCount, roundCount)
	for _, at := range stopTimes {
		checkEqual(t, "unknown", a.replayAt("west-central", at).Status)
	}

	f.Nodes().Kill()
	other := startFixture(serialTest{t}, localcluster.Options{})
	other.runCommand(other.listArchiveArguments(directory)...).checkFailure("needs a new directory")
}

func TestArchiverWhoseClockGoesBackBeginsANewRun(t *testing.T) {
	if err := clock.CheckSupport(); err != nil {
		t.Skip(err)
	}
	f := startFixture(t, localcluster.Options{})
	a := f.startArchiver(f.options.BinaryPath, t.TempDir())
	before := a.waitForAgreedRecord("west", "west-central", 0)
	waitUntil(t, func() error {
		checkNoError(t, a.command.Process.Signal(syscall.SIGSTOP))
		defer func() { checkNoError(t, a.command.Process.Signal(syscall.SIGCONT)) }()
		time.Sleep(pollInterval)
		return clock.Adjust(a.command.Process.Pid, clock.Adjustment{Rate: 1, WallClockStep: -time.Hour})
	})
	f.writeKeys("west", "west-tunnel", 10)
	waitUntil(t, func() error {
		if last := a.replay("west-central"); time.Since(last.Time) < time.Hour || last.Status != "agreed" || len(last.Writers) != 10 {
			return fmt.Errorf("the last record is %+v", last)
		}
		return nil
	})
	checkEqual(t, 0, a.stop(syscall.SIGTERM))
	checkEqual(t, before, a.replayAt("west-central", before.Time))
	a.checkArchivedKeys(10, 1)
}

func TestArchiverRecordsTheGapOfTrimmedChanges(t *testing.T) {
	f := startFixture(t, localcluster.Options{NodeFlags: []string{"--change-retention-bytes", "1"}})
	a := f.startArchiver(f.options.BinaryPath, t.TempDir())
	a.waitForAgreedRecord("west", "west-central", 0)
	checkEqual(t, 0, a.stop(syscall.SIGTERM))
	cursorPath := filepath.Join(t.TempDir(), "cursors.json")
	readChanges := func() string {
		return f.runClientCommand("changes", "west", "--until-now", "--allow-gaps", "--cursor-file", cursorPath).checkSuccess()
	}
	readChanges()
	cursors, err := os.ReadFile(cursorPath)
	checkNoError(t, err)
	f.write("west", newPositionWrite("west-tunnel", "trimmed", 1))
	waitUntil(t, func() error {
		f.write("west", client.Put("west-depot", "note", "filler", client.Text(strings.Repeat(rand.Text(), 2000))))
		checkNoError(t, os.WriteFile(cursorPath, cursors, 0o600))
		if strings.Contains(readChanges(), "west-tunnel") {
			return errors.New("the write is still retained")
		}
		return nil
	})
	f.write("west", newPositionWrite("west-tunnel", "retained", 2))
	a = f.startArchiver(f.options.BinaryPath, a.directory)
	result := a.waitForAgreedRecord("west", "west-central", 1)
	checkEqual(t, 0, a.stop(syscall.SIGTERM))
	checkEqual(t, "retained", result.Writers[0].Key)
	checkContains(t, a.log.String(), "tile=west kind=gap_trimmed")
	checkEqual(t, archivedChange{Kind: "gap_trimmed"}, a.readChanges()[0])
}
