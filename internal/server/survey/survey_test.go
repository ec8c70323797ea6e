package survey

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

const testAuthorization = "Bearer test-token"

type fault uint8

const (
	faultNone        fault = iota
	faultKilled            // refuses connections
	faultPaused            // accepts a call and never answers
	faultPausedLater       // sends one sign of life first
	faultResuming          // pauses for longer than takeoverTimeout, and then answers
	faultRecovering
	faultSlow        // answers after several times silenceTimeout
	faultLostSYN     // every other connection attempt takes as long as TCP's retransmission
	faultStalledOnce // ignores the first call, while it answers its neighbours
	faultLongPause   // answers after twice silenceTimeout
	faultOtherToken  // answers unauthenticated
	faultForbidden   // answers permission_denied
)

// testNode is a real Surveyor and HTTP/2 server around a scripted node. It is its own net.Listener,
// which takes in-memory connections so that tests can run on a fake clock.
type testNode struct {
	*Surveyor
	local                             *topology.Local
	cluster                           *testCluster
	fault                             fault
	surveyCount, dialCount, callCount atomic.Uint64
	// getVersion, unless nil, gives the version of the node's overlaps in each survey.
	getVersion func(surveyCount uint64) uint64
	// getResidual, unless nil, makes the node's overlaps unsettled and gives their residuals. 0 is unknown.
	getResidual func(*topology.LocalOverlap) float64
	connections chan net.Conn
	// tile prefers this node. claims lists the tiles that the node believes to own.
	tile   *topology.LocalTile
	claims []claim
}

type claim struct {
	tile  *topology.LocalTile
	epoch uint64
	// isDeposed makes every overlap of the tile unsettled.
	isDeposed bool
}

// takeOver makes the first backup of n's tile claim it in a higher epoch.
func (n *testNode) takeOver() (successor *testNode) {
	successor = n.cluster.nodesByAddress[n.local.GetRoute(n.tile.ID).Replicas[1].ClientAddress]
	successor.claims = append(successor.claims, claim{tile: successor.local.TilesByName[n.tile.Name], epoch: 2})
	return successor
}

func (c *testCluster) isServed(route *topology.Route) bool {
	return slices.ContainsFunc(route.Replicas, func(replica *topology.Peer) bool {
		member := c.nodesByAddress[replica.ClientAddress]
		return member.isServing() && slices.ContainsFunc(member.claims, func(owned claim) bool { return owned.tile.Name == route.Tile })
	})
}

type testCluster struct {
	nodes          []*testNode
	nodesByAddress map[string]*testNode
}

