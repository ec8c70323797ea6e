package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/zeebo/xxh3"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// startControlledFixture turns balancing off, so that each placement is the result of a command or of a repair.
func startControlledFixture(t *testing.T, spareCount int, options localcluster.Options) *fixture {
	t.Helper()
	options.NodeFlags = append(options.NodeFlags, "--disable-balancing")
	return startFixtureWithSpares(t, spareCount, options)
}

// runWithAndWithoutBalancing runs test on the fixtures of startControlledFixture and startFixtureWithSpares.
func runWithAndWithoutBalancing(t *testing.T, spareCount int, options localcluster.Options, test func(*testing.T, *fixture)) {
	t.Parallel()
	t.Run("balancing=off", func(t *testing.T) { test(t, startControlledFixture(t, spareCount, options)) })
	t.Run("balancing=on", func(t *testing.T) { test(t, startFixtureWithSpares(t, spareCount, options)) })
}

// startFixtureWithSpares starts the example with spareCount further machines, which host no tile, and waits for a controller.
func startFixtureWithSpares(t *testing.T, spareCount int, options localcluster.Options) *fixture {
	t.Helper()
	file := must(topology.Load(exampleTopologyPath))(t)
	for index := 3; index < 3+spareCount; index++ {
		spare := topology.NodeSpec{Name: fmt.Sprint("n", index), Machine: fmt.Sprint("m", index)}
		for offset := 1; spareCount >= 3 && offset <= topology.BackupCount; offset++ {
			spare.Backups = append(spare.Backups, fmt.Sprint("n", 3+(index+offset)%3))
		}
		file.Nodes = append(file.Nodes, spare)
	}
	options.TopologyPath = writeTopologyFile(t, file)
	f := startFixture(t, options)
	f.waitForController()
	return f
}

// waitForClusterStatus returns the first status that isExpected accepts.
func (f *fixture) waitForClusterStatus(isExpected func(*sheafv1.GetClusterStatusResponse) bool) (status *sheafv1.GetClusterStatusResponse) {
	f.t.Helper()
	waitUntil(f.t, func() (err error) {
		if status, err = f.store.GetClusterStatus(f.ctx, &sheafv1.GetClusterStatusRequest{NodesOnly: true}); err == nil && !isExpected(status) {
			return fmt.Errorf("unexpected status: controller {%v}, nodes %v", status.Controller, status.Nodes)
		}
		return err
	})
	return status
}

func (f *fixture) waitForController() *sheafv1.ControllerStatus {
	f.t.Helper()
	return f.waitForClusterStatus(func(status *sheafv1.GetClusterStatusResponse) bool { return status.Controller.Node != "" }).Controller
}

// runControlCommand runs a command with the current topology file and the cluster's credentials.
func (f *fixture) runControlCommand(arguments ...string) commandResult {
	f.t.Helper()
	return f.runCommand(append(arguments, "--topology", f.TopologyPath(), "--credentials", f.options.CredentialsDirectory)...)
}

// waitForOutput repeats a command, which must succeed each time, until its output has expectedParts after collapseSpaces.
func (f *fixture) waitForOutput(arguments []string, expectedParts ...string) {
	f.t.Helper()
	waitUntil(f.t, func() error {
		output := f.runCommand(arguments...).checkSuccess()
		for _, part := range expectedParts {
			if !strings.Contains(collapseSpaces(output), part) {
				return fmt.Errorf("expected %q in:\n%s", part, output)
			}
		}
		return nil
	})
}

// waitForStatusText is waitForOutput for 'sheaf status', which omits a node that is late for its survey.
func (f *fixture) waitForStatusText(expectedParts ...string) {
	f.t.Helper()
	f.waitForOutput([]string{"status", "--topology", f.TopologyPath()}, expectedParts...)
}

func (f *fixture) getReplicas(node, tile string) []string {
	f.t.Helper()
	tiles := must(f.getService(node).GetTopology(f.ctx, &sheafv1.GetTopologyRequest{}))(f.t).Tiles
	return tiles[slices.IndexFunc(tiles, func(route *sheafv1.TileRoute) bool { return route.Name == tile })].Replicas
}

