package controller

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/placement"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A replica that no machine of its site and no spare site can take leaves its tile with two voters, and one more failure would
// stop it. After the repair delay each of those two gets a temporary replica on another machine of its site:
//
//	Replicas   TemporaryReplicas
//	[A B C]    [A' B']            C stays placed, and catches up when its site returns
//	[A' B C]   [B']               if A fails for good; the next plan adds A'', and A returns as after any repair
//	[A B C]                       once the owner reports ready voters in three sites

// maxNodeTemporaryCopyCount bounds the temporary replicas being built on one node, which also serves the failed site's tiles. The
// limit for a mass failure does not apply: it saves copies that the return of the machines makes needless, as it does all of these.
const maxNodeTemporaryCopyCount = 32

// That many copies make ten times the traffic of the regional peak, which a machine above shortBusyShare has no CPU time for.
const (
	maxBusyNodeTemporaryCopyCount = 6
	shortBusyShare                = 0.7
)

func (n *nodeModel) getTemporaryCopyLimit() int {
	if n.machine.busyShare > shortBusyShare {
		return maxBusyNodeTemporaryCopyCount
	}
	return maxNodeTemporaryCopyCount
}

// maxDissolvedCount bounds the tiles that lose their temporary replicas in one revision. Every node installs that in its event loop.
const maxDissolvedCount = 2048

// temporaryCopies is the part of a plan that limits the copies and the searches for temporary replicas.
type temporaryCopies struct {
	temporaryCopyCount, dissolvedCount int
	// isSearchFutile holds the searches that no node can satisfy in this plan.
	isSearchFutile map[temporarySearch]bool
}

// temporarySearch is that for a replica beside the machine kept, of a tile of owner.
type temporarySearch struct {
	owner topology.NodeID
	kept  *machineModel
}

func (p *plan) countTemporaryReplicas(placed *clusterstate.Placement) {
	report := p.getCurrentReport(placed.Tile)
	for _, node := range p.listNodes(placed.TemporaryReplicas) {
		node.replicaCount++
		node.machine.replicaCount++
		node.machine.temporaryCount++
		if report != nil && !(tileModel{placed, report}).isReady(node.ID) && node.isUsable {
			node.copyCount++
			p.temporaryCopyCount++
		}
	}
}

// addTemporaryReplicas follows the failure to find a replacement for failed.
func (p *plan) addTemporaryReplicas(tile tileModel, failed *nodeModel) {
	// Voters that have shared a site since before the sites are no group, and must not both become placed again.
	voters := p.listVoters(tile, false)
	isUnspread := len(tile.TemporaryReplicas) == 0 && topology.CountFailureDomains(voters) < len(voters)
	if !p.mayHaveTemporaryReplicas(tile) || tile.isReady(failed.ID) || isUnspread {
		return
	}
	for _, kept := range p.listNodes(tile.listOthers(failed.ID)) {
		if temporary := p.findTemporaryReplica(tile, kept); temporary != nil && tile.isReady(temporary.ID) {
			continue
		} else if temporary != nil || p.addTemporaryReplica(tile, kept) {
			p.note(tile.Tile, kindCopy, fmt.Sprintf("building temporary replicas in site %q while site %q is down", kept.Site, failed.Site), 0)
		}
	}
}

// placeInSilentSite gives a tile that was created with two replicas a third in the site that is down, and reports whether it has.
// The tile is then repaired like the older ones. That replica is no Placement.Added, which would hold a slot for the whole outage.
func (p *plan) placeInSilentSite(tile tileModel) bool {
	if len(p.sitesSilentAt) == 0 || !tile.isSettled() || tile.Added != 0 {
		return false
	}
	p.countVisits(len(p.nodeList))
	var target *nodeModel
	for _, node := range p.nodeList {
		isSiteSilent := p.sitesSilentAt[node.Site] != 0 && !slices.Contains(p.usableSites, node.Site)
		if isSiteSilent && !node.isRetiring && p.canPlace(node, tile.Replicas) && (target == nil || node.replicaCount < target.replicaCount) {
			target = node
		}
	}
	if target == nil {
		return false
	}
	next := p.edit(tile.Tile)
	next.Replicas = append(slices.Clip(next.Replicas), target.ID)
	target.replicaCount++
	target.machine.replicaCount++
	return true
}