func startCluster(t testing.TB, nodeCount, overlapCount int) *testCluster {
	file, err := generate.Generate(generate.Options{TileCount: nodeCount, OverlapCount: overlapCount, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	compiled, err := topology.Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	first, err := compiled.Localize(file.Nodes[0].Name)
	if err != nil {
		t.Fatal(err)
	}
	cluster := &testCluster{nodesByAddress: make(map[string]*testNode)}
	for _, self := range first.Nodes {
		local, err := compiled.Localize(self.Name)
		if err != nil {
			t.Fatal(err)
		}
		member := &testNode{cluster: cluster, local: local, connections: make(chan net.Conn)}
		member.tile = local.Tiles[slices.IndexFunc(local.Tiles, func(tile *topology.LocalTile) bool { return local.GetRoute(tile.ID).Node == self })]
		member.claims = []claim{{tile: member.tile, epoch: 1}}
		member.Surveyor = NewSurveyor(func() *topology.Local { return member.local }, member.surveyNode, peer.NewClient(cluster.dial, nil, func() *topology.Local { return member.local }))
		server := &http.Server{Protocols: new(http.Protocols)}
		server.Protocols.SetUnencryptedHTTP2(true)
		server.Handler = connect.NewServerStreamHandler(sheafv1connect.SurveyServiceSurveySubtreeProcedure, member.serveSubtree)
		go func() { _ = server.Serve(member) }()
		t.Cleanup(func() { _ = server.Close() })
		cluster.nodes, cluster.nodesByAddress[self.ClientAddress] = append(cluster.nodes, member), member
	}
	return cluster
}

func (c *testCluster) dial(ctx context.Context, _, address string) (net.Conn, error) {
	member := c.nodesByAddress[address]
	if member.fault == faultKilled {
		return nil, errors.New("connection refused")
	}
	if member.fault == faultLostSYN && member.dialCount.Add(1)%2 == 1 {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	client, server := net.Pipe()
	member.connections <- server
	return client, nil
}

func (n *testNode) Accept() (net.Conn, error) {
	if connection, isOpen := <-n.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (n *testNode) Close() error   { close(n.connections); return nil }
func (n *testNode) Addr() net.Addr { return &net.TCPAddr{} }

func (n *testNode) serveSubtree(ctx context.Context, request *connect.Request[sheafv1.SurveySubtreeRequest], stream *connect.ServerStream[sheafv1.SurveySubtreeResponse]) error {
	if request.Header().Get("Authorization") != testAuthorization {
		return connect.NewError(connect.CodeUnauthenticated, errors.New("the token was not forwarded"))
	}
	if code, isRefusing := map[fault]connect.Code{faultOtherToken: connect.CodeUnauthenticated, faultForbidden: connect.CodePermissionDenied}[n.fault]; isRefusing {
		return connect.NewError(code, errors.New("the token is refused"))
	}
	if n.fault == faultResuming {
		time.Sleep(takeoverTimeout + 2*keepAliveInterval)
	}
	if n.fault == faultLongPause {
		time.Sleep(2 * silenceTimeout)
	}
	if n.fault == faultPausedLater {
		_ = stream.Send(new(sheafv1.SurveySubtreeResponse))
	}
	if n.fault == faultPaused || n.fault == faultPausedLater || n.fault == faultStalledOnce && n.callCount.Add(1) == 1 {
		<-ctx.Done()
		return ctx.Err()
	}
	return n.ServeSubtree(ctx, request.Msg, testAuthorization, stream.Send)
}

func (n *testNode) isServing() bool {
	return !slices.Contains([]fault{faultKilled, faultPaused, faultPausedLater, faultRecovering}, n.fault)
}

func (n *testNode) surveyNode(_ context.Context, request *node.SurveyRequest) (*NodeResult, error) {
	count, version := n.surveyCount.Add(1), uint64(1)
	if n.getVersion != nil {
		version = n.getVersion(count)
	}
	result := &NodeResult{WriteLatencyCounts: []uint64{1, 2}, Status: &sheafv1.GetNodeStatusResponse{
		Node: n.local.Self.Name, Generation: n.local.Generation, State: sheafv1.NodeState_NODE_STATE_READY,
		RedundancyRestored: true, CommittedWriteCount: 3, Traffic: []*sheafv1.TrafficStatus{{Class: "commit", SentBytes: 5}},
	}}
	if n.fault == faultSlow {
		time.Sleep(3 * silenceTimeout)
	}
	if n.fault == faultRecovering {
		result.Status.State, result.Status.RedundancyRestored = sheafv1.NodeState_NODE_STATE_RECOVERING, false
		return result, nil
	}
	for _, owned := range n.claims {
		result.Status.Tiles = append(result.Status.Tiles, &sheafv1.TileStatus{Tile: owned.tile.Name, Epoch: owned.epoch, Owned: true, Writable: true, Redundant: true})
		for _, overlap := range owned.tile.Overlaps {
			state := node.OverlapState{Overlap: overlap, Status: node.StatusAgreed, Version: version, HasResidual: true}
			if owned.isDeposed || !n.cluster.isServed(n.local.GetRoute(overlap.NeighbourID)) {
				state = node.OverlapState{Overlap: overlap, Status: node.StatusUnsettled, Reason: agreement.ReasonNeighbourUnreachable}
			}
			if n.getResidual != nil {
				residual := n.getResidual(overlap)
				state = node.OverlapState{Overlap: overlap, Status: node.StatusUnsettled, Reason: agreement.ReasonNeighbourUnreachable, HasResidual: residual > 0, Residual: residual}
			}
			if request.ReadsOverlaps && (request.IsSelected == nil || request.IsSelected(overlap)) {
				result.Overlaps = append(result.Overlaps, state)
			}
		}
	}
	return result, nil
}

func (n *testNode) getStatus(t testing.TB, options *sheafv1.GetClusterStatusRequest) *sheafv1.GetClusterStatusResponse {
	response, err := n.GetClusterStatus(t.Context(), options, testAuthorization)
	if err != nil {
		t.Error(err)
	}
	return response
}

// The tree of 300 nodes has three levels. Node 0 is the parent of 1, which is the parent of 2.
const (
	testNodeCount    = 300
	testOverlapCount = 900
	callerIndex      = 150
)

func runClusterTest(t *testing.T, test func(*testing.T, *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		test(t, startCluster(t, testNodeCount, testOverlapCount))
		time.Sleep(minPassiveInterval)
	})
}

func TestHealthyClusterIsSettledAfterTwoWaves(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testCluster) {
		status := cluster.nodes[callerIndex].getStatus(t, &sheafv1.GetClusterStatusRequest{})
		if !status.Settled || !status.RedundancyRestored || status.OverlapCount != testOverlapCount ||
			status.UnsettledOverlapCount+status.UnknownResidualCount != 0 ||
			len(status.UnreachableNodes)+len(status.Nodes)+len(status.WorstOverlaps)+len(status.Overlaps) != 0 {
			t.Errorf("expected a settled cluster with empty lists, actual %v", status)
		}
		if status.CommittedWriteCount != 3*testNodeCount || status.Traffic[0].SentBytes != 5*testNodeCount ||
			!slices.Equal(status.WriteLatency.Counts, []uint64{testNodeCount, 2 * testNodeCount}) {
			t.Errorf("expected each node to count once, actual %v", status)
		}
		for _, member := range cluster.nodes {
			if count := member.surveyCount.Load(); count != 2 {
				t.Errorf("node %s was surveyed %d times, expected 2", member.local.Self.Name, count)
			}
		}
	})
}

func TestVersionsThatChangeBetweenWavesAreNotSettled(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testCluster) {
		index := slices.IndexFunc(cluster.nodes, func(member *testNode) bool { return member.tile.Overlaps[0].IsCoordinator })
		cluster.nodes[index].getVersion = func(surveyCount uint64) uint64 { return min(surveyCount, 2) }
		if status := cluster.nodes[callerIndex].getStatus(t, &sheafv1.GetClusterStatusRequest{}); status.Settled || status.UnsettledOverlapCount != 0 {
			t.Errorf("expected every overlap agreed and the cluster not settled, actual %v", status)
		}
		if status := cluster.nodes[callerIndex].getStatus(t, &sheafv1.GetClusterStatusRequest{}); !status.Settled {
			t.Errorf("expected a settled cluster once the versions are stable, actual %v", status)
		}
	})
}

