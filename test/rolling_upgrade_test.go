package test

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// rollingFixture is a cluster that the previous release has created. Its commands are those of the working tree.
type rollingFixture struct {
	*releaseFixture
	workingTreePath string
	// releaseVersion is the highest cluster version of the release.
	releaseVersion uint32
}

// releaseCommits holds the releases with which a cluster can be mixed, by their highest cluster version.
var releaseCommits = map[uint32]string{5: clustertest.Format5Commit, 6: clustertest.Format6Commit}

func startRollingFixture(t *testing.T) rollingFixture { return startRollingFixtureAt(t, 5) }

// startRollingFixtureAt starts four machines, whose tiles share strips in pairs and at junctions.
func startRollingFixtureAt(t *testing.T, releaseVersion uint32) rollingFixture {
	city := must(generate.Generate(generate.Options{TileCount: 8, Deployment: generate.Deployment{NodeCount: 4, MachineCount: 4}}))(t)
	addBranch(city, "junction")
	f := rollingFixture{workingTreePath: clustertest.BuildBinary(t), releaseVersion: releaseVersion}
	f.releaseFixture = startRelease(t, releaseCommits[releaseVersion], localcluster.Options{
		TopologyPath: writeTopologyFile(t, city), CredentialsDirectory: filepath.Join(t.TempDir(), "credentials"),
		NodeFlags: []string{"--purge-delay", "200ms"},
	})
	f.Nodes().SetBinaryPath(f.releasePath)
	f.installWorkingTree()
	return f
}

// restartWith follows the manual's rolling restart.
func (f rollingFixture) restartWith(path string, machines ...string) {
	f.t.Helper()
	for _, machine := range machines {
		f.runControlCommand("status", "--wait", "--can-restart", machine).checkSuccess()
		f.Machine(machine).SetBinaryPath(path)
		f.restart(f.Machine(machine).Names()...)
	}
}

// changeTopologyAndPlacement replaces the tile "branch" with an empty one, and moves a loaded tile to each machine.
func (f rollingFixture) changeTopologyAndPlacement(round int) {
	f.t.Helper()
	apply := func(change func(*topology.File)) {
		f.t.Helper()
		f.runControlCommand("topology", "apply", "--delete-data", "--revert", f.editGeneration(change)).checkSuccess("is applied")
	}
	if round > 0 {
		apply(func(file *topology.File) {
			file.Tiles, file.Overlaps = file.Tiles[:len(file.Tiles)-1], file.Overlaps[:len(file.Overlaps)-1]
		})
	}
	apply(func(file *topology.File) { addBranch(file, "branch") })
	f.write("branch", newPositionWrite(f.listStrips("branch")[0], fmt.Sprint("branch-", round), 1))
	var moves errgroup.Group
	for index, node := range f.topology.Nodes {
		tile := f.topology.Tiles[(2*index+3*round+3)%8].Name
		moves.Go(func() error { return f.store.MoveTile(f.ctx, tile, node.Name, nil) })
	}
	checkNoError(f.t, moves.Wait())
}

func readStoredFormat(t testing.TB, node *localcluster.Node) uint32 {
	t.Helper()
	manifest := must(os.ReadFile(filepath.Join(node.DataDirectory(), "manifest")))(t)
	return binary.LittleEndian.Uint32(manifest[len("SHEAFLOG"):])
}

func (f rollingFixture) checkStoredFormat(expected uint32, nodes localcluster.Group) {
	f.t.Helper()
	for _, node := range nodes {
		waitUntil(f.t, func() error {
			if actual := readStoredFormat(f.t, node); actual != expected {
				return fmt.Errorf("node %s has stored format %d, expected %d", node.Name(), actual, expected)
			}
			return nil
		})
		// A node sets aside the files that it cannot read, and drops such a datagram. The other replicas would hide both.
		checkEqual(f.t, 0, len(must(filepath.Glob(filepath.Join(node.DataDirectory(), "damaged-*")))(f.t)))
		if log := string(must(os.ReadFile(node.LogPath()))(f.t)); strings.Contains(log, "malformed") {
			f.t.Fatalf("node %s could not decode a message:\n%s", node.Name(), log)
		}
	}
}

