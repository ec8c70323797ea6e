// Package survey computes the status of the whole cluster in waves over a tree of nodes.
//
// The cluster is settled if two consecutive waves find every overlap agreed at the same version.
// Versions only grow, and each round of the second wave begins after the first wave has ended, so
// all overlaps held those versions at once, at the instant between the waves. One wave cannot show
// this: a write may cross from an overlap that it has not visited yet to one that it has.
//
// During a wave, two nodes may report one tile: it may move, or its deposed owner may still run. Each report
// therefore stays separate up to the root, which counts only that of the tile's highest epoch.
package survey

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
)

const (
	// DefaultTimeout is the time that each round and each check of a backup may take.
	DefaultTimeout = 200 * time.Millisecond
	// minPassiveInterval is the shortest time between the starts of two passive waves with the same options.
	// Any number of dashboards on one node therefore cost at most twice as much as one that polls each second.
	minPassiveInterval = 500 * time.Millisecond
	// maxActiveCallCount limits the calls that run their own waves, each of which starts a round on
	// every overlap of the cluster. Further calls wait.
	maxActiveCallCount = 4
	// maxShortTimeout separates the calls with long timeouts from the others, so that neither waits for the other kind.
	maxShortTimeout = time.Second
	// maxReportBytes admits a million overlaps.
	maxReportBytes = 128 << 20
)

// NodeFunction surveys this node. It sets the request's Done.
type NodeFunction func(ctx context.Context, request *node.SurveyRequest) (*NodeResult, error)

// Surveyor starts waves on one node, and takes part in those of others.
type Surveyor struct {
	getTopology func() *topology.Local
	surveyNode  NodeFunction
	client      sheafv1connect.SurveyServiceClient
	// activeCalls has a semaphore for each value of wave.isLong.
	activeCalls map[bool]*semaphore.Weighted
	// selectionCalls limits the calls with selected tiles, which cannot share a wave.
	selectionCalls *semaphore.Weighted
	cachedDigest   atomic.Pointer[cachedDigest]

	mutex        sync.Mutex
	passiveWaves map[passiveKey]*passiveWave
}

type passiveKey struct{ includesOverlaps, includesNodes, isNodesOnly, includesStrips, includesLinks, isLong bool }

// passiveWave is a wave that callers share. response is set when isDone is closed.
type passiveWave struct {
	isDone   chan struct{}
	response *sheafv1.GetClusterStatusResponse
	// hasStarted is guarded by Surveyor.mutex. isExpired is closed when the next wave may start.
	hasStarted bool
	isExpired  chan struct{}
}

// NewSurveyor returns a surveyor.
func NewSurveyor(getTopology func() *topology.Local, surveyNode NodeFunction, peers *peer.Client) *Surveyor {
	return &Surveyor{
		getTopology: getTopology, surveyNode: surveyNode,
		client:         sheafv1connect.NewSurveyServiceClient(peers, peer.BaseURL, connect.WithReadMaxBytes(maxReportBytes), peer.WithoutCompression),
		activeCalls:    map[bool]*semaphore.Weighted{false: semaphore.NewWeighted(maxActiveCallCount), true: semaphore.NewWeighted(maxActiveCallCount)},
		selectionCalls: semaphore.NewWeighted(maxActiveCallCount),
		passiveWaves:   make(map[passiveKey]*passiveWave),
	}
}

func resolveTimeout(options *sheafv1.GetClusterStatusRequest) (time.Duration, error) {
	return codec.ResolveTimeout(options.GetTimeoutMs(), DefaultTimeout)
}