func TestOnlySilentNodesAreListed(t *testing.T) {
	for name, faults := range map[string]map[int]fault{
		"killed inner node":      {0: faultKilled},
		"paused leaf":            {2: faultPaused},
		"paused chain":           {0: faultPaused, 1: faultPaused, 2: faultPaused},
		"pause during the call":  {0: faultPausedLater, 19: faultPausedLater},
		"mixed faults in a path": {0: faultKilled, 1: faultPaused, 299: faultKilled},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, func(t *testing.T, cluster *testCluster) {
				var expected []string
				for index, injected := range faults {
					cluster.nodes[index].fault = injected
					expected = append(expected, cluster.nodes[index].local.Self.Name)
				}
				slices.Sort(expected)
				startTime := time.Now()
				status := cluster.nodes[callerIndex].getStatus(t, &sheafv1.GetClusterStatusRequest{IncludeNodes: true})
				if elapsed := time.Since(startTime); elapsed >= time.Second {
					t.Errorf("the wave took %s of fake time, expected under 1s", elapsed)
				}
				if status.Settled || status.RedundancyRestored || !slices.Equal(status.UnreachableNodes, expected) {
					t.Errorf("settled %t, redundant %t, unreachable %v; expected false, false, %v",
						status.Settled, status.RedundancyRestored, status.UnreachableNodes, expected)
				}
				if len(status.Nodes) != testNodeCount-len(faults) {
					t.Errorf("%d nodes answered, expected %d", len(status.Nodes), testNodeCount-len(faults))
				}
			})
		})
	}
}

