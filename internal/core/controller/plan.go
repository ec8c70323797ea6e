package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// maxReportAge is the silence after which the controller no longer counts on a node or on its reports.
	maxReportAge = reportInterval*2 + maxReportRetryInterval
	// newReplicaTimeout replaces the repair delay for a replica that has not been built yet.
	newReplicaTimeout = 3 * time.Second
	// maxNodeCopyCount and maxCopyCount bound the replicas being built on one node and in all. A packed node
	// gets some hundred when a machine is lost, and each takes about a second.
	maxNodeCopyCount = 96
	maxCopyCount     = 1024
	// More silent machines than massFailureCount and massFailureFraction of all are a partition or a power cut,
	// which is likely to end. The controller then builds only as many replicas at once as give every tile a turn in
	// massFailureRoundTime, but at least minMassFailureCopyCount: 16 for a city, and 625 for 20,000 tiles.
	massFailureCount        = 2
	massFailureFraction     = 0.05
	minMassFailureCopyCount = 16
	massFailureRoundTime    = 32 * time.Second
	// minCapacity bounds the part of a busy share that is attributed to the nodes.
	minCapacity = 0.25
)

// machineModel and nodeModel hold what one plan knows and predicts. Loads are in cores of that machine.
type machineModel struct {
	name  string
	nodes []*nodeModel
	// speed is 1 if it is unknown.
	load, coreCount, speed float64
	// busyShare is the highest that its nodes report. capacity is the load at which it would be full.
	busyShare, capacity      float64
	ownedCount, replicaCount int
	// temporaryCount is the part of replicaCount that is temporary.
	temporaryCount int
	// isSilent reports that one of its nodes is silent or unhealthy. isChanging reports that a tile is moving to or from it.
	isSilent, isChanging bool
}

func (m *machineModel) getUtilization() float64 { return m.load / m.capacity }

// hasMeasuredCapacity reports that the capacity derives from a measured busy share.
func (m *machineModel) hasMeasuredCapacity() bool { return m.capacity < m.coreCount }

// setCapacity allows for what the nodes' packets and fsyncs cost outside their processes, which differs more between
// machines than their own CPU time. A machine with more cores may also run other programs, so only its cores count.
// The load then rises to match the busy share, or a machine that leaves its nodes little time would seem to have room.
func (m *machineModel) setCapacity() {
	if m.capacity = m.coreCount; m.coreCount == 1 && m.busyShare > m.load {
		m.capacity = max(m.load/m.busyShare, minCapacity)
		m.load = max(m.load, m.busyShare*m.capacity)
	}
}

type nodeModel struct {
	*topology.Peer
	machine *machineModel
	load    float64
	// owned lists the tiles that it owns and is preferred for.
	owned []tileModel
	// placements lists those that name it.
	placements              []*clusterstate.Placement
	replicaCount, copyCount int
	// partners caches the result of findPartners.
	partners map[*nodeModel]bool
	// isAlive reports that it has reported since anyone found it silent. isUsable adds that it is healthy and not
	// retiring, and isEligible that it is not drained either, so that it may get replicas.
	isAlive, isUsable, isEligible, isRetiring bool
	isMemoryExhausted                         bool
	// spareBytes is the memory that the plan may still give it.
	spareBytes int64
	// growthBytes is the part of that which its logs gain before their rewrites, and marginBytes what a new replica leaves besides.
	growthBytes, marginBytes int64
	// capacityBytes is 0 without a memory limit. placedBytes sums the placed replicas' memoryBytes and the owned tiles' content.
	capacityBytes, placedBytes int64
	disk                       *diskModel
	// deficit is what it must free for the writes to its replicas, in each part that is positive.
	deficit replicaSize
}

// acceptsTiles reports that the node is eligible, and that its own tiles accept writes.
func (n *nodeModel) acceptsTiles() bool { return n.isEligible && !n.isMemoryExhausted }

