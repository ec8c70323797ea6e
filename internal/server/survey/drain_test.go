package survey

import (
	"maps"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The three tiles have their replicas on m0 to m2, and the controller has reported the drain of m2 as complete.
func TestDrainIsPendingBesideAnUnreachableNodeThatItNeeds(t *testing.T) {
	file, err := topology.Load("../../../test/testdata/topology.json")
	if err != nil {
		t.Fatal(err)
	}
	file.Nodes = append(file.Nodes, topology.NodeSpec{
		Name: "spare", Machine: "m3", PeerAddress: "127.0.0.1:7003", ClientAddress: "127.0.0.1:8003", Backups: []string{"n0", "n1"},
	})
	compiled, err := topology.Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	local, err := compiled.Localize("n0")
	if err != nil {
		t.Fatal(err)
	}
	for unreachableNode, expected := range map[string]map[string]uint32{"n1": {"m2": 3}, "n2": nil, "spare": nil} {
		report := &sheafv1.SubtreeReport{
			UnreachableNodes: []string{unreachableNode}, Controller: &sheafv1.ControllerStatus{Node: "n0", DrainedMachines: []string{"m2"}},
		}
		if actual := newWaveResult(local, report).createStatus(nil).Controller.PendingDrains; !maps.Equal(actual, expected) {
			t.Errorf("without %s, the pending drains are %v, expected %v", unreachableNode, actual, expected)
		}
	}
}
