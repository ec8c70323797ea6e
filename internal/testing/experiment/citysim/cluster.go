// Package citysim runs the city load in the simulator, for the experiments that need it.
package citysim

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const (
	// setupTimeout bounds, in simulated time, the start of the nodes and the spreading of the preload.
	setupTimeout = 30 * time.Minute
	// setupPollInterval is the simulated time between two checks of every node's backlog.
	setupPollInterval = 500 * time.Millisecond
)

// StartCluster returns a cluster whose nodes are ready.
func StartCluster(file *topology.File, settings sim.Options) (*sim.Cluster, error) {
	compiled, err := topology.Compile(file)
	if err != nil {
		return nil, err
	}
	cluster := sim.NewCluster(compiled, settings)
	if cluster.StartAll(); !cluster.WaitUntilReady(setupTimeout) {
		return nil, cmp.Or(cluster.Err(), fmt.Errorf("the simulated nodes were not ready within %v", setupTimeout))
	}
	return cluster, nil
}

// waitUntilDrained waits until every node has the cluster state, and none has an uncommitted write or an unacknowledged cell.
func waitUntilDrained(ctx context.Context, cluster *sim.Cluster) error {
	isBusy := func(n *sim.Node) bool {
		summary := n.StateMachine().Summarize()
		return summary.Revision == 0 || summary.BacklogCellCount > 0 || summary.PendingWriteBytes > 0
	}
	if !cluster.PollUntil(setupTimeout, setupPollInterval, func() bool { return ctx.Err() != nil || !slices.ContainsFunc(cluster.Nodes, isBusy) }) {
		return cmp.Or(cluster.Err(), fmt.Errorf("the backlogs were not empty within %v", setupTimeout))
	}
	return ctx.Err()
}
