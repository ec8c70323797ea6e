package replication

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// arrivalTimeout is the time in which a tile that is added or moved to a node is expected to have an owner there.
const arrivalTimeout = time.Second

// IsArriving reports that the tile has only just come to prefer this node, which has not yet heard from an owner.
func (l *Log) IsArriving() bool { return !l.hasHadOwner && l.host.Clock.Now < l.arrivalDeadline }

// SetTopology follows a new revision of the cluster state, or new definitions of tiles.
func (h *Host) SetTopology(local *topology.Local) {
	previous := h.Topology
	h.Topology = local
	h.forgetDesignatedBackups(previous)
	h.contacts = slices.DeleteFunc(h.contacts, func(c *contact) bool {
		if node := local.NodesByID[c.node.ID]; node != nil {
			c.node = node
			return false
		}
		delete(h.contactsByNode, c.node.ID)
		h.firstChangeCount = max(h.firstChangeCount, c.ownChangeCount+1)
		c.endFollowing(0)
		return true
	})
	h.addPlacedLogs()
	h.renewBaselinesSoon()
	affectsAll := !slices.Equal(previous.DrainedMachines, local.DrainedMachines) || previous.Generation != local.Generation
	for _, l := range h.logs {
		old := previous.GetRoute(l.tile)
		l.route, l.isPlaced = local.GetRoute(l.tile), local.IsPlaced(l.tile)
		if previous.DocumentRevision != local.DocumentRevision {
			l.recordLabelGain(old)
		}
		// An old copy replays the revisions that have placed it, and a former replica may still be a voter.
		if l.isPlaced && old != nil && old.RemovalRevision == 0 && !previous.IsPlaced(l.tile) && h.HasCurrentState != nil && h.HasCurrentState() {
			l.hasSeenPlacement = true
		}
		if old != nil && l.route == nil {
			l.recordPairedVoters(old.Tile)
		}
		if h.isStarted && l.route != nil && l.route.Node == local.Self && (old == nil || old.Node.ID != local.Self.ID) {
			l.arrivalDeadline = h.Clock.Now + arrivalTimeout
		}
		if affectsAll {
			l.loadError = nil
		}
		if h.isStarted && (affectsAll || l.election != nil || old == nil || l.route == nil || old.Revision != l.route.Revision) {
			l.followTopology()
		}
		l.requestIgnoredAppend()
	}
}

func (h *Host) addPlacedLogs() {
	for _, route := range h.Topology.PlacedRoutes {
		h.GetLog(route.ID)
	}
	h.GetLog(topology.StateTile)
}

func (l *Log) followTopology() {
	h, o := l.host, l.owner
	switch {
	case !l.isEmpty() && l.isRemoved(l.header.Revision), l.staged != nil && l.isRemoved(l.staged.header.Revision):
		h.Logger.Info("dropping the replica of a removed tile", "tile", l.getName())
		l.drop()
	case l.isReleased() && !l.holdsNothing():
		h.Logger.Info("dropping a released replica", "tile", l.getName(), "min_epoch", l.getMinEpoch())
		l.drop()
	case o != nil && l.header.Epoch.Number < l.getMinEpoch():
		l.stepDown()
	case o != nil && l.isPlaced:
		o.updateBackups()
		o.reviewSoon()
	case o != nil:
		o.resign(h.Topology.Self)
	case !l.isPlaced && l.holdsNothing():
		l.becomeBackup(ErrNotOwner)
		l.setLeader(sender{})
		l.stagingArea = pagedLog{}
	case l.election != nil && (l.election.phase <= phaseMinEpoch || !l.isPlaced):
		l.election.beginRound()
	case l.election != nil && l.route.AttemptRevision > l.election.revision:
		// Its epoch would have the members of the abandoned attempt, and the revision of the present one.
		l.endElection()
		l.beginElection()
	case l.leader.contact == nil:
		l.campaign()
	case l.mustCheckLeader():
		l.electionTimer.SetNoLaterThan(h.Clock.Now + reviewInterval)
	}
}

// isRemoved reports that the log which existed at revision no longer does, because its tile or its attempt has ended.
func (l *Log) isRemoved(revision uint64) bool {
	if l.route == nil {
		return l.host.Topology.Revision > revision
	}
	return revision < l.route.AttemptRevision || l.route.MayReuseID && revision < l.route.CreatedRevision
}

// getMinRevision returns the revision that defines every cell which the replica may hold.
func (l *Log) getMinRevision() uint64 {
	if l.route == nil {
		return 0
	}
	return max(l.route.DefinitionRevision, l.host.Topology.FieldsRevision)
}

// canOwn reports whether the node could serve the tile.
func (l *Log) canOwn() bool {
	h := l.host
	return l.isPlaced && !h.isLeaving && !h.Disk.IsStalled() && l.loadError == nil && h.Application.CanLoad(l.tile)
}

// CheckOldLogs prepares the logs that format 2 stored before its node had a cluster state. It refuses a file, which
// may become the first state, that has no definition for some stored cells.
func (h *Host) CheckOldLogs() error {
	for _, l := range h.logs {
		switch {
		case l.log.end == 0:
		case l.tile == topology.StateTile:
			// Unless another node has installed this log's state, the cluster gets a new one, with another origin.
			l.write(stored.Entry{Type: stored.EntryInstall})
		case l.route == nil:
			return fmt.Errorf("node %q holds the log of a tile (ID %x) that is removed or renamed", h.Topology.Self.Name, l.tile)
		case l.isPlaced:
			if err := h.Application.NewStateMachine(l.tile).Load(TrimPartialRecord(l.log.read(nil, l.log.start, l.log.end))); err != nil {
				return err
			}
		}
	}
	return nil
}

// forgetDesignatedBackups keeps them unless a changed route has or had a preferred node for which they were computed, since
// designateBackups visits every tile of the cluster.
func (h *Host) forgetDesignatedBackups(previous *topology.Local) {
	indexes, isComparable := h.Topology.ListChangedRoutes(previous)
	// The last two are inputs of orderDesignations.
	if !isComparable || previous.ClusterVersion != h.Topology.ClusterVersion || !slices.Equal(previous.Tiles, h.Topology.Tiles) {
		clear(h.designatedBackups)
		return
	}
	isAffected := map[*topology.Peer]bool{}
	for _, index := range indexes {
		before, after := previous.Routes.At(index), h.Topology.Routes.At(index)
		if !slices.Equal(before.Replicas, after.Replicas) {
			isAffected[before.Node], isAffected[after.Node] = true, true
		}
	}
	maps.DeleteFunc(h.designatedBackups, func(tile cell.TileID, _ designation) bool { return isAffected[h.Topology.GetRoute(tile).Node] })
}
