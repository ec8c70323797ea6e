package server

import (
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// Owners holds the topology, and the owner of each tile as far as this node knows, for goroutines outside the
// event loop. It only directs requests: a wrong entry costs a refusal, and never gives a wrong answer.
type Owners struct {
	selfID   topology.NodeID
	snapshot atomic.Pointer[topologySnapshot]
	// changeCount rises after each change of a view or of the topology.
	changeCount atomic.Uint64

	mutex sync.Mutex
	// byTile gains a tile on first use, since a node of a large cluster forwards to few.
	byTile map[cell.TileID]*tileOwner
	// hasUpdate is closed and replaced when this node gains a tile or the topology changes.
	hasUpdate chan struct{}
}

// topologySnapshot is one topology.Local with what the server derives from it. It is immutable.
type topologySnapshot struct {
	*topology.Local
	// hosted has the tiles of which this node holds a replica or is about to.
	hosted map[cell.TileID]*tileOwner
	// compiledRevision is the latest revision whose tile definitions this node has all compiled.
	compiledRevision uint64
}

// tileOwner is the entry of one tile. It lasts until the tile is removed.
type tileOwner struct {
	name string
	// route is that of the latest topology that has the tile.
	route atomic.Pointer[topology.Route]
	// definition is nil unless this node hosts the tile and has compiled it.
	definition atomic.Pointer[topology.LocalTile]
	view       atomic.Pointer[ownerView]
	// ownEpoch is the last epoch in which this node owned the tile.
	ownEpoch atomic.Uint64
	// suspectedAt and searchedAt are the node times of the last calls of SuspectOwner and findSuccessor.
	suspectedAt, searchedAt atomic.Int64
}

// ownerView is what the node knows of a tile's owner, until isReplaced is closed.
type ownerView struct {
	node.Ownership
	isReplaced chan struct{}
	// outageStart is the node time since which every call to this owner has failed, most recently at
	// lastFailure. It is 0 if the last call succeeded.
	outageStart, lastFailure atomic.Int64
}

// NewOwners returns a table in which each tile's preferred node is the guess.
func NewOwners(local *topology.Local) *Owners {
	owners := &Owners{selfID: local.Self.ID, byTile: map[cell.TileID]*tileOwner{}, hasUpdate: make(chan struct{})}
	owners.SetTopology(local)
	return owners
}

// SetTopology is the node's Config.OnTopologyChange.
func (o *Owners) SetTopology(local *topology.Local) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	next := &topologySnapshot{Local: local, hosted: make(map[cell.TileID]*tileOwner, len(local.Tiles)), compiledRevision: local.Revision}
	for index := range local.Routes {
		route := &local.Routes[index]
		definition := local.TilesByID[route.ID]
		if definition == nil && !slices.Contains(route.Replicas, local.Self) {
			continue
		}
		if next.hosted[route.ID] = o.addEntry(route); definition == nil {
			next.compiledRevision = min(next.compiledRevision, max(route.Revision, 1)-1)
		} else if codec.IsOutdated(definition, route) {
			next.compiledRevision = min(next.compiledRevision, max(route.DefinitionRevision, 1)-1)
		}
	}
	o.snapshot.Store(next)
	for id, tile := range o.byTile {
		if o.updateEntry(tile, local, local.RoutesByID[id]); local.RoutesByID[id] == nil {
			delete(o.byTile, id)
		}
	}
	o.changeCount.Add(1)
	o.signalUpdate()
}

// updateEntry takes a tile's route in local, which is nil if the tile has been removed. Its requests then go
// to this node, which refuses them as not_found.
func (o *Owners) updateEntry(tile *tileOwner, local *topology.Local, route *topology.Route) {
	previous, known := tile.route.Load(), tile.view.Load().Ownership
	owner := known
	switch {
	case route == nil:
		detached := *previous // previous keeps every route of its revision in memory.
		route, owner = &detached, node.Ownership{Node: local.Self}
	case known.Epoch == 0:
		owner = node.Ownership{Node: route.Node}
	case known.Node != nil:
		owner.Node = local.NodesByID[known.Node.ID]
	}
	tile.route.Store(route)
	if tile.definition.Store(local.TilesByID[route.ID]); owner != known {
		o.replaceView(tile, owner)
	}
}

func (o *Owners) getTopology() *topology.Local { return o.snapshot.Load().Local }

// addEntry returns the entry of route's tile. The caller holds the mutex.
func (o *Owners) addEntry(route *topology.Route) *tileOwner {
	tile := o.byTile[route.ID]
	if tile == nil {
		tile = &tileOwner{name: route.Tile}
		tile.route.Store(route)
		tile.view.Store(&ownerView{Ownership: node.Ownership{Node: route.Node}, isReplaced: make(chan struct{})})
		o.byTile[route.ID] = tile
	}
	return tile
}

// get returns the entry of a tile. route may be of an earlier revision.
func (o *Owners) get(route *topology.Route) *tileOwner {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	tile := o.byTile[route.ID]
	if tile == nil {
		local := o.getTopology()
		tile = o.addEntry(route)
		o.updateEntry(tile, local, local.RoutesByID[route.ID])
	}
	return tile
}

// resolveTile returns the entry of the named tile, or a refusal.
func (o *Owners) resolveTile(name string) (*tileOwner, error) {
	route, err := codec.ResolveRoute(o.getTopology(), name)
	if err != nil {
		return nil, err
	}
	return o.get(route), nil
}

