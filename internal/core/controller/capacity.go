package controller

import (
	"math"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A replica must not take what the writes to a node's present replicas need. From what a node reports, a plan therefore subtracts:
//
//	memory   the growth of each log until its next rewrite, which overwrites cause with no new data
//	disk     the difference between the directory's size and its peak, which precedes the end of a checkpoint
//	both     the replicas that earlier plans have placed, until the node's report includes them

const (
	// DiskPeakFactor is the peak size of a data directory, in its logs: the last checkpoint, twice as much in segments, and the next.
	DiskPeakFactor = 4
	// A new replica leaves this part of the memory's capacity and of the disk free, so that a temporary one does not yield at once.
	replicaMarginDivisor = 32
	// A log is reported once it has grown by half and by minLogGrowthBytes.
	minLogGrowthBytes = 256 << 10
	unlimitedBytes    = math.MaxInt64 / 2
)

// replicaSize is what a further replica takes at its peak. The zero value fits everywhere.
type replicaSize struct{ memoryBytes, diskBytes int64 }

// getGrowthBytes returns what each replica's log gains under overwrites while memory is low. A rewrite is then due at 1.5 times the
// live data, and half of that data is written again before it ends.
func (t tileModel) getGrowthBytes() int64 {
	logBytes := int64(t.report.LogBytes)
	return max((t.getReplicaBytes()-logBytes)*2-logBytes, 0)
}

// getReplicaSize exempts the cluster state, which is small, and which every repair needs.
func (t tileModel) getReplicaSize() replicaSize {
	if t.Tile == topology.StateTile {
		return replicaSize{}
	}
	return replicaSize{t.getReplicaBytes() + t.getGrowthBytes(), DiskPeakFactor * int64(t.report.LogBytes)}
}

// diskModel is a file system, which several nodes of a machine may share.
type diskModel struct {
	// spareBytes is negative if the present logs do not fit at their peak. reservedBytes is for replicas that no report includes.
	spareBytes, reservedBytes, marginBytes int64
	// sizeBytes is the free space and the nodes' directories, or 0 if it is unknown. placedBytes sums the placed replicas' diskBytes.
	sizeBytes, placedBytes int64
}

func getDiskSpareBytes(disk wire.NodeDisk) int64 {
	return int64(disk.FreeBytes) + int64(disk.UsedBytes) - int64(disk.RequiredBytes)
}

func hasDiskChanged(previous, current wire.NodeDisk) bool {
	before, after := getDiskSpareBytes(previous), getDiskSpareBytes(current)
	return (before < 0) != (after < 0) || max(before, after)-min(before, after) > int64(current.FreeBytes+current.UsedBytes)/spareChangeDivisor
}

func hasLogGrown(previousBytes, currentBytes uint64) bool {
	return currentBytes > previousBytes+max(previousBytes/2, minLogGrowthBytes)
}

// addDisk treats a node that does not measure its disk as having enough. The node must not be in its machine's list yet.
func (p *plan) addDisk(node *nodeModel) {
	disk := p.nodes[node.ID].Disk
	if disk == (wire.NodeDisk{}) {
		node.disk = &diskModel{spareBytes: unlimitedBytes}
		return
	}
	for _, other := range node.machine.nodes {
		if otherDisk := p.nodes[other.ID].Disk; otherDisk != (wire.NodeDisk{}) && otherDisk.DeviceID == disk.DeviceID {
			node.disk = other.disk
			node.disk.spareBytes += int64(disk.UsedBytes) - int64(disk.RequiredBytes)
			node.disk.sizeBytes += int64(disk.UsedBytes)
			return
		}
	}
	sizeBytes := int64(disk.FreeBytes + disk.UsedBytes)
	node.disk = &diskModel{spareBytes: getDiskSpareBytes(disk), marginBytes: sizeBytes / replicaMarginDivisor, sizeBytes: sizeBytes}
}

func (n *nodeModel) hasDiskSpace(size replicaSize) bool {
	return size.diskBytes == 0 || size.diskBytes+n.disk.marginBytes <= n.disk.spareBytes-n.disk.reservedBytes
}

func (n *nodeModel) hasMemory(size replicaSize) bool {
	return size.memoryBytes == 0 || size.memoryBytes+n.growthBytes+n.marginBytes <= n.spareBytes
}

// hasCapacity reports that a further replica of size leaves the node's other replicas what their writes need.
func (n *nodeModel) hasCapacity(size replicaSize) bool {
	return n.hasDiskSpace(size) && n.hasMemory(size)
}

// A repair does without a reserve that a surviving replica lacks too, if the target then holds no more than that survivor, and is no
// smaller. The loads are sums of the same tile reports, so they are compared exactly, and no series of repairs raises the highest.

func (n *nodeModel) hasDiskSpaceForRepair(size replicaSize, survivors []*nodeModel) bool {
	return n.hasDiskSpace(size) || slices.ContainsFunc(survivors, func(survivor *nodeModel) bool {
		return survivor.isUsable && survivor.disk.sizeBytes != 0 && survivor.disk.sizeBytes <= n.disk.sizeBytes+n.disk.marginBytes &&
			n.disk.placedBytes+size.diskBytes <= survivor.disk.placedBytes
	})
}

func (n *nodeModel) hasMemoryForRepair(size replicaSize, survivors []*nodeModel) bool {
	return n.hasMemory(size) || slices.ContainsFunc(survivors, func(survivor *nodeModel) bool {
		return survivor.isUsable && survivor.capacityBytes != 0 && survivor.capacityBytes <= n.capacityBytes+n.marginBytes &&
			n.placedBytes+size.memoryBytes <= survivor.placedBytes
	})
}

// addPlacedSize counts a replica in placedBytes.
func (n *nodeModel) addPlacedSize(size replicaSize) {
	n.placedBytes += size.memoryBytes
	n.disk.placedBytes += size.diskBytes
}

// replicaKey names one replica of a tile.
type replicaKey struct {
	tile cell.TileID
	node topology.NodeID
}

// reserveReplica subtracts a replica that this plan gives to node.
func (p *plan) reserveReplica(tile tileModel, node *nodeModel) {
	node.spareBytes -= tile.getReplicaBytes()
	node.growthBytes += tile.getGrowthBytes()
	node.addPlacedSize(tile.getReplicaSize())
	node.disk.reservedBytes += tile.getReplicaSize().diskBytes
	p.copiesSeenAt[replicaKey{tile.Tile, node.ID}] = p.Clock.Now
}

// findLatestTile also accepts a report from before the latest revision or a failover, since the sizes still hold.
func (c *Controller) findLatestTile(placement *clusterstate.Placement) (tile tileModel, isKnown bool) {
	tile = tileModel{placement, c.tiles[placement.Tile]}
	return tile, tile.report != nil && placement.Tile != topology.StateTile
}

// reserveGrowth sets nodeModel.growthBytes, and placedBytes.
func (p *plan) reserveGrowth() {
	for placement := range p.visitPlacements() {
		if tile, isKnown := p.findLatestTile(placement); isKnown {
			for _, id := range placement.ListAllReplicas() {
				p.nodesByID[id].growthBytes += tile.getGrowthBytes()
				p.nodesByID[id].addPlacedSize(tile.getReplicaSize())
			}
			if owner := p.nodesByID[tile.report.owner]; owner != nil {
				owner.placedBytes += tile.getContentBytes()
			}
		}
	}
}

// reserveRunningMoves subtracts the copies and loads that earlier plans have begun. A node's report may include them already.
func (p *plan) reserveRunningMoves() {
	copiesSeenAt := map[replicaKey]time.Duration{}
	for placement := range p.visitPlacements() {
		tile, isKnown := p.findLatestTile(placement)
		if !isKnown {
			continue
		}
		for _, id := range placement.ListAllReplicas() {
			key, node := replicaKey{tile.Tile, id}, p.nodesByID[id]
			seenAt, wasCopying := p.copiesSeenAt[key]
			if isNew := id == tile.Added || slices.Contains(tile.TemporaryReplicas, id); isNew && !tile.isReady(id) {
				seenAt, wasCopying = p.Clock.Now, true
			}
			// The copy has ended by the plan after seenAt.
			if wasCopying && p.nodes[id].receivedAt <= seenAt+max(idlePlanInterval, p.getPlanDelay()) {
				copiesSeenAt[key] = seenAt
				node.spareBytes -= tile.getReplicaBytes()
				node.disk.reservedBytes += tile.getReplicaSize().diskBytes
			}
		}
		if goal := p.nodesByID[tile.Goal]; goal != nil && goal.ID != tile.report.owner {
			goal.spareBytes -= tile.getContentBytes()
		}
	}
	p.copiesSeenAt = copiesSeenAt
}

// describeShortage is the detail of a tile whose last search has found nodes that lack only capacity, and otherwise returns fallback.
func (p *plan) describeShortage(subject, fallback string) string {
	if !p.isCapacityLacking {
		return fallback
	}
	return "no machine has the memory and disk space for " + subject + " beside its own writes; raise a memory limit, free disk space or add a machine"
}
