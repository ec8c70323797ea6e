package controller

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/memory"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A plan gives a node only what fits into the spare bytes of its report, less what earlier steps have given it. Reports are
// late, so the node itself has the last word: it reserves the memory before it copies a log or loads a tile, and otherwise
// tells the tile's owner, which keeps the tile and reports the node as lacking or as silent.

// spareChangeDivisor gives the part of a node's capacity by which its spare bytes must change for a report.
const spareChangeDivisor = 32

func describeMemory(ledger *memory.Ledger) wire.NodeMemory {
	if !ledger.HasLimit() {
		return wire.NodeMemory{}
	}
	return wire.NodeMemory{CapacityBytes: uint64(ledger.GetCapacity()), SpareBytes: uint64(max(ledger.GetSpareBytes(), 0))}
}

func hasMemoryChanged(previous, current *wire.Report) bool {
	before, after := previous.Memory, current.Memory
	return previous.IsOwnerMemoryExhausted != current.IsOwnerMemoryExhausted || before.CapacityBytes != after.CapacityBytes ||
		max(before.SpareBytes, after.SpareBytes)-min(before.SpareBytes, after.SpareBytes) > after.CapacityBytes/spareChangeDivisor ||
		!slices.EqualFunc(previous.Tiles, current.Tiles, func(a, b wire.TileReport) bool {
			return slices.Equal(a.Memory.Lacking, b.Memory.Lacking)
		})
}

// getSpareBytes treats a node that does not count its memory as having enough.
func (r *nodeRecord) getSpareBytes() int64 {
	if r.Memory.CapacityBytes == 0 {
		return unlimitedBytes
	}
	return int64(r.Memory.SpareBytes)
}

func (n *nodeModel) hasSpareBytes(byteCount int64) bool {
	return byteCount == 0 || byteCount <= n.spareBytes
}

func (t tileModel) getReplicaBytes() int64 { return int64(t.report.Memory.ReplicaBytes) }

func (t tileModel) getContentBytes() int64 { return int64(t.report.Memory.ContentBytes) }

// getMoveBytes returns what node needs to become the tile's owner.
func (t tileModel) getMoveBytes(node *nodeModel) int64 {
	switch {
	case node.ID == t.report.owner:
		return 0
	case slices.Contains(t.Replicas, node.ID):
		return t.getContentBytes()
	}
	return t.getContentBytes() + t.getReplicaBytes()
}

// fitsOn reports that a new move of the tile to node has memory and disk space.
func (t tileModel) fitsOn(node *nodeModel) bool {
	return node.acceptsTiles() && node.hasSpareBytes(t.getMoveBytes(node)) && !t.lacksDiskSpaceOn(node)
}

func (t tileModel) lacksDiskSpaceOn(node *nodeModel) bool {
	return node.ID != t.report.owner && !slices.Contains(t.Replicas, node.ID) && !node.hasDiskSpace(t.getReplicaSize())
}

// fitsOnMachine is fitsOn for the node of a usable machine that the balancer would choose.
func (t tileModel) fitsOnMachine(machine *machineModel) bool {
	return t.fitsOn(chooseNode(machine, t.Replicas))
}

// isRefusedByPreferred reports that the owner keeps the tile, because the preferred node lacks memory for it.
func (t tileModel) isRefusedByPreferred() bool {
	return slices.Contains(t.report.Memory.Lacking, t.Replicas[0])
}

// lacksCapacityForMove reports that the tile's running move to goal cannot take its next step, and then notes that.
func (p *plan) lacksCapacityForMove(tile tileModel, goal *nodeModel) bool {
	if tile.lacksDiskSpaceOn(goal) {
		p.note(tile.Tile, kindBlocked, fmt.Sprintf("moving tiles to node %q, which lacks the disk space for them; free some", goal.Name), 0)
		return true
	}
	requiredBytes := tile.getMoveBytes(goal)
	if tile.Goal == goal.ID {
		requiredBytes -= tile.getContentBytes()
	}
	isLacking := !slices.Contains(tile.Replicas, goal.ID) && !goal.hasSpareBytes(requiredBytes)
	if !isLacking && (tile.Replicas[0] != goal.ID || !tile.isRefusedByPreferred()) {
		return false
	}
	p.note(tile.Tile, kindBlocked, fmt.Sprintf("moving tiles to node %q, which lacks the memory for them; raise its memory limit", goal.Name), 0)
	return true
}

// canSucceed reports that the replica id has memory to take the tile over.
func (p *plan) canSucceed(tile tileModel, id topology.NodeID) bool {
	if id == tile.Replicas[0] {
		// The owner asks the preferred node continuously, whose report may already count the tile.
		return p.nodesByID[id].acceptsTiles() && !tile.isRefusedByPreferred()
	}
	return tile.fitsOn(p.nodesByID[id])
}

// addSuccessor replaces a backup with a node that has memory for the tile, if the owner must give it up and no backup can take it.
// It reports whether the tile needs that.
func (p *plan) addSuccessor(tile tileModel) bool {
	backups := tile.listOthers(tile.report.owner)
	if !tile.isSettled() || slices.ContainsFunc(backups, func(id topology.NodeID) bool {
		return !p.nodesByID[id].isEligible || p.canSucceed(tile, id)
	}) {
		return false
	}
	for _, removed := range backups {
		request := tile.requestInsteadOf(removed)
		request.size.memoryBytes += tile.getContentBytes()
		if target := p.chooseReplicaAmong((*nodeModel).acceptsTiles, request); target != nil {
			p.replace(tile, removed, target)
			p.note(tile.Tile, kindCopy, "building replicas", 0)
			return true
		}
	}
	p.note(tile.Tile, kindBlocked, fmt.Sprintf("node %q must give up its tiles, but no other node has the memory for them, or the disk space; "+
		"raise a memory limit or add a machine", p.nodesByID[tile.report.owner].Name), 0)
	return true
}

