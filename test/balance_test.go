package test

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func TestBalanceMeasuresARunningClusterOrSaysWhyItCannot(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.waitUntilRedundant()
	// Each of the three machines holds a copy of every log, so no node can move.
	result := f.runCommand("topology", "balance", f.TopologyPath(), "--duration", "1s")
	balanced := must(topology.Parse([]byte(result.checkSuccess())))(t)
	checkContains(t, result.stderr, "nodes moved: 0; generation: 1")

	balanced.Generation++
	f.runCommand("topology", "balance", writeTopologyFile(t, balanced), "--duration", "1s").checkFailure("runs generation 1, expected the file's generation 2")
	f.selectNodes("n1").Kill()
	f.runCommand("topology", "balance", f.TopologyPath(), "--duration", "1s").checkFailure(`the load of node "n1" is unknown`)
}
