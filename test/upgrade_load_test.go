package test

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

func TestUpgradeOfALoadedClusterKeepsEveryAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	origins := map[string]func(*testing.T) *releaseFixture{
		"format 1": func(t *testing.T) *releaseFixture { return startReleasedCity(t, format1Commit) },
		"format 2": func(t *testing.T) *releaseFixture { return startReleasedCity(t, format2Commit) },
		"format 2 after changes": func(t *testing.T) *releaseFixture {
			f := startReleasedCity(t, format2Commit, "--purge-delay", "200ms")
			f.changeCluster()
			return f
		},
		"format 3 after changes": func(t *testing.T) *releaseFixture {
			f := startReleasedCity(t, format3Commit, "--purge-delay", "200ms")
			f.changeCluster()
			return f
		},
		"format 5": func(t *testing.T) *releaseFixture { return startReleasedCity(t, format5Commit) },
		"format 6": func(t *testing.T) *releaseFixture { return startReleasedCity(t, clustertest.Format6Commit) },
	}
	stops := map[string]func(*releaseFixture){
		"stopped": func(f *releaseFixture) { checkNoError(f.t, f.Nodes().Stop()) },
		"killed with a lost disk": func(f *releaseFixture) {
			f.Nodes().Kill()
			checkNoError(f.t, f.Nodes()[:1].Wipe())
		},
		"killed before and during the migration": func(f *releaseFixture) {
			f.Nodes().Kill()
			f.interruptMigration()
		},
		"killed and converted without one directory": func(f *releaseFixture) {
			f.Nodes().Kill()
			checkNoError(f.t, f.Nodes()[:1].Wipe())
			f.isConverted = true
		},
	}
	for originName, start := range origins {
		for stopName, stop := range stops {
			if originName == "format 1" && stopName == "killed with a lost disk" {
				continue // Format 1 is always converted.
			}
			if (originName == "format 5" || originName == "format 6") && stopName == "killed before and during the migration" {
				continue // These need no migration.
			}
			t.Run(originName+", "+stopName, func(t *testing.T) { start(t).checkUpgradeUnderLoad(stop) })
		}
	}
}

// startReleasedCity returns a cluster with credentials, in which the release's own bench has written every strip.
func startReleasedCity(t *testing.T, commit string, nodeFlags ...string) *releaseFixture {
	t.Helper()
	city := must(generate.Generate(generate.Options{TileCount: 24, Deployment: generate.Deployment{NodeCount: 4, MachineCount: 4}}))(t)
	f := startRelease(t, commit, localcluster.Options{
		TopologyPath: writeTopologyFile(t, city), CredentialsDirectory: filepath.Join(t.TempDir(), "credentials"), NodeFlags: nodeFlags,
	})
	f.runReleasedBench()
	return f
}

func (f *releaseFixture) runReleasedCommand(arguments ...string) commandResult {
	f.t.Helper()
	return runProgram(f.t, f.releasePath, append(arguments, "--topology", f.TopologyPath(), "--credentials", f.options.CredentialsDirectory)...)
}

func (f *releaseFixture) runReleasedBench() {
	f.t.Helper()
	f.runReleasedCommand("bench", "--warmup", "0s", "--duration", "1s", "--keys-per-strip", "4").checkSuccess(" 0 violations", "(0 refused, 0 unknown)")
}