// checkVersions asks every running node, since one of the previous release sums the survey differently.
func (f rollingFixture) checkVersions(expectedVersion uint32, outdatedMachines ...string) {
	f.t.Helper()
	var outdatedNodes []string
	for _, machine := range outdatedMachines {
		outdatedNodes = append(outdatedNodes, f.Machine(machine).Names()...)
	}
	slices.Sort(outdatedNodes)
	expected := fmt.Sprint("cluster version ", expectedVersion)
	for _, node := range f.Nodes() {
		waitUntil(f.t, func() error {
			output := f.runCommand("status", "--address", node.ClientAddress(), "--credentials", f.options.CredentialsDirectory).checkSuccess()
			_, actualNodes, _ := strings.Cut(output, "outdated nodes")
			actualNodes, _, _ = strings.Cut(actualNodes, "\n")
			if !strings.Contains(strings.Join(strings.Fields(output), " "), expected) || strings.TrimSpace(actualNodes) != strings.Join(outdatedNodes, ", ") {
				return fmt.Errorf("expected %s and the outdated nodes %v at node %s:\n%s", expected, outdatedNodes, node.Name(), output)
			}
			return nil
		})
	}
}

// checkVersion6Command runs a command that needs cluster version 6 before the finalization.
func (f rollingFixture) checkVersion6Command(arguments ...string) {
	f.t.Helper()
	if result := f.runControlCommand(arguments...); f.releaseVersion < 6 {
		result.checkFailure("sheaf cluster finalize-upgrade")
	} else {
		result.checkSuccess()
	}
}

func TestRollingUpgradeGoesBackAndIsFinalizedUnderLoad(t *testing.T) {
	startRollingFixture(t).checkRollingUpgrade()
}

func TestRollingUpgradeFromVersion6GoesBackAndIsFinalizedUnderLoad(t *testing.T) {
	startRollingFixtureAt(t, 6).checkRollingUpgrade()
}

func (f rollingFixture) checkRollingUpgrade() {
	t := f.t
	machines := f.MachineNames()
	first, second := machines[:2], machines[2:]
	stopAndCheck := f.startCheckedLoad()

	// Each generation runs the new 'credentials create', so the directory has an admin.token that the previous release refuses.
	// The cluster state prefers the last node, so the controller has the previous release here, and the new one on the way back.
	f.restartWith(f.workingTreePath, first...)
	f.checkVersions(f.releaseVersion, second...)
	f.changeTopologyAndPlacement(0)
	f.runControlCommand("cluster", "finalize-upgrade").checkFailure("the previous release still runs")
	f.restartWith(f.workingTreePath, second...)
	f.checkVersions(f.releaseVersion)

	f.restartWith(f.releasePath, first...)
	f.checkVersions(f.releaseVersion, first...)
	f.changeTopologyAndPlacement(1)
	f.runControlCommand("cluster", "finalize-upgrade").checkFailure("the previous release still runs")
	f.restartWith(f.releasePath, second...)
	f.checkStoredFormat(f.releaseVersion, f.Nodes())
	f.changeTopologyAndPlacement(2)

	f.restartWith(f.workingTreePath, machines...)
	f.checkStoredFormat(f.releaseVersion, f.Nodes())
	f.checkVersion6Command("token", "create", "early", "--role", "read")
	f.runControlCommand("cluster", "finalize-upgrade").checkSuccess("the cluster is at version 7")
	f.runControlCommand("cluster", "finalize-upgrade").checkSuccess("the cluster is at version 7")
	f.runControlCommand("topology", "history").checkSuccess("cluster finalize-upgrade")
	f.checkVersions(7)
	f.checkStoredFormat(7, f.Nodes())
	finalizedFile, finalizedGeneration := f.runControlCommand("topology", "get").checkSuccess(), fmt.Sprint(f.topology.Generation)
	f.changeTopologyAndPlacement(3)
	checkEqual(t, finalizedFile, f.runControlCommand("topology", "get", "--generation", finalizedGeneration).checkSuccess())
	if first := f.runControlCommand("topology", "get", "--generation", "1"); f.releaseVersion < 6 {
		first.checkFailure("expected one of [" + finalizedGeneration)
	} else {
		first.checkSuccess(`"generation": 1,`)
	}

	cellsByTile := stopAndCheck()
	for round := range 4 {
		path := fmt.Sprintf("%s/position/branch-%d", f.listStrips("branch")[0], round)
		checkEqual(t, true, cellsByTile["junction"][path].GetValue() != nil)
	}
	f.checkReleasedPrograms()
}

