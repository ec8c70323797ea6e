package test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func TestInitCreatesTheClusterWithoutAMissingNode(t *testing.T) {
	f := newFixture(t, localcluster.Options{})
	checkNoError(t, f.selectNodes("n0", "n1").Start(f.ctx, "--bootstrap"))
	f.store = f.connect(client.Config{})
	f.waitForNodeStatus("n1", func(status *sheafv1.GetNodeStatusResponse) bool {
		return strings.Contains(status.Detail, "sheaf cluster init")
	})
	f.waitForStatusText(`waiting for node "n2"`)

	arguments := []string{"cluster", "init", "--topology", f.TopologyPath()}
	f.runCommand(arguments...).checkSuccess("2 of 3 nodes", `"n2"`)
	f.runCommand(arguments...).checkFailure("exists already")
	f.writeKeys("east", "east-bridge", 10)
	checkNoError(t, f.selectNodes("n2").Start(f.ctx, "--bootstrap"))
	f.waitUntilRedundant()
	f.selectNodes("n0").Kill()
	f.checkKeys("east", "east-bridge", 10)
}

func TestDirectoryAndSessionOfAnEarlierClusterAreRefused(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.write("west", newPositionWrite("west-depot", "trial", 1))
	trialIdentity := f.getIdentity()
	trialSession, trialDirectory := f.store.GetSession("west"), filepath.Join(t.TempDir(), "trial")
	f.Nodes().Kill()
	checkNoError(t, os.CopyFS(trialDirectory, os.DirFS(f.Node("n2").DataDirectory())))
	f.recreateCluster(trialIdentity)
	f.store = f.connect(client.Config{}) // The first client stays with the earlier cluster.
	f.waitUntilRedundant()
	f.writeKeys("west", "west-depot", 10)
	checkContains(t, f.postJSON("n0", "ReadTile", fmt.Sprintf(`{"tile": "west", "session": %q}`, trialSession)).body, "of this cluster")

	checkNoError(t, f.selectNodes("n2").Wipe())
	checkNoError(t, os.CopyFS(f.Node("n2").DataDirectory(), os.DirFS(trialDirectory)))
	checkNoError(t, f.selectNodes("n2").Start(f.ctx))
	waitUntil(t, func() error {
		if log := must(os.ReadFile(f.Node("n0").LogPath()))(t); !strings.Contains(string(log), "refused a peer of another cluster") {
			return fmt.Errorf("the log does not name the other cluster:\n%s", log)
		}
		return getError(f.store.GetNodeStatus(f.ctx, f.Node("n2").ClientAddress()))
	})
	// n2 stops waiting for a node that it takes for silent, so only a prompt refusal is passed on.
	waitUntil(t, func() error {
		body := f.postJSON("n2", "ReadTile", `{"tile": "west"}`).body
		if checkContains(t, body, `"code":"unavailable"`); !strings.Contains(body, `node \"n0\" belongs to cluster`) {
			return fmt.Errorf("the response is %s, expected it to name the cluster of n0", body)
		}
		return nil
	})
	f.runCommand("status", "--address", f.Node("n0").ClientAddress()).checkSuccess("n2")
	f.checkKeys("west", "west-depot", 10)
	checkEqual(t, 10, len(f.readLocalCells("west")))
}

// replacedCluster is a running cluster that has replaced a trial with the same file.
type replacedCluster struct {
	*fixture
	stateDirectory, trialIdentity string
	// restorePair gives n1 and n2 their directories of the trial, which hold a quorum because n0 was excluded. restoreThird does so for n0.
	restorePair, restoreThird func()
}

func startReplacedCluster(t *testing.T) *replacedCluster {
	stateDirectory := t.TempDir()
	f := &replacedCluster{fixture: startFixture(t, localcluster.Options{Environment: []string{"XDG_STATE_HOME=" + stateDirectory}}), stateDirectory: stateDirectory}
	f.write("west", newPositionWrite("west-depot", "trial", 1))
	f.waitUntilRedundant()
	f.trialIdentity = must(f.store.GetClusterStatus(f.ctx, nil))(t).Identity
	checkNoError(t, f.selectNodes("n0").Stop())
	time.Sleep(4 * time.Second) // The exclusion begins after 2 s.
	pair := f.selectNodes("n1", "n2")
	pair.Kill()
	f.restorePair, f.restoreThird = copyDirectories(t, pair), copyDirectories(t, f.selectNodes("n0"))
	f.recreateCluster(f.trialIdentity)
	f.store = f.connect(client.Config{}) // The first client stays with the earlier cluster.
	f.waitUntilRedundant()
	waitUntil(t, func() error {
		if records, _ := filepath.Glob(filepath.Join(stateDirectory, "sheaf", "origin-*")); len(records) != 2*len(f.Nodes()) {
			return fmt.Errorf("the origin records are %q, expected two for each node", records)
		}
		return nil
	})
	return f
}