// tileModel is a tile whose owner has reported on its present placement.
type tileModel struct {
	*clusterstate.Placement
	report *tileRecord
}

// isSettled reports that the voters are exactly the placed replicas, and that all are ready.
func (t tileModel) isSettled() bool {
	return len(t.report.Voters) == len(t.Replicas) && !slices.ContainsFunc(t.Replicas, func(node topology.NodeID) bool { return !t.isReady(node) })
}

func (t tileModel) isReady(node topology.NodeID) bool {
	return slices.Contains(t.report.Voters, wire.VoterReport{Node: node, IsReady: true})
}

// plan is one pass over the cluster, which yields at most one revision.
type plan struct {
	*Controller
	local *topology.Local
	// countVisits is that of stepper.start. A visit is the work for one tile, or for one node in a search.
	countVisits func(count int)
	// next is nil until something changes.
	next      *clusterstate.State
	machines  []*machineModel
	nodeList  []*nodeModel
	nodesByID map[topology.NodeID]*nodeModel
	reported  []tileModel
	// usableSites lists the sites that have a usable node.
	usableSites []string
	// distances holds the round trip between each pair of sites that has been measured.
	distances      map[[2]string]time.Duration
	reorderedCount int
	temporaryCopies
	// isCapacityLacking reports that the latest search for a replica has passed over a node for its memory or disk.
	isCapacityLacking bool
	// presentPartners is nil until getPresentPartners has run.
	presentPartners map[*nodeModel]map[*nodeModel]bool

	copyCount, silentMachineCount int
	activityLog
}

func (c *Controller) newPlan(countVisits func(int)) *plan {
	p := &plan{Controller: c, local: c.Host.Topology(), nodesByID: map[topology.NodeID]*nodeModel{}, countVisits: countVisits}
	p.collectReports()
	p.isSearchFutile = map[temporarySearch]bool{}
	p.addNodes()
	p.recordSites()
	p.measureDistances()
	for placement := range p.visitPlacements() {
		p.addPlacement(placement)
	}
	p.reserveGrowth()
	p.reserveRunningMoves()
	for _, node := range p.nodeList {
		p.recordDeficit(node)
	}
	// A machine whose replicas have all been rebuilt elsewhere may stay silent for ever.
	for _, machine := range p.machines {
		if machine.isSilent && machine.replicaCount > 0 {
			p.silentMachineCount++
		}
	}
	for tile := range p.visitReported() {
		p.addOwner(tile)
	}
	return p
}

// collectReports fills plan.reported, and notes the nodes that the reports find silent.
func (p *plan) collectReports() {
	isAccused := map[topology.NodeID]bool{}
	p.reported = make([]tileModel, 0, p.state.Placements.Len())
	for placement := range p.visitPlacements() {
		if known := p.tiles[placement.Tile]; known != nil && known.Revision < placement.AttemptRevision {
			// It describes an earlier log of this name, whose owner epoch may exceed those of the present one.
			delete(p.tiles, placement.Tile)
		}
		if report := p.getCurrentReport(placement.Tile); report == nil {
			p.unreportedCount++
		} else if report.Revision == placement.Revision {
			p.reported = append(p.reported, tileModel{placement, report})
			isAccused[report.Silent] = true
		}
	}
	delete(isAccused, 0)
	// The report repeats only on a change, so the accusation lasts until the node's own next report.
	for node := range isAccused {
		p.getNodeRecord(node).reportedSilentAt = max(p.getNodeRecord(node).reportedSilentAt, p.Clock.Now)
	}
}

