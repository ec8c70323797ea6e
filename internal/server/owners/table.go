// Package owners tells the goroutines outside the event loop which node owns each tile.
package owners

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

// Table holds the topology, and the owner of each tile as far as this node knows, for goroutines outside the
// event loop. It only directs requests: a wrong entry costs a refusal, and never gives a wrong answer.
type Table struct {
	selfID      topology.NodeID
	routing     atomic.Pointer[Routing]
	changeCount atomic.Uint64

	mutex sync.Mutex
	// byTile gains a tile on first use, since a node of a large cluster forwards to few.
	byTile map[cell.TileID]*Tile
	// hasUpdate is closed and replaced when this node gains a tile or the topology changes.
	hasUpdate chan struct{}
}

// Routing is one topology.Local with what the server derives from it. It is immutable.
type Routing struct {
	*topology.Local
	// Hosted has the tiles of which this node holds a replica or is about to.
	Hosted map[cell.TileID]*Tile
	// CompiledRevision is the latest revision whose tile definitions this node has all compiled.
	CompiledRevision uint64
}

// Tile is the entry of one tile. It lasts until the tile is removed.
type Tile struct {
	Name string
	// Route is that of the latest topology that has the tile.
	Route atomic.Pointer[topology.Route]
	// Definition is nil unless this node hosts the tile and has compiled it.
	Definition atomic.Pointer[topology.LocalTile]
	View       atomic.Pointer[View]
	// OwnEpoch is the last epoch in which this node owned the tile.
	OwnEpoch atomic.Uint64
	// SuspectedAt and SearchedAt are the node times of the last calls of SuspectOwner and FindSuccessor.
	SuspectedAt, SearchedAt atomic.Int64
}

// View is what the node knows of a tile's owner, until IsReplaced is closed.
type View struct {
	node.Ownership
	IsReplaced chan struct{}
	// outageStart is the node time since which every call to this owner has failed, most recently at
	// lastFailure. It is 0 if the last call succeeded.
	outageStart, lastFailure atomic.Int64
}

// NewTable returns a table in which each tile's preferred node is the guess.
func NewTable(local *topology.Local) *Table {
	owners := &Table{selfID: local.Self.ID, byTile: map[cell.TileID]*Tile{}, hasUpdate: make(chan struct{})}
	owners.SetTopology(local)
	return owners
}

// SetTopology is the node's Config.OnTopologyChange.
func (t *Table) SetTopology(local *topology.Local) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	next := &Routing{Local: local, Hosted: make(map[cell.TileID]*Tile, len(local.Tiles)), CompiledRevision: local.Revision}
	for _, route := range local.PlacedRoutes {
		definition := local.TilesByID[route.ID]
		if next.Hosted[route.ID] = t.addEntry(route); definition == nil {
			next.CompiledRevision = min(next.CompiledRevision, max(route.Revision, 1)-1)
		} else if codec.IsOutdated(definition, route) {
			next.CompiledRevision = min(next.CompiledRevision, max(route.DefinitionRevision, 1)-1)
		}
	}
	t.routing.Store(next)
	for id, tile := range t.byTile {
		if t.updateEntry(tile, local, local.GetRoute(id)); local.GetRoute(id) == nil {
			delete(t.byTile, id)
		}
	}
	t.changeCount.Add(1)
	t.signalUpdate()
}

// updateEntry takes a tile's route in local, which is nil if the tile has been removed. Its requests then go
// to this node, which refuses them as not_found.
func (t *Table) updateEntry(tile *Tile, local *topology.Local, route *topology.Route) {
	previous, known := tile.Route.Load(), tile.View.Load().Ownership
	owner := known
	switch {
	case route == nil:
		detached := *previous // previous may keep every route of its generation in memory.
		route, owner = &detached, node.Ownership{Node: local.Self}
	case known.Epoch == 0:
		owner = node.Ownership{Node: route.Node}
	case known.Node != nil:
		owner.Node = local.NodesByID[known.Node.ID]
	}
	tile.Route.Store(route)
	if tile.Definition.Store(local.TilesByID[route.ID]); owner != known {
		t.replaceView(tile, owner)
	}
}

// Routing returns the current topology with its hosted tiles.
func (t *Table) Routing() *Routing { return t.routing.Load() }

// ChangeCount returns a number that rises after each change of a view or of the topology.
func (t *Table) ChangeCount() uint64 { return t.changeCount.Load() }

// Topology returns the current topology.
func (t *Table) Topology() *topology.Local { return t.routing.Load().Local }

// addEntry returns the entry of route's tile. The caller holds the mutex.
func (t *Table) addEntry(route *topology.Route) *Tile {
	tile := t.byTile[route.ID]
	if tile == nil {
		tile = &Tile{Name: route.Tile}
		tile.Route.Store(route)
		tile.View.Store(&View{Ownership: node.Ownership{Node: route.Node}, IsReplaced: make(chan struct{})})
		t.byTile[route.ID] = tile
	}
	return tile
}

// Get returns the entry of a tile. route may be of an earlier revision.
func (t *Table) Get(route *topology.Route) *Tile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tile := t.byTile[route.ID]
	if tile == nil {
		local := t.Topology()
		tile = t.addEntry(route)
		t.updateEntry(tile, local, local.GetRoute(route.ID))
	}
	return tile
}