// checkIsolation checks that the nodes serve nothing, and give the expected reason.
func (f *fixture) checkIsolation(nodes localcluster.Group, expectedParts ...string) {
	f.t.Helper()
	time.Sleep(2 * time.Second) // An election takes under 1 s.
	for _, name := range nodes.Names() {
		f.waitForNodeStatus(name, func(*sheafv1.GetNodeStatusResponse) bool { return true })
		checkContains(f.t, f.postJSON(name, "ReadTile", `{"tile": "west", "allowStale": true}`).body, `"unavailable"`)
		status := f.postJSON(name, "GetNodeStatus", `{}`).body
		checkContains(f.t, status, expectedParts...)
		if strings.Contains(status, "declare-lost") {
			f.t.Errorf("the status is %s, expected no advice to give up a disk", status)
		}
	}
}

func (f *replacedCluster) checkTrialIsServed() {
	f.t.Helper()
	f.store = f.connect(client.Config{})
	f.waitUntilRedundant()
	checkContains(f.t, f.postJSON("n1", "ReadTile", `{"tile": "west"}`).body, `"trial"`)
}

func TestDirectoriesOfAnEarlierClusterWaitForItsIdentity(t *testing.T) {
	f := startReplacedCluster(t)
	f.write("west", newPositionWrite("west-depot", "real", 1))
	f.Nodes().Kill()
	f.restorePair()
	pair, advice := f.selectNodes("n1", "n2"), "restart with --identity "+f.trialIdentity
	checkNoError(t, pair.Start(f.ctx))
	f.checkIsolation(pair, "another cluster than the one that last ran here", advice)
	checkNoError(t, f.selectNodes("n0").Wipe())
	checkNoError(t, f.selectNodes("n0").Start(f.ctx))
	f.checkIsolation(pair, advice)
	f.restoreThird()
	checkNoError(t, f.selectNodes("n0").Start(f.ctx))
	f.checkIsolation(f.Nodes(), advice)

	// The second start needs no flag, since the hosts have recorded the identity.
	for _, flags := range [][]string{{"--identity", f.trialIdentity}, nil} {
		f.Nodes().Kill()
		checkNoError(t, f.Nodes().Start(f.ctx, flags...))
		f.checkTrialIsServed()
	}
}

// K242: the directories of another cluster were served as soon as every node had one.
func TestHostsWithoutARecordWaitForTheIdentity(t *testing.T) {
	for name, endIsolation := range map[string]func(*replacedCluster){
		"every node, one with the identity": func(f *replacedCluster) {
			f.restoreThird()
			checkNoError(f.t, f.selectNodes("n0").Start(f.ctx))
			f.checkIsolation(f.Nodes(), "no other node shows one", "--identity "+f.trialIdentity)
			f.selectNodes("n0").Kill()
			checkNoError(f.t, f.selectNodes("n0").Start(f.ctx, "--identity", f.trialIdentity))
		},
		"identity": func(f *replacedCluster) {
			f.Nodes().Kill()
			checkNoError(f.t, f.Nodes().Start(f.ctx, "--identity", f.trialIdentity))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startReplacedCluster(t)
			f.Nodes().Kill()
			f.restorePair()
			checkNoError(t, os.RemoveAll(f.stateDirectory))
			pair := f.selectNodes("n1", "n2")
			checkNoError(t, pair.Start(f.ctx))
			f.checkIsolation(pair, "has no record", "--identity "+f.trialIdentity)
			checkNoError(t, f.selectNodes("n0").Wipe())
			checkNoError(t, f.selectNodes("n0").Start(f.ctx))
			f.checkIsolation(pair, "has no record")
			endIsolation(f)
			f.checkTrialIsServed()
		})
	}
}

// n0 is down, so only the running cluster can vouch for the directory of n1.
func TestHostWithoutARecordRejoinsItsRunningCluster(t *testing.T) {
	stateDirectory := t.TempDir()
	f := startFixture(t, localcluster.Options{Environment: []string{"XDG_STATE_HOME=" + stateDirectory}})
	f.writeKeys("west", "west-depot", 10)
	checkNoError(t, f.selectNodes("n0").Stop())
	checkNoError(t, f.selectNodes("n1").Stop())
	checkNoError(t, os.RemoveAll(stateDirectory))
	checkNoError(t, f.selectNodes("n1").Start(f.ctx))
	waitUntil(t, func() error {
		if records, _ := filepath.Glob(filepath.Join(stateDirectory, "sheaf", "origin-*")); len(records) != 2 {
			return fmt.Errorf("the records are %q, expected the two of n1", records)
		}
		return nil
	})
	f.restart("n0")
	f.checkKeys("west", "west-depot", 10)
}

func TestDirectoryOfAnotherIdentityThanTheFlagIsNotServed(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	identity := must(f.store.GetClusterStatus(f.ctx, nil))(t).Identity
	f.runClientCommand("status").checkSuccess("identity", identity)
	f.Nodes().Kill()
	checkNoError(t, f.Nodes().Start(f.ctx, "--identity", "0123456789abcdef"))
	f.checkIsolation(f.Nodes(), "its identity is "+identity, "expected --identity 0123456789abcdef")
	f.runCommand("node", "--topology", f.TopologyPath(), "--name", "n0", "--data-dir", t.TempDir(), "--identity", identity[1:]).
		checkFailure("--identity", "16 hexadecimal digits")
}

