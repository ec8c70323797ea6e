package test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

const (
	format1Commit = clustertest.Format1Commit
	format2Commit = clustertest.Format2Commit
	format3Commit = clustertest.Format3Commit
	format5Commit = clustertest.Format5Commit
)

// releaseFixture is a cluster that an earlier release has created.
type releaseFixture struct {
	*fixture
	commit, releasePath string
	// isConverted makes the upgrade go through a snapshot, as that from format 1 always does.
	isConverted bool
	isFinalized bool
}

// startRelease starts the nodes through a symbolic link, so that a later start can use another executable.
func startRelease(t *testing.T, commit string, options localcluster.Options) *releaseFixture {
	t.Helper()
	releasePath := clustertest.BuildRelease(t, commit)
	options.BinaryPath = filepath.Join(t.TempDir(), "sheaf")
	checkNoError(t, os.Symlink(releasePath, options.BinaryPath))
	return &releaseFixture{fixture: startFixture(t, options), commit: commit, releasePath: releasePath, isConverted: commit == format1Commit}
}

// installWorkingTree makes later starts and commands use the executable of the working tree.
func (f *releaseFixture) installWorkingTree() {
	f.t.Helper()
	f.installExecutable(clustertest.BuildBinary(f.t))
}

// createAdminToken follows the changelog.
func (f *releaseFixture) createAdminToken() {
	f.t.Helper()
	if f.options.CredentialsDirectory != "" {
		f.runCommand("credentials", "create", "--topology", f.TopologyPath(), "--output-dir", f.options.CredentialsDirectory).checkSuccess()
	}
}

func (f *releaseFixture) installExecutable(path string) {
	f.t.Helper()
	checkNoError(f.t, errors.Join(os.Remove(f.options.BinaryPath), os.Symlink(path, f.options.BinaryPath)))
}

// startUpgradedNodes starts the stopped cluster. Formats 2 and 3 have an identity but no host records, so if the first node has lost
// its directory, the others wait until they are restarted with the flag that their status names.
func (f *releaseFixture) startUpgradedNodes() {
	f.t.Helper()
	if f.isConverted {
		f.createAdminToken()
		f.convertAndRestore()
		return
	}
	if storage.HoldsStore(f.Nodes()[0].DataDirectory()) || f.commit != format2Commit && f.commit != format3Commit {
		f.restart(f.Nodes().Names()...)
		return
	}
	checkNoError(f.t, f.Nodes().Start(f.ctx))
	status := f.waitForNodeStatus(f.Nodes()[1].Name(), func(status *sheafv1.GetNodeStatusResponse) bool {
		return status.Identity != "" && strings.Contains(status.Detail, "restart with --identity "+status.Identity)
	})
	checkNoError(f.t, f.Nodes().Stop())
	checkNoError(f.t, f.Nodes().Start(f.ctx, "--identity", status.Identity))
	checkNoError(f.t, f.Nodes().WaitUntilReady(f.ctx))
}

func (f *fixture) waitForLogText(node string, expectedParts ...string) {
	f.t.Helper()
	waitUntil(f.t, func() error {
		log := must(os.ReadFile(f.Node(node).LogPath()))(f.t)
		for line := range strings.Lines(string(log)) {
			if !slices.ContainsFunc(expectedParts, func(part string) bool { return !strings.Contains(line, part) }) {
				return nil
			}
		}
		return fmt.Errorf("the log of %s has no line with %q:\n%s", node, expectedParts, log)
	})
}

func TestUpgradeIsRefusedUntilTheWholeClusterStops(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{format2Commit, format3Commit} {
		t.Run(commit, func(t *testing.T) { checkPartialUpgrade(t, startRelease(t, commit, localcluster.Options{})) })
	}
}

// A node cannot open a directory of stored format 1, so n0 starts on an empty one.
func TestNodeHasNoSessionWithANodeOfFormat1(t *testing.T) {
	f := startRelease(t, format1Commit, localcluster.Options{})
	f.installWorkingTree()
	checkNoError(t, f.selectNodes("n0").Stop())
	checkNoError(t, f.selectNodes("n0").Wipe())
	checkNoError(t, f.selectNodes("n0").Start(f.ctx))
	f.checkHandshakesAreRefused("rejected a peer handshake")
	f.write("east", client.Put("east-bridge", "position", "train", client.Integer(7)))
}

// checkHandshakesAreRefused expects the release's nodes to log refusal about the upgraded node n0.
func (f *releaseFixture) checkHandshakesAreRefused(refusal string) {
	t := f.t
	t.Helper()
	for _, name := range []string{"n1", "n2"} {
		f.waitForLogText("n0", "needs a stop of the whole cluster", name)
		f.waitForLogText(name, refusal, "n0")
	}
	// Every datagram needs a session.
	request := must(http.NewRequestWithContext(f.ctx, http.MethodGet, f.Node("n0").URL()+"/metrics", nil))(t)
	response, err := f.Transport().RoundTrip(request)
	checkNoError(t, err)
	defer response.Body.Close()
	checkContains(t, string(must(io.ReadAll(response.Body))(t)), "\nsheaf_transport_sessions_total 0\n")
}

func checkPartialUpgrade(t *testing.T, f *releaseFixture) {
	const keyCount = 20_000
	tiles := map[string]string{"west": "west-depot", "central": "line-a"}
	for tile, strip := range tiles {
		f.writeKeys(tile, strip, keyCount)
	}
	// This adds snapshots, trimmed logs and checkpoints.
	text := f.overwriteText(12)
	f.waitUntilRedundant()
	f.installWorkingTree()

	checkNoError(t, f.selectNodes("n0").Stop())
	checkNoError(t, f.selectNodes("n0").Start(f.ctx))
	f.checkHandshakesAreRefused("needs a stop of the whole cluster")
	// The previous release's nodes still acknowledge writes, which the upgrade must keep.
	f.write("east", client.Put("east-bridge", "position", "train", client.Integer(7)))

	checkNoError(t, errors.Join(f.Nodes().Stop(), f.selectNodes("n0").Wipe()))
	f.startUpgradedNodes()
	f.waitUntilRedundant()
	for tile, strip := range tiles {
		f.checkKeys(tile, strip, keyCount)
	}
	checkInteger(t, f.readLocalCells("east"), "east-bridge/position/train", 7)
	checkEqual(t, true, f.readLocalCells("west")["west-depot/note/15"].GetValue().GetText() == text)

	checkNoError(t, f.Nodes().Stop())
	directory := f.Node("n0").DataDirectory()
	expected := hashFiles(t, directory)
	runProgram(t, f.releasePath, "node", "--topology", f.TopologyPath(), "--name", "n0", "--data-dir", directory, "--bootstrap").
		checkFailure("unsupported format", "version 5")
	checkEqual(t, expected, hashFiles(t, directory))

	f.restart(f.Nodes().Names()...)
	f.finalizeUpgrade()
	checkInteger(t, indexCells(f.readAgreed("east", "central-east").Cells), "east-bridge/position/train", 7)
}

// finalizeUpgrade is the last step of the manual's procedure. Until then, no overlap with a written wide strip is agreed (K266).
func (f *releaseFixture) finalizeUpgrade() {
	f.t.Helper()
	if !f.isConverted {
		f.runControlCommand("cluster", "finalize-upgrade").checkSuccess("version 7")
	}
	f.isFinalized = true
}
