package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client/internal/routing"
)

// rerouteDelay is how long a tile's calls fail before the client doubts the topology and the epoch that it knows.
// A failover ends sooner, and so costs no node a topology response.
const rerouteDelay = time.Second

// endpoint is an address and the way in which it is called.
type endpoint struct {
	address string
	// isGateway marks a proxy, a load balancer or a node that is asked to forward calls to the owner.
	isGateway bool
}

// target is where a tile's calls go. Its ctx ends when another target replaces it or the client is closed.
type target struct {
	endpoint
	ctx      context.Context
	cancel   context.CancelFunc
	liveness *liveness
}

// route tracks the owner of one tile, and chooses between calling it directly and through a gateway.
// A wrong choice costs only time, since a node answers only for the tiles that it owns (journal/decisions/client-failover.md).
type route struct {
	router *router
	tile   string
	target atomic.Pointer[target]
	// isUsed is set from the tile's first call on, when the router follows its replicas.
	isUsed atomic.Bool
	// isFixed is set if the nodes are of a release without failover, which rejects after_sequences.
	isFixed atomic.Bool

	mutex sync.Mutex
	// owner is the address of the owner with the highest epoch seen. It is "" until the topology lists the tile.
	owner    string
	epoch    uint64
	replicas []string
	// revision and createdRevision are those of the TileRoute that gave replicas.
	revision, createdRevision uint64
	// isRemoved is set while the topology no longer lists the tile.
	isRemoved bool
	// usesProxy is set while the target is a proxy of Config.Routes that has not failed. It becomes a gateway only
	// after a refusal, since it may lead to the owner and pass upgraded connections on.
	usesProxy bool
	// failingSince is zero after a successful call.
	failingSince time.Time
	// session is the greatest that a write of the tile has returned.
	session   string
	suspicion suspicion
	// selector follows target, and changes it in advanceSelector.
	selector      routing.Selector
	selectorTimer *time.Timer
}

// setTarget interrupts the calls to the previous target. The caller holds the mutex.
func (r *route) setTarget(next endpoint) {
	previous := r.target.Load()
	if previous != nil && previous.endpoint == next {
		return
	}
	created := &target{endpoint: next, liveness: r.router.getLiveness(next.address)}
	created.ctx, created.cancel = context.WithCancel(r.router.ctx)
	r.target.Store(created)
	r.usesProxy, r.selector.Reachability, r.selector.AwaitsElections = false, &r.router.reachability, true
	r.selector.MoveTo(next.address)
	r.restartSilence()
	if previous != nil {
		previous.cancel()
	}
}

// applyTopology takes the tile's entry in the topology of table.
func (r *route) applyTopology(table *routeTable, tile *sheafv1.TileRoute) {
	owner, epoch := table.addressesByNode[tile.Owner], tile.Epoch
	if owner == "" {
		owner, epoch = table.addressesByNode[tile.Node], 0
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isFirst := r.owner == ""
	r.isFixed.Store(len(tile.Replicas) == 0)
	if r.setPlacement(table, tile); isFirst {
		r.owner, r.epoch, r.isRemoved = owner, epoch, false
		r.selector.OfferOwner(owner, false)
	} else if epoch > r.epoch || !table.hasNode(r.owner) {
		r.setOwner(owner, epoch)
	}
	configured := r.router.config.Routes[r.tile]
	switch {
	case isFirst && configured != "" && !table.hasNode(configured):
		r.usesProxy = true
	case isFirst && configured != "" && len(r.replicas) > 0 && !slices.Contains(r.replicas, configured):
		r.setTarget(endpoint{configured, true})
	case isFirst && (configured != "" || table.canReachNodes):
		r.setTarget(endpoint{owner, false})
	case isFirst:
		r.setTarget(endpoint{table.source, table.source != r.owner})
	}
	if r.isUsed.Load() {
		r.followReplicas()
	}
}

// setPlacement takes the replicas of tile unless they are outdated or on nodes that table lacks. It needs the mutex.
func (r *route) setPlacement(table *routeTable, tile *sheafv1.TileRoute) {
	replicas := make([]string, len(tile.Replicas))
	for index, node := range tile.Replicas {
		replicas[index] = table.addressesByNode[node]
	}
	if tile.Revision < r.revision || slices.Contains(replicas, "") {
		return
	}
	isRecreated := tile.CreatedRevision > r.createdRevision
	r.replicas, r.revision, r.createdRevision = replicas, tile.Revision, tile.CreatedRevision
	if isRecreated && r.owner != "" {
		r.session = ""
		r.setOwner(table.addressesByNode[tile.Node], 0)
	}
}

// offerPlacement is setPlacement for a report of an owner watch or of LocateTile.
func (r *route) offerPlacement(table *routeTable, tile *sheafv1.TileRoute) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.owner == "" {
		return
	}
	if r.setPlacement(table, tile); r.isUsed.Load() {
		r.router.followNodes(r.replicas)
	}
}

// applyRemoval takes a topology that lacks the tile. If an earlier one had it, its calls go to source, which
// refuses them as not_found, or forwards them once the tile has been added again.
func (r *route) applyRemoval(source string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRemoved = r.isRemoved || r.owner != ""; r.isRemoved {
		r.owner, r.epoch, r.replicas, r.session = "", 0, nil, ""
		r.selector.OfferOwner("", false)
		r.setTarget(endpoint{source, true})
	}
}