// statusWatch holds the latest status of each overlap of a watch, and the error that ended it.
type statusWatch struct {
	mutex    sync.Mutex
	statuses map[string]sheafv1.OverlapStatus
	err      error
}

// startStatusWatch watches with the Go client, or without its retries through the node forwarder unless that is "".
func (f *fixture) startStatusWatch(forwarder, tile string, overlaps ...string) *statusWatch {
	w, request := &statusWatch{statuses: map[string]sheafv1.OverlapStatus{}}, &sheafv1.WatchRequest{Tile: tile, Overlaps: overlaps}
	record := func(event *sheafv1.WatchEvent) error {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.statuses[event.Overlap] = event.Status
		return nil
	}
	run := func() error { return f.store.Watch(f.ctx, request, record) }
	if forwarder != "" {
		stream := must(f.getService(forwarder).Watch(f.ctx, request))(f.t)
		run = func() error {
			for stream.Receive() {
				for _, event := range stream.Msg().Events {
					_ = record(event)
				}
			}
			return errors.Join(stream.Err(), stream.Close())
		}
	}
	go func() {
		err := run()
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.err = err
	}()
	return w
}

// waitUntilAgreed waits until exactly the given overlaps are agreed, and the watch has ended with code unless that is 0.
func (w *statusWatch) waitUntilAgreed(t *testing.T, code connect.Code, overlaps ...string) {
	t.Helper()
	waitUntil(t, func() error {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.err != nil {
			checkCode(t, w.err, code)
		}
		actual := slices.DeleteFunc(slices.Sorted(maps.Keys(w.statuses)), func(overlap string) bool { return w.statuses[overlap] != agreed })
		if !slices.Equal(actual, overlaps) || code != 0 && w.err == nil {
			return fmt.Errorf("the agreed overlaps are %q and hasEnded is %t, expected %q and code %d", actual, w.err != nil, overlaps, code)
		}
		return nil
	})
}

// addSouthLine adds the tile south on node, and joins it to line-a.
func addSouthLine(file *topology.File, node string) {
	file.Tiles = append(file.Tiles, topology.TileSpec{Name: "south", Node: node})
	file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: "east-south", Tiles: []string{"east", "south"}, Strips: []topology.StripSpec{{Name: "line-a"}}})
}

func TestApplyAddsLineFieldAndCalibrationUnderLoad(t *testing.T) {
	f := startFixtureWithSpares(t, 1, localcluster.Options{CredentialsDirectory: filepath.Join(t.TempDir(), "credentials")})
	f.write("west", client.Put("line-a", "signal-offset", "s1", client.Integer(1000)), newPositionWrite("west-tunnel", "train-7", 2000))
	f.readAgreed("central", "west-central")
	stopAndCheck, load := f.startLoad(), f.startCounterLoad(f.store)
	watches := []*statusWatch{f.startStatusWatch("", "east"), f.startStatusWatch("n2", "east"), f.startStatusWatch("n3", "east")}
	path := f.editGeneration(func(file *topology.File) {
		addSouthLine(file, "n3")
		// The new field is the first in name order, which shifts the index of every other.
		file.Fields = append(file.Fields, topology.FieldSpec{Name: "acceleration", Type: "number"})
		file.Tiles[0].PrivateStrips = append(file.Tiles[0].PrivateStrips, "west-yard")
	})
	f.runControlCommand("topology", "apply", "--dry-run", path).checkSuccess(`tile "south" is added`, "nothing was applied")
	f.runControlCommand("topology", "get").checkSuccess(`"generation": 1`)
	f.runControlCommand("topology", "apply", path).checkSuccess(`field "acceleration" is added`, "generation 2 is applied on every node")

	// Every node knows every new name as soon as the command has returned.
	for _, node := range f.Nodes().Names() {
		for tile, strip := range map[string]string{"south": "line-a", "west": "west-yard"} {
			must(f.getService(node).Write(f.ctx, &sheafv1.WriteRequest{Tile: tile, Writes: []*sheafv1.Write{client.Put(strip, "acceleration", node, client.Number(0.5))}}))(t)
		}
	}
	f.write("south", client.Put("line-a", "signal-offset", "s2", client.Integer(76000)))
	for _, watch := range watches {
		watch.waitUntilAgreed(t, 0, "central-east", "east-south")
	}
	load.reportOutage("new line")
	content := must(os.ReadFile(path))(t)
	base := fmt.Sprintf("\n  \"base_generation\": 2,\n  \"base_digest\": \"%016x\",", xxh3.Hash(content))
	expectedFile := strings.Replace(string(content), `"generation": 2,`, `"generation": 2,`+base, 1)
	checkEqual(t, expectedFile, f.runControlCommand("topology", "get").checkSuccess())
	f.runControlCommand("topology", "apply", path).checkSuccess("generation 2 is applied")

	path = f.editGeneration(func(file *topology.File) { file.Overlaps[0].Strips[0].Maps["position"][1].Offset = 52100 })
	f.runControlCommand("topology", "apply", path).checkSuccess("the map of tile")
	load.reportOutage("calibration")
	stopAndCheck()
	checkInteger(t, indexCells(f.readAgreed("central", "west-central").Cells), "west-tunnel/position/train-7", 50100)
	checkInteger(t, indexCells(f.readAgreed("south", "east-south").Cells), "line-a/signal-offset/s1", 76000)
	waitUntil(t, func() error {
		if cell := f.readLocalCells("west")["line-a/signal-offset/s2"]; cell.GetValue().GetInteger() != 1000 {
			return fmt.Errorf("cell s2 at west is {%v}, expected 1000", cell)
		}
		return nil
	})
}

