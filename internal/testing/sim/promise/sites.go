package promise

import (
	"maps"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// P12 holds for a log from the first revision in which its replicas are in different sites and no earlier one is needed. That is
// its first revision, unless the cluster got its sites later. The checks take the sites from the file, and use no rule of the product.

// siteHistory holds the sites of the latest generation, and the logs for which P12 holds.
type siteHistory struct {
	// sitesByNode includes the nodes that have been removed. It is empty unless there are three sites.
	sitesByNode map[topology.NodeID]string
	spreadLogs  map[cell.TileID]spreadLog
}

type spreadLog struct {
	since             time.Duration
	placementRevision uint64
}

// checkSites follows a new revision. previous may be nil, or several revisions earlier.
func (c *Checker) checkSites(state, previous *clusterstate.State) {
	c.recordSites()
	for placement := range state.Placements.Values() {
		_, wasSpread := c.spreadLogs[placement.Tile]
		switch isSpread := c.areInDifferentSites(placement.Replicas); {
		case len(c.sitesByNode) == 0:
		case !isSpread && (wasSpread || previous == nil || previous.Revision+1 == state.Revision && previous.Find(placement.Tile) == nil):
			c.cluster.Failf("P12: revision %d places two replicas of %s in one site", state.Revision, c.cluster.DescribeTile(placement.Tile))
		case isSpread && !wasSpread && placement.RemovalRevision == 0:
			c.spreadLogs[placement.Tile] = spreadLog{c.cluster.Now(), placement.Revision}
		}
	}
}

func (c *Checker) recordSites() {
	sitesByNode, sites, isRegrouped := map[topology.NodeID]string{}, map[string]bool{}, false
	for _, spec := range c.cluster.Topology.File.Nodes {
		id := topology.NewNodeID(spec.Name)
		known, isKnown := c.sitesByNode[id]
		sitesByNode[id], sites[spec.Site], isRegrouped = spec.Site, true, isRegrouped || isKnown && known != spec.Site
	}
	if isRegrouped || len(sites) < 3 || c.sitesByNode == nil {
		c.siteHistory = siteHistory{map[topology.NodeID]string{}, map[cell.TileID]spreadLog{}}
	}
	if len(sites) >= 3 {
		maps.Copy(c.sitesByNode, sitesByNode)
	}
}

func (c *Checker) areInDifferentSites(nodes []topology.NodeID) bool {
	sites := map[string]bool{}
	for _, node := range nodes {
		sites[c.sitesByNode[node]] = true
	}
	return len(sites) == len(nodes)
}

// AreAllLogsSpread reports that P12 holds for every tile and for the cluster state.
func (c *Checker) AreAllLogsSpread() bool {
	return c.latestState != nil && !slices.ContainsFunc(c.latestState.Placements.ToSlice(), func(placement *clusterstate.Placement) bool {
		_, isSpread := c.spreadLogs[placement.Tile]
		return !isSpread
	})
}

// checkVoterSites requires that no epoch, the intermediate ones of a move included, has two voters in one site, unless it marks
// them as a group. checkSyncedInTwoSites shows that those never commit together.
func (c *Checker) checkVoterSites(n *sim.Node, entry *stored.Entry) {
	spread, isSpread := c.spreadLogs[entry.Tile]
	if !isSpread || entry.Type != stored.EntryInstall || entry.Header.Revision < spread.placementRevision || n.IsForeign() {
		return
	}
	var voters []topology.NodeID
	isGroupListed := map[uint8]bool{}
	for _, member := range entry.Header.Members {
		if member.IsVoter && !isGroupListed[member.Group] {
			voters, isGroupListed[member.Group] = append(voters, member.Node), member.Group != 0
		}
	}
	if len(voters) == 1 {
		c.cluster.Failf("P12: %s stores epoch %d of %s, whose voters are one group", n, entry.Header.Epoch.Number, c.cluster.DescribeTile(entry.Tile))
	}
	if !c.areInDifferentSites(voters) {
		c.cluster.Failf("P12: %s stores epoch %d of %s, which has two voters in one site", n, entry.Header.Epoch.Number, c.cluster.DescribeTile(entry.Tile))
	}
}

// checkSyncedInTwoSites follows the check of P1 for a write that owner has acknowledged.
func (c *Checker) checkSyncedInTwoSites(write *Write, owner *sim.Node) {
	spread, isSpread := c.spreadLogs[write.request.tileID]
	if !isSpread || write.request.attempts[0].start < spread.since {
		return
	}
	c.TwoSiteWriteCount++
	if !slices.ContainsFunc(write.syncedOn, func(n *sim.Node) bool { return c.sitesByNode[n.ID] != c.sitesByNode[owner.ID] }) {
		c.cluster.Failf("P12: %v is acknowledged and synced only on %v, expected another site than that of %s", write, write.syncedOn, owner)
	}
}

// checkRedundantTilesAreSpread requires that no node which knows the sites reports redundancy for two replicas in one.
func (c *Checker) checkRedundantTilesAreSpread(n *sim.Node, survey *node.Survey) {
	for _, tile := range survey.Tiles {
		sites := map[string]bool{}
		for _, replica := range tile.Route.Replicas {
			sites[replica.Site] = true
		}
		if !sites[""] && len(sites) < len(tile.Route.Replicas) {
			c.cluster.Failf("P12: %s reports redundancy, but tile %s has two replicas in one site", n, tile.Route.Tile)
		}
	}
}

// CountStableVoters returns the number of voters of the latest epoch of tile, if each has stored that it is complete, and otherwise 0.
func (c *Checker) CountStableVoters(tile cell.TileID) int {
	var latest stored.Header
	for _, n := range c.getTileHistory(tile).holders {
		if state := c.getRecord(n).replicas[tile]; state != nil && state.header.Epoch.Compare(latest.Epoch) > 0 {
			latest = state.header
		}
	}
	for _, member := range latest.Members {
		state := c.getRecord(c.cluster.GetNodeByID(member.Node)).replicas[tile]
		if state == nil || state.header.Epoch != latest.Epoch || state.header.IsChanging() {
			return 0
		}
	}
	return latest.CountVoters()
}
