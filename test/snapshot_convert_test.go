package test

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

// hashFiles describes the content and modification time of everything below the directories.
func hashFiles(t testing.TB, directories ...string) map[string]string {
	hashes := map[string]string{}
	for _, directory := range directories {
		checkNoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() {
				hashes[path] = fmt.Sprintf("%x %v", sha256.Sum256(must(os.ReadFile(path))(t)), info.ModTime())
			}
			return err
		}))
	}
	return hashes
}

// runConvert converts directories with the working tree's executable, and requires that this changes none of them.
func (f *fixture) runConvert(topologyPath string, directories ...string) (snapshotPath string, _ commandResult) {
	f.t.Helper()
	return f.runConvertWithFlags(topologyPath, directories)
}

func (f *fixture) runConvertWithFlags(topologyPath string, directories []string, flags ...string) (snapshotPath string, _ commandResult) {
	f.t.Helper()
	snapshotPath = filepath.Join(f.t.TempDir(), "snapshot")
	expected := hashFiles(f.t, directories...)
	arguments := slices.Concat([]string{"snapshot", "convert", "--topology", topologyPath, "--output", snapshotPath}, flags, directories)
	result := runProgram(f.t, clustertest.BuildBinary(f.t), arguments...)
	checkEqual(f.t, expected, hashFiles(f.t, directories...))
	return snapshotPath, result
}

func (f *fixture) listDataDirectories() (directories []string) {
	for _, node := range f.Nodes() {
		checkNoError(f.t, os.MkdirAll(node.DataDirectory(), 0o700))
		directories = append(directories, node.DataDirectory())
	}
	return directories
}

// convertAndRestore takes a stopped cluster through the steps of "Upgrade from stored format 1" in the manual.
// A later format has an identity, which the hosts may have recorded.
func (f *fixture) convertAndRestore(convertFlags ...string) {
	f.t.Helper()
	snapshotPath, result := f.runConvertWithFlags(f.TopologyPath(), f.listDataDirectories(), convertFlags...)
	result.checkSuccess("verified")
	var restoreFlags []string
	if match := regexp.MustCompile(`identity +([0-9a-f]{16})`).FindStringSubmatch(result.stdout); match != nil {
		f.recreateCluster(match[1])
		restoreFlags = []string{"--keep-earlier"}
	} else {
		checkNoError(f.t, f.Nodes().Wipe())
		checkNoError(f.t, f.Nodes().Start(f.ctx, "--bootstrap"))
	}
	f.runControlCommand("status", "--wait").checkSuccess()
	f.runRestore(snapshotPath, restoreFlags...).checkSuccess()
	f.store = f.connect(client.Config{CredentialsDirectory: f.options.CredentialsDirectory})
	f.waitUntilRedundant()
}

// checkConversionIsRefused requires that no snapshot results from the nodes' present directories.
func (f *fixture) checkConversionIsRefused(expectedParts ...string) {
	f.t.Helper()
	snapshotPath, result := f.runConvert(f.TopologyPath(), f.listDataDirectories()...)
	result.checkFailure(expectedParts...)
	checkEqual(f.t, 0, len(must(os.ReadDir(filepath.Dir(snapshotPath)))(f.t)))
}

func (f *fixture) writeToAllTiles(key string, value int64) {
	f.t.Helper()
	for tile, strip := range map[string]string{"west": "west-depot", "central": "line-a", "east": "east-bridge"} {
		f.write(tile, newPositionWrite(strip, key, value))
	}
	time.Sleep(batchDelay)
}

func (f *fixture) restartAllNodes() {
	f.t.Helper()
	f.restart(f.Nodes().Names()...)
	f.store = f.connect(client.Config{})
	f.waitUntilRedundant()
}

