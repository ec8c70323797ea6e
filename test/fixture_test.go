package test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

const (
	exampleTopologyPath = "testdata/topology.json"
	// hangTimeout and readTimeoutMs bound a hang, not the speed of a busy machine.
	hangTimeout   = time.Minute
	readTimeoutMs = 5000
	pollInterval  = 20 * time.Millisecond
	// maxReturnDelay is the longest time that a preferred node waits for its tiles after repeated failures.
	maxReturnDelay = 64 * time.Second

	agreed    = sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED
	unsettled = sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED
)

// fixture is a running cluster of examples/topology.json: the tiles west, central and east on the nodes
// n0, n1 and n2, each of which backs up the other two.
type fixture struct {
	*localcluster.Cluster
	t     testing.TB
	ctx   context.Context
	store *client.Client
	// topology is the current topology file, with its assigned addresses.
	topology *topology.File
	ports    *localcluster.PortAllocator
	options  localcluster.Options
}

// serialTest keeps newFixture from making a test parallel, so that its cluster has the disk and the cores to itself.
type serialTest struct{ *testing.T }

// newFixture prepares a cluster and starts no node. options.TopologyPath may replace the example.
func newFixture(t testing.TB, options localcluster.Options) *fixture {
	t.Helper()
	if test, isTest := t.(*testing.T); isTest {
		test.Parallel()
	}
	f := &fixture{t: t, ctx: t.Context(), ports: &localcluster.PortAllocator{}}
	t.Cleanup(f.ports.Release)
	options.BinaryPath = cmp.Or(options.BinaryPath, clustertest.BuildBinary(t))
	options.DataDirectory = cmp.Or(options.DataDirectory, t.TempDir())
	options.TopologyPath = clustertest.WriteTopology(t, f.ports, must(os.ReadFile(cmp.Or(options.TopologyPath, exampleTopologyPath)))(t))
	f.options, f.topology = options, must(topology.Load(options.TopologyPath))(t)
	if options.CredentialsDirectory != "" {
		f.runCommand("credentials", "create", "--topology", options.TopologyPath, "--output-dir", options.CredentialsDirectory).checkSuccess()
	}
	f.Cluster = must(localcluster.New(options))(t)
	t.Cleanup(func() {
		nodes := f.Nodes()
		f.Close()
		if t.Failed() {
			t.Log(nodes.CheckRunning())
		}
	})
	return f
}

func startFixture(t testing.TB, options localcluster.Options) *fixture {
	t.Helper()
	options.Bootstrap = true
	f := newFixture(t, options)
	f.restart(f.Nodes().Names()...)
	f.store = f.connect(client.Config{CredentialsDirectory: options.CredentialsDirectory})
	f.waitUntilRedundant()
	return f
}

// must(function())(t) returns the function's result, or ends the test with its error.
func must[T any](result T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		checkNoError(t, err)
		return result
	}
}

func checkNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkCode(t testing.TB, err error, expected connect.Code) {
	t.Helper()
	if err == nil || connect.CodeOf(err) != expected {
		t.Fatalf("error is %v, expected code %v", err, expected)
	}
}

func checkContains(t testing.TB, text string, expectedParts ...string) {
	t.Helper()
	for _, part := range expectedParts {
		if !strings.Contains(text, part) {
			t.Fatalf("expected %q in:\n%s", part, text)
		}
	}
}

// waitUntil polls check until it returns nil.
func waitUntil(t testing.TB, check func() error) {
	t.Helper()
	waitWithTimeout(t, hangTimeout, check)
}

func waitWithTimeout(t testing.TB, timeout time.Duration, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", timeout, err)
		}
	}
}

func (f *fixture) connect(config client.Config) *client.Client {
	f.t.Helper()
	for _, node := range f.topology.Nodes {
		config.Seeds = append(config.Seeds, node.ClientAddress)
	}
	config.RetryTimeout = hangTimeout
	store := must(client.Connect(f.ctx, config))(f.t)
	f.t.Cleanup(store.Close)
	return store
}

func (f *fixture) getService(node string) sheafv1connect.SheafServiceClient {
	return f.store.Service(f.Node(node).ClientAddress())
}