// GetClusterStatus implements SheafService.GetClusterStatus. It sends the header value authorization
// to the other nodes. Callers may share the response and must not modify it.
func (s *Surveyor) GetClusterStatus(ctx context.Context, options *sheafv1.GetClusterStatusRequest, authorization string) (*sheafv1.GetClusterStatusResponse, error) {
	if err := validateOptions(options); err != nil {
		return nil, err
	}
	local := s.getTopology()
	w := &wave{s, local, extendOptions(options, local), local.Generation, authorization, true}
	if len(options.SelectedTiles) > 0 {
		return w.surveySelection(ctx, options)
	}
	if options.Passive {
		shared := w.joinPassiveWave(context.WithoutCancel(ctx), options)
		select {
		case <-shared.isDone:
			return shared.response, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}

	if err := s.activeCalls[w.isLong()].Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.activeCalls[w.isLong()].Release(1)
	result, isSettled := w.surveyCluster(ctx), false
	if result.isAgreedEverywhere() {
		first := result
		result = w.surveyCluster(ctx)
		isSettled = result.isAgreedEverywhere() &&
			result.total.VersionSumHigh == first.total.VersionSumHigh && result.total.VersionSumLow == first.total.VersionSumLow
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	response := result.createStatus(options)
	response.TopologyDigest = s.GetTopologyDigest(local)
	response.Settled = isSettled
	return response, nil
}

// createStatus is newResponse with the controller's status checked against the wave.
func (r *waveResult) createStatus(options *sheafv1.GetClusterStatusRequest) *sheafv1.GetClusterStatusResponse {
	obstructedMachines := listObstructedDrains(r.local, r.report.Nodes) // newResponse removes the nodes that options has not asked for.
	response := r.newResponse(options)
	reopenDrains(r.local, response, obstructedMachines)
	return response
}

// surveyCluster runs one wave. If tiles lack an owner although every reported overlap is agreed, the missing nodes
// have answered their neighbours, and the fault is a stall or lies on the path from their parents. This node then
// asks them once more itself, unless they are more than it takes as children or no overlap was read.
func (w *wave) surveyCluster(ctx context.Context) *waveResult {
	report := w.surveyBelow(ctx, nil, w.local.Nodes)
	result := newWaveResult(w.local, report)
	if w.options.GetNodesOnly() || len(report.UnreachableNodes) == 0 || len(report.UnreachableNodes) > fanOut ||
		result.owners.isComplete() || len(report.WorstOverlaps)+len(report.FollowerOverlaps) > 0 {
		return result
	}
	var missing []*topology.Peer
	for _, name := range report.UnreachableNodes {
		member := w.local.NodesByName[name]
		if member == nil {
			return result
		}
		missing = append(missing, member)
	}
	report.UnreachableNodes, report.RefusingNodes = nil, nil
	return newWaveResult(w.local, w.surveyBelow(ctx, func(context.Context) *sheafv1.SubtreeReport { return report }, missing))
}

// joinPassiveWave returns the pending passive wave with the caller's options, or schedules w as one. A caller never
// joins a wave that has started, so nothing in its response is older than its request.
func (w *wave) joinPassiveWave(ctx context.Context, options *sheafv1.GetClusterStatusRequest) *passiveWave {
	key := passiveKey{options.IncludeOverlaps, options.IncludeNodes, options.NodesOnly, options.IncludeStrips, options.IncludeLinks, w.isLong()}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous := w.passiveWaves[key]
	if previous != nil && !previous.hasStarted {
		return previous
	}
	shared := &passiveWave{isDone: make(chan struct{}), isExpired: make(chan struct{})}
	w.passiveWaves[key] = shared
	go func() {
		defer close(shared.isExpired)
		if previous != nil {
			<-previous.isExpired
		}
		w.mutex.Lock()
		shared.hasStarted = true
		w.mutex.Unlock()
		expiry := time.After(minPassiveInterval)
		shared.response = w.surveyCluster(ctx).createStatus(options)
		shared.response.TopologyDigest = w.GetTopologyDigest(w.local)
		close(shared.isDone)
		<-expiry
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.passiveWaves[key] == shared {
			delete(w.passiveWaves, key)
		}
	}()
	return shared
}
