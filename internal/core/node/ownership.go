package node

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// suspectInterval limits the suspicions that clients cause about one tile.
	suspectInterval = 10 * time.Millisecond
	// connectInterval keeps the handshakes of connectPeers, under 0.5 ms each, below 3% of a core.
	connectInterval = 20 * time.Millisecond
)

// GetOwner returns the latest owner of a tile that the node knows of.
func (n *Node) GetOwner(route *topology.Route) Ownership {
	entry := n.directory.Get(route.ID)
	if entry == nil {
		return Ownership{}
	}
	owner := entry.Ownership
	if owner.Node == n.installed.Local.Self && !n.tiles.Owns(route.ID) && (route.ID != topology.StateTile || n.controller == nil) {
		owner.Node = nil
	}
	return owner
}

func (n *Node) reportOwner(tile cell.TileID) {
	if route := n.installed.Local.GetRoute(tile); route != nil && n.config.OnOwnerChange != nil {
		n.config.OnOwnerChange(route, n.GetOwner(route))
	}
}

// claimOwnerEpoch reports whether an owner epoch that begins is above all that the node knows of. If not, it ends it.
func (n *Node) claimOwnerEpoch(tile cell.TileID, ownerEpoch uint64) bool {
	known := n.directory.Get(tile).Epoch
	if known >= ownerEpoch {
		n.host.GetLog(tile).Outrank(known)
	}
	n.reporter.CheckSoon()
	return known < ownerEpoch
}

// SuspectOwner asks a tile's replicas to check its owner, and to name a later one.
func (n *Node) SuspectOwner(route *topology.Route) { n.LocateOwner(route, directory.PriorityUrgent) }

// LocateOwner is SuspectOwner with any priority.
func (n *Node) LocateOwner(route *topology.Route, priority directory.Priority) {
	if entry := n.directory.Get(route.ID); entry != nil && n.err == nil {
		n.directory.Locate(entry, wire.ClassCommit, priority, suspectInterval)
	}
}

// HasExtraTiles is that of replication.Host.
func (n *Node) HasExtraTiles() bool { return n.host.HasExtraTiles() }

// BeginLeave prepares a shutdown: it hands the node's tiles over, and has its replicas excluded as voters.
func (n *Node) BeginLeave() {
	if n.err != nil {
		return
	}
	n.tiles.BeginLeave()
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
	if n.creator != nil && !slices.Contains(n.lostMachines, machine) {
		n.lostMachines = append(n.lostMachines, machine)
	}
	return n.host.DeclareLost(machine)
}

// connectPeers sends one datagram to each node that a failover or a broadcast of tiles may need, which makes the
// transport open a session. Otherwise each would wait for several handshakes. Nothing is repeated: a node
// that is down connects in the other direction when it starts.
func (n *Node) connectPeers(tiles []*topology.LocalTile) {
	local, nodes := n.installed.Local, n.unconnected
	for _, tile := range tiles {
		if !n.installed.HasDefinition(tile.ID) {
			continue
		}
		for _, overlap := range tile.Overlaps {
			for _, node := range n.directory.Get(overlap.NeighbourID).Route.Replicas {
				nodes = append(nodes, node.ID)
			}
		}
		for _, strip := range tile.Strips {
			if local.GetRoute(tile.ID).Node == local.Self && !n.config.DisableShortcuts {
				for _, member := range gossip.ListShortcuts(strip) {
					nodes = append(nodes, local.GetRoute(member).Node.ID)
				}
			}
		}
	}
	slices.Sort(nodes)
	nodes = slices.Clone(slices.Compact(nodes))
	// Starting after its own ID keeps nodes that start together from connecting to the same peer at once.
	selfIndex, _ := slices.BinarySearch(nodes, local.Self.ID)
	n.unconnected = slices.Concat(nodes[selfIndex:], nodes[:selfIndex])
	n.clock.Init(&n.connectTimer, n.connectNextPeer)
	n.connectTimer.SetNoLaterThan(n.clock.Now + connectInterval)
}

func (n *Node) connectNextPeer() {
	for len(n.unconnected) > 0 {
		peer := n.link.GetPeer(n.unconnected[0])
		if n.unconnected = n.unconnected[1:]; !peer.IsSelf() && peer.LastHeardAt == 0 {
			n.link.SendPong(peer)
			n.connectTimer.SetAfter(connectInterval)
			return
		}
	}
}