func (f *releaseFixture) checkUpgradeUnderLoad(stop func(*releaseFixture)) {
	t := f.t
	expectedCells := f.readSettledCells()
	load, versions := f.startRecordedLoad(50), map[string]uint64{}
	for _, overlap := range f.topology.Overlaps[:10] {
		versions[overlap.Name] = f.readAgreed(overlap.Tiles[0], overlap.Name).Version
	}
	f.waitUntilRedundant()
	f.installWorkingTree()
	stop(f)
	load.stop()

	f.startUpgradedNodes()
	actualCells := f.readUpgradedCells()
	load.checkWrites(actualCells)
	load.checkProducers(f.isConverted)
	for tile, cells := range actualCells {
		earlier := maps.Clone(cells)
		maps.DeleteFunc(earlier, func(_ string, cell *sheafv1.Cell) bool { return strings.HasPrefix(cell.Key, recordedKeyPrefix) })
		checkSameCells(t, expectedCells[tile], earlier)
	}
	checkVersions := func() {
		for _, overlap := range f.topology.Overlaps[:len(versions)] {
			if f.awaitsFinalization(overlap.Name) {
				continue
			}
			if actual := f.readAgreed(overlap.Tiles[1], overlap.Name).Version; actual <= versions[overlap.Name] {
				t.Errorf("overlap %s has version %d, expected more than %d", overlap.Name, actual, versions[overlap.Name])
			}
		}
	}
	checkVersions()
	for _, node := range f.Nodes() {
		// A node sets aside the files that it cannot read, and the other replicas would hide that.
		checkEqual(t, 0, len(must(filepath.Glob(filepath.Join(node.DataDirectory(), "damaged-*")))(t)))
	}

	// The converted directories survive another crash, with the loss of another disk.
	f.Nodes().Kill()
	checkNoError(t, f.Nodes()[1:2].Wipe())
	f.restart(f.Nodes().Names()...)
	for tile, cells := range f.readUpgradedCells() {
		checkSameCells(t, actualCells[tile], cells)
	}
	f.checkReleasedPrograms()
	if !f.isConverted {
		f.finalizeUpgrade()
		checkVersions()
		load.checkProducers(false)
		// The release's programs have written only their own keys.
		isReleasedKey := func(_ string, cell *sheafv1.Cell) bool {
			return strings.HasPrefix(cell.Key, "bench-") || cell.Key == releasedKey
		}
		for tile, cells := range f.readSettledCells() {
			maps.DeleteFunc(cells, isReleasedKey)
			maps.DeleteFunc(actualCells[tile], isReleasedKey)
			checkSameCells(t, actualCells[tile], cells)
		}
		f.checkReleasedPrograms()
	}
	f.runControlCommand("topology", "apply", f.editGeneration(func(file *topology.File) { addBranch(file, "after-upgrade") })).checkSuccess("is applied")
	f.write("after-upgrade", newPositionWrite(f.listStrips("after-upgrade")[0], "train", 1))
}

func (f *releaseFixture) listOverlapStrips(overlap string) []topology.StripSpec {
	return f.topology.Overlaps[slices.IndexFunc(f.topology.Overlaps, func(spec topology.OverlapSpec) bool { return spec.Name == overlap })].Strips
}

// awaitsFinalization reports that overlap must be unsettled, because it has a wide strip at cluster version 5 (K266).
// The release's bench has written every strip.
func (f *releaseFixture) awaitsFinalization(overlap string) bool {
	if f.isConverted || f.isFinalized || f.commit == clustertest.Format6Commit {
		return false
	}
	return slices.ContainsFunc(f.listOverlapStrips(overlap), func(strip topology.StripSpec) bool {
		memberCount := 0
		for _, tile := range f.topology.Tiles {
			if slices.Contains(f.listStrips(tile.Name), strip.Name) {
				memberCount++
			}
		}
		return memberCount > 2
	})
}