func TestFinalizedClusterRefusesThePreviousRelease(t *testing.T) {
	startRollingFixture(t).checkReleaseIsRefused()
}

func TestFinalizedClusterRefusesTheReleaseOfVersion6(t *testing.T) {
	startRollingFixtureAt(t, 6).checkReleaseIsRefused()
}

func (f rollingFixture) checkReleaseIsRefused() {
	t := f.t
	machines := f.MachineNames()
	outdated, upgraded := f.Machine(machines[0])[0], f.Machine(machines[1])[0]
	stopAndCheck := f.startCheckedLoad()
	f.checkVersion6Command("token", "list")
	f.restartWith(f.workingTreePath, machines[1:]...)

	// The paused node keeps its sessions, and a watch that it forwards.
	f.runControlCommand("status", "--wait", "--can-restart", machines[0]).checkSuccess()
	tile := f.topology.Tiles[slices.IndexFunc(f.topology.Tiles, func(tile topology.TileSpec) bool { return tile.Node == upgraded.Name() })].Name
	checkNoError(t, f.store.MoveTile(f.ctx, tile, upgraded.Name(), nil))
	watchContext, cancel := context.WithTimeout(f.ctx, hangTimeout)
	defer cancel()
	watch := must(f.getService(outdated.Name()).Watch(watchContext, &sheafv1.WatchRequest{Tile: tile}))(t)
	checkEqual(t, true, watch.Receive())
	localcluster.Group{outdated}.Pause()
	f.runCommand("cluster", "finalize-upgrade", "--address", upgraded.ClientAddress(), "--credentials", f.options.CredentialsDirectory).
		checkSuccess("version 7")
	localcluster.Group{outdated}.Resume()
	runAtUpgraded := func(arguments ...string) commandResult {
		return f.runCommand(append(arguments, "--address", upgraded.ClientAddress(), "--credentials", f.options.CredentialsDirectory)...)
	}
	runAtUpgraded("cluster", "finalize-upgrade").checkSuccess("version 7")
	if f.releaseVersion == 5 {
		// The credentials are that release's. The running nodes take an admin.token that is created only now.
		runAtUpgraded("cluster", "undrain", machines[1]).checkFailure("needs admin", "sheaf credentials create")
		f.createAdminToken()
	}
	runAtUpgraded("cluster", "undrain", machines[1]).checkSuccess()

	f.waitForLogText(upgraded.Name(), "refused a peer that runs the previous release", outdated.Name())
	f.waitForLogText(outdated.Name(), "refused a peer that runs a release with another peer protocol")
	request := &sheafv1.WriteRequest{Tile: tile, Writes: []*sheafv1.Write{newPositionWrite(f.listStrips(tile)[0], "refused", 1)}}
	_, err := f.getService(outdated.Name()).Write(f.ctx, request)
	checkCode(t, err, connect.CodeUnavailable)
	checkContains(t, err.Error(), "the upgrade is finalized")
	for _, strip := range f.listStrips(tile) {
		f.write(tile, newPositionWrite(strip, "unseen", 1))
	}
	// The watch goes on as at any node that is cut off. A stream from the owner would bring the key within milliseconds.
	defer time.AfterFunc(time.Second, cancel).Stop()
	for watch.Receive() {
		if text := watch.Msg().String(); strings.Contains(text, "unseen") {
			t.Fatalf("the previous release still forwards a watch: %s", text)
		}
	}
	f.checkVersions(7, machines[0])
	checkContains(t, f.readMetrics(upgraded), "\nsheaf_cluster_version 7\n", "\nsheaf_max_cluster_version 7\n")
	f.checkStoredFormat(f.releaseVersion, localcluster.Group{outdated})

	localcluster.Group{outdated}.SetBinaryPath(f.workingTreePath)
	f.restart(outdated.Name())
	f.checkVersions(7)
	f.checkStoredFormat(7, f.Nodes())
	checkEqual(t, true, stopAndCheck()[tile][request.Writes[0].Strip+"/position/refused"] == nil)

	checkNoError(t, localcluster.Group{upgraded}.Stop())
	manifest := must(os.ReadFile(filepath.Join(upgraded.DataDirectory(), "manifest")))(t)
	f.runReleasedCommand("node", "--name", upgraded.Name(), "--data-dir", upgraded.DataDirectory()).checkFailure("unsupported format", "version 7")
	checkEqual(t, manifest, must(os.ReadFile(filepath.Join(upgraded.DataDirectory(), "manifest")))(t))
}

