package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A tile that holds a third tile's earlier writes without their proof (package order) is unsettled until it hears from that tile.
// The proofs travel between the latch and the revision, so no such wait outlasts the command:
//
//	controller -> nodes   any datagram                   the latch spreads, and tiles begin to send and log marks
//	tile -> tile          Exchange(marks)                each writer's mark closes the gap of its earlier writes
//	node -> controller    Report(HasProvedWrites)        the logs of its tiles have a proof for each writer whose writes they hold
//	controller            commits the cluster version    once the owner of each tile of a wide strip has reported that
//
// A failure in between delays only the command. The exception is a tile that no start of a machine can help, because its replicas
// answer or are declared lost. The ways to recreate or remove it need the cluster version, so the command goes on without the proofs.

// lostTileDelay is how long a tile must be in that state. It exceeds a failover, and the time in which a new controller gets reports.
const lostTileDelay = 10 * time.Second

func (c *Controller) needsProofs() bool {
	return !c.state.ClusterVersion.Supports(version.OrderedAgreement)
}

// describeMissingProofs returns "" if the latched controller may propose the cluster version.
func (c *Controller) describeMissingProofs() string {
	if probe := &c.finalizationProbe; !c.needsProofs() || probe.tileLostAt != 0 && probe.pingedAt-probe.tileLostAt >= lostTileDelay {
		return ""
	}
	var waiting []*topology.Peer
	for placement := range c.state.Placements.Values() {
		if placement.Tile == topology.StateTile || !c.mayHaveWideStrip(placement.Tile) {
			continue
		}
		report := c.getCurrentReport(placement.Tile)
		if report == nil {
			return fmt.Sprintf("waiting for an owner of tile %q, which must prove its writes to a wide strip; start its machines, or "+
				"name those that are lost in 'sheaf cluster declare-lost'", c.Host.Topology().GetRoute(placement.Tile).Tile)
		}
		owner := c.Host.Topology().NodesByID[report.owner]
		if owner != nil && !c.nodes[report.owner].HasProvedWrites && len(waiting) < maxListedNodeCount && !slices.Contains(waiting, owner) {
			waiting = append(waiting, owner)
		}
	}
	if len(waiting) == 0 {
		return ""
	}
	return fmt.Sprintf("waiting for the tiles of %s to hear from every writer of their wide strips; 'sheaf status' shows what is out of reach",
		describeNodes(waiting))
}

// followLostTiles runs with each round of pings.
func (c *Controller) followLostTiles() {
	probe, silent := &c.finalizationProbe, map[topology.NodeID]*topology.Peer{}
	for _, node := range c.Host.Topology().Nodes {
		if node != c.Host.Topology().Self && c.Link.GetPeer(node.ID).LastHeardAt <= c.Clock.Now-finalizationProbeTimeout {
			silent[node.ID] = node
		}
	}
	for placement := range c.state.Placements.Values() {
		if c.isLost(placement, silent) && c.mayHaveWideStrip(placement.Tile) {
			if probe.tileLostAt < probe.beganAt || probe.tileLostAt == 0 {
				probe.tileLostAt = c.Clock.Now
			}
			return
		}
	}
	probe.tileLostAt = 0
}

// isLost reports that a tile is not served, and that each of its replicas in silent has been declared lost since it last answered.
func (c *Controller) isLost(placement *clusterstate.Placement, silent map[topology.NodeID]*topology.Peer) bool {
	mayReturn := func(node topology.NodeID) bool {
		return silent[node] != nil && (c.nodes[node] == nil || c.nodes[node].declaredLostAt <= c.Link.GetPeer(node).LastHeardAt)
	}
	return c.isStopped(placement, silent) && !slices.ContainsFunc(placement.Replicas, mayReturn)
}
