package client_test

import (
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

func TestStopAndRestartChecks(t *testing.T) {
	type clusterStatus = sheafv1.GetClusterStatusResponse
	newNode := func(machine string, backupMachines ...string) *sheafv1.GetNodeStatusResponse {
		node := &sheafv1.GetNodeStatusResponse{Machine: machine, State: sheafv1.NodeState_NODE_STATE_READY, RedundancyRestored: true, OwnedTileCount: 1}
		for _, backupMachine := range backupMachines {
			node.Backups = append(node.Backups, &sheafv1.BackupStatus{Machine: backupMachine, Reachable: true, Counted: true, Current: true})
		}
		return node
	}
	for name, test := range map[string]struct {
		change              func(*clusterStatus)
		canRestart, canStop bool
	}{
		"healthy":                    {func(*clusterStatus) {}, true, true},
		"overlap not agreed":         {func(s *clusterStatus) { s.Nodes[1].RedundancyRestored = false }, true, false},
		"node unreachable":           {func(s *clusterStatus) { s.Nodes, s.UnreachableNodes = s.Nodes[:2], []string{"n2"} }, false, false},
		"nodes not included":         {func(s *clusterStatus) { s.Nodes = nil }, false, false},
		"node recovering":            {func(s *clusterStatus) { s.Nodes[2].State = sheafv1.NodeState_NODE_STATE_RECOVERING }, false, false},
		"backup excluded":            {func(s *clusterStatus) { s.Nodes[1].Backups[0].Counted = false }, false, false},
		"backup behind":              {func(s *clusterStatus) { s.Nodes[1].Backups[0].Current = false }, false, false},
		"tile without an owner":      {func(s *clusterStatus) { s.OwnerlessTiles = []string{"west"} }, false, false},
		"node that owns nothing":     {func(s *clusterStatus) { s.Nodes[1].OwnedTileCount, s.Nodes[1].Backups = 0, nil }, true, true},
		"cluster not redundant":      {func(s *clusterStatus) { s.RedundancyRestored = false }, true, false},
		"two machines":               {func(s *clusterStatus) { s.MachineCount = 2 }, false, false},
		"no controller":              {func(s *clusterStatus) { s.Controller = nil }, false, false},
		"machine required":           {func(s *clusterStatus) { s.Nodes[0].RequiredMachines = map[string]string{"m0": "reason"} }, false, false},
		"other machine required":     {func(s *clusterStatus) { s.Nodes[0].RequiredMachines = map[string]string{"m1": "reason"} }, true, true},
		"only backup on the machine": {func(s *clusterStatus) { s.Nodes[1] = newNode("m1", "m0") }, false, false},
	} {
		status := &clusterStatus{NodeCount: 3, Nodes: []*sheafv1.GetNodeStatusResponse{newNode("m0", "m1", "m2"), newNode("m1", "m2", "m0"), newNode("m2", "m0", "m1")}}
		status.MachineCount, status.RedundancyRestored, status.Controller = 3, true, &sheafv1.ControllerStatus{Node: "n2"}
		test.change(status)
		restartError, stopError := client.CheckCanRestart(status, "m0"), client.CheckCanStop(status, "m0")
		if (restartError == nil) != test.canRestart || (stopError == nil) != test.canStop {
			t.Errorf("%s: errors are %v and %v, expected canRestart %t and canStop %t", name, restartError, stopError, test.canRestart, test.canStop)
		}
	}
}
