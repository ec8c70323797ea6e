package client

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client/internal/routing"
)

// This file drives a route's routing.Selector. Its methods need the route's mutex unless they take it.

const (
	// tileProbeTimeout outlasts a node's wait for an owner.
	tileProbeTimeout = 3 * time.Second
	// tileProbeReadTimeoutMs lets a distant owner confirm itself.
	tileProbeReadTimeoutMs = 1000
)

func (r *router) readClock() time.Duration { return time.Since(r.startTime) }

// classifyFailure takes an error that suggests a stale route. Only the owner refuses a strip, and does so on any path.
func classifyFailure(err error) routing.Outcome {
	switch {
	case !connect.IsWireError(err):
		return routing.Unreachable
	case isStripRefusal(err):
		return routing.Served
	}
	return routing.Unserved
}

// isUnconfirmed reports that response is that of a read which no confirmed owner has answered.
func isUnconfirmed(response any) bool {
	const reason = sheafv1.UnsettledReason_UNSETTLED_REASON_OWNER_UNCONFIRMED
	switch response := response.(type) {
	case *sheafv1.ReadOverlapResponse:
		return response.GetReason() == reason
	case *sheafv1.ReadTileResponse:
		if overlaps := response.GetOverlaps(); len(overlaps) > 0 {
			return overlaps[0].Reason == reason
		}
		// A confirmed owner marks every cell of a private strip as settled.
		return response.GetOwnerUnconfirmed() || len(response.GetCells()) > 0 && !response.Cells[0].Settled
	}
	return false
}

// recordOutcome ignores a call to a target that has been replaced.
func (r *route) recordOutcome(called *target, outcome routing.Outcome) {
	if called != r.target.Load() || outcome == routing.Served && r.selector.IsIdle() {
		return
	}
	r.selector.RecordCall(r.router.readClock(), called.address, outcome)
	if outcome != routing.Served || r.selector.IsOwnerProbeDue() {
		r.advanceSelector()
	}
}

// offerSelectorOwner leaves a gateway that has become the owner, or a former owner that now is none, for the right way to call it.
func (r *route) offerSelectorOwner(isCallable bool) {
	r.selector.OfferOwner(r.owner, isCallable)
	if isCallable && r.selector.Address == r.owner {
		r.setTarget(endpoint{r.owner, false})
	}
}

// listCandidates returns the addresses through which the tile may be called: its replicas, which differ between tiles and so
// share the load of a failed path, those of the configuration, and a few other nodes. Behind a load balancer no node is one.
func (r *route) listCandidates() (candidates []string) {
	if len(r.replicas) == 0 && !r.isRemoved {
		return nil
	}
	table, config := r.router.table.Load(), &r.router.config
	add := func(addresses ...string) {
		for _, address := range addresses {
			if address != "" && !slices.Contains(candidates, address) {
				candidates = append(candidates, address)
			}
		}
	}
	for _, address := range slices.Concat([]string{r.owner}, r.replicas) {
		if table.canReachNodes || r.router.isConnected(address) {
			add(address)
		}
	}
	add(config.Routes[r.tile], table.source)
	add(config.Seeds...)
	add(r.router.spareRoutes...)
	if table.canReachNodes {
		add(table.spareNodes...)
	}
	return candidates
}

func (r *route) advanceSelector() {
	now := r.router.readClock()
	r.selector.IsPinned = r.usesProxy
	probed := r.selector.Advance(now, r.listCandidates())
	called := r.target.Load().endpoint
	if r.selector.Address != called.address {
		called = endpoint{r.selector.Address, r.selector.Address != r.owner}
		r.setTarget(called)
	}
	if probed == called.address {
		go r.probe(called)
	} else if probed != "" && r.admitsGatewayProbe() {
		r.queueProbe(endpoint{probed, probed != r.owner})
	}
	switch deadline := r.selector.Deadline(); {
	case deadline == routing.Never:
	case r.selectorTimer == nil:
		r.selectorTimer = time.AfterFunc(deadline-now, r.handleSelectorTimer)
	default:
		r.selectorTimer.Reset(deadline - now)
	}
}

// handleSelectorTimer takes the mutex.
func (r *route) handleSelectorTimer() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.router.ctx.Err() == nil {
		r.advanceSelector()
	}
}

// probe takes the mutex. A gateway that serves the tile also knows its present owner, placement and generation.
func (r *route) probe(destination endpoint) routing.Outcome {
	request := &sheafv1.ReadTileRequest{Tile: r.tile, Probe: true, Local: true, TimeoutMs: tileProbeReadTimeoutMs}
	_, err := callWithTimeout(r.router.ctx, tileProbeTimeout, func(ctx context.Context) (*sheafv1.ReadTileResponse, error) {
		return readNode(ctx, r.router.client, destination, multiplex.KindReadTile, request, sheafv1connect.SheafServiceClient.ReadTile)
	})
	outcome := routing.Served
	if err != nil {
		outcome = classifyFailure(err)
	}
	if connect.CodeOf(err) == connect.CodeNotFound {
		r.router.requestRefresh()
	} else if outcome == routing.Served && destination.isGateway {
		r.locateOwner(r.router.ctx, destination, time.Millisecond)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.router.ctx.Err() == nil {
		r.selector.RecordProbe(r.router.readClock(), destination.address, outcome)
		r.advanceSelector()
	}
	return outcome
}
