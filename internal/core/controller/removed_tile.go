package controller

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A tile serves without the controller, so two replicas that are cut off go on serving it after its removal. Clients
// name a tile, and could not tell it from a successor: they would lose writes to it, and see its lower versions as agreed.
// The name is therefore free only once at most one replica lacks the removal:
//
//	controller          commits revision R without the tile    RemovedTiles lists its replicas A, B and C
//	controller -> A, B, C   Ping                               while a change that adds the name waits
//	A, B -> controller      Report(DurableRevision R)          no restart brings their logs back, so C has no quorum
//	controller          commits the successor
//
// If A and C were the only voters, an old copy of A's disk would give C a quorum. A then remains a holder until C has
// stored the removal too, or the operator abandons its writes.
//
// A removed node shows the revision and its paired voters as it exits, but may never learn of it. At most one holder may
// therefore leave the topology, unless the operator abandons its writes.

// recordRemovedTiles lists in next the tiles that change removes, and the earlier ones that may still be served.
func (c *Controller) recordRemovedTiles(next *clusterstate.State, change *clusterstate.Change, lost abandonment) {
	lost.record(next, c.listUnfencedTiles(abandonment{}))
	next.RemovedTiles = slices.DeleteFunc(c.listUnfencedTiles(lost), func(tile clusterstate.RemovedTile) bool { return change.TileNames[tile.Name] })
	removedNames := map[cell.TileID]string{}
	for placement := range c.state.Placements.Values() {
		if next.Find(placement.Tile) != nil {
			continue
		}
		name, holders := c.Host.Topology().GetRoute(placement.Tile).Tile, lost.omitNodes(c.listHolders(placement))
		// An added tile serves only after the revision that confirms its log, and this one will never get that.
		if hasNeverServed := placement.IsNew && placement.AttemptRevision != 0; !hasNeverServed {
			next.RemovedTiles = append(next.RemovedTiles, clusterstate.RemovedTile{Name: name, Revision: next.Revision, Holders: holders})
		}
		removedNames[placement.Tile] = name
		next.RetireRecreation(name, placement)
	}
	next.RecordWithdrawals(c.state, change, removedNames)
}

// listUnfencedTiles returns the removed tiles that two nodes may still serve, other than the lost ones.
func (c *Controller) listUnfencedTiles(lost abandonment) (tiles []clusterstate.RemovedTile) {
	for _, tile := range c.state.RemovedTiles {
		tile.Holders = lost.omitNodes(tile.Holders)
		pending := c.listPendingHolders(tile)
		tile.Holders = slices.DeleteFunc(tile.Holders, func(node topology.NodeID) bool {
			return !slices.Contains(pending, node) && !c.isPairedWithAny(node, tile.Revision, pending)
		})
		tile.PairedHolders = slices.DeleteFunc(slices.Clone(tile.Holders), func(node topology.NodeID) bool { return slices.Contains(pending, node) })
		if len(tile.Holders) >= 2 {
			tiles = append(tiles, tile)
		}
	}
	return tiles
}

// listPendingHolders returns the holders that are not known to have stored the removal of tile.
func (c *Controller) listPendingHolders(tile clusterstate.RemovedTile) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(tile.Holders), func(node topology.NodeID) bool {
		return slices.Contains(tile.PairedHolders, node) || c.hasStoredRemoval(node, tile.Revision)
	})
}

// isPairedWithAny reports whether an old copy of node's disk may have a quorum with one of holders, for a tile that
// revision has removed. Only a report from that revision or a later one rules that out.
func (c *Controller) isPairedWithAny(node topology.NodeID, revision uint64, holders []topology.NodeID) bool {
	record := c.nodes[node]
	if record == nil || record.DurableRevision < revision {
		return len(holders) > 0
	}
	return slices.ContainsFunc(record.PairedVoters, func(voter topology.NodeID) bool { return slices.Contains(holders, voter) })
}

// hasStoredRemoval reports that node cannot serve a tile that revision has removed, even after a restart.
func (c *Controller) hasStoredRemoval(node topology.NodeID, revision uint64) bool {
	if record := c.nodes[node]; record != nil && record.DurableRevision >= revision {
		return true
	}
	// A node shows a revision that lacks it only once its disk has a new ID.
	return c.Host.Topology().NodesByID[node] == nil && c.Link.GetPeer(node).Revision >= c.state.Document.Revision
}