func (f *fixture) selectNodes(names ...string) (group localcluster.Group) {
	for _, name := range names {
		group = append(group, f.Node(name))
	}
	return group
}

// restart starts or restarts nodes and waits until they are ready.
func (f *fixture) restart(names ...string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.ctx, hangTimeout)
	defer cancel()
	checkNoError(f.t, f.selectNodes(names...).Restart(ctx))
}

func (f *fixture) wipeAndRestart(name string) {
	f.t.Helper()
	checkNoError(f.t, f.selectNodes(name).Wipe())
	f.restart(name)
}

func (f *fixture) waitUntilRedundant() {
	f.t.Helper()
	waitUntil(f.t, func() error {
		status, err := f.store.GetClusterStatus(f.ctx, nil)
		if err == nil && !status.RedundancyRestored {
			return fmt.Errorf("redundancy is not restored: %v", status)
		}
		return err
	})
}

// waitForNodeStatus returns the first status of the node that isExpected accepts.
func (f *fixture) waitForNodeStatus(node string, isExpected func(*sheafv1.GetNodeStatusResponse) bool) (status *sheafv1.GetNodeStatusResponse) {
	f.t.Helper()
	waitUntil(f.t, func() (err error) {
		if status, err = f.store.GetNodeStatus(f.ctx, f.Node(node).ClientAddress()); err == nil && !isExpected(status) {
			return fmt.Errorf("unexpected status: %v", status)
		}
		return err
	})
	return status
}

func (f *fixture) write(tile string, writes ...*sheafv1.Write) []*sheafv1.WriteResult {
	f.t.Helper()
	return must(f.store.Write(f.ctx, tile, writes...))(f.t)
}

func newPositionWrite(strip, key string, position int64) *sheafv1.Write {
	return client.Put(strip, "position", key, client.Integer(position))
}

// listPositionWrites returns writes of the positions 0 to count-1, each under its own number.
func listPositionWrites(strip string, count int) (writes []*sheafv1.Write) {
	for index := range count {
		writes = append(writes, newPositionWrite(strip, fmt.Sprint(index), int64(index)))
	}
	return writes
}

// readAgreed returns the first agreed read of the overlap.
func (f *fixture) readAgreed(tile, overlap string) (response *sheafv1.ReadOverlapResponse) {
	f.t.Helper()
	waitUntil(f.t, func() (err error) {
		response, err = f.store.ReadOverlap(f.ctx, &sheafv1.ReadOverlapRequest{Tile: tile, Overlap: overlap, TimeoutMs: readTimeoutMs})
		if err == nil && response.Status != agreed {
			return fmt.Errorf("overlap %s at tile %s is unsettled: %v", overlap, tile, response.Reason)
		}
		return err
	})
	return response
}

// readLocalCells returns a tile's cells by "strip/field/key".
func (f *fixture) readLocalCells(tile string) map[string]*sheafv1.Cell {
	f.t.Helper()
	return indexCells(must(f.store.ReadTile(f.ctx, &sheafv1.ReadTileRequest{Tile: tile, Local: true}))(f.t).Cells)
}

// readAgreedCells returns a tile's cells from the first read that has every overlap agreed. A local read may lack a
// neighbour's writes after a failover, and marks no cell as settled if another replica answers it.
func (f *fixture) readAgreedCells(tile string) map[string]*sheafv1.Cell {
	f.t.Helper()
	var response *sheafv1.ReadTileResponse
	waitUntil(f.t, func() error {
		response = must(f.store.ReadTile(f.ctx, &sheafv1.ReadTileRequest{Tile: tile, TimeoutMs: readTimeoutMs}))(f.t)
		for _, overlap := range response.Overlaps {
			if overlap.Status != agreed {
				return fmt.Errorf("tile %s has the unsettled overlap {%v}", tile, overlap)
			}
		}
		return nil
	})
	return indexCells(response.Cells)
}

func indexCells(cells []*sheafv1.Cell) map[string]*sheafv1.Cell {
	index := make(map[string]*sheafv1.Cell, len(cells))
	for _, cell := range cells {
		index[cell.Strip+"/"+cell.Field+"/"+cell.Key] = cell
	}
	return index
}

