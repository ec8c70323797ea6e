package test

import (
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func TestWipedReplicaDoesNotConfirmAnUnknownName(t *testing.T) {
	f := startFixture(t, localcluster.Options{RelayNetwork: true})
	f.waitUntilRedundant()
	reconnectFirst := f.Network().Isolate([]string{"n0"})
	path := f.editGeneration(func(file *topology.File) { addSouthLine(file, "n2") })
	f.runCommand("topology", "apply", path, "--address", f.Node("n2").ClientAddress()).checkSuccess()
	checkNoError(t, f.selectNodes("n1").Wipe())
	f.selectNodes("n2").Kill()
	reconnectFirst()
	checkNoError(t, f.selectNodes("n1").Start(f.ctx))
	f.waitForNodeStatus("n1", func(status *sheafv1.GetNodeStatusResponse) bool { return status.Revision > 0 && status.Generation == 1 })
	for _, name := range []string{"n0", "n1"} {
		checkContains(t, f.postJSON(name, "ReadTile", `{"tile": "south"}`).body, `"unavailable"`)
	}
}