// HandleFinalReport records the paired voters of a removed node that exits. It ignores any other report.
func (c *Controller) HandleFinalReport(message link.Message) {
	var report wire.Report
	if report.Decode(message.Body) != nil || c.Host.Topology().NodesByID[message.Peer.ID] != nil {
		return
	}
	if revision := report.DurableRevision; revision < c.state.Document.Revision || revision > c.state.Revision || c.state.FindGap(revision) != nil {
		return
	}
	record := c.getNodeRecord(message.Peer.ID)
	record.DurableRevision, record.PairedVoters = report.DurableRevision, report.PairedVoters
}

// forgetFencedTiles keeps the list out of later deltas once the periodic reports have shown the revision.
// It also commits new PairedHolders, since those nodes may be down when a later controller starts.
func (p *plan) forgetFencedTiles() {
	hasSamePairedHolders := func(a, b clusterstate.RemovedTile) bool { return slices.Equal(a.PairedHolders, b.PairedHolders) }
	if tiles := p.listUnfencedTiles(abandonment{}); !slices.EqualFunc(tiles, p.state.RemovedTiles, hasSamePairedHolders) {
		p.editState().RemovedTiles = tiles
	}
}

func countRemovedNodes(change *clusterstate.Change, nodes []topology.NodeID) (count int) {
	for _, node := range nodes {
		if !change.Nodes[node] {
			count++
		}
	}
	return count
}

// examineUnfencedTiles returns nothing unless a removed tile may still be served, and change reuses its name or removes a quorum of
// its holders.
func (c *Controller) examineUnfencedTiles(change *clusterstate.Change, lost abandonment) (detail string, err error) {
	for _, tile := range c.listUnfencedTiles(lost) {
		pending, isReused := c.listPendingHolders(tile), change.TileNames[tile.Name]
		if !isReused && countRemovedNodes(change, pending) < 2 {
			continue
		}
		members := slices.DeleteFunc(pending, func(node topology.NodeID) bool { return c.Host.Topology().NodesByID[node] == nil })
		// The pings also show the holders the revision.
		_, silent := c.groupByLiveness(change, members)
		switch {
		case len(members) == 0 && isReused && !change.AbandonsWrites:
			detail = fmt.Sprintf("a removed node may still serve the removed tile %q; pass --abandon-writes if that node is lost for good, "+
				"or use another name", tile.Name)
		case len(members) == 0:
		case change.AbandonsWrites && len(silent) == len(members):
			return "", c.refuseAbandonment(tile.Name, nil, silent)
		default:
			var names []string
			for _, node := range members {
				names = append(names, c.Host.Topology().NodesByID[node].Name)
			}
			detail = fmt.Sprintf("the nodes %q may still serve the removed tile %q until their disks have stored its removal; reconnect them, or %s",
				names, tile.Name, abandonmentAdvice)
		}
	}
	return detail, nil
}

// findUnevacuatedTile returns the name of a tile that change removes together with a quorum of its replicas, or "".
func (c *Controller) findUnevacuatedTile(change *clusterstate.Change, retiring []topology.NodeID, lost abandonment) string {
	for index := 0; len(retiring) > 0 && index < c.state.Placements.Len(); index++ {
		placement := c.state.Placements.At(index)
		name := c.Host.Topology().GetRoute(placement.Tile).Tile
		if placement.Tile != topology.StateTile && !change.TileNames[name] && countRemovedNodes(change, lost.omitNodes(c.listHolders(placement))) >= 2 {
			return name
		}
	}
	return ""
}

// listHolders returns the nodes that may be voters of the tile. It uses no report, since a new controller may have none.
func (c *Controller) listHolders(placement *clusterstate.Placement) []topology.NodeID {
	holders := slices.Clone(placement.ListAllReplicas())
	if placement.HasUnknownFormerReplicas() {
		for _, node := range c.Host.Topology().Nodes {
			holders = append(holders, node.ID)
		}
	} else if placement.RemovalRevision != 0 {
		holders = append(holders, placement.FormerReplicas...)
	}
	slices.Sort(holders)
	return slices.Compact(holders)
}