func TestApplyAddsAndRemovesNodesUnderLoad(t *testing.T) {
	f := startFixtureWithSpares(t, 0, localcluster.Options{})
	stalePath, stopAndCheck, load := f.TopologyPath(), f.startLoad(), f.startCounterLoad(f.store)
	// The new node starts after the command, which therefore must not wait for its tile.
	f.runControlCommand("topology", "apply", f.editGeneration(func(file *topology.File) {
		file.Nodes = append(file.Nodes, topology.NodeSpec{Name: "n3", Machine: "m3"})
		f.assignAddresses(&file.Nodes[3], "n3")
		addSouthLine(file, "n3")
	})).checkSuccess("unreachable", "n3")
	f.restart("n3")
	f.write("south", newPositionWrite("line-a", "train-7", 5))
	f.waitUntilRedundant()

	// n2 is the controller, and n0 owns the tile of the counter.
	for _, name := range []string{"n2", "n0"} {
		removed, added := f.Node(name), name+"-new"
		f.runControlCommand("topology", "apply", f.editGeneration(func(file *topology.File) {
			file.Nodes = append(file.Nodes, topology.NodeSpec{Name: added, Machine: added})
			f.assignAddresses(&file.Nodes[len(file.Nodes)-1], added)
		})).checkSuccess()
		f.restart(added)
		f.topology.Generation++
		f.topology.Nodes = slices.DeleteFunc(f.topology.Nodes, func(node topology.NodeSpec) bool { return node.Name == name })
		for index := range f.topology.Nodes {
			f.topology.Nodes[index].Backups = nil
		}
		for index := range f.topology.Tiles {
			f.topology.Tiles[index].Node = "n1"
		}
		f.runControlCommand("topology", "apply", writeTopologyFile(t, f.topology)).checkSuccess(fmt.Sprintf("node %q is removed", name), "on every node")
		waitUntil(t, func() error {
			if !removed.IsRetired() {
				return fmt.Errorf("node %s has not exited", name)
			}
			return nil
		})
		load.reportOutage("removal of " + name)
	}
	stopAndCheck()
	f.waitUntilRedundant()
	f.runCommand("get", "south", "line-a", "--topology", stalePath).checkSuccess("train-7")
	f.runCommand("put", "west", "west-depot", "note", "k", "v", "--topology", stalePath).checkSuccess()
	f.waitForOutput([]string{"status", "--topology", stalePath}, "4 of 4", "generation 6")
}