// A clone is started from a copy of a cluster, and both then overwrite the same key. The clone's writes are the later ones.
func TestConversionRefusesTheDirectoriesOfAClone(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{format1Commit, format2Commit, format3Commit, format5Commit} {
		t.Run(commit, func(t *testing.T) {
			f := startRelease(t, commit, localcluster.Options{})
			f.writeToAllTiles("key", 1)
			checkNoError(t, f.Nodes().Stop())
			restoreCopy := copyDirectories(t, f.Nodes())
			f.restartAllNodes()
			f.writeToAllTiles("key", 2)
			f.writeToAllTiles("only-in-the-original", 2)
			checkNoError(t, f.Nodes().Stop())
			restoreFirst, restoreSecond := copyDirectories(t, f.selectNodes("n0")), copyDirectories(t, f.selectNodes("n1"))
			restoreCopy()
			f.restartAllNodes()
			f.writeToAllTiles("key", 3)
			// The clone trims one log, so that it has no byte in common with the original's.
			f.overwriteText(12)
			checkNoError(t, f.Nodes().Stop())

			restoreFirst()
			f.checkConversionIsRefused(conflictAdvice)
			restoreSecond()
			f.checkConversionIsRefused(conflictAdvice)
			checkNoError(t, f.selectNodes("n2").Wipe())
			f.installWorkingTree()
			f.convertAndRestore()
			checkInteger(t, f.readLocalCells("west"), "west-depot/position/key", 2)
			checkInteger(t, f.readLocalCells("east"), "east-bridge/position/only-in-the-original", 2)
		})
	}
}

// mixInDirectoryOfIdleClustersClone leaves the nodes of originalNames with the original's directories, and the third with the clone's.
// The original has no write after the copy, so each of its logs is a prefix of the clone's.
func mixInDirectoryOfIdleClustersClone(t *testing.T, writeToClone func(*releaseFixture), originalNames ...string) *releaseFixture {
	f := startRelease(t, format1Commit, localcluster.Options{})
	f.writeToAllTiles("key", 1)
	checkNoError(t, f.Nodes().Stop())
	restoreOriginalPair := copyDirectories(t, f.selectNodes(originalNames...))
	f.restartAllNodes()
	writeToClone(f)
	checkNoError(t, f.Nodes().Stop())
	restoreOriginalPair()
	return f
}

func TestConversionRefusesOneDirectoryOfAnIdleClustersClone(t *testing.T) {
	f := mixInDirectoryOfIdleClustersClone(t, func(f *releaseFixture) { f.writeToAllTiles("key", 2) }, "n1", "n2")
	f.checkConversionIsRefused("has run since", conflictAdvice)
}

// No two nodes of the ring back each other up, and the original has no write after the copy.
func TestConversionRefusesOneDirectoryOfAnIdleRingsClone(t *testing.T) {
	f := startRelease(t, format1Commit, localcluster.Options{TopologyPath: writeRingTopology(t, 6)})
	f.writeToAllTiles("key", 1)
	checkNoError(t, f.Nodes().Stop())
	restoreOriginal := copyDirectories(t, f.Nodes())
	f.restartAllNodes()
	f.writeToAllTiles("key", 2)
	checkNoError(t, f.Nodes().Stop())
	restoreClonedOwner, restoreClonedBackup := copyDirectories(t, f.selectNodes("n0")), copyDirectories(t, f.selectNodes("n2"))
	for _, restoreClone := range []func(){restoreClonedOwner, restoreClonedBackup} {
		restoreOriginal()
		restoreClone()
		f.checkConversionIsRefused("has run since", conflictAdvice)
	}
	checkNoError(t, f.selectNodes("n2").Wipe())
	f.installWorkingTree()
	f.convertAndRestore()
	checkInteger(t, f.readLocalCells("west"), "west-depot/position/key", 1)
}

// The clone writes only to a log of which its directory is a backup, so that replica equals the last of a rolling copy.
func TestRollingCopyFlagAcceptsNoDirectoryThatHasOutlivedAPair(t *testing.T) {
	f := mixInDirectoryOfIdleClustersClone(t, func(f *releaseFixture) {
		f.write("west", newPositionWrite("west-depot", "key", 2))
		time.Sleep(batchDelay)
	}, "n0", "n1")
	_, result := f.runConvertWithFlags(f.TopologyPath(), f.listDataDirectories(), "--rolling-copy")
	result.checkFailure("has run since", conflictAdvice)
}

const conflictAdvice = "pass the directories of one cluster from one stop"