// markUsed starts following the tile's replicas.
func (r *route) markUsed() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isUsed.Store(true); r.owner == "" {
		r.router.requestRefresh()
	}
	r.followReplicas()
}

// followReplicas needs the mutex.
func (r *route) followReplicas() {
	r.router.followNodes(r.replicas)
	if !r.usesProxy && r.router.isConnected(r.owner) {
		r.offerSelectorOwner(true)
	}
}

// offerOwner adopts an owner whose epoch is the highest so far.
func (r *route) offerOwner(address string, epoch uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// Only the topology tells whether the target is a node or a proxy.
	if r.owner != "" && address != "" && epoch > r.epoch {
		r.setOwner(address, epoch)
	}
}

// isIndirect reports whether the target is a gateway or a proxy. The caller holds the mutex.
func (r *route) isIndirect() bool { return r.usesProxy || r.target.Load().isGateway }

// setOwner needs the mutex.
func (r *route) setOwner(address string, epoch uint64) {
	isChanged := address != r.owner
	if isChanged && r.isUsed.Load() && r.router.table.Load().hasNode(address) && len(r.replicas) > 0 {
		r.router.followNodes([]string{address}) // It may be a new replica, whose owner watch then names the others.
	}
	if isChanged && !r.router.table.Load().hasNode(address) {
		r.router.requestRefresh()
	}
	r.owner, r.epoch = address, epoch
	if isChanged {
		r.offerSelectorOwner(!r.isIndirect() || r.router.isConnected(address))
	}
}

// handleConnected leaves the gateway if the node at address, which has just answered, is the owner.
func (r *route) handleConnected(address string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if address != r.owner || r.usesProxy {
		return
	}
	r.offerSelectorOwner(true)
	if r.isUsed.Load() && !r.selector.IsIdle() {
		r.selector.RetryOwner()
		r.advanceSelector()
	}
}

// beginAttempt starts the wait for a response. endAttempt must follow.
func (r *route) beginAttempt() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.suspicion.attemptCount++; r.suspicion.attemptCount == 1 {
		r.restartSilence()
	}
}

// countEndedAttempt needs the mutex.
func (r *route) countEndedAttempt() {
	if r.suspicion.attemptCount--; r.suspicion.attemptCount == 0 {
		r.suspicion.timer.Stop()
	}
}

// endAttempt takes the outcome of a call to called. session is that of a committed write, or "".
func (r *route) endAttempt(called *target, session string, isUnconfirmed bool, err error) {
	r.mutex.Lock()
	r.countEndedAttempt()
	r.session = max(r.session, session)
	if called == r.target.Load() && (err == nil || connect.IsWireError(err)) {
		r.recordAnswer(session != "")
	}
	if err == nil {
		r.failingSince = time.Time{}
	}
	if isUnconfirmed {
		r.recordOutcome(called, routing.Unserved)
	} else if err == nil || connect.IsWireError(err) && !suggestsStaleRoute(err) {
		r.recordOutcome(called, routing.Served)
	}
	r.mutex.Unlock()
	if err != nil {
		r.reportFailure(called, err)
	}
}

// recordSuccess is for a call that is not an attempt.
func (r *route) recordSuccess(called *target) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failingSince = time.Time{}
	r.recordOutcome(called, routing.Served)
}

// reportFailure looks for a better target if err suggests that there is one.
func (r *route) reportFailure(called *target, err error) {
	if !suggestsStaleRoute(err) {
		return
	}
	hintAddress, hintEpoch := getOwnerHint(err)
	r.offerOwner(hintAddress, hintEpoch)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if called != r.target.Load() {
		return
	}
	if r.failingSince.IsZero() {
		r.failingSince = time.Now()
	}
	isLasting, isUnreachable := time.Since(r.failingSince) >= rerouteDelay, !connect.IsWireError(err)
	if isLasting {
		// The cluster may have been restored from a backup, with lower epochs and revisions.
		r.epoch, r.revision, r.failingSince = 0, 0, time.Now()
	}
	// After an outage of the network, every client would fetch the topology. A probe tells whether there is a new one.
	// So it would during an overload, although a connected backup reports each new owner, placement and generation.
	if isLasting && !isUnreachable && !r.hasConnectedBackup() || len(r.replicas) == 0 {
		r.router.requestRefresh()
	}
	r.recordOutcome(called, classifyFailure(err))
	switch {
	case called != r.target.Load():
	case r.usesProxy && !called.isGateway && getNotOwnerMetadata(err) != nil:
		r.setTarget(endpoint{called.address, true})
		r.usesProxy = true
	case r.epoch == 0 && r.owner != "" && hintAddress != "" && hintAddress != r.owner:
		r.setOwner(hintAddress, hintEpoch)
	default:
		r.startLocating(minLocateTimeout)
	}
}

func (r *route) getSession() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.session
}

// forgetSession drops session unless a write has replaced it.
func (r *route) forgetSession(session string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.session == session {
		r.session = ""
	}
}

// listBackups returns the addresses of the replicas other than the owner.
func (r *route) listBackups() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.replicas), func(address string) bool { return address == r.owner })
}
