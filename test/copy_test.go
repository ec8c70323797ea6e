package test

import (
	"os"
	"strings"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

const copiedWriteRequest = `{"tile": "east", "writes": [{"strip": "east-bridge", "field": "position", "key": "copy", "value": {"integer": 1}}]}`

// startCopiedCluster returns a running cluster, and a stopped copy of it on the same host. The copy's file has other ports, the
// original's generation, and then change. The original has 10 keys from before the copy and 10 from after it.
func startCopiedCluster(t *testing.T, change func(file, original *topology.File)) (original, copied *fixture) {
	options := localcluster.Options{Environment: []string{"XDG_STATE_HOME=" + t.TempDir()}}
	original = startFixture(t, options)
	original.writeKeys("east", "east-bridge", 10)
	original.waitUntilRedundant()
	checkNoError(t, original.Nodes().Stop())

	copied = newFixture(serialTest{t}, options)
	for _, node := range copied.Nodes() {
		checkNoError(t, os.CopyFS(node.DataDirectory(), os.DirFS(original.Node(node.Name()).DataDirectory())))
	}
	change(copied.topology, original.topology)
	checkNoError(t, copied.SetTopology(writeTopologyFile(t, copied.topology)))

	original.restart(original.Nodes().Names()...)
	original.writeKeys("east", "east-bridge", 20)
	return original, copied
}

// checkOriginal checks that the cluster is healthy at its own addresses, with its own writes and no other.
func (f *fixture) checkOriginal() {
	f.t.Helper()
	f.waitUntilAtOwnAddresses()
	f.checkKeys("east", "east-bridge", 20)
	checkEqual(f.t, 20, len(f.readAgreedCells("east")))
	for _, node := range f.Nodes() {
		checkEqual(f.t, f.topology.Generation, must(f.store.GetNodeStatus(f.ctx, node.ClientAddress()))(f.t).Generation)
	}
}

func TestRenumberedCopyRunsApartFromItsOriginal(t *testing.T) {
	for name, generationStep := range map[string]uint64{"later generation": 1, "same generation": 0} {
		t.Run(name, func(t *testing.T) {
			original, copied := startCopiedCluster(t, func(file, _ *topology.File) { file.Generation += generationStep })
			// The copy must neither take the free ports of n1 nor its name.
			checkNoError(t, original.selectNodes("n1").Stop())
			copied.restart(copied.Nodes().Names()...)
			copied.waitUntilAtOwnAddresses()
			checkContains(t, copied.postJSON("n0", "Write", copiedWriteRequest).body, "COMMITTED")
			copied.write("east", newPositionWrite("east-bridge", "client of the copy", 1))
			checkEqual(t, 12, len(copied.readAgreedCells("east")))
			original.restart("n1")

			copied.topology.Generation = original.topology.Generation + 1
			path := writeTopologyFile(t, copied.topology)
			original.applyFile(path).checkFailure("nothing was applied")
			copied.applyFile(path).checkSuccess("is applied")
			original.Nodes().Kill()
			copied.write("east", newPositionWrite("east-bridge", "while the original is down", 1))
			original.restart(original.Nodes().Names()...)
			original.checkOriginal()
		})
	}
}

// n0 and n1 of the copy have a quorum and the identity, and their file lists the original's n2.
func TestPartlyRenumberedCopyServesNoClient(t *testing.T) {
	original, copied := startCopiedCluster(t, func(file, original *topology.File) {
		file.Generation++
		file.Nodes[2] = original.Nodes[2]
	})
	identity := must(original.store.GetClusterStatus(original.ctx, nil))(t).Identity
	checkNoError(t, original.selectNodes("n0").Stop())
	checkNoError(t, copied.selectNodes("n0", "n1").Start(copied.ctx, "--identity", identity))
	copied.store = original.store
	copied.waitForNodeStatus("n0", func(status *sheafv1.GetNodeStatusResponse) bool {
		return strings.Contains(status.Detail, "has accepted")
	})
	original.waitForLogText("n2", "refused a process that uses a peer's name at another address")
	for method, body := range map[string]string{"Write": copiedWriteRequest, "GetTopology": "{}", "ReadTile": `{"tile": "east", "allowStale": true}`} {
		checkContains(t, copied.postJSON("n0", method, body).body, `"unavailable"`, "no node that keeps its address has accepted")
	}
	original.restart("n0")
	original.checkOriginal()
}

// The file of another deployment is a mistake that a running cluster ignores, as it does any file that is not applied.
func TestNodeOnItsOwnDirectoryKeepsItsAddressUntilTheFileIsApplied(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.writeKeys("east", "east-bridge", 20)
	present := f.cloneTopology()
	f.editGeneration(func(file *topology.File) {
		for index := range file.Nodes {
			f.assignAddresses(&file.Nodes[index], "staged "+file.Nodes[index].Name)
		}
	})
	checkNoError(t, f.selectNodes("n2").Stop())
	checkNoError(t, f.selectNodes("n2").Start(f.ctx))
	f.runCommand("status", "--wait", "--timeout", "1m", "--address", present.Nodes[2].ClientAddress).checkSuccess("3 of 3")
	f.topology = present
	f.store = f.connect(client.Config{})
	f.checkKeys("east", "east-bridge", 20)
}

// n0 and n1 move while n2 is down, and then restart, which gives them a gap that n2 lacks.
func TestNodeThatMissedTheMoveOfAllPeersAsksForThePresentFile(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.writeKeys("east", "east-bridge", 20)
	f.waitUntilRedundant()
	stalePath := f.TopologyPath()
	checkNoError(t, f.selectNodes("n2").Stop())
	path := f.editGeneration(func(file *topology.File) {
		for index := range file.Nodes[:2] {
			f.assignAddresses(&file.Nodes[index], "moved "+file.Nodes[index].Name)
		}
	})
	f.runCommand("topology", "apply", path, "--topology", stalePath).checkSuccess("is applied")
	f.selectNodes("n0", "n1").Kill()
	f.restart("n0", "n1")
	f.store = f.connect(client.Config{})
	for _, name := range []string{"n0", "n1"} {
		f.waitForNodeStatus(name, func(status *sheafv1.GetNodeStatusResponse) bool { return status.Revision > clusterstate.MinGapSize })
	}

	checkNoError(t, f.selectNodes("n2").Start(f.ctx, "--topology", stalePath))
	status := f.waitForNodeStatus("n2", func(status *sheafv1.GetNodeStatusResponse) bool {
		return strings.Contains(status.Detail, "restart this node with the present topology file")
	})
	if strings.Contains(status.Detail, "declare-lost") {
		t.Errorf("the detail is %q, expected no advice to give up a disk", status.Detail)
	}
	checkNoError(t, f.selectNodes("n2").Stop())
	f.restart("n2")
	f.waitUntilRedundant()
	f.checkKeys("east", "east-bridge", 20)
}