func (p *plan) listVoters(tile tileModel, mustBeReady bool) (voters []*topology.Peer) {
	for _, voter := range tile.report.Voters {
		if node := p.nodesByID[voter.Node]; node != nil && (voter.IsReady || !mustBeReady) {
			voters = append(voters, node.Peer)
		}
	}
	return voters
}

func (p *plan) mayHaveTemporaryReplicas(tile tileModel) bool {
	return p.local.Self.Site != "" && len(tile.Replicas) > topology.BackupCount && placement.IsSpread(p.listNodes(tile.Replicas))
}

// findTemporaryReplica returns the one in the site of node, or nil.
func (p *plan) findTemporaryReplica(tile tileModel, node *nodeModel) *nodeModel {
	for _, temporary := range p.listNodes(tile.TemporaryReplicas) {
		if temporary.Site == node.Site {
			return temporary
		}
	}
	return nil
}

// addTemporaryReplica reports whether it has added one in the site of kept. The cluster state, which every repair needs, does not wait.
func (p *plan) addTemporaryReplica(tile tileModel, kept *nodeModel) bool {
	isState, search := tile.Tile == topology.StateTile, temporarySearch{tile.report.owner, kept.machine}
	if !isState && (p.temporaryCopyCount >= maxCopyCount || p.isSearchFutile[search]) {
		return false
	}
	isCandidate := func(node *nodeModel) bool { return node.Site == kept.Site && node.acceptsTiles() }
	request := replicaRequest{avoided: kept.ID, near: tile.report.owner, size: tile.getReplicaSize(), limitsPartners: !isState, isOptional: !isState}
	request.hasCopySlot = func(node *nodeModel) bool { return isState || node.copyCount < node.getTemporaryCopyLimit() }
	target := p.chooseReplicaAmong(isCandidate, request)
	if target == nil {
		if p.isCapacityLacking {
			p.note(tile.Tile, kindBlocked, fmt.Sprintf("site %q lacks the memory or disk space for temporary replicas, so these tiles survive no further failure", kept.Site), 0)
		}
		// A smaller tile may still fit.
		request.size = replicaSize{min(request.size.memoryBytes, 1), min(request.size.diskBytes, 1)}
		p.isSearchFutile[search] = p.chooseReplicaAmong(isCandidate, request) == nil
		return false
	}
	next := p.edit(tile.Tile)
	next.TemporaryReplicas = append(slices.Clip(next.TemporaryReplicas), target.ID)
	p.addPresentPartners(tile, target)
	p.reserveReplica(tile, target)
	target.copyCount++
	target.replicaCount++
	target.machine.replicaCount++
	target.machine.temporaryCount++
	p.temporaryCopyCount++
	p.moveCount++
	return true
}

// reviewTemporaryReplicas removes those that the tile no longer needs or that have failed, or lets one replace a failed
// replica of its site. It reports whether it has changed the placement, or a later plan will.
func (p *plan) reviewTemporaryReplicas(tile tileModel) bool {
	if len(tile.TemporaryReplicas) == 0 {
		return false
	}
	p.countVisits(degradedVisitCount)
	isNeeded := p.mayHaveTemporaryReplicas(tile) && topology.CountFailureDomains(p.listVoters(tile, true)) < placement.MinSiteCount
	if isNeeded && p.yieldTemporaryReplicas(tile) || !isNeeded && p.dissolvedCount >= maxDissolvedCount {
		return true
	}
	if !isNeeded {
		p.dissolvedCount++
	}
	readyCount := len(slices.DeleteFunc(slices.Clone(tile.ListAllReplicas()), func(id topology.NodeID) bool { return !tile.isReady(id) }))
	p.removeTemporaryReplicas(tile, func(node *nodeModel) bool {
		// The voters of three sites may be the temporary ones. They then leave one at a time, since only a placed voter can own the tile.
		isDissolved := !isNeeded && (!tile.isReady(node.ID) || readyCount > 2 || !p.mayHaveTemporaryReplicas(tile))
		if isDissolved && tile.isReady(node.ID) {
			readyCount--
		}
		// A change of the sites may have left it in one of its own, or beside the other.
		isBeside := !p.canPlace(node, tile.Replicas) && p.findTemporaryReplica(tile, node) == node
		// The owner names only one silent replica, so this one would hide a failed permanent one until its node's reports are overdue.
		isSilent := tile.report.Silent == node.ID && p.Clock.Now-max(tile.report.silentSince, p.nodes[node.ID].receivedAt) >= p.RepairDelay
		// The removal of a running node waits for the reason of defersMoveOf.
		isRunning := tile.isReady(node.ID) || node.isAlive && p.nodes[node.ID].Health == wire.Healthy
		isRemoved := isDissolved || !isBeside || node.isRetiring && !isRunning || isSilent || p.hasFailedForGood(tile, node)
		if node.isRetiring && !isRemoved {
			p.noteDeferredRemoval(tile, node)
		}
		return isRemoved
	})
	if p.isEdited(tile.Tile) {
		return true
	}
	for _, node := range p.listNodes(tile.Replicas) {
		temporary := p.findTemporaryReplica(tile, node)
		if temporary != nil && tile.isReady(temporary.ID) && p.hasFailedForGood(tile, node) && p.replaceFailed(tile, node, temporary) {
			return true
		}
	}
	return false
}