func TestNodesThatRefuseTheTokenAreToldFromSilentOnes(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testCluster) {
		for index, injected := range map[int]fault{0: faultOtherToken, 2: faultForbidden, 20: faultOtherToken, 299: faultKilled} {
			cluster.nodes[index].fault = injected
		}
		expected := []string{cluster.nodes[0].local.Self.Name, cluster.nodes[2].local.Self.Name, cluster.nodes[20].local.Self.Name}
		slices.Sort(expected)
		status := cluster.nodes[callerIndex].getStatus(t, &sheafv1.GetClusterStatusRequest{})
		if status.Settled || len(status.UnreachableNodes) != 4 || !slices.Equal(status.RefusingNodes, expected) {
			t.Errorf("settled %t, unreachable %v, refusing %v; expected false, 4 nodes, %v",
				status.Settled, status.UnreachableNodes, status.RefusingNodes, expected)
		}
	})
}

func TestSlowNodesCountOnce(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testCluster) {
		cluster.nodes[0].fault, cluster.nodes[2].fault = faultResuming, faultSlow
		if status := cluster.nodes[callerIndex].getStatus(t, &sheafv1.GetClusterStatusRequest{TimeoutMs: 2000}); !status.Settled {
			t.Errorf("expected a settled cluster, actual %v", status)
		}
	})
}

func TestLongSurveysDoNotHoldUpShortOnes(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testCluster) {
		cluster.nodes[2].fault = faultPaused
		var longCalls sync.WaitGroup
		for index := range maxActiveCallCount + 1 {
			longCalls.Go(func() {
				cluster.nodes[callerIndex].getStatus(t, &sheafv1.GetClusterStatusRequest{TimeoutMs: 3000, Passive: index == 0})
			})
		}
		synctest.Wait()
		startTime := time.Now()
		for _, isPassive := range []bool{false, true} {
			cluster.nodes[callerIndex].getStatus(t, &sheafv1.GetClusterStatusRequest{Passive: isPassive})
		}
		if elapsed := time.Since(startTime); elapsed >= 2*time.Second {
			t.Errorf("two short surveys took %s of fake time, expected under 2s", elapsed)
		}
		longCalls.Wait()
	})
}

func TestLostSYNsListNoNode(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testCluster) {
		for _, member := range cluster.nodes {
			member.fault = faultLostSYN
		}
		if status := cluster.nodes[callerIndex].getStatus(t, &sheafv1.GetClusterStatusRequest{}); !status.Settled {
			t.Errorf("expected a settled cluster, actual unreachable nodes %v", status.UnreachableNodes)
		}
	})
}

func TestNodesThatAnswerTheirNeighboursAreAskedAgain(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testCluster) {
		cluster.nodes[2].fault, cluster.nodes[299].fault = faultStalledOnce, faultStalledOnce
		status := cluster.nodes[callerIndex].getStatus(t, &sheafv1.GetClusterStatusRequest{})
		if !status.Settled || status.CommittedWriteCount != 3*testNodeCount {
			t.Errorf("expected a settled cluster with each node counted once, actual %v", status)
		}
	})
}

func TestLongerTimeoutOutlastsPause(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testCluster) {
		cluster.nodes[2].fault = faultLongPause
		for timeoutMs, expected := range map[uint32]bool{0: false, 1000: true} {
			if status := cluster.nodes[callerIndex].getStatus(t, &sheafv1.GetClusterStatusRequest{TimeoutMs: timeoutMs}); status.Settled != expected {
				t.Errorf("settled is %t with timeout_ms %d, expected %t", status.Settled, timeoutMs, expected)
			}
		}
		time.Sleep(2 * silenceTimeout)
	})
}

func TestFollowersReportTheOverlapsOfSilentCoordinators(t *testing.T) {
	for name, injected := range map[string]fault{"killed": faultKilled, "recovering": faultRecovering} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, func(t *testing.T, cluster *testCluster) {
				cluster.nodes[1].fault = injected
				degree := len(cluster.nodes[1].tile.Overlaps)
				status := cluster.nodes[callerIndex].getStatus(t, &sheafv1.GetClusterStatusRequest{IncludeOverlaps: true})
				statuses := make(map[string]sheafv1.OverlapStatus)
				for _, overlap := range status.Overlaps {
					statuses[overlap.Overlap] = overlap.Status
				}
				if len(status.Overlaps) != testOverlapCount || len(statuses) != testOverlapCount {
					t.Errorf("%d overlaps with %d names, expected %d", len(status.Overlaps), len(statuses), testOverlapCount)
				}
				if status.Settled || int(status.UnsettledOverlapCount) != degree || len(status.WorstOverlaps) != min(degree, worstOverlapCount) {
					t.Errorf("settled %t, %d unsettled, %d worst; expected the node's %d overlaps",
						status.Settled, status.UnsettledOverlapCount, len(status.WorstOverlaps), degree)
				}
			})
		})
	}
}

