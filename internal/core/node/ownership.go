package node

import (
	"iter"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// suspectInterval limits the complaints that clients cause about one tile.
	suspectInterval = 10 * time.Millisecond
	// connectInterval keeps the handshakes of connectPeers, under 0.5 ms each, below 3% of a core.
	connectInterval = 20 * time.Millisecond
)

// GetOwner returns the latest owner of a tile that the node knows of.
func (n *Node) GetOwner(route *topology.Route) Ownership {
	owner, local := n.directory.Get(route.ID).Ownership, n.config.Topology
	if owner.Node == local.Self && !n.IsServing(local.TilesByID[route.ID]) {
		owner.Node = nil
	}
	return owner
}

// IsServing reports whether the node believes that it owns tile, which may be nil. A deposed owner may believe so too.
func (n *Node) IsServing(tile *topology.LocalTile) bool {
	return tile != nil && n.tiles[tile.Index] != nil
}

func (n *Node) reportOwner(route *topology.Route) {
	if n.config.OnOwnerChange != nil {
		n.config.OnOwnerChange(route, n.GetOwner(route))
	}
}

// SuspectOwner asks a tile's replicas to check its owner, and to name a later one.
func (n *Node) SuspectOwner(route *topology.Route) {
	if n.err == nil {
		n.directory.Locate(n.directory.Get(route.ID), suspectInterval)
	}
}

// BeginLeave prepares a shutdown: it hands the node's tiles over, and has its replicas excluded as voters.
func (n *Node) BeginLeave() {
	if n.err != nil {
		return
	}
	n.isLeaving = true
	for t := range n.listOwnedTiles() {
		t.sealStrips()
	}
	n.host.BeginLeave()
}

// HasLeft reports, after BeginLeave, that waiting longer would not help any tile.
func (n *Node) HasLeft() bool { return n.err != nil || n.host.HasLeft() }

// DeclareLost states that the disk of machine will never return, so that elections may go on without it. It
// counts only if every other replica of a tile has been told, and ends with this process. It returns the
// number of this node's tiles that have a replica there.
func (n *Node) DeclareLost(machine string) (tileCount int) {
	if n.err != nil {
		return 0
	}
	return n.host.DeclareLost(machine)
}

func (n *Node) listOwnedTiles() iter.Seq[*ownedTile] {
	return func(yield func(*ownedTile) bool) {
		for _, t := range n.tiles {
			if t != nil && !yield(t) {
				return
			}
		}
	}
}

func (n *Node) markInitializedIfReady() {
	if !n.host.IsInitialized() && !slices.ContainsFunc(n.config.Topology.Tiles, func(tile *topology.LocalTile) bool { return !n.host.GetLog(tile.ID).HasHadOwner() }) {
		n.host.MarkInitialized()
	}
}

// connectPeers sends one datagram to each node that a failover or a broadcast may need, which makes the
// transport open a session. Otherwise each would wait for several handshakes. Nothing is repeated: a node
// that is down connects in the other direction when it starts.
func (n *Node) connectPeers() {
	local := n.config.Topology
	var nodes []topology.NodeID
	for _, tile := range local.Tiles {
		for _, overlap := range tile.Overlaps {
			for _, node := range overlap.NeighbourRoute.Replicas {
				nodes = append(nodes, node.ID)
			}
		}
		for _, strip := range tile.Strips {
			if tile.Route.Node == local.Self && !n.config.DisableShortcuts {
				for _, member := range gossip.ListShortcuts(strip) {
					nodes = append(nodes, local.RoutesByID[member].Node.ID)
				}
			}
		}
	}
	slices.Sort(nodes)
	nodes = slices.Clone(slices.Compact(nodes))
	// Starting after its own ID keeps nodes that start together from connecting to the same peer at once.
	selfIndex, _ := slices.BinarySearch(nodes, local.Self.ID)
	nodes = slices.Concat(nodes[selfIndex:], nodes[:selfIndex])

	connectTimer := new(timer.Timer)
	n.clock.Init(connectTimer, func() {
		for len(nodes) > 0 {
			peer := n.link.GetPeer(nodes[0])
			if nodes = nodes[1:]; !peer.IsSelf() && peer.LastHeardAt == 0 {
				n.link.SendPong(peer)
				connectTimer.SetAfter(connectInterval)
				return
			}
		}
	})
	connectTimer.SetAfter(connectInterval)
}