// addOwner lists the tile at its owner. If it is about to return to its preferred node instead, the loads of both machines are not yet
// those to balance. A catch-up may outlast machineCooldown, and a returned site would be filled with other sites' tiles meanwhile.
func (p *plan) addOwner(tile tileModel) {
	owner, preferred := p.nodesByID[tile.report.owner], p.nodesByID[tile.Replicas[0]]
	switch {
	case owner == nil || tile.Tile == topology.StateTile:
	case owner == preferred:
		owner.owned = append(owner.owned, tile)
	case preferred.acceptsTiles() && !tile.isRefusedByPreferred():
		owner.machine.isChanging, preferred.machine.isChanging = true, true
	}
}

// newNodePlan returns a plan that knows the nodes and no tile. A command needs no more, and is examined 40 times a second.
func (c *Controller) newNodePlan() *plan {
	p := &plan{Controller: c, local: c.Host.Topology(), nodesByID: map[topology.NodeID]*nodeModel{}, countVisits: func(int) {}}
	p.addNodes()
	return p
}

// getCurrentReport returns nil unless the tile's latest owner still runs and still lists it.
func (c *Controller) getCurrentReport(tile cell.TileID) *tileRecord {
	report := c.tiles[tile]
	if report == nil || c.nodes[report.owner].Sequence != report.sequence || c.Clock.Now-c.nodes[report.owner].receivedAt > maxReportAge {
		return nil
	}
	return report
}

func (p *plan) addNodes() {
	machinesByName := map[string]*machineModel{}
	for _, peer := range p.local.Nodes {
		machine, record := machinesByName[peer.Machine], p.getNodeRecord(peer.ID)
		if machine == nil {
			machine = &machineModel{name: peer.Machine, coreCount: 1, speed: 1}
			p.machines, machinesByName[peer.Machine] = append(p.machines, machine), machine
		}
		node := &nodeModel{Peer: peer, machine: machine, load: float64(record.Load) / 1e6, isRetiring: slices.Contains(p.state.Retiring, peer.ID)}
		node.isAlive = record.receivedAt > record.reportedSilentAt && p.Clock.Now-record.receivedAt <= maxReportAge
		node.isUsable = node.isAlive && record.Health == wire.Healthy && !node.isRetiring
		node.isEligible = node.isUsable && !p.local.IsDrained(peer)
		node.isMemoryExhausted, node.spareBytes = record.IsOwnerMemoryExhausted, record.getSpareBytes()
		node.capacityBytes = int64(record.Memory.CapacityBytes)
		node.marginBytes = node.capacityBytes / replicaMarginDivisor
		p.addDisk(node)
		p.nodeList, p.nodesByID[peer.ID], machine.nodes = append(p.nodeList, node), node, append(machine.nodes, node)
		machine.load, machine.coreCount, machine.speed = machine.load+node.load, max(machine.coreCount, float64(record.CoreCount)), max(machine.speed, float64(record.Speed))
		machine.isSilent = machine.isSilent || !node.isAlive || record.Health != wire.Healthy
		machine.busyShare = max(machine.busyShare, float64(record.BusyShare)/1e6)
	}
	for _, machine := range p.machines {
		machine.setCapacity()
	}
}

func (p *plan) addPlacement(placement *clusterstate.Placement) {
	for _, id := range placement.Replicas {
		node := p.nodesByID[id]
		node.placements = append(node.placements, placement)
		node.replicaCount++
		node.machine.replicaCount++
	}
	p.countTemporaryReplicas(placement)
	if placement.Tile != topology.StateTile {
		p.nodesByID[cmp.Or(placement.Goal, placement.Replicas[0])].machine.ownedCount++
	}
	// A tile without an owner copies nothing, and must not hold a slot for the length of its outage.
	if added := p.nodesByID[placement.Added]; added != nil && p.getCurrentReport(placement.Tile) != nil {
		added.copyCount++
		p.copyCount++
	}
}

func (p *plan) isMassFailure() bool {
	return p.silentMachineCount > massFailureCount && float64(p.silentMachineCount) > massFailureFraction*float64(len(p.machines))
}