func checkInteger(t testing.TB, cells map[string]*sheafv1.Cell, path string, expected int64) {
	t.Helper()
	if value := cells[path].GetValue(); value == nil || value.GetInteger() != expected {
		t.Fatalf("cell %s is {%v}, expected the integer %d", path, cells[path], expected)
	}
}

// writeKeys writes the positions 0 to keyCount-1, each under its own number.
func (f *fixture) writeKeys(tile, strip string, keyCount int) {
	f.t.Helper()
	const batchSize = 1000
	var batch []*sheafv1.Write
	for index := range keyCount {
		batch = append(batch, newPositionWrite(strip, fmt.Sprint(index), int64(index)))
		if len(batch) == batchSize || index == keyCount-1 {
			f.write(tile, batch...)
			batch = nil
		}
	}
}

// checkKeys checks what writeKeys wrote.
func (f *fixture) checkKeys(tile, strip string, keyCount int) {
	f.t.Helper()
	cells := f.readLocalCells(tile)
	for index := range keyCount {
		checkInteger(f.t, cells, fmt.Sprintf("%s/position/%d", strip, index), int64(index))
	}
}

// writeConflict writes position/KEY of west-tunnel on both sides of a partition, and heals it. It needs
// Options.RelayNetwork.
func (f *fixture) writeConflict(key string) {
	f.t.Helper()
	f.Network().Partition([]string{"n0"}, []string{"n1"})
	f.write("west", newPositionWrite("west-tunnel", key, 1000))
	f.write("central", newPositionWrite("west-tunnel", key, 2000))
	f.Network().Heal()
}

func writeTopologyFile(t testing.TB, file *topology.File) string {
	t.Helper()
	var content bytes.Buffer
	checkNoError(t, file.WriteWithBase(&content))
	path := filepath.Join(t.TempDir(), "topology.json")
	checkNoError(t, os.WriteFile(path, content.Bytes(), 0o600))
	return path
}

// writeWrapper returns the path of a script that runs shellCommand and then the sheaf executable.
func writeWrapper(t testing.TB, shellCommand string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "sheaf")
	script := fmt.Sprintf("#!/bin/sh\n%s\nexec %q \"$@\"\n", shellCommand, clustertest.BuildBinary(t))
	// A child that is forked meanwhile would keep the file open for writing, so that executing it fails with ETXTBSY.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	checkNoError(t, os.WriteFile(path, []byte(script), 0o700))
	return path
}

func formatProcessPath(processID int, name string) string {
	return fmt.Sprintf("/proc/%d/%s", processID, name)
}

type commandResult struct {
	t              testing.TB
	commandLine    string
	stdout, stderr string
	exitStatus     int
}

func runProgram(t testing.TB, path string, arguments ...string) commandResult {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	var stdout, stderr strings.Builder
	command := exec.CommandContext(ctx, path, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); ctx.Err() != nil || err != nil && !errors.As(err, new(*exec.ExitError)) {
		t.Fatalf("%s: %v (%v)\n%s", command, err, ctx.Err(), &stderr)
	}
	return commandResult{t, command.String(), stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

func (f *fixture) runCommand(arguments ...string) commandResult {
	f.t.Helper()
	return runProgram(f.t, f.options.BinaryPath, arguments...)
}

// runClientCommand runs a command with the address of n2.
func (f *fixture) runClientCommand(name string, arguments ...string) commandResult {
	f.t.Helper()
	return f.runCommand(append([]string{name, "--address", f.Node("n2").ClientAddress()}, arguments...)...)
}

// checkSuccess returns the standard output.
func (r commandResult) checkSuccess(expectedParts ...string) string {
	r.t.Helper()
	r.checkExitStatus(0)
	checkContains(r.t, r.stdout, expectedParts...)
	return r.stdout
}

func (r commandResult) checkFailure(expectedParts ...string) {
	r.t.Helper()
	r.checkExitStatus(1)
	checkContains(r.t, r.stdout+r.stderr, expectedParts...)
}

func (r commandResult) checkExitStatus(expected int) {
	r.t.Helper()
	if r.exitStatus != expected {
		r.t.Fatalf("%s: exit status is %d, expected %d\n%s%s", r.commandLine, r.exitStatus, expected, r.stdout, r.stderr)
	}
}