func TestNodeThatWasCutOffDuringAnApplyCatchesUp(t *testing.T) {
	f := startFixtureWithSpares(t, 1, localcluster.Options{RelayNetwork: true})
	stopAndCheck := f.startLoad()
	// Its client port still answers, so the command must tell it from a node that is merely slow.
	f.Network().Isolate([]string{"n1"})
	f.runControlCommand("topology", "apply", f.editGeneration(func(file *topology.File) { addSouthLine(file, "n2") })).checkSuccess("take it when they return: n1")
	f.Network().Heal()
	f.waitForNodeStatus("n1", func(status *sheafv1.GetNodeStatusResponse) bool { return status.Generation == 2 })
	f.write("south", newPositionWrite("line-a", "train-7", 5))
	checkInteger(t, indexCells(f.readAgreed("east", "east-south").Cells), "line-a/position/train-7", 5)
	stopAndCheck()
}

func TestApplyRemovesDataOnlyWithTheFlag(t *testing.T) {
	f := startFixtureWithSpares(t, 1, localcluster.Options{})
	original := f.cloneTopology()
	f.runControlCommand("topology", "apply", f.editGeneration(func(file *topology.File) { addSouthLine(file, "n3") })).checkSuccess()
	withSouth := f.cloneTopology()
	f.write("south", newPositionWrite("line-a", "shared", 1))
	f.readAgreed("east", "east-south")
	stopAndCheck := f.startLoad()
	var endedWatches, lastingWatches []*statusWatch
	for _, forwarder := range []string{"", "n2", "n3"} {
		endedWatches = append(endedWatches, f.startStatusWatch(forwarder, "south"), f.startStatusWatch(forwarder, "east", "east-south"))
		lastingWatches = append(lastingWatches, f.startStatusWatch(forwarder, "east"))
	}
	for _, watch := range endedWatches {
		watch.waitUntilAgreed(t, 0, "east-south")
	}

	path := f.editGeneration(func(file *topology.File) { file.Tiles, file.Overlaps = original.Tiles, original.Overlaps })
	f.runControlCommand("topology", "apply", path).checkFailure(`unsafe: tile "south" is removed`, "--delete-data")
	f.runControlCommand("topology", "apply", "--dry-run", path).checkFailure("--delete-data")
	f.write("south", newPositionWrite("line-a", "shared", 2))
	f.runControlCommand("topology", "apply", "--delete-data", path).checkSuccess()
	for _, watch := range endedWatches {
		watch.waitUntilAgreed(t, connect.CodeNotFound)
	}
	for _, watch := range lastingWatches {
		watch.waitUntilAgreed(t, 0, "central-east")
	}
	_, err := f.store.Write(f.ctx, "south", newPositionWrite("line-a", "shared", 3))
	checkCode(t, err, connect.CodeNotFound)

	// The same client and the same nodes use a tile that is added again, whose epochs start anew.
	f.runControlCommand("topology", "apply", f.editGeneration(func(file *topology.File) { file.Tiles, file.Overlaps = withSouth.Tiles, withSouth.Overlaps })).checkSuccess()
	f.write("south", newPositionWrite("line-a", "again", 4))
	checkInteger(t, indexCells(f.readAgreed("east", "east-south").Cells), "line-a/position/again", 4)
	for _, node := range f.Nodes().Names() {
		must(f.getService(node).ReadTile(f.ctx, &sheafv1.ReadTileRequest{Tile: "south"}))(t)
	}
	stopAndCheck()
}