func TestConversionRefusesMostDirectoriesFromAnAbandonedUpgrade(t *testing.T) {
	f := startRelease(t, format1Commit, localcluster.Options{})
	f.writeToAllTiles("key", 1)
	checkNoError(t, f.Nodes().Stop())
	restoreFormat1 := copyDirectories(t, f.Nodes())
	f.installExecutable(clustertest.BuildRelease(t, format5Commit))
	f.restartAllNodes()
	checkNoError(t, f.Nodes().Stop())
	restoreConverted := copyDirectories(t, f.selectNodes("n1", "n2"))
	restoreFormat1()
	f.installExecutable(f.releasePath)
	f.restartAllNodes()
	f.writeToAllTiles("key", 2)
	checkNoError(t, f.Nodes().Stop())
	restoreConverted()
	f.checkConversionIsRefused("has stored format 1", conflictAdvice)
}

// The released executable converts a directory when it starts, but keeps the frozen replicas until the other nodes run.
func TestUpgradeOfFormat1ThatAnEarlierReleaseHasBegun(t *testing.T) {
	f := startRelease(t, format1Commit, localcluster.Options{})
	f.writeToAllTiles("key", 1)
	checkNoError(t, f.Nodes().Stop())
	earlierPath := clustertest.BuildRelease(t, format5Commit)
	f.installExecutable(earlierPath)
	checkNoError(t, f.selectNodes("n0").Start(f.ctx))
	checkNoError(t, f.selectNodes("n0").Stop())
	f.installWorkingTree()
	f.runCommand("node", "--topology", f.TopologyPath(), "--name", "n0", "--data-dir", f.Node("n0").DataDirectory()).
		checkFailure("has not completed its upgrade", "sheaf snapshot convert")

	f.installExecutable(earlierPath)
	f.restartAllNodes()
	for _, name := range f.Nodes().Names() {
		f.waitForLogText(name, "migration complete")
	}
	checkNoError(t, f.Nodes().Stop())
	f.installWorkingTree()
	f.restartAllNodes()
	checkInteger(t, f.readLocalCells("west"), "west-depot/position/key", 1)
}

func TestRollingCopyOfFormat1IsConverted(t *testing.T) {
	f := startRelease(t, format1Commit, localcluster.Options{})
	copyCount := 0
	restoreBackup := f.takeRollingBackup(t, func() {
		copyCount++
		f.writeToAllTiles(fmt.Sprint("before-copy-", copyCount), 1)
	})
	checkNoError(t, f.Nodes().Stop())
	restoreBackup()
	f.installWorkingTree()
	f.checkConversionIsRefused("has run since", "--rolling-copy")
	f.convertAndRestore("--rolling-copy")
	checkInteger(t, f.readLocalCells("west"), "west-depot/position/before-copy-3", 1)
	checkInteger(t, f.readLocalCells("east"), "east-bridge/position/before-copy-1", 1)
}

// writeRingTopology returns the path of a file with six nodes in rings of ringSize, in which the next two back a node up.
// It places west on n0, central on n3 and east on n4.
func writeRingTopology(t *testing.T, ringSize int) string {
	t.Helper()
	file := must(topology.Load(exampleTopologyPath))(t)
	for _, name := range []string{"n3", "n4", "n5"} {
		file.Nodes = append(file.Nodes, topology.NodeSpec{Name: name, Machine: name, PeerAddress: name + ":1", ClientAddress: name + ":2"})
	}
	for index := range file.Nodes {
		first := index / ringSize * ringSize
		file.Nodes[index].Backups = []string{file.Nodes[first+(index+1)%ringSize].Name, file.Nodes[first+(index+2)%ringSize].Name}
	}
	file.Tiles[1].Node, file.Tiles[2].Node = "n3", "n4"
	return writeTopologyFile(t, file)
}

// writeSplitTopology returns the path of a file that places west on n0 to n2, and the other tiles on n3 to n5.
func writeSplitTopology(t *testing.T) string { return writeRingTopology(t, 3) }

// Only the machines without a replica of west are copied after its write.
func TestConversionRefusesAWriteThatItsOwnTileLacks(t *testing.T) {
	f := startRelease(t, format1Commit, localcluster.Options{TopologyPath: writeSplitTopology(t)})
	checkNoError(t, f.Nodes().Stop())
	restoreWriter := copyDirectories(t, f.selectNodes("n0", "n1", "n2"))
	f.restartAllNodes()
	f.write("west", newPositionWrite("west-depot", "train", 1), newPositionWrite("line-a", "train", 1))
	f.readAgreed("central", "west-central")
	time.Sleep(batchDelay)
	checkNoError(t, f.Nodes().Stop())
	restoreWriter()
	f.checkConversionIsRefused(`a write to strip "line-a" that the log of its writer, tile "west", lacks`)
}