// hasCopySlot reports whether the limits in all permit a new replica of tile. One that it is building has a slot.
func (p *plan) hasCopySlot(tile tileModel) bool {
	return tile.Added != 0 || p.copyCount < p.getCopyLimit()
}

func (p *plan) getCopyLimit() int {
	if !p.isMassFailure() {
		return maxCopyCount
	}
	count := int(time.Duration(p.state.Placements.Len()) * p.getPlanDelay() / massFailureRoundTime)
	return min(max(count, minMassFailureCopyCount), maxCopyCount)
}

// editState returns the next revision.
func (p *plan) editState() *clusterstate.State {
	if p.next == nil {
		p.next = p.state.BeginRevision()
	}
	return p.next
}

// edit returns the tile's placement in the next revision.
func (p *plan) edit(tile cell.TileID) *clusterstate.Placement {
	return p.editState().Edit(tile)
}

func (p *plan) isEdited(tile cell.TileID) bool {
	return p.next != nil && p.next.Find(tile).Revision == p.next.Revision
}

// prefer makes one of the tile's replicas its preferred owner.
func (p *plan) prefer(tile cell.TileID, node topology.NodeID) {
	replicas := p.edit(tile).Replicas
	index := slices.Index(replicas, node)
	replicas[0], replicas[index] = node, replicas[0]
}

// replace swaps a replica, either of which may be absent, and reports whether the invariants and the limits permit that.
func (p *plan) replace(tile tileModel, removed topology.NodeID, added *nodeModel) bool {
	if added != nil && !p.canPlace(added, tile.listOthers(removed)) {
		return false
	}
	keptCount := 0
	for _, voter := range tile.report.Voters {
		// An outgoing voter that returns counts only if two placed replicas remain as well.
		isReturning := added != nil && voter.Node == added.ID && len(tile.Replicas) > topology.BackupCount
		if voter.IsReady && voter.Node != removed && (slices.Contains(tile.Replicas, voter.Node) || isReturning) {
			keptCount++
		}
	}
	keptCount += p.countKeptTemporaryReplicas(tile, removed, added)
	// A ready voter that returns needs no copy.
	if keptCount < 2 || added != nil && !tile.isReady(added.ID) && (added.copyCount >= maxNodeCopyCount || !p.hasCopySlot(tile)) {
		return false
	}
	if added != nil && !tile.isReady(added.ID) {
		var survivors []*nodeModel
		if removed == 0 || !p.nodesByID[removed].isUsable {
			survivors = p.listNodes(tile.listOthers(removed))
		}
		if !added.hasSpareBytes(tile.getReplicaBytes()) || !added.hasDiskSpaceForRepair(tile.getReplicaSize(), survivors) {
			return false
		}
		p.reserveReplica(tile, added)
	}
	if previous := p.nodesByID[tile.Added]; previous != nil {
		previous.copyCount--
		p.copyCount--
	}
	placement := p.edit(tile.Tile)
	placement.Replicas, placement.Added = slices.DeleteFunc(placement.Replicas, func(node topology.NodeID) bool { return node == removed }), 0
	placement.IntendedReplicas = nil
	if removed != 0 {
		placement.RecordReplicaRemoval(removed)
		p.nodesByID[removed].replicaCount--
		p.nodesByID[removed].machine.replicaCount--
	}
	if added != nil {
		placement.Replicas, placement.Added = append(placement.Replicas, added.ID), added.ID
		added.copyCount, added.replicaCount, added.machine.replicaCount = added.copyCount+1, added.replicaCount+1, added.machine.replicaCount+1
		p.copyCount++
	}
	if removed == tile.Replicas[0] && slices.Contains(placement.Replicas, tile.report.owner) {
		p.prefer(tile.Tile, tile.report.owner)
	}
	p.keepSiteOrder(tile, removed, added)
	p.removeTemporaryReplicas(tile, func(node *nodeModel) bool { return added != nil && node.machine == added.machine })
	p.moveCount++
	return true
}
