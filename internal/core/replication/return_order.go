package replication

import "github.com/sarnhold-transit/sheafstore/internal/model/topology"

// An overlap within one node costs no datagram. While half of a node's tiles have returned in random order, half of the overlaps
// between them cross the network. A node that returns one tile at a time therefore chooses the one that separates the fewest
// neighbours, so the returned tiles grow as one region (journal/decisions/site-return.md).

// returnRequestDuration is how long a request for a return is valid. An owner repeats it at each review.
const returnRequestDuration = 2 * reviewInterval

func (l *Log) awaitsReturn() bool {
	return l.owner != nil && l.owner.phase == ownerServing && l.host.Clock.Now < l.owner.returnRequestExpiresAt
}

// requestReturn reports whether a handover to successor may be prepared. If not, the owner is reviewed when its tile is the next.
func (o *Owner) requestReturn(successor *backup) bool {
	h := o.host
	if o.log.tile == topology.StateTile || o.countHandoverSlots(successor) > 1 {
		return true
	}
	o.returnRequestExpiresAt = h.Clock.Now + returnRequestDuration
	h.updateNextReturn()
	return h.nextReturn == o.log
}

// updateNextReturn replaces a nextReturn that has begun its handover, or no longer requests one.
func (h *Host) updateNextReturn() {
	if h.nextReturn != nil && h.nextReturn.awaitsReturn() {
		return
	}
	h.nextReturn = nil
	minCost := 0
	for _, l := range h.logs {
		if !l.awaitsReturn() {
			continue
		}
		if cost := l.computeReturnCost(); h.nextReturn == nil || cost < minCost {
			h.nextReturn, minCost = l, cost
		}
	}
	if h.nextReturn != nil {
		h.nextReturn.owner.reviewSoon()
	}
}

// computeReturnCost returns the number of overlaps that the tile's return takes out of this node, less those that it may bring into the other.
func (l *Log) computeReturnCost() (cost int) {
	h := l.host
	tile := h.Topology.TilesByID[l.tile]
	if tile == nil {
		return 0
	}
	for _, overlap := range tile.Overlaps {
		switch neighbour := h.logsByTile[overlap.NeighbourID]; {
		case neighbour == nil:
		case neighbour.owner != nil && neighbour.owner.phase == ownerServing:
			cost++
		case neighbour.owner != nil || neighbour.leader.contact != nil && neighbour.leader.node == l.route.Node:
			cost--
		}
	}
	return cost
}