// getOwnership returns what is known of a tile's owner, without adding an entry.
func (o *Owners) getOwnership(route *topology.Route) node.Ownership {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if tile := o.byTile[route.ID]; tile != nil {
		return tile.view.Load().Ownership
	}
	return node.Ownership{Node: route.Node}
}

// Update is the node's Config.OnOwnerChange.
func (o *Owners) Update(route *topology.Route, owner node.Ownership) {
	tile := o.get(route)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if known := tile.view.Load().Ownership; owner != known && (owner.Epoch >= known.Epoch || o.isSelfNode(known.Node)) {
		o.replaceView(tile, owner)
	}
	if o.isSelf(owner) {
		tile.ownEpoch.Store(owner.Epoch)
		o.signalUpdate()
	}
}

// learn records an owner that another node has named. Only this node knows whether it owns a tile itself.
func (o *Owners) learn(tile *tileOwner, owner node.Ownership) {
	if owner.Node == nil || o.isSelfNode(owner.Node) {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if owner.Epoch > tile.view.Load().Epoch {
		o.replaceView(tile, owner)
	}
}

// learnAddress is learn for a client address. That only selects among the cluster's nodes, so that a token goes to no other host.
func (o *Owners) learnAddress(tile *tileOwner, address string, epoch uint64) {
	if address == "" {
		return
	}
	nodes := o.getTopology().Nodes
	if index := slices.IndexFunc(nodes, func(member *topology.Peer) bool { return member.ClientAddress == address }); index >= 0 {
		o.learn(tile, node.Ownership{Node: nodes[index], Epoch: epoch})
	}
}

func (o *Owners) replaceView(tile *tileOwner, owner node.Ownership) {
	close(tile.view.Swap(&ownerView{Ownership: owner, isReplaced: make(chan struct{})}).isReplaced)
	o.changeCount.Add(1)
}

// isSelfNode compares IDs, because a node whose address changes gets a new Peer. peer may be nil.
func (o *Owners) isSelfNode(peer *topology.Peer) bool { return peer != nil && peer.ID == o.selfID }

// isSelf reports whether owner is this node, and not merely by the default guess.
func (o *Owners) isSelf(owner node.Ownership) bool {
	return o.isSelfNode(owner.Node) && owner.Epoch > 0
}

// signalUpdate needs the mutex.
func (o *Owners) signalUpdate() {
	close(o.hasUpdate)
	o.hasUpdate = make(chan struct{})
}

// getUpdateSignal returns a channel that is closed when this node next gains a tile or the topology changes.
func (o *Owners) getUpdateSignal() <-chan struct{} {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.hasUpdate
}

// selectTarget returns the node to ask for the tile. Without a known owner, a replica's refusal tells what it waits for.
func (o *Owners) selectTarget(tile *tileOwner, view *ownerView) *topology.Peer {
	switch {
	case view.Node != nil:
		return view.Node
	case tile.definition.Load() != nil:
		return o.getTopology().Self
	default:
		return tile.route.Load().Node
	}
}

// isLocal reports whether a write should go to this node's event loop as it was decoded.
func (o *Owners) isLocal(write *pendingWrite) bool {
	tile, definition := write.tile, write.request.Tile
	return definition != nil && definition == tile.definition.Load() && o.isSelfNode(o.selectTarget(tile, tile.view.Load()))
}

// getOwnOwnership returns this node with the last epoch in which it owned the tile.
func (o *Owners) getOwnOwnership(tile *tileOwner) node.Ownership {
	return node.Ownership{Node: o.getTopology().Self, Epoch: tile.ownEpoch.Load()}
}

// isSuperseded reports whether the view names another owner than target.
func (v *ownerView) isSuperseded(target *topology.Peer) bool {
	return v.Node != nil && v.Node != target
}

// outageMemory is the time without a failed call after which a further failure begins a new outage.
const outageMemory = 10 * time.Second

// recordFailure returns how long the calls to this owner have been failing.
func (v *ownerView) recordFailure(now time.Duration) time.Duration {
	start := time.Duration(v.outageStart.Load())
	if previous := time.Duration(v.lastFailure.Swap(int64(now))); start == 0 || now-previous > outageMemory {
		start = now
		v.outageStart.Store(int64(start))
	}
	return now - start
}

func (v *ownerView) recordSuccess() {
	if v.outageStart.Load() != 0 {
		v.outageStart.Store(0)
	}
}

func convertOwner(tile string, owner node.Ownership) *sheafv1.TileOwner {
	message := &sheafv1.TileOwner{Tile: tile, Epoch: owner.Epoch}
	if owner.Node != nil {
		message.Node, message.ClientAddress = owner.Node.Name, owner.Node.ClientAddress
	}
	return message
}

// setOwnerHeaders does nothing for an ownership without a node.
func setOwnerHeaders(header http.Header, owner node.Ownership) {
	if owner.Node != nil {
		header.Set(sheafv1.OwnerHeader, owner.Node.ClientAddress)
		header.Set(sheafv1.EpochHeader, strconv.FormatUint(owner.Epoch, 10))
	}
}

// parseEpochHeader returns 0 if the header is absent or malformed.
func parseEpochHeader(header http.Header) uint64 {
	epoch, _ := strconv.ParseUint(header.Get(sheafv1.EpochHeader), 10, 64)
	return epoch
}