func TestConversionRefusesAPurgeOfADeleteThatItsOwnTileLacks(t *testing.T) {
	flags := []string{"--disable-balancing", "--purge-delay", "1s"}
	f := startFixture(t, localcluster.Options{TopologyPath: writeSplitTopology(t), NodeFlags: flags})
	f.write("west", newPositionWrite("west-tunnel", "train", 1))
	checkNoError(t, f.Nodes().Stop())
	restoreWriter := copyDirectories(t, f.selectNodes("n0", "n1", "n2"))
	f.restartAllNodes()
	f.readAgreed("central", "west-central")
	f.runClientCommand("delete", "west", "west-tunnel", "position", "train").checkSuccess()
	waitUntil(t, func() error {
		if cells := f.readLocalCells("central"); len(cells) > 0 {
			return fmt.Errorf("central lists %v, expected no cell", cells)
		}
		return nil
	})
	time.Sleep(batchDelay)
	checkNoError(t, f.Nodes().Stop())
	_, result := f.runConvert(f.TopologyPath(), f.listDataDirectories()...)
	result.checkSuccess("verified")
	restoreWriter()
	f.checkConversionIsRefused(`has purged a write to strip "west-tunnel" that the log of its writer, tile "west", lacks`)
}

func TestConversionNamesWhatIsWrongWithItsInput(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.writeKeys("west", "west-depot", 10)
	directories, topologyPath := f.listDataDirectories(), f.TopologyPath()
	convert := func(topologyPath string, directories ...string) commandResult {
		arguments := []string{"snapshot", "convert", "--topology", topologyPath, "--output", filepath.Join(t.TempDir(), "snapshot")}
		return f.runCommand(append(arguments, directories...)...)
	}
	convert(topologyPath, directories...).checkFailure("in use by another process", "stop every node")
	checkNoError(t, f.Nodes().Stop())
	convert(topologyPath, filepath.Dir(filepath.Dir(directories[0]))).checkSuccess("verified")
	convert(topologyPath, directories[0]).checkFailure(`the data of 2 nodes is missing, including "n1", "n2"`)
	convert(topologyPath, directories[0], directories[1], directories[0]).checkFailure("is of the same node")
	convert(topologyPath, t.TempDir()).checkFailure("none of the directories holds a node's data")
	convert(topologyPath, directories[0], filepath.Join(t.TempDir(), "absent")).checkFailure("no such file")
	other := f.cloneTopology()
	other.ClusterID = "other"
	convert(writeTopologyFile(t, other), directories...).checkFailure(`expected "other"`)
	f.runCommand("snapshot", "convert", "--topology", topologyPath, "--output", filepath.Join(directories[0], "snapshot"), directories[0]).
		checkFailure("inside a node's data directory")

	second := startFixture(serialTest{t}, localcluster.Options{})
	checkNoError(t, second.Nodes().Stop())
	convert(topologyPath, append(second.listDataDirectories()[1:], directories[0])...).checkFailure("is of the cluster with identity")
	checkNoError(t, os.WriteFile(filepath.Join(directories[2], "manifest"), []byte("damaged"), 0o600))
	convert(topologyPath, directories...).checkFailure("damaged", "may be left out")
	convert(topologyPath, directories[:2]...).checkSuccess("verified")
}

func TestConversionRefusesAFileThatWouldDropDataOfFormat1(t *testing.T) {
	f := newFixture(t, localcluster.Options{})
	for name, edit := range map[string]func(*topology.File){
		"tile":  func(file *topology.File) { file.Tiles, file.Overlaps = file.Tiles[:2], file.Overlaps[:1] },
		"strip": func(file *topology.File) { file.Tiles[0].PrivateStrips = nil },
		"field": func(file *topology.File) { file.Fields[len(file.Fields)-1].Name = "renamed" },
		"type":  func(file *topology.File) { file.Fields[len(file.Fields)-1].Type = "integer" },
	} {
		t.Run(name, func(t *testing.T) {
			file := must(topology.Load(filepath.Join(format1Directory, "topology.json")))(t)
			edit(file)
			_, result := f.runConvert(writeTopologyFile(t, file), format1Directory)
			result.checkFailure("the topology file would drop stored data")
		})
	}
}