func TestControlCommandsRefuseBadInput(t *testing.T) {
	credentials := filepath.Join(t.TempDir(), "credentials")
	f := startFixtureWithSpares(t, 0, localcluster.Options{CredentialsDirectory: credentials})
	f.runControlCommand("cluster", "move-tile", "north", "n1").checkFailure("not_found", "north")
	f.runControlCommand("cluster", "move-tile", "west", "n9").checkFailure("not_found", "n9")
	f.runControlCommand("cluster", "drain", "m9").checkFailure("not_found", "m9")
	f.runControlCommand("cluster", "undrain", "").checkFailure("invalid_argument")
	checkCode(t, f.store.ApplyTopology(f.ctx, []byte(`{"nodes": 1}`), client.ApplyOptions{}, nil), connect.CodeInvalidArgument)
	sameGeneration := f.cloneTopology()
	addSouthLine(sameGeneration, "n0")
	f.runControlCommand("topology", "apply", writeTopologyFile(t, sameGeneration)).checkFailure("generation is 1, expected more than 1")

	// A file may exceed the limit of other requests, also when it is forwarded.
	padded := append(must(os.ReadFile(f.editGeneration(func(file *topology.File) { file.Tiles[0].Pinned = true })))(t), bytes.Repeat([]byte(" "), 9<<20)...)
	stream := must(f.getService("n0").ApplyTopology(f.ctx, &sheafv1.ApplyTopologyRequest{File: padded}))(t)
	for stream.Receive() {
	}
	checkNoError(t, errors.Join(stream.Err(), stream.Close()))
	f.runControlCommand("cluster", "move-tile", "west", "n1").checkFailure("failed_precondition", "pinned")

	checkNoError(t, os.Remove(filepath.Join(credentials, "admin.token")))
	f.runControlCommand("topology", "get").checkSuccess(`"pinned":true`)
	for _, arguments := range []string{"cluster drain m0", "cluster undrain m0", "cluster move-tile east n0", "topology apply " + f.TopologyPath()} {
		f.runControlCommand(strings.Fields(arguments)...).checkFailure("permission_denied")
	}
}

func TestClientFollowsTileToNewReplicasUnderLoad(t *testing.T) {
	f := startControlledFixture(t, 3, localcluster.Options{})
	var fetchCount atomic.Int64
	countFetches := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if _, isFetch := request.Any().(*sheafv1.GetTopologyRequest); isFetch {
				fetchCount.Add(1)
			}
			return next(ctx, request)
		}
	})
	idleStore := f.connect(client.Config{})
	// With one seed, the first fetch is one request however long it takes.
	observer := must(client.Connect(f.ctx, client.Config{
		Seeds: []string{f.Node("n0").ClientAddress()}, RetryTimeout: hangTimeout, CallOptions: []connect.ClientOption{connect.WithInterceptors(countFetches)},
	}))(t)
	t.Cleanup(observer.Close)
	must(observer.GetAddress(f.ctx, "west"))(t)
	stopAndCheck, load, watch := f.startLoad(), f.startCounterLoad(f.store), f.startStatusWatch("n1", "west")
	// The client fetches the topology once, and again for each rerouteDelay that an outage lasts.
	const rerouteDelay = time.Second
	maxFetchCount := int64(1)
	for _, node := range []string{"n1", "n3", "n4", "n5"} {
		countEpochs := func() int {
			return strings.Count(string(must(os.ReadFile(f.Node(node).LogPath()))(t)), `msg="owns a tile" node=`+node+" tile=west ")
		}
		earlierEpochCount := countEpochs()
		f.runControlCommand("cluster", "move-tile", "west", node).checkSuccess(fmt.Sprintf("node %q owns", node))
		// The log proves the move even if a stall has cost the node the tile since.
		checkEqual(t, true, countEpochs() > earlierEpochCount || slices.ContainsFunc(must(f.store.GetNodeStatus(f.ctx, f.Node(node).ClientAddress()))(t).Tiles, func(tile *sheafv1.TileStatus) bool {
			return tile.Tile == "west" && tile.Owned
		}))
		f.waitForRoute(observer, "west", f.Node(node).ClientAddress())
		maxFetchCount += int64(load.reportOutage("move to "+node) / rerouteDelay)
	}
	if actual := fetchCount.Load(); actual > maxFetchCount {
		t.Errorf("the client fetched the topology %d times, expected at most %d", actual, maxFetchCount)
	}
	must(idleStore.Write(f.ctx, "west", newPositionWrite("west-depot", "late", 1)))(t)

	f.waitUntilOwner("west", "n5")
	f.selectNodes("n5").Kill()
	load.reportOutage("failover among the new replicas")
	watch.waitUntilAgreed(t, 0, "west-central")
	stopAndCheck()
}

func TestDrainedMachineCanStopUnderLoad(t *testing.T) {
	runWithAndWithoutBalancing(t, 0, localcluster.Options{}, drainMachinesInTurn)
}