// The file lists a node that the restored cluster has removed, one copy is missing, and an empty cluster has run since.
func TestRestoreWithTheIdentityNeedsNotEveryNode(t *testing.T) {
	f := startControlledFixture(t, 1, localcluster.Options{Environment: []string{"XDG_STATE_HOME=" + t.TempDir()}})
	withoutSpare := f.cloneTopology()
	withoutSpare.Generation, withoutSpare.Nodes = 2, withoutSpare.Nodes[:3]
	f.write("west", newPositionWrite("west-depot", "restored", 1))
	f.applyFile(writeTopologyFile(t, withoutSpare)).checkSuccess(`node "n3" is removed`)
	f.waitUntilRetired("n3")
	f.waitUntilRedundant()
	identity := must(f.store.GetClusterStatus(f.ctx, nil))(t).Identity
	f.Nodes().Kill()
	restore := copyDirectories(t, f.selectNodes("n1", "n2"))
	f.recreateCluster(identity)
	f.store = f.connect(client.Config{})
	f.waitUntilRedundant()

	checkNoError(t, f.Nodes().Wipe())
	restore()
	checkNoError(t, f.selectNodes("n0", "n1", "n2").Start(f.ctx, "--identity", identity))
	f.store = f.connect(client.Config{})
	f.waitUntilRedundant()
	checkContains(t, f.postJSON("n0", "ReadTile", `{"tile": "west"}`).body, `"restored"`)
}

func TestTwoDirectoriesOfAnEarlierClusterServeNothing(t *testing.T) {
	f := startReplacedCluster(t)
	pair := f.selectNodes("n1", "n2")
	session := regexp.MustCompile(`"session": ?"\w+"`).FindString(f.postJSON("n0", "Write",
		`{"tile": "west", "writes": [{"strip": "west-depot", "field": "position", "key": "real", "value": {"integer": 1}}]}`).body)
	pair.Kill()
	f.restorePair()
	checkNoError(t, os.RemoveAll(f.stateDirectory)) // Only n0 can reveal the mistake.
	checkNoError(t, pair.Start(f.ctx))
	for _, name := range pair.Names() {
		f.waitForNodeStatus(name, func(status *sheafv1.GetNodeStatusResponse) bool {
			return strings.Contains(status.Detail, `belongs to another cluster than that of node "n0"`)
		})
		checkContains(t, f.postJSON(name, "ReadTile", `{"tile": "west", "allowStale": true}`).body, `"unavailable"`)
		checkContains(t, f.postJSON(name, "ReadTile", `{"tile": "west", `+session+`}`).body, `"unavailable"`)
	}
}

// copyDirectories copies the data directories of stopped nodes. The result puts the copies in their place.
func copyDirectories(t *testing.T, nodes localcluster.Group) (restore func()) {
	root := t.TempDir()
	for _, node := range nodes {
		checkNoError(t, os.CopyFS(filepath.Join(root, node.Name()), os.DirFS(node.DataDirectory())))
	}
	return func() {
		checkNoError(t, nodes.Wipe())
		for _, node := range nodes {
			checkNoError(t, os.CopyFS(node.DataDirectory(), os.DirFS(filepath.Join(root, node.Name()))))
		}
	}
}

// The file of n2 is that of a second cluster, which lists the same address for that name.
func TestEmptyNodeWithAnotherClustersFileWaitsForItsIdentity(t *testing.T) {
	options := localcluster.Options{Environment: []string{"XDG_STATE_HOME=" + t.TempDir()}}
	f, other := newFixture(t, options), newFixture(serialTest{t}, options)
	other.topology.Nodes[2] = f.topology.Nodes[2]
	checkNoError(t, other.SetTopology(writeTopologyFile(t, other.topology)))
	var abandonFlags []string
	for _, cluster := range []*fixture{other, f} {
		checkNoError(t, cluster.Nodes().Start(f.ctx))
		cluster.runCommand(append([]string{"cluster", "init", "--topology", cluster.TopologyPath()}, abandonFlags...)...).checkSuccess()
		cluster.store = cluster.connect(client.Config{})
		cluster.waitUntilRedundant()
		abandonFlags = []string{"--abandon", cluster.getIdentity()}
		checkNoError(t, cluster.selectNodes("n2").Stop())
		checkNoError(t, cluster.selectNodes("n2").Wipe())
	}
	identity := must(other.store.GetClusterStatus(f.ctx, nil))(t).Identity
	checkNoError(t, f.SetTopology(other.TopologyPath()))
	checkNoError(t, f.selectNodes("n2").Start(f.ctx))
	f.waitForNodeStatus("n2", func(status *sheafv1.GetNodeStatusResponse) bool {
		return status.Identity == "" && strings.Contains(status.Detail, "check --topology, and if it is right, restart with --identity "+identity)
	})
	checkNoError(t, f.selectNodes("n2").Stop())
	checkNoError(t, f.selectNodes("n2").Start(f.ctx, "--identity", identity))
	other.waitUntilRedundant()
}