// ResolveTile returns the entry of the named tile, or a refusal.
func (t *Table) ResolveTile(name string) (*Tile, error) {
	route, err := codec.ResolveRoute(t.Topology(), name)
	if err != nil {
		return nil, err
	}
	return t.Get(route), nil
}

// GetOwnership returns what is known of a tile's owner, without adding an entry.
func (t *Table) GetOwnership(route *topology.Route) node.Ownership {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if tile := t.byTile[route.ID]; tile != nil {
		return tile.View.Load().Ownership
	}
	return node.Ownership{Node: route.Node}
}

// Update is the node's Config.OnOwnerChange.
func (t *Table) Update(route *topology.Route, owner node.Ownership) {
	tile := t.Get(route)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if known := tile.View.Load().Ownership; owner != known && (owner.Epoch >= known.Epoch || t.IsSelfNode(known.Node)) {
		t.replaceView(tile, owner)
	}
	if t.IsSelf(owner) {
		tile.OwnEpoch.Store(owner.Epoch)
		t.signalUpdate()
	}
}

// Learn records an owner that another node has named. Only this node knows whether it owns a tile itself.
func (t *Table) Learn(tile *Tile, owner node.Ownership) {
	if owner.Node == nil || t.IsSelfNode(owner.Node) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if owner.Epoch > tile.View.Load().Epoch {
		t.replaceView(tile, owner)
	}
}

// LearnAddress is Learn for a client address. That only selects among the cluster's nodes, so that a token goes to no other host.
func (t *Table) LearnAddress(tile *Tile, address string, epoch uint64) {
	if address == "" {
		return
	}
	nodes := t.Topology().Nodes
	if index := slices.IndexFunc(nodes, func(member *topology.Peer) bool { return member.ClientAddress == address }); index >= 0 {
		t.Learn(tile, node.Ownership{Node: nodes[index], Epoch: epoch})
	}
}

func (t *Table) replaceView(tile *Tile, owner node.Ownership) {
	close(tile.View.Swap(&View{Ownership: owner, IsReplaced: make(chan struct{})}).IsReplaced)
	t.changeCount.Add(1)
}

// IsSelfNode compares IDs, because a node whose address changes gets a new Peer. peer may be nil.
func (t *Table) IsSelfNode(peer *topology.Peer) bool { return peer != nil && peer.ID == t.selfID }

// IsSelf reports whether owner is this node, and not merely by the default guess.
func (t *Table) IsSelf(owner node.Ownership) bool {
	return t.IsSelfNode(owner.Node) && owner.Epoch > 0
}

// signalUpdate needs the mutex.
func (t *Table) signalUpdate() {
	close(t.hasUpdate)
	t.hasUpdate = make(chan struct{})
}

// GetUpdateSignal returns a channel that is closed when this node next gains a tile or the topology changes.
func (t *Table) GetUpdateSignal() <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.hasUpdate
}

// SelectTarget returns the node to ask for the tile. Without a known owner, a replica's refusal tells what it waits for.
func (t *Table) SelectTarget(tile *Tile, view *View) *topology.Peer {
	switch {
	case view.Node != nil:
		return view.Node
	case tile.Definition.Load() != nil:
		return t.Topology().Self
	default:
		return tile.Route.Load().Node
	}
}

// GetOwnOwnership returns this node with the last epoch in which it owned the tile.
func (t *Table) GetOwnOwnership(tile *Tile) node.Ownership {
	return node.Ownership{Node: t.Topology().Self, Epoch: tile.OwnEpoch.Load()}
}

// IsSuperseded reports whether the view names another owner than target.
func (v *View) IsSuperseded(target *topology.Peer) bool {
	return v.Node != nil && v.Node != target
}

// outageMemory is the time without a failed call after which a further failure begins a new outage.
const outageMemory = 10 * time.Second

// RecordFailure returns how long the calls to this owner have been failing.
func (v *View) RecordFailure(now time.Duration) time.Duration {
	start := time.Duration(v.outageStart.Load())
	if previous := time.Duration(v.lastFailure.Swap(int64(now))); start == 0 || now-previous > outageMemory {
		start = now
		v.outageStart.Store(int64(start))
	}
	return now - start
}

// RecordSuccess ends an outage.
func (v *View) RecordSuccess() {
	if v.outageStart.Load() != 0 {
		v.outageStart.Store(0)
	}
}

// Convert returns the message that names the owner of tile.
func Convert(tile string, owner node.Ownership) *sheafv1.TileOwner {
	message := &sheafv1.TileOwner{Tile: tile, Epoch: owner.Epoch}
	if owner.Node != nil {
		message.Node, message.ClientAddress = owner.Node.Name, owner.Node.ClientAddress
	}
	return message
}

// SetHeaders does nothing for an ownership without a node.
func SetHeaders(header http.Header, owner node.Ownership) {
	if owner.Node != nil {
		header.Set(sheafv1.OwnerHeader, owner.Node.ClientAddress)
		header.Set(sheafv1.EpochHeader, strconv.FormatUint(owner.Epoch, 10))
	}
}

// ParseEpochHeader returns 0 if the header is absent or malformed.
func ParseEpochHeader(header http.Header) uint64 {
	epoch, _ := strconv.ParseUint(header.Get(sheafv1.EpochHeader), 10, 64)
	return epoch
}
