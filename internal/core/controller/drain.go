package controller

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func (c *Controller) recordDrains() {
	previous := c.drainRevisions
	c.drainRevisions = map[string]uint64{}
	for _, machine := range c.state.Drained {
		c.drainRevisions[machine] = cmp.Or(previous[machine], c.state.Revision)
	}
}

// describeDrain returns no detail once every tile with a replica in the machine or site with name has its owner elsewhere, and ready, healthy
// voters on two machines that are not drained. placements must include each that listDrainPlacements has for those machines.
func (c *Controller) describeDrain(name string, placements iter.Seq[*clusterstate.Placement]) (tileCount int, detail string) {
	nodes, ownedCount, neededCount := c.Host.Topology().NodesByID, 0, 0
	isThere := func(id topology.NodeID) bool { return nodes[id] != nil && nodes[id].IsIn(name) }
	subject := c.Host.Topology().DescribeDomain(name)
	var drainRevision uint64
	for _, machine := range c.Host.Topology().ListMachinesIn(name) {
		drainRevision = max(drainRevision, c.drainRevisions[machine])
	}
	// Each running node reports when it learns of a drain.
	knowsOfDrain := func(id topology.NodeID) bool { return c.nodes[id].revision >= drainRevision }
	var exhaustedNode, requiredRelay *topology.Peer
	var deferral string
	isDrained, isNone := c.Host.Topology().IsDrained, func(*topology.Peer) bool { return false }
	for placement := range placements {
		report := c.getCurrentReport(placement.Tile)
		// An owner that did not know of the drain may have handed the tile to the machine after its report.
		if report != nil && !knowsOfDrain(report.owner) && !isThere(report.owner) {
			report = nil
		}
		var voters []*topology.Peer
		mayVoteThere := slices.ContainsFunc(placement.ListAllReplicas(), isThere) || placement.Added != 0
		for index := 0; report != nil && index < len(report.Voters); index++ {
			voter := report.Voters[index]
			mayVoteThere = mayVoteThere || isThere(voter.Node)
			// An owner calls a failed voter ready until the failure timeout, so the voter itself must have reported.
			if voter.IsReady && nodes[voter.Node] != nil && c.isReportedHealthy(voter.Node) && knowsOfDrain(voter.Node) {
				voters = append(voters, nodes[voter.Node])
			}
		}
		view := c.makeVoterView(placement, report, voters)
		for _, relay := range view.Relays {
			mayVoteThere = mayVoteThere || relay.IsIn(name)
		}
		requiredRelay = cmp.Or(requiredRelay, view.FindRequiredRelay(func(node *topology.Peer) bool { return node.IsIn(name) }))
		if mayVoteThere && len(placement.TemporaryReplicas) > 0 && view.CanServeWithout(isNone) && !view.CanServeWithout(isDrained) {
			deferral = "; " + deferredDrainReason
		}
		switch isOwned := report != nil && isThere(report.owner); {
		case !isOwned && (!mayVoteThere || view.CanServeWithout(isDrained)):
		case placement.Tile == topology.StateTile:
			detail = fmt.Sprintf("the cluster state still needs %s", subject)
		case isOwned:
			ownedCount++
			for _, voter := range voters {
				if !voter.IsIn(name) && (c.nodes[voter.ID].IsOwnerMemoryExhausted || slices.Contains(report.Memory.Lacking, voter.ID)) {
					exhaustedNode = voter
				}
			}
		default:
			neededCount++
		}
	}
	if ownedCount+neededCount == 0 {
		return 0, detail + deferral
	}
	detail = fmt.Sprintf("%s still owns %d tiles, and %d others lack two ready, healthy replicas on machines that are not drained", subject, ownedCount, neededCount)
	if exhaustedNode != nil {
		detail += fmt.Sprintf("; node %q cannot take them within its memory limit", exhaustedNode.Name)
	}
	if requiredRelay != nil {
		detail += fmt.Sprintf("; their replicas reach each other only through node %q, so restore the link between the other sites", requiredRelay.Name)
	}
	return ownedCount + neededCount, detail + deferral
}

// makeVoterView takes the usable voters of report, which may be nil.
func (c *Controller) makeVoterView(placed *clusterstate.Placement, report *tileRecord, voters []*topology.Peer) quorum.VoterView {
	if report == nil {
		return quorum.VoterView{}
	}
	view := quorum.VoterView{Usable: voters, VoterCount: len(report.Voters), Groups: report.Groups}
	// An owner of the previous release reports no groups.
	view.MayHaveGroups = len(placed.TemporaryReplicas) > 0 || len(report.Voters) > topology.BackupCount+1
	for _, path := range c.nodes[report.owner].RelayedPaths {
		if slices.ContainsFunc(voters, func(voter *topology.Peer) bool { return voter.ID == path.Node }) {
			view.AddRelay(path.Node, c.Host.Topology().NodesByID[path.Relay])
		}
	}
	return view
}

// listPendingDrains returns Progress.PendingDrains.
func (c *Controller) listPendingDrains() map[string]int {
	pending := map[string]int{}
	if len(c.state.Drained) == 0 {
		return pending
	}
	placementsByMachine, building := c.listDrainPlacements()
	for _, machine := range c.state.Drained {
		tileCount, detail := c.describeDrain(machine, slices.Values(slices.Concat(placementsByMachine[machine], building)))
		if detail != "" || c.Host.Topology().Revision != c.state.Revision {
			pending[machine] = tileCount
		}
	}
	return pending
}

// listDrainPlacements returns the placements that build a replica, which may concern any machine, and the others by each machine
// that has their owner, a replica, a voter or a relay. A drained site would otherwise cost one pass over all tiles for each machine.
func (c *Controller) listDrainPlacements() (byMachine map[string][]*clusterstate.Placement, building []*clusterstate.Placement) {
	drainedMachines := map[topology.NodeID]string{}
	for _, node := range c.Host.Topology().Nodes {
		if _, isDrained := slices.BinarySearch(c.state.Drained, node.Machine); isDrained {
			drainedMachines[node.ID] = node.Machine
		}
	}
	byMachine = map[string][]*clusterstate.Placement{}
	add := func(node topology.NodeID, placement *clusterstate.Placement) {
		machine, isDrained := drainedMachines[node]
		if listed := byMachine[machine]; isDrained && (len(listed) == 0 || listed[len(listed)-1] != placement) {
			byMachine[machine] = append(listed, placement)
		}
	}
	for placement := range c.state.Placements.Values() {
		if placement.Added != 0 {
			building = append(building, placement)
			continue
		}
		for _, node := range placement.ListAllReplicas() {
			add(node, placement)
		}
		if report := c.tiles[placement.Tile]; report != nil {
			add(report.owner, placement)
			for _, voter := range report.Voters {
				add(voter.Node, placement)
			}
			for _, path := range c.nodes[report.owner].RelayedPaths {
				add(path.Relay, placement)
			}
		}
	}
	return byMachine, building
}