// readUpgradedCells is readSettledCells, except that each overlap which awaits the finalization must be unsettled. It requires
// the same of the cells of such an overlap, and returns them as settled, for comparisons.
func (f *releaseFixture) readUpgradedCells() map[string]map[string]*sheafv1.Cell {
	f.t.Helper()
	f.runControlCommand("status", "--wait").checkSuccess()
	cellsByTile := map[string]map[string]*sheafv1.Cell{}
	for _, tile := range f.topology.Tiles {
		var response *sheafv1.ReadTileResponse
		var unsettledStrips []string
		waitUntil(f.t, func() error {
			response = must(f.store.ReadTile(f.ctx, &sheafv1.ReadTileRequest{Tile: tile.Name, TimeoutMs: readTimeoutMs}))(f.t)
			for _, overlap := range response.Overlaps {
				isExpected := overlap.Status == agreed
				if f.awaitsFinalization(overlap.Overlap) {
					checkEqual(f.t, sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED, overlap.Status)
					isExpected = overlap.Reason == sheafv1.UnsettledReason_UNSETTLED_REASON_BACKLOG
					for _, strip := range f.listOverlapStrips(overlap.Overlap) {
						unsettledStrips = append(unsettledStrips, strip.Name)
					}
				}
				if !isExpected {
					return fmt.Errorf("tile %s has the unsettled overlap {%v}", tile.Name, overlap)
				}
			}
			return nil
		})
		for _, cell := range response.Cells {
			if slices.Contains(unsettledStrips, cell.Strip) {
				checkEqual(f.t, false, cell.Settled)
				cell.Settled = true
			}
		}
		cellsByTile[tile.Name] = indexCells(response.Cells)
	}
	return cellsByTile
}

const releasedKey = "from-release"

// checkReleasedPrograms runs the previous release's clients against the upgraded nodes.
func (f *releaseFixture) checkReleasedPrograms() {
	f.t.Helper()
	if f.commit == format1Commit {
		// Its bench reaches a tile only at the node of the topology file, so a stall must not cause a failover.
		checkNoError(f.t, f.Nodes().Stop())
		checkNoError(f.t, f.Nodes().Start(f.ctx, "--failure-timeout=3s", "--disable-balancing"))
		f.waitUntilRedundant()
		for _, tile := range f.topology.Tiles {
			f.runControlCommand("cluster", "move-tile", tile.Name, tile.Node).checkSuccess()
		}
	}
	overlaps := slices.DeleteFunc(slices.Clone(f.topology.Overlaps), func(spec topology.OverlapSpec) bool { return f.awaitsFinalization(spec.Name) })
	// The bench begins only when every overlap is agreed.
	if len(overlaps) == len(f.topology.Overlaps) {
		f.runReleasedBench()
	}
	overlap := overlaps[0]
	writer, reader, strip := overlap.Tiles[0], overlap.Tiles[1], overlap.Strips[0].Name
	f.runReleasedCommand("put", writer, strip, "position", releasedKey, "7").checkSuccess("@" + writer)
	f.runReleasedCommand("get", reader, "--overlap", overlap.Name, "--require-agreed", "--timeout", "5s").checkSuccess(releasedKey)
	f.runReleasedCommand("delete", reader, strip, "position", releasedKey).checkSuccess("@" + writer)
	f.runReleasedCommand("status", "--wait").checkSuccess()
}

func checkSameCells(t testing.TB, expected, actual map[string]*sheafv1.Cell) {
	t.Helper()
	// The comparison that prints a difference is too slow for every cell of a city.
	if !maps.EqualFunc(expected, actual, func(a, b *sheafv1.Cell) bool { return proto.Equal(a, b) }) {
		checkEqual(t, expected, actual)
	}
}

// readSettledCells waits until the cluster is settled and redundant, and returns the cells of each tile.
func (f *fixture) readSettledCells() map[string]map[string]*sheafv1.Cell {
	f.t.Helper()
	f.runControlCommand("status", "--wait").checkSuccess()
	cellsByTile := map[string]map[string]*sheafv1.Cell{}
	for _, tile := range f.topology.Tiles {
		cellsByTile[tile.Name] = f.readAgreedCells(tile.Name)
	}
	return cellsByTile
}

