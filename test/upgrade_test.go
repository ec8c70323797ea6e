package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// previousBinaryVariable names the environment variable with the path of the previous release's executable.
const previousBinaryVariable = "SHEAF_PREVIOUS_BINARY"

// versionedFixture starts nodes through a symbolic link, so that each start can choose a version.
type versionedFixture struct {
	*fixture
	previousPath, currentPath string
}

// startPreviousVersion starts every node with the previous release.
func startPreviousVersion(t *testing.T, options localcluster.Options) versionedFixture {
	t.Helper()
	previousPath := os.Getenv(previousBinaryVariable)
	if previousPath == "" {
		t.Skipf("$%s is not set, expected the absolute path of the previous release's executable", previousBinaryVariable)
	}
	options.BinaryPath, options.CredentialsDirectory = filepath.Join(t.TempDir(), "sheaf"), filepath.Join(t.TempDir(), "credentials")
	checkNoError(t, os.Symlink(previousPath, options.BinaryPath))
	return versionedFixture{startFixture(t, options), previousPath, clustertest.BuildBinary(t)}
}

// selectVersion applies to later starts of nodes and commands.
func (f versionedFixture) selectVersion(path string) {
	f.t.Helper()
	checkNoError(f.t, os.Remove(f.options.BinaryPath))
	checkNoError(f.t, os.Symlink(path, f.options.BinaryPath))
}

func (f versionedFixture) restartWithVersion(path, name string) {
	f.t.Helper()
	f.selectVersion(path)
	f.runClientCommand("status", "--credentials", f.options.CredentialsDirectory, "--wait", "--can-restart", f.Node(name).Machine()).checkSuccess()
	f.restart(name)
	checkEqual(f.t, must(filepath.EvalSymlinks(path))(f.t), must(os.Readlink(formatProcessPath(f.Node(name).PID(), "exe")))(f.t))
	f.waitUntilRedundant()
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	f := startPreviousVersion(t, localcluster.Options{})
	// The keys make each recovery a transfer of many datagrams.
	const keyCount = 20_000
	f.writeKeys("central", "line-a", keyCount)
	stopAndCheck := f.startLoad()
	for index, name := range []string{"n0", "n1", "n2"} {
		f.restartWithVersion(f.currentPath, name)
		// Each version recovers an empty disk from backups of the other.
		f.wipeAndRestart(name)
		f.waitUntilRedundant()
		if name != "n2" {
			f.selectVersion(f.previousPath)
			f.wipeAndRestart("n2")
			f.waitUntilRedundant()
		}
		f.write("west", client.Put("line-a", "signal-offset", "s1", client.Integer(int64(index))))
		f.readAgreed("central", "west-central")
		checkInteger(t, indexCells(f.readAgreed("east", "central-east").Cells), "line-a/signal-offset/s1", int64(75000+index))
	}
	stopAndCheck()
	f.checkKeys("central", "line-a", keyCount)
}

func TestRollingUpgradeCarriesTheCityLoadAtEveryStep(t *testing.T) {
	city := must(generate.Generate(generate.Options{TileCount: 24, Deployment: generate.Deployment{NodeCount: 4, MachineCount: 4}}))(t)
	f := startPreviousVersion(t, localcluster.Options{TopologyPath: writeTopologyFile(t, city)})
	for _, name := range f.Nodes().Names() {
		f.restartWithVersion(f.currentPath, name)
		for _, clientPath := range []string{f.previousPath, f.currentPath} {
			output := runProgram(t, clientPath, "bench", "--topology", f.TopologyPath(), "--credentials", f.options.CredentialsDirectory,
				"--warmup", "0s", "--duration", "1s", "--keys-per-strip", "4").checkSuccess(" 0 violations", "(0 refused, 0 unknown)")
			checkContains(t, strings.Join(strings.Fields(output), " "), "agreement keeps up true")
		}
	}
}