func (c *testCluster) findCoordinator(startIndex int) *testNode {
	return c.nodes[startIndex+slices.IndexFunc(c.nodes[startIndex:], func(member *testNode) bool { return member.tile.Overlaps[0].IsCoordinator })]
}

func TestEnergyCountsTheGreaterResidualOfTheTwoSides(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testCluster) {
		for _, test := range []struct {
			coordinatorResidual, followerResidual, expected float64
			pausedNodeCount                                 int
		}{{0, 3, 3, 0}, {2, 3, 3, 0}, {3, 2, 3, 0}, {3, 0, 3, 0}, {3, 3, 3, 1}} {
			for _, member := range cluster.nodes {
				member.getResidual = func(overlap *topology.LocalOverlap) float64 {
					if overlap.IsCoordinator {
						return test.coordinatorResidual
					}
					return test.followerResidual
				}
			}
			for _, member := range cluster.nodes[:test.pausedNodeCount] {
				member.fault = faultPaused
			}
			for _, includesOverlaps := range []bool{false, true} {
				status := cluster.nodes[callerIndex].getStatus(t, &sheafv1.GetClusterStatusRequest{IncludeOverlaps: includesOverlaps})
				if expected := testOverlapCount * test.expected * test.expected; status.Energy != expected || status.UnknownResidualCount != 0 {
					t.Errorf("%+v: energy is %v with %d unknown residuals, expected %v with none", test, status.Energy, status.UnknownResidualCount, expected)
				}
				hasOtherResidual := func(overlap *sheafv1.OverlapState) bool { return overlap.GetResidual() != test.expected }
				if len(status.WorstOverlaps) != worstOverlapCount || slices.ContainsFunc(slices.Concat(status.WorstOverlaps, status.Overlaps), hasOtherResidual) {
					t.Errorf("%+v: a listed overlap has another residual; the worst are %v", test, status.WorstOverlaps)
				}
			}
		}
	})
}

func TestMovedTileCountsOnceAtItsNewestOwner(t *testing.T) {
	for name, injectFault := range map[string]func(*testNode){
		"handover":                 func(former *testNode) { former.claims = nil },
		"handover during the wave": func(*testNode) {},
		"deposed owner":            func(former *testNode) { former.claims[0].isDeposed = true },
		"dead owner":               func(former *testNode) { former.fault = faultKilled },
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, func(t *testing.T, cluster *testCluster) {
				former := cluster.findCoordinator(0)
				successor := former.takeOver()
				injectFault(former)
				status := cluster.nodes[callerIndex].getStatus(t, &sheafv1.GetClusterStatusRequest{IncludeOverlaps: true})
				if status.Settled != former.isServing() || status.UnsettledOverlapCount != 0 || len(status.Overlaps) != testOverlapCount || len(status.WorstOverlaps)+len(status.OwnerlessTiles) != 0 {
					t.Errorf("settled %t, %d of %d overlaps unsettled, worst %v, ownerless %v; expected each overlap once and agreed",
						status.Settled, status.UnsettledOverlapCount, len(status.Overlaps), status.WorstOverlaps, status.OwnerlessTiles)
				}
				if moved := status.MovedTiles; len(moved) != 1 || moved[0].Tile != former.tile.Name || moved[0].ClientAddress != successor.local.Self.ClientAddress {
					t.Errorf("moved tiles are %v, expected %s at %s", moved, former.tile.Name, successor.local.Self.Name)
				}
			})
		})
	}
}

func TestTileWithTwoOwnersDoesNotMakeUpForOneWithout(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testCluster) {
		cluster.findCoordinator(0).takeOver()
		ownerless := cluster.findCoordinator(100)
		ownerless.claims = nil
		for _, isNodesOnly := range []bool{false, true} {
			status := cluster.nodes[callerIndex].getStatus(t, &sheafv1.GetClusterStatusRequest{NodesOnly: isNodesOnly})
			if status.Settled || status.RedundancyRestored || !slices.Equal(status.OwnerlessTiles, []string{ownerless.tile.Name}) ||
				!isNodesOnly && int(status.UnsettledOverlapCount) != len(ownerless.tile.Overlaps) {
				t.Errorf("status is %v, expected that only tile %s and its overlaps are missing", status, ownerless.tile.Name)
			}
		}
	})
}

