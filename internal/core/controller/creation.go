package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The log of an added tile is created only with all its replicas. The tile serves nothing until the controller has
// committed that the log exists, so an attempt can be given up whatever its replicas have stored:
//
//	controller        commits placement [A B X], new, attempt r    X does not answer
//	controller        commits placement [A B D], new, attempt s    a log with a revision below s is dropped
//	A                 commits the first epoch
//	A -> controller   Report(revision s)
//	controller        commits that the tile is not new             A serves it

const (
	// stalledCreationTimeout is how long the first attempt may take although all its replicas answer the controller.
	stalledCreationTimeout = 2 * newReplicaTimeout
	// creationTimeoutPerTile adds the time in which a node compiles a large generation.
	creationTimeoutPerTile = time.Millisecond
)

// confirmCreation lets an added tile serve. No backup takes a write before it knows that, so a failover needs no controller.
func (p *plan) confirmCreation(tile tileModel) {
	placement := p.edit(tile.Tile)
	if placement.IsNew = false; placement.AttemptRevision != 0 {
		placement.DefinitionRevision = placement.Revision
	}
}

// retryCreations places the added tiles anew that wait for an absent node.
func (p *plan) retryCreations() {
	beganAt, isPinged := map[uint64]time.Duration{}, map[topology.NodeID]bool{}
	maps.DeleteFunc(p.creationsBeganAt, func(tile cell.TileID, _ time.Duration) bool {
		placement := p.state.Find(tile)
		return placement == nil || !placement.IsNew
	})
	for placement := range p.visitPlacements() {
		if !placement.IsNew || placement.AttemptRevision == 0 || p.isEdited(placement.Tile) {
			continue
		}
		since, isKnown := p.attemptsBeganAt[placement.AttemptRevision]
		if !isKnown {
			since = p.Clock.Now
		}
		beganAt[placement.AttemptRevision] = since
		if _, hasBegun := p.creationsBeganAt[placement.Tile]; !hasBegun {
			p.creationsBeganAt[placement.Tile] = since
		}
		for _, id := range placement.Replicas {
			if !isPinged[id] {
				isPinged[id] = true
				p.sendPing(id)
			}
		}
		p.replaceAbsent(placement, since)
	}
	p.attemptsBeganAt = beganAt
}

// isExpected gives a node that has just been added the repair delay, since it may be started only afterwards.
func (p *plan) isExpected(node *nodeModel) bool {
	record := p.getNodeRecord(node.ID)
	return record.addedAt > record.receivedAt && !node.isRetiring && p.Clock.Now-record.addedAt < max(p.RepairDelay, newReplicaTimeout)
}

func (p *plan) isAbsent(node *nodeModel, pingedSince time.Duration) bool {
	now, knownSince := p.Clock.Now, max(p.startedAt, p.getNodeRecord(node.ID).addedAt)
	return node.isRetiring || !node.isAlive && now-knownSince >= newReplicaTimeout || now-max(p.Link.GetPeer(node.ID).LastHeardAt, pingedSince) >= newReplicaTimeout
}

// findObstructingReplica returns a replica that answers the controller, but that a stalled attempt should do without, or 0.
// The controller cannot see a cut link between two replicas, so it leaves out each backup in turn. An attempt gets
// as long as all earlier ones together, so that a creation which is merely slow completes.
func (p *plan) findObstructingReplica(placement *clusterstate.Placement, since time.Duration) topology.NodeID {
	age := p.Clock.Now - since
	for _, id := range placement.Replicas {
		// One that has missed the last ping is about to be absent.
		if node := p.nodesByID[id]; p.isExpected(node) || p.isAbsent(node, since) || p.Clock.Now-p.Link.GetPeer(id).LastHeardAt > idlePlanInterval*3/2 {
			return 0
		}
	}
	if index := slices.IndexFunc(placement.Replicas, func(id topology.NodeID) bool { return p.nodes[id].Health != wire.Healthy }); index >= 0 && age >= newReplicaTimeout {
		return placement.Replicas[index]
	}
	timeout := max(stalledCreationTimeout+creationTimeoutPerTile*time.Duration(p.state.Placements.Len()), since-p.creationsBeganAt[placement.Tile])
	if age >= timeout {
		return placement.Replicas[1]
	}
	return 0
}

// replaceAbsent does with two replicas if no third machine answers. It waits for several expected nodes, but not for
// one, which may have failed. If that is the preferred owner, the tile moves there once it starts.
func (p *plan) replaceAbsent(placement *clusterstate.Placement, pingedSince time.Duration) {
	var replicas []topology.NodeID
	expected := slices.DeleteFunc(slices.Clone(placement.Replicas), func(id topology.NodeID) bool { return !p.isExpected(p.nodesByID[id]) })
	obstructing := p.findObstructingReplica(placement, pingedSince)
	for _, id := range placement.Replicas {
		if id == obstructing {
			continue
		}
		if node := p.nodesByID[id]; !p.isAbsent(node, pingedSince) || len(expected) > 1 && p.isExpected(node) {
			replicas = append(replicas, id)
		} else if !node.isRetiring {
			node.isUsable, node.isEligible, p.getNodeRecord(id).reportedSilentAt = false, false, p.Clock.Now
		}
	}
	if len(replicas) == len(placement.Replicas) {
		return
	}
	for len(replicas) < len(placement.Replicas) {
		chooseTarget := p.chooseReplica
		if len(replicas) < 2 {
			// A drained machine that runs counts towards the two that a tile needs (P8).
			chooseTarget = p.chooseReplicaOrDrained
		}
		target := chooseTarget(replicaRequest{kept: replicas, avoided: obstructing, near: placement.Replicas[0]})
		if target == nil {
			break
		}
		replicas, target.replicaCount, target.machine.replicaCount = append(replicas, target.ID), target.replicaCount+1, target.machine.replicaCount+1
	}
	if len(replicas) >= 2 {
		next := p.edit(placement.Tile)
		next.Replicas, next.AttemptRevision, next.DefinitionRevision = replicas, next.Revision, next.Revision
		if slices.Contains(expected, placement.Replicas[0]) {
			next.Goal = placement.Replicas[0]
		}
		p.Logger.Info("creating a tile on other nodes", "tile", p.local.GetRoute(placement.Tile).Tile, "revision", next.Revision)
	}
}

// searchSilentNode shows the revision to the next node that does not report. One without tiles hears from nobody
// else, and may itself know only nodes that have been removed.
func (p *plan) searchSilentNode() {
	for range p.nodeList {
		if p.searchIndex = (p.searchIndex + 1) % len(p.nodeList); !p.nodeList[p.searchIndex].isAlive {
			p.sendPing(p.nodeList[p.searchIndex].ID)
			return
		}
	}
}

func (c *Controller) sendPing(node topology.NodeID) {
	c.Link.Send(c.Link.GetPeer(node), wire.ClassCommit, []byte{byte(wire.TypePing)})
}