// shortfall is what the survivors of one machine or site could not hold.
type shortfall struct {
	tileCount int
	byteCount int64
}

const shortfallAdvice = "; raise the memory limits or add machines"

func (s shortfall) describe(kind, name string) string {
	return fmt.Sprintf("if %s %q fails, the survivors lack the memory for %d MiB of its tiles", kind, name, (s.byteCount+1<<20-1)>>20)
}

var domainKinds = []struct {
	name      string
	getDomain func(*nodeModel) string
}{{"site", func(node *nodeModel) string { return node.Site }}, {"machine", func(node *nodeModel) string { return node.Machine }}}

// AddRequiredMachines gives a reason to each machine and site that has none in reasons, and whose tiles the survivors could not hold.
// hasMemoryLimit describes the controller's own node, which may not have reported yet.
func (c *Controller) AddRequiredMachines(reasons map[string]string, hasMemoryLimit bool) {
	if c.owner == nil {
		return
	}
	p := c.newNodePlan()
	if !hasMemoryLimit && !slices.ContainsFunc(p.nodeList, func(node *nodeModel) bool { return p.nodes[node.ID].Memory.CapacityBytes != 0 }) {
		return
	}
	if unknown := p.describeUnknownMemory(); unknown != "" {
		for _, node := range p.nodeList {
			for _, name := range []string{node.Machine, cmp.Or(node.Site, node.Machine)} {
				reasons[name] = cmp.Or(reasons[name], unknown)
			}
		}
		return
	}
	p.reserveGrowth()
	for _, kind := range domainKinds {
		for name, actual := range p.simulateFailures(kind.getDomain) {
			reasons[name] = cmp.Or(reasons[name], actual.describe(kind.name, name)+shortfallAdvice)
		}
	}
}

// describeUnknownMemory returns "" once the controller has the reports on which simulateFailures depends.
func (p *plan) describeUnknownMemory() string {
	for placement := range p.visitPlacements() {
		for _, id := range placement.ListAllReplicas() {
			if node := p.nodesByID[id]; node == nil {
				return "the controller has not installed its latest topology yet"
			} else if record := p.nodes[id]; record.Sequence == 0 && record.reportedSilentAt == 0 {
				return fmt.Sprintf("node %q has not told the controller its free memory yet", node.Name)
			}
		}
	}
	return ""
}

// noteShortfalls adds an activity if the survivors of some site, and one if those of some machine, could not hold its tiles.
func (p *plan) noteShortfalls() {
	for _, kind := range domainKinds {
		p.noteShortfall(kind.name, kind.getDomain)
	}
}

// noteShortfall names the worst of the failure domains that getDomain returns.
func (p *plan) noteShortfall(kind string, getDomain func(*nodeModel) string) {
	shortfalls, worst := p.simulateFailures(getDomain), ""
	for domain, actual := range shortfalls {
		if actual.byteCount > shortfalls[worst].byteCount || actual.byteCount == shortfalls[worst].byteCount && domain < worst {
			worst = domain
		}
	}
	if worst == "" {
		return
	}
	detail := shortfalls[worst].describe(kind, worst)
	if len(shortfalls) > 1 {
		detail += fmt.Sprintf(", and so for %d more", len(shortfalls)-1)
	}
	p.noted = append(p.noted, Activity{kindMemory, detail + shortfallAdvice, shortfalls[worst].tileCount})
}

// simulateFailures gives each tile of each domain to the running backup outside it that has the most spare bytes left,
// beside the growth of its logs until their rewrites are due.
func (p *plan) simulateFailures(getDomain func(*nodeModel) string) map[string]shortfall {
	type takeover struct {
		domain   string
		survivor *nodeModel
	}
	takenBytes, shortfalls := map[takeover]int64{}, map[string]shortfall{}
	for placement := range p.visitPlacements() {
		tile, isKnown := p.findLatestTile(placement)
		if !isKnown {
			continue
		}
		owner := p.nodesByID[tile.report.owner]
		if owner == nil || getDomain(owner) == "" || tile.getContentBytes() == 0 {
			continue
		}
		best, bestSpareBytes := takeover{domain: getDomain(owner)}, int64(math.MinInt64)
		for _, id := range tile.Replicas {
			candidate := takeover{best.domain, p.nodesByID[id]}
			if !candidate.survivor.isAlive || getDomain(candidate.survivor) == best.domain {
				continue
			}
			if spareBytes := p.nodes[id].getSpareBytes() - candidate.survivor.growthBytes/2 - takenBytes[candidate]; spareBytes > bestSpareBytes {
				best, bestSpareBytes = candidate, spareBytes
			}
		}
		switch previous := shortfalls[best.domain]; {
		case best.survivor == nil:
		case tile.getContentBytes() <= bestSpareBytes:
			takenBytes[best] += tile.getContentBytes()
		default:
			shortfalls[best.domain] = shortfall{previous.tileCount + 1, previous.byteCount + tile.getContentBytes()}
		}
	}
	return shortfalls
}
