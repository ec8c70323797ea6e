package server

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestNearlyFullDiskWithoutTilesRequiresTheMachinesOfTheClusterState(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		cluster.west.waitForClusterState(t)
		local := cluster.west.server.owners.Topology()
		var result node.Survey
		markDiskNearlyFull(&result, local)
		if len(result.RequiredMachines) != 2 || result.RequiredMachines[local.Self.Machine] != "" {
			t.Errorf("the required machines are %q, expected the two others", result.RequiredMachines)
		}
	})
}