// interruptMigration starts and kills all nodes repeatedly. The lifetimes range from before a node opens its
// directory until after the first elections.
func (f *releaseFixture) interruptMigration() {
	binaryPath := f.options.BinaryPath
	if f.commit == format1Commit {
		// That release converted format 1 in place, so its directories may be in any phase of that.
		binaryPath = clustertest.BuildRelease(f.t, format5Commit)
	}
	for lifetime := 10 * time.Millisecond; lifetime < time.Second; lifetime += lifetime / 3 {
		ctx, cancel := context.WithTimeout(f.ctx, lifetime)
		var processes sync.WaitGroup
		for _, node := range f.Nodes() {
			processes.Go(func() {
				command := exec.CommandContext(ctx, binaryPath, "node", "--topology", f.TopologyPath(), "--name", node.Name(),
					"--data-dir", node.DataDirectory(), "--credentials", f.options.CredentialsDirectory)
				command.Env = append(os.Environ(), "XDG_STATE_HOME="+filepath.Join(f.options.DataDirectory, "state"))
				if output, err := command.CombinedOutput(); ctx.Err() == nil {
					f.t.Errorf("node %s exited by itself: %v\n%s", node.Name(), err, output)
				}
			})
		}
		processes.Wait()
		cancel()
	}
}

// addBranch adds a tile that joins every strip of the first overlap.
func addBranch(file *topology.File, tile string) {
	branch := topology.OverlapSpec{Name: tile, Tiles: []string{file.Overlaps[0].Tiles[0], tile}}
	for _, strip := range file.Overlaps[0].Strips {
		branch.Strips = append(branch.Strips, topology.StripSpec{Name: strip.Name})
	}
	file.Tiles, file.Overlaps = append(file.Tiles, topology.TileSpec{Name: tile, Node: file.Nodes[1].Name}), append(file.Overlaps, branch)
}

// changeCluster adds and removes nodes, tiles and strips, uses the names of removed ones again, moves tiles and purges keys.
func (f *releaseFixture) changeCluster() {
	f.t.Helper()
	apply := func(change func(*topology.File)) {
		f.t.Helper()
		path := f.editGeneration(change)
		checkNoError(f.t, f.Nodes().Start(f.ctx))
		f.runControlCommand("topology", "apply", "--delete-data", path).checkSuccess("is applied")
		f.waitUntilRedundant()
	}
	writeStrips := func(tile, key string) {
		f.t.Helper()
		for _, strip := range f.listStrips(tile) {
			f.write(tile, newPositionWrite(strip, key, 1), client.Put(strip, "acceleration", key, client.Number(0.5)))
		}
	}
	apply(func(file *topology.File) {
		f.appendNode(file, "added", "added")
		file.Fields = append(file.Fields, topology.FieldSpec{Name: "acceleration", Type: "number"})
		for _, tile := range []string{"kept", "reused", "removed"} {
			addBranch(file, tile)
			file.Tiles[len(file.Tiles)-1].PrivateStrips = []string{tile}
		}
	})
	for _, tile := range []string{"kept", "reused", "removed"} {
		writeStrips(tile, "first-"+tile)
	}
	apply(func(file *topology.File) {
		file.Tiles, file.Overlaps = file.Tiles[:len(file.Tiles)-2], file.Overlaps[:len(file.Overlaps)-2]
		replaceNodeName(file, file.Nodes[0].Name, "added")
	})
	apply(func(file *topology.File) {
		addBranch(file, "reused")
		file.Tiles[len(file.Tiles)-1].PrivateStrips = []string{"reused"}
	})
	writeStrips("reused", "second")
	for index, node := range f.topology.Nodes {
		f.runControlCommand("cluster", "move-tile", f.topology.Tiles[index].Name, node.Name).checkSuccess()
	}

	for _, strip := range f.listStrips("kept") {
		f.write("kept", newPositionWrite(strip, "purged", 1))
		f.write("kept", client.Delete(strip, "position", "purged"))
	}
	waitUntil(f.t, func() error {
		for _, tile := range f.topology.Tiles {
			if slices.ContainsFunc(slices.Collect(maps.Values(f.readLocalCells(tile.Name))), (*sheafv1.Cell).GetDeleted) {
				return fmt.Errorf("tile %s has not purged every deleted key", tile.Name)
			}
		}
		return nil
	})
}