// hasFailedForGood uses the node's own reports, since the owner names only the replica that has been silent for longest.
func (p *plan) hasFailedForGood(tile tileModel, node *nodeModel) bool {
	record, now := p.nodes[node.ID], p.Clock.Now
	if node.isAlive {
		return !node.isUsable && !node.isRetiring && node.ID != tile.report.owner && now-record.unhealthySince >= p.RepairDelay
	}
	return !tile.isReady(node.ID) && now-max(record.receivedAt, p.startedAt) >= max(p.RepairDelay, maxReportAge)
}

func (p *plan) removeTemporaryReplicas(tile tileModel, isRemoved func(*nodeModel) bool) {
	for _, node := range p.listNodes(tile.TemporaryReplicas) {
		if !isRemoved(node) {
			continue
		}
		next := p.edit(tile.Tile)
		next.TemporaryReplicas = slices.DeleteFunc(slices.Clone(next.TemporaryReplicas), func(id topology.NodeID) bool { return id == node.ID })
		if !slices.Contains(next.Replicas, node.ID) {
			next.RecordReplicaRemoval(node.ID)
		}
		node.replicaCount--
		node.machine.replicaCount--
		node.machine.temporaryCount--
	}
}

// deferredMoveReason explains defersMoveOf.
const deferredMoveReason = "a running replica does not move while its tile has temporary ones, which end once the third site is back"

// defersMoveOf reports that the replica must stay until the temporary one of its site has ended, unless it fails. No change leads from
// four voters to four others, or exchanges the roles in a group, so the tile would depend on that temporary replica during the move.
func (p *plan) defersMoveOf(tile tileModel, replica topology.NodeID) bool {
	node := p.nodesByID[replica]
	return node != nil && (node.isAlive || tile.isReady(replica)) && p.findTemporaryReplica(tile, node) != nil
}

func (p *plan) noteDeferredRemoval(tile tileModel, node *nodeModel) {
	p.note(tile.Tile, kindBlocked, fmt.Sprintf("node %q is being removed, but %s; wait for that", node.Name, deferredMoveReason), 0)
}

// deferredDrainReason explains why a tile with temporary replicas keeps several on drained machines.
const deferredDrainReason = deferredMoveReason + "; wait for that, or undrain a machine"

// noteDeferredDrain names the wait of a tile that keeps two running replicas, permanent or temporary, on drained machines.
func (p *plan) noteDeferredDrain(tile tileModel) {
	deferred := slices.DeleteFunc(p.listNodes(tile.ListAllReplicas()), func(node *nodeModel) bool {
		return !p.local.IsDrained(node.Peer) || !p.defersMoveOf(tile, node.ID)
	})
	if len(deferred) > 1 {
		p.note(tile.Tile, kindBlocked, "tiles have several replicas on drained machines, but "+deferredDrainReason, 0)
	}
}

// countKeptTemporaryReplicas counts, for invariant 1, the ready ones that stay in a site whose other replica does not count.
func (p *plan) countKeptTemporaryReplicas(tile tileModel, removed topology.NodeID, added *nodeModel) (count int) {
	for _, node := range p.listNodes(tile.Replicas) {
		temporary := p.findTemporaryReplica(tile, node)
		if temporary == nil || !tile.isReady(temporary.ID) {
			continue
		}
		// One on the machine of added ends, or counts as a returning voter.
		if isCounted := node.ID != removed && tile.isReady(node.ID); !isCounted && (added == nil || added.machine != temporary.machine) {
			count++
		}
	}
	return count
}
