package server

import (
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Owners holds the owner of each tile as far as this node knows, for goroutines outside the event loop.
// It only directs requests: a wrong entry costs a refusal, and never gives a wrong answer.
type Owners struct {
	self *topology.Peer
	// hosted is parallel to topology.Local.Tiles.
	hosted []*tileOwner
	// changeCount rises after each change of a view.
	changeCount atomic.Uint64

	mutex sync.Mutex
	// byTile gains a tile on first use, since a node of a large cluster forwards to few.
	byTile map[string]*tileOwner
	// hasGained is closed and replaced when this node gains a tile.
	hasGained chan struct{}
}

// tileOwner is the entry of one tile.
type tileOwner struct {
	route    *topology.Route
	isHosted bool
	view     atomic.Pointer[ownerView]
	// ownEpoch is the last epoch in which this node owned the tile.
	ownEpoch atomic.Uint64
	// suspectedAt is the node time of the last call of SuspectOwner.
	suspectedAt atomic.Int64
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
	owners := &Owners{self: local.Self, byTile: map[string]*tileOwner{}, hasGained: make(chan struct{})}
	for _, tile := range local.Tiles {
		entry := owners.get(tile.Route)
		entry.isHosted, owners.hosted = true, append(owners.hosted, entry)
	}
	return owners
}

func (o *Owners) get(route *topology.Route) *tileOwner {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	tile := o.byTile[route.Tile]
	if tile == nil {
		tile = &tileOwner{route: route}
		tile.view.Store(&ownerView{Ownership: node.Ownership{Node: route.Node}, isReplaced: make(chan struct{})})
		o.byTile[route.Tile] = tile
	}
	return tile
}

// getOwnership returns what is known of a tile's owner, without adding an entry.
func (o *Owners) getOwnership(route *topology.Route) node.Ownership {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if tile := o.byTile[route.Tile]; tile != nil {
		return tile.view.Load().Ownership
	}
	return node.Ownership{Node: route.Node}
}

// Update is the node's Config.OnOwnerChange.
func (o *Owners) Update(route *topology.Route, owner node.Ownership) {
	tile := o.get(route)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if known := tile.view.Load().Ownership; owner != known && (owner.Epoch >= known.Epoch || known.Node == o.self) {
		o.replaceView(tile, owner)
	}
	if o.isSelf(owner) {
		tile.ownEpoch.Store(owner.Epoch)
		close(o.hasGained)
		o.hasGained = make(chan struct{})
	}
}

// learn records an owner that another node has named. Only this node knows whether it owns a tile itself.
func (o *Owners) learn(tile *tileOwner, owner node.Ownership) {
	if owner.Node == nil || owner.Node == o.self {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if owner.Epoch > tile.view.Load().Epoch {
		o.replaceView(tile, owner)
	}
}

func (o *Owners) replaceView(tile *tileOwner, owner node.Ownership) {
	close(tile.view.Swap(&ownerView{Ownership: owner, isReplaced: make(chan struct{})}).isReplaced)
	o.changeCount.Add(1)
}

// isSelf reports whether owner is this node, and not merely by the default guess.
func (o *Owners) isSelf(owner node.Ownership) bool { return owner.Node == o.self && owner.Epoch > 0 }

// getGainSignal returns a channel that is closed when this node next gains a tile.
func (o *Owners) getGainSignal() <-chan struct{} {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.hasGained
}

// selectTarget returns the node to ask for the tile. Without a known owner, a replica's refusal tells what it waits for.
func (o *Owners) selectTarget(tile *tileOwner, view *ownerView) *topology.Peer {
	switch {
	case view.Node != nil:
		return view.Node
	case tile.isHosted:
		return o.self
	default:
		return tile.route.Node
	}
}

// isLocal reports whether a request for the tile should go to this node's event loop.
func (o *Owners) isLocal(tile *tileOwner) bool {
	return o.selectTarget(tile, tile.view.Load()) == o.self
}

// getOwnOwnership returns this node with the last epoch in which it owned the tile.
func (o *Owners) getOwnOwnership(tile *tileOwner) node.Ownership {
	return node.Ownership{Node: o.self, Epoch: tile.ownEpoch.Load()}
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

func convertOwner(route *topology.Route, owner node.Ownership) *sheafv1.TileOwner {
	message := &sheafv1.TileOwner{Tile: route.Tile, Epoch: owner.Epoch}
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