func drainMachinesInTurn(t *testing.T, f *fixture) {
	stopAndCheck, load := f.startLoad(), f.startCounterLoad(f.store)
	for _, node := range f.Nodes().Names() {
		machine := f.Node(node).Machine()
		f.runControlCommand("cluster", "drain", machine).checkSuccess("can stop")
		checkEqual(t, uint32(0), must(f.store.GetNodeStatus(f.ctx, f.Node(node).ClientAddress()))(t).OwnedTileCount)
		f.waitForStatusText("drained machines " + machine)
		f.selectNodes(node).Kill()
		load.reportOutage("drain of " + machine)
		f.restart(node)
		checkNoError(t, f.store.Undrain(f.ctx, machine, nil))
		f.waitUntilRedundant()
	}
	f.waitUntilOwner("west", "n0")
	stopAndCheck()
}

func TestDestroyedMachinesAreRepairedInTurnUnderLoad(t *testing.T) {
	runWithAndWithoutBalancing(t, 3, localcluster.Options{NodeFlags: []string{"--repair-delay", "2s"}}, destroyMachinesInTurn)
}

func destroyMachinesInTurn(t *testing.T, f *fixture) {
	stopAndCheck, load := f.startLoad(), f.startCounterLoad(f.store)
	for _, node := range []string{"n0", "n1", "n2"} {
		checkNoError(t, f.selectNodes(node).Wipe())
		f.waitUntilRedundant()
		for tile := range loadStrips {
			checkEqual(t, false, slices.Contains(f.getReplicas(f.waitForController().Node, tile), node))
		}
		load.reportOutage("loss of " + node)
	}
	stopAndCheck()
	checkContains(t, collapseSpaces(f.runControlCommand("status", "--wait", "--can-stop", "m3").checkSuccess()), "without replicas n0, n1, n2", "tiles with an owner 3 of 3")
	f.waitForClusterStatus(func(status *sheafv1.GetClusterStatusResponse) bool {
		return status.Controller.Node != "" && len(status.Controller.Activities) == 0
	})
}

func TestStatusSaysThatARepairLacksAMachine(t *testing.T) {
	f := startFixtureWithSpares(t, 0, localcluster.Options{NodeFlags: []string{"--repair-delay", "1s"}})
	f.selectNodes("n0").Kill()
	f.waitForClusterStatus(func(status *sheafv1.GetClusterStatusResponse) bool {
		return slices.ContainsFunc(status.Controller.Activities, func(activity *sheafv1.ControllerActivity) bool { return activity.Kind == "blocked" })
	})
	f.waitForStatusText("ACTIVITY", `machine "m0" is silent, and no other machine is free`)
	f.runControlCommand("cluster", "drain", "m1", "--timeout", "1s").checkFailure("--timeout of 1s passed")
}

func TestTilesDoNotNeedTheController(t *testing.T) {
	f := startControlledFixture(t, 3, localcluster.Options{})
	stateNodes := f.waitForController().Replicas
	checkEqual(t, []string{"n3", "n4", "n5"}, slices.Sorted(slices.Values(stateNodes)))
	f.runControlCommand("topology", "apply", f.editGeneration(func(file *topology.File) { addSouthLine(file, "n0") })).checkSuccess()
	stopAndCheck, load := f.startLoad(), f.startCounterLoad(f.store)
	f.selectNodes(stateNodes...).Kill()
	load.reportOutage("loss of the controller")
	f.waitForStatusText("controller none: it needs two of", "tiles with an owner 4 of 4")
	f.runControlCommand("topology", "get").checkFailure("unavailable", "current generation is unknown")
	f.runControlCommand("topology", "get", "--allow-stale").checkSuccess("south")

	f.selectNodes("n0").Kill()
	load.reportOutage("failover")
	f.restart("n0")
	f.waitUntilOwner("west", "n0")
	f.restart("n0", "n1", "n2")
	load.reportOutage("restart")
	f.write("south", newPositionWrite("line-a", "train-7", 5))
	stopAndCheck()
	f.runControlCommand("cluster", "drain", "m0").checkFailure("unavailable", "no controller answers")

	f.restart(stateNodes...)
	checkNoError(t, f.store.MoveTile(f.ctx, "west", "n4", nil))
}