func (f rollingFixture) readMetrics(node *localcluster.Node) string {
	f.t.Helper()
	request := must(http.NewRequestWithContext(f.ctx, http.MethodGet, node.URL()+"/metrics", nil))(f.t)
	token := must(os.ReadFile(filepath.Join(f.options.CredentialsDirectory, "read.token")))(f.t)
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	response, err := f.Transport().RoundTrip(request)
	checkNoError(f.t, err)
	defer response.Body.Close()
	return string(must(io.ReadAll(response.Body))(f.t))
}

// checkedWrite is an acknowledged write of a new key. isDeleted reports that a delete of it was acknowledged too.
type checkedWrite struct {
	write     *sheafv1.Write
	result    *sheafv1.WriteResult
	isDeleted bool
}

// startCheckedLoad writes new keys to every strip of every tile through the retrying client, and deletes a third of them.
// The returned function ends the load, checks that no request failed and every key at every tile, and returns the tiles' cells.
func (f rollingFixture) startCheckedLoad() (stopAndCheck func() map[string]map[string]*sheafv1.Cell) {
	var isStopped atomic.Bool
	var writers errgroup.Group
	tiles := slices.Clone(f.topology.Tiles)
	writesByTile := make([][]checkedWrite, len(tiles))
	for index, tile := range tiles {
		strips := f.listStrips(tile.Name)
		writers.Go(func() (err error) {
			for !isStopped.Load() && err == nil {
				writesByTile[index], err = f.writeNextKeys(tile.Name, strips, writesByTile[index])
				time.Sleep(4 * loadInterval)
			}
			return err
		})
	}
	f.t.Cleanup(func() { _ = writers.Wait() }) // The test's context has ended.
	return func() map[string]map[string]*sheafv1.Cell {
		f.t.Helper()
		isStopped.Store(true)
		checkNoError(f.t, writers.Wait())
		cellsByTile := f.readSettledCells()
		for reader, cells := range cellsByTile {
			strips := f.listStrips(reader)
			for index, writes := range writesByTile {
				for _, expected := range writes {
					if slices.Contains(strips, expected.write.Strip) {
						expected.check(f.t, reader, reader == tiles[index].Name, cells)
					}
				}
			}
		}
		return cellsByTile
	}
}

// writeNextKeys sends one request, and returns writes with its results.
func (f rollingFixture) writeNextKeys(tile string, strips []string, writes []checkedWrite) ([]checkedWrite, error) {
	const keysPerRequest = 3
	var request []*sheafv1.Write
	for index := len(writes); len(request) < keysPerRequest; index++ {
		request = append(request, newPositionWrite(strips[index/2%len(strips)], fmt.Sprint(tile, "-", index), int64(index)))
	}
	if len(writes) > 0 {
		last := &writes[len(writes)-1]
		request, last.isDeleted = append(request, client.Delete(last.write.Strip, last.write.Field, last.write.Key)), true
	}
	results, err := f.store.Write(f.ctx, tile, request...)
	if err != nil {
		return writes, fmt.Errorf("request %d to tile %s: %w", len(writes)/keysPerRequest, tile, err)
	}
	for index, result := range results[:keysPerRequest] {
		if len(result.Supersedes) > 0 {
			return writes, fmt.Errorf("{%v} was applied twice: {%v}", request[index], result)
		}
		writes = append(writes, checkedWrite{write: request[index], result: result})
	}
	return writes, nil
}

// check compares the value only at the writer, since the other tiles have other coordinates.
func (w checkedWrite) check(t testing.TB, reader string, isWriter bool, cells map[string]*sheafv1.Cell) {
	t.Helper()
	actual := cells[w.write.Strip+"/"+w.write.Field+"/"+w.write.Key]
	isExpected := proto.Equal(actual.GetVersion(), w.result.Version) && (!isWriter || proto.Equal(actual.GetValue(), w.write.Value))
	if w.isDeleted {
		isExpected = actual == nil || actual.Deleted
	}
	if !isExpected {
		t.Fatalf("tile %s has {%v} for {%v} with result {%v}; deleted: %t", reader, actual, w.write, w.result, w.isDeleted)
	}
}