func TestAnotherGenerationIsNotSettled(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testCluster) {
		cluster.nodes[0].local.Generation++
		status := cluster.nodes[callerIndex].getStatus(t, &sheafv1.GetClusterStatusRequest{})
		if status.Settled || len(status.UnreachableNodes) != 0 || len(status.Nodes) != 1 || status.CommittedWriteCount != 3*testNodeCount {
			t.Errorf("expected every node counted once, and one listed for its generation, actual %v", status)
		}
	})
}

func TestPassiveCallersShareTheNextWave(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testCluster) {
		options := &sheafv1.GetClusterStatusRequest{Passive: true}
		cluster.nodes[callerIndex].getStatus(t, options)
		cluster.nodes[2].fault = faultRecovering
		var callers sync.WaitGroup
		for range 10 {
			callers.Go(func() {
				if status := cluster.nodes[callerIndex].getStatus(t, options); status.Settled || status.UnsettledOverlapCount == 0 {
					t.Errorf("settled is %t with %d unsettled overlaps, expected the fault that preceded the request", status.Settled, status.UnsettledOverlapCount)
				}
			})
		}
		callers.Wait()
		if count := cluster.nodes[2].surveyCount.Load(); count != 2 {
			t.Errorf("%d waves, expected 2", count)
		}
	})
}

func TestNodesOnlyWaveListsSilentNodesAndReadsNoOverlap(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testCluster) {
		cluster.nodes[2].fault = faultPaused
		status := cluster.nodes[callerIndex].getStatus(t, &sheafv1.GetClusterStatusRequest{NodesOnly: true, IncludeOverlaps: true})
		if !slices.Equal(status.UnreachableNodes, []string{cluster.nodes[2].local.Self.Name}) || len(status.Overlaps) > 0 || status.Settled {
			t.Errorf("status is %v, expected one unreachable node and no overlap", status)
		}
	})
}

func TestTopologyDigestIdentifiesTheCluster(t *testing.T) {
	cluster, other := startCluster(t, 4, 5), startCluster(t, 5, 5)
	if first, second := ComputeTopologyDigest(cluster.nodes[0].local), ComputeTopologyDigest(cluster.nodes[1].local); first != second || first == ComputeTopologyDigest(other.nodes[0].local) {
		t.Errorf("digests are %d and %d in one cluster and %d in another", first, second, ComputeTopologyDigest(other.nodes[0].local))
	}
}

func TestWorstOverlapsPutUnknownResidualsFirst(t *testing.T) {
	var actual []string
	for _, overlap := range selectWorst([]*sheafv1.OverlapState{
		{Overlap: "small", Residual: new(1.0)}, {Overlap: "large", Residual: new(1e300)}, {Overlap: "unknown"},
	}) {
		actual = append(actual, overlap.Overlap)
	}
	if expected := []string{"unknown", "large", "small"}; !slices.Equal(actual, expected) {
		t.Errorf("order %v, expected %v", actual, expected)
	}
}

// BenchmarkCityWave measures the tree alone: 2,000 scripted nodes in this process.
func BenchmarkCityWave(b *testing.B) {
	cluster := startCluster(b, 2000, 40_000)
	for name, options := range map[string]*sheafv1.GetClusterStatusRequest{"counts": {}, "overlaps": {IncludeOverlaps: true}} {
		b.Run(name, func(b *testing.B) {
			w := &wave{cluster.nodes[0].Surveyor, cluster.nodes[0].local, options, cluster.nodes[0].local.Generation, testAuthorization, true}
			// The first waves open the connections.
			for range 3 {
				w.surveyCluster(b.Context())
			}
			unreachableCount := 0
			for b.Loop() {
				unreachableCount += len(w.surveyCluster(b.Context()).report.UnreachableNodes)
			}
			// Every node runs, so this counts those that the machine starved for silenceTimeout.
			b.ReportMetric(float64(unreachableCount)/float64(b.N), "unreachable/op")
		})
	}
}
