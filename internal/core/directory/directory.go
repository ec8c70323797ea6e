// Package directory tracks which node owns each tile that this node deals with.
//
// An entry is only a hint: every message that depends on it names the owner epoch for which it was composed.
// A new owner announces itself to all replicas of its neighbours, so that their backups know it too. A node
// that gets no answer asks the tile's replicas, which also makes them check the owner.
//
// When B takes a tile from A, and its announcement to the neighbour N is lost:
//
//	N -> A         Exchange       no answer
//	N -> A, B, C   Locate(A, 4)   a replica that knows of no later owner probes A
//	C -> N         Owner(B, 5)    5 is above 4, so N replaces its entry
//	N -> B         Exchange       composed for epoch 5
package directory

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Ownership is the owner of a tile with its epoch.
type Ownership struct {
	Node *topology.Peer
	// Epoch is the number of the epoch with which Node took the tile, or 0 if Node is only the preferred owner.
	Epoch uint64
}

// Entry is the latest known owner of a tile.
type Entry struct {
	Route *topology.Route
	Ownership
	// LearnedTime is a unique time of the node's clock from after the owner epoch had committed.
	LearnedTime uint64
	query
	inquiries []inquiry
}

// Handler receives the directory's events.
type Handler interface {
	// HandleOwnerChange reports a higher Epoch of an entry.
	HandleOwnerChange(*Entry)
	// HandleSuspicion reports that some node gets no answer from the owner of a tile.
	HandleSuspicion(cell.TileID)
}

// Directory holds the entries of one node.
type Directory struct {
	local    *topology.Local
	link     *link.Link
	clock    *timer.Clock
	handler  Handler
	entries  map[cell.TileID]*Entry
	locators map[topology.NodeID]*locator
	message  []byte
}

// New returns a directory that assumes the preferred owners.
func New(local *topology.Local, l *link.Link, clock *timer.Clock, handler Handler) *Directory {
	return &Directory{
		local: local, link: l, clock: clock, handler: handler, entries: map[cell.TileID]*Entry{}, locators: map[topology.NodeID]*locator{},
	}
}

// SetTopology follows a new revision. An entry whose node has been removed keeps its epoch.
func (d *Directory) SetTopology(local *topology.Local) {
	d.local = local
	for tile, entry := range d.entries {
		route := local.GetRoute(tile)
		if route == nil {
			delete(d.entries, tile)
			continue
		}
		previousNode := entry.Node.ID
		if entry.Route, entry.Node = route, local.NodesByID[previousNode]; entry.Node == nil || entry.Epoch == 0 {
			entry.Node = route.Node
		}
		if entry.Node.ID != previousNode {
			entry.query = query{}
		}
	}
}

// Get returns the entry of a tile, or nil if the topology lacks the tile.
func (d *Directory) Get(tile cell.TileID) *Entry {
	entry := d.entries[tile]
	if entry != nil {
		return entry
	}
	if route := d.local.GetRoute(tile); route != nil {
		entry = &Entry{Route: route, Ownership: Ownership{Node: route.Node}}
		d.entries[tile] = entry
	}
	return entry
}

// GetOrDetach is Get for a tile that an outdated definition names. A removed one gets an entry that never has an owner.
func (d *Directory) GetOrDetach(tile cell.TileID) *Entry {
	if entry := d.Get(tile); entry != nil {
		return entry
	}
	return &Entry{Route: &topology.Route{ID: tile}, Ownership: Ownership{Node: d.local.Self}}
}

// Observe records that node has served tile with the given owner epoch.
func (d *Directory) Observe(tile cell.TileID, node topology.NodeID, ownerEpoch uint64) {
	if entry := d.Get(tile); entry != nil && ownerEpoch > entry.Epoch && d.local.NodesByID[node] != nil {
		d.cancelQueries(entry)
		entry.Ownership, entry.LearnedTime = Ownership{d.local.NodesByID[node], ownerEpoch}, d.clock.TakeUniqueTime()
		d.handler.HandleOwnerChange(entry)
	}
}

func (d *Directory) encode(entry *Entry, messageType wire.MessageType) []byte {
	d.message = (&wire.Owner{Tile: entry.Route.ID, Node: entry.Node.ID, OwnerEpoch: entry.Epoch}).Append(d.message[:0], messageType)
	return d.message
}

func (d *Directory) sendOwner(peer *link.Peer, entry *Entry) {
	d.link.Send(peer, wire.ClassCommit, d.encode(entry, wire.TypeOwner))
}

// Correct tells peer the owner of a tile, and reports true, if that is later than the owner epoch which peer assumes.
func (d *Directory) Correct(peer *link.Peer, tile cell.TileID, assumedOwnerEpoch uint64) bool {
	entry := d.Get(tile)
	if entry == nil || entry.Epoch <= assumedOwnerEpoch {
		return false
	}
	d.sendOwner(peer, entry)
	return true
}

// Retire tells peer that the owner epoch after that of entry is used, so that it leaves its own for a higher one.
func (d *Directory) Retire(peer *link.Peer, entry *Entry) {
	d.sendOwner(peer, &Entry{Route: entry.Route, Ownership: Ownership{entry.Node, entry.Epoch + 1}})
}

// Announce records that this node now serves tile, and tells every replica of its neighbours, and the nodes that have asked.
func (d *Directory) Announce(tile *topology.LocalTile, ownerEpoch uint64) {
	d.Observe(tile.ID, d.local.Self.ID, ownerEpoch)
	isTold := map[*topology.Peer]bool{d.local.Self: true}
	tellNodes := func(nodes []*topology.Peer) {
		for _, node := range nodes {
			if !isTold[node] {
				isTold[node] = true
				d.sendOwner(d.link.GetPeer(node.ID), d.Get(tile.ID))
			}
		}
	}
	for _, overlap := range tile.Overlaps {
		tellNodes(d.GetOrDetach(overlap.NeighbourID).Route.Replicas)
	}
	tellNodes(d.takeInquirers(d.GetOrDetach(tile.ID)))
}

// HandleMessage handles a wire.TypeOwner or a wire.TypeLocate.
func (d *Directory) HandleMessage(message link.Message) error {
	var owner wire.Owner
	if err := owner.Decode(message.Body); err != nil {
		return err
	}
	d.Observe(owner.Tile, owner.Node, owner.OwnerEpoch)
	// A correction that crosses the receiver's own news is not corrected again, so none circulates.
	isAnnouncement := message.Type == wire.TypeOwner && owner.Node == message.Peer.ID
	if (message.Type == wire.TypeLocate || isAnnouncement) && !d.Correct(message.Peer, owner.Tile, owner.OwnerEpoch) && !isAnnouncement {
		if entry := d.Get(owner.Tile); entry != nil {
			d.recordInquiry(entry, message.Peer)
		}
		d.handler.HandleSuspicion(owner.Tile)
	}
	return nil
}
