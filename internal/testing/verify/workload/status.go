package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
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

// RunProbes asks each node that has no probe yet for /readyz and for its placements, until ctx ends. The former
// prove when a node and this process were both running.
// They share the connection of the node's streams, so a backlog there delays them too. GetNodeStatus
// would not do: it brings the node's backups up to date, which hides the faults that a lagging one causes.
func (w *Workload) RunProbes(ctx context.Context) {
	var group sync.WaitGroup
	for _, client := range w.nodes {
		if client.isProbed.Swap(true) {
			continue
		}
		group.Go(func() { w.pollPlacements(ctx, client) })
		group.Go(func() {
			var previous net.Conn
			var connectionID uint64
			for ok := true; ok; ok = Sleep(ctx, probeInterval) {
				start := w.history.Now()
				connection := client.probe(ctx)
				if connection == nil {
					continue
				}
				if connection != previous {
					previous, connectionID = connection, w.streamCount.Add(1)
				}
				w.history.Append(&history.Record{Kind: history.KindProbe, Node: client.name, Stream: connectionID, Start: start})
				client.probedAt.Store(int64(w.history.Now()))
			}
		})
	}
	group.Wait()
}

// probe returns the connection on which the node answered, or nil.
func (c *nodeClient) probe(ctx context.Context) (connection net.Conn) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { connection = info.Conn }})
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, c.url+"/readyz", nil)
	if err != nil {
		return nil
	}
	response, err := c.http2.Do(request)
	if err != nil {
		return nil
	}
	response.Body.Close()
	return connection
}

func (w *Workload) surveyCluster(ctx context.Context, random *rand.Rand, passive bool) (*sheafv1.GetClusterStatusResponse, *history.Failure) {
	client := w.chooseLiveNode(random)
	return recordCall(ctx, route{nodeClient: client}, history.KindClusterStatus, client.chooseProtocol(random).GetClusterStatus,
		&sheafv1.GetClusterStatusRequest{Passive: passive, IncludeOverlaps: len(w.model.Overlaps) <= maxListedOverlaps})
}

// runSurveys follows each report of a settled cluster with local reads, which expose a false one. A survey
// brings every replica up to date, so there is none in the first half of each idlePeriod.
func (w *Workload) runSurveys(ctx context.Context, random *rand.Rand) {
	for Sleep(ctx, surveyInterval) {
		if w.history.Now()%idlePeriod < idlePeriod/2 {
			continue
		}
		client := w.chooseLiveNode(random)
		recordCall(ctx, route{nodeClient: client}, history.KindNodeStatus, client.grpc.GetNodeStatus, &sheafv1.GetNodeStatusRequest{})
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

// WaitUntilDispensable waits until all nodes but downCount answer, and none of them requires machine for its tiles to be written.
func (w *Workload) WaitUntilDispensable(ctx context.Context, machine string, downCount int) error {
	random := w.newRandom()
	for {
		status, err := w.chooseLiveNode(random).grpc.GetClusterStatus(ctx, &sheafv1.GetClusterStatusRequest{IncludeNodes: true})
		if err == nil && len(status.UnreachableNodes)+len(status.OwnerlessTiles) > downCount {
			err = fmt.Errorf("the nodes %v are unreachable and the tiles %v have no owner", status.UnreachableNodes, status.OwnerlessTiles)
		}
		for _, node := range status.GetNodes() {
			if reason := node.RequiredMachines[machine]; reason != "" {
				err = fmt.Errorf("node %s reports that %s", node.Node, reason)
			}
		}
		if err == nil {
			return nil
		}
		if !Sleep(ctx, failureDelay) {
			return fmt.Errorf("machine %s has not become dispensable: %w", machine, err)
		}
	}
}
