package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

const (
	// probeInterval leaves two probes 110 ms of the 150 ms within which the checker counts a node as running.
	probeInterval  = 40 * time.Millisecond
	surveyInterval = 250 * time.Millisecond
	// maxListedOverlaps keeps the surveys of a large cluster from dominating the history.
	maxListedOverlaps = 1000
)

// RunProbes asks each node for its status until ctx ends. The answers prove when a node and this process
// were both running. They share the connection of the node's streams, so a backlog there delays them too.
func (w *Workload) RunProbes(ctx context.Context) {
	var group sync.WaitGroup
	for _, client := range w.nodes {
		group.Go(func() {
			for ok := true; ok; ok = Sleep(ctx, probeInterval) {
				_, failure := recordCall(ctx, route{nodeClient: client}, history.KindNodeStatus, client.grpc.GetNodeStatus, &sheafv1.GetNodeStatusRequest{})
				if failure == nil {
					client.probedAt.Store(int64(w.history.Now()))
				}
			}
		})
	}
	group.Wait()
}

func (w *Workload) surveyCluster(ctx context.Context, random *rand.Rand, passive bool) (*sheafv1.GetClusterStatusResponse, *history.Failure) {
	client := w.chooseLiveNode(random)
	return recordCall(ctx, route{nodeClient: client}, history.KindClusterStatus, client.chooseProtocol(random).GetClusterStatus,
		&sheafv1.GetClusterStatusRequest{Passive: passive, IncludeOverlaps: len(w.model.Overlaps) <= maxListedOverlaps})
}

// runSurveys follows each report of a settled cluster with local reads, which expose a false one.
func (w *Workload) runSurveys(ctx context.Context, random *rand.Rand) {
	for Sleep(ctx, surveyInterval) {
		if status, _ := w.surveyCluster(ctx, random, random.IntN(8) == 0); !status.GetSettled() {
			continue
		}
		var group sync.WaitGroup
		for _, target := range w.targets {
			random := w.newRandom()
			group.Go(func() { w.readLocally(ctx, random, target, target.strips) })
		}
		group.Wait()
	}
}

// DeclareLost tells the nodes of all other machines that machine will never return.
func (w *Workload) DeclareLost(ctx context.Context, machine string) error {
	for _, client := range w.nodes {
		if w.model.Nodes[client.name].Machine == machine {
			continue
		}
		// The first attempt may use a connection to the node's previous process.
		for {
			_, err := client.grpc.DeclareLost(ctx, &sheafv1.DeclareLostRequest{Machine: machine})
			if err == nil {
				break
			}
			if !Sleep(ctx, failureDelay) {
				return fmt.Errorf("DeclareLost(%q) at node %s: %w", machine, client.name, err)
			}
		}
	}
	return nil
}

// WaitUntilRedundant surveys the cluster until it reports redundancy as restored and, if settled is set,
// itself as settled. When ctx ends, the error describes the last answer.
func (w *Workload) WaitUntilRedundant(ctx context.Context, settled bool) error {
	random := w.newRandom()
	for {
		status, failure := w.surveyCluster(ctx, random, false)
		if status.GetRedundancyRestored() && (status.GetSettled() || !settled) {
			return nil
		}
		if Sleep(ctx, failureDelay) {
			continue
		}
		if failure != nil {
			return fmt.Errorf("GetClusterStatus: %s", failure.Message)
		}
		description := fmt.Sprintf("settled=%t, redundancyRestored=%t, unreachable nodes %v",
			status.GetSettled(), status.GetRedundancyRestored(), status.GetUnreachableNodes())
		for _, node := range status.GetNodes() {
			description += fmt.Sprintf("; node %s is %s %q with tiles %v", node.GetNode(), node.GetState(), node.GetDetail(), node.GetTiles())
		}
		return fmt.Errorf("the last survey has %s", description)
	}
}
