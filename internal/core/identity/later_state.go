package identity

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A directory that a restore has left out holds a state that descends from the restored one, until the restored cluster's
// controller commits its gap. Such a state must not spread before that, so an unconfirmed node withholds it for a while.

// restoreDelay is the time in which a restored cluster is expected to elect a controller.
const restoreDelay = 5 * time.Second

// MissedRestoreDetail is the status of a node while HasMissedRestore holds.
const MissedRestoreDetail = "the data directory may be of another history, since it is later than the backup from which both other replicas of the " +
	"cluster state were restored; copy it elsewhere, since it may hold the only copy of some writes, and restore this machine from that backup too"

// StateView is what a node knows of its own cluster state and of its peers'.
type StateView struct {
	// State may be nil, except for WithholdsState.
	State   *clusterstate.State
	Local   *topology.Local
	GetPeer func(topology.NodeID) *link.Peer
	// IsDiskTrusted reports that the operator has declared the directory current.
	IsDiskTrusted bool
}

// MayShareHistory is false for a peer's revision inside one of the gaps of own, and for one that may follow a gap which own lacks.
// own may be nil.
func MayShareHistory(own *clusterstate.State, revision uint64) bool {
	return own == nil || revision == own.Revision || revision < own.Revision+clusterstate.MinGapSize && own.FindGap(revision) == nil
}

// WithholdsState reports that a peer at revision must wait for the node's cluster state. That peer lacks both a restart of the whole
// cluster and a topology, so it may have been restored while this node was not. Its controller's gap will then refuse the state.
func (j *Judge) WithholdsState(view StateView, revision uint64) bool {
	if !lacksGapAndTopology(view.State, revision) || j.node.HasCurrentState() {
		return false
	}
	if j.restoreDeadline == 0 {
		j.restoreDeadline = j.clock.Now + restoreDelay
	}
	return j.clock.Now < j.restoreDeadline || j.HasMissedRestore(view)
}

func lacksGapAndTopology(state *clusterstate.State, revision uint64) bool {
	return revision != 0 && revision <= state.GetLatestGap().From && revision < state.Document.Revision
}

// HasMissedRestore reports that this node has a replica of the cluster state, and that others in two failure domains run on old
// copies, which is more than the one disk fault: a site with a temporary replica has two. They may be unable to elect a
// controller without it.
func (j *Judge) HasMissedRestore(view StateView) bool {
	if view.State == nil || j.node.HasCurrentState() || view.IsDiskTrusted || !view.Local.IsPlaced(topology.StateTile) {
		return false
	}
	var copies []*topology.Peer
	for _, replica := range view.Local.StateRoute.Replicas {
		peer := view.GetPeer(replica.ID)
		hadStoredGap := !slices.ContainsFunc(view.State.NodesBeforeGap, func(entry clusterstate.NodeBeforeGap) bool { return entry.Node == replica.ID })
		isRecent := j.clock.Now-peer.LastHeardAt < restoreDelay
		if replica != view.Local.Self && hadStoredGap && isRecent && lacksGapAndTopology(view.State, peer.Revision) {
			copies = append(copies, replica)
		}
	}
	return topology.CountFailureDomains(copies) >= 2
}
