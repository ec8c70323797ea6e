package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// conflictErrorInterval is the least time between two log records about a peer of another history.
	conflictErrorInterval = time.Minute
	// restoreDelay is the time in which a restored cluster is expected to elect a controller.
	restoreDelay = 5 * time.Second
)

// quarantine keeps a node whose directory conflicts with its peers' from serving that directory.
//
// Neither side of a conflict can prove that its directory is the right one. The side that a controller had confirmed
// first has been serving clients, so it continues, and a process that starts later gives way. Both directories are kept.
type quarantine struct {
	// quarantineReason, unless empty, makes the node ignore its peers until it restarts.
	quarantineReason string
	// isMuted drops the datagrams of a refused node whose revision would not make its peers ignore them.
	isMuted bool
	// hasConflict reports that some peer, confirmed or not, has a conflicting directory.
	hasConflict         bool
	nextConflictErrorAt time.Duration
	// restoreDeadline is restoreDelay after withholdsState first applied, or 0.
	restoreDeadline time.Duration
}

// HasCurrentState reports that a controller has confirmed the node's cluster state since the process started.
func (n *Node) HasCurrentState() bool { return n.reporter.HasCurrentState }

// DescribeRefusal returns why the node ignores its peers until it restarts, or "".
func (n *Node) DescribeRefusal() string { return n.quarantineReason }

// HandleForeignPeer reports that the named node, at its address in the topology, has refused this one as part of
// another cluster. isPeerConfirmed is its HasCurrentState.
func (n *Node) HandleForeignPeer(name string, isPeerConfirmed bool) {
	n.handleConflict(isPeerConfirmed, fmt.Sprintf("the data directory belongs to another cluster than that of node %q", name))
}

// HandleConflict implements statesync.Handler.
func (n *eventHandler) HandleConflict(peer *link.Peer, isPeerConfirmed bool) {
	if node := n.installed.Local.NodesByID[peer.ID]; node != nil {
		(*Node)(n).handleConflict(isPeerConfirmed, n.reportOtherHistory(node))
	}
}

// HandleFork implements replication.Application. A controller may have confirmed the node, since only its log differs.
func (n *eventHandler) HandleFork(peer *topology.Peer, mustYield bool) {
	description := n.reportOtherHistory(peer)
	if n.hasConflict = true; mustYield {
		n.isMuted = true
		(*Node)(n).refuseDirectory(description)
	}
}

// reportOtherHistory logs the conflict with node, and returns its description.
func (n *eventHandler) reportOtherHistory(node *topology.Peer) string {
	if n.clock.Now >= n.nextConflictErrorAt {
		n.nextConflictErrorAt = n.clock.Now + conflictErrorInterval
		n.config.Logger.Error("refused a peer of another history; one of the two nodes runs on an old copy, or on one that is later than those from which the whole cluster was restored",
			"peer", node.Name)
	}
	return fmt.Sprintf("the data directory is of another history than that of node %q", node.Name)
}

func (n *Node) handleConflict(isPeerConfirmed bool, description string) {
	if n.hasConflict = true; isPeerConfirmed && !n.HasCurrentState() {
		n.refuseDirectory(description)
	}
}

func (n *Node) refuseDirectory(description string) {
	if n.quarantineReason != "" {
		return
	}
	n.quarantineReason = description + ", which was running first; if a node has run on through a restore of the whole cluster, stop that node first and start only that one on an empty directory; " +
		"check --data-dir, and restart this node on its own directory, " +
		"or on an empty one if no other machine is refused; keep each refused directory, which may hold the only copy of some writes"
	n.config.Logger.Error("refusing the data directory", "error", n.quarantineReason)
	if n.tiles.OwnsAny() {
		n.Stop(errors.New(n.quarantineReason))
	}
}

// withholdsState reports that a peer at revision must wait for the node's cluster state. That peer lacks both a restart of the whole
// cluster and a topology, so it may have been restored while this node was not. Its controller's gap will then refuse the state.
func (n *eventHandler) withholdsState(revision uint64) bool {
	if !(*Node)(n).lacksGapAndTopology(revision) || n.HasCurrentState() {
		return false
	}
	if n.restoreDeadline == 0 {
		n.restoreDeadline = n.clock.Now + restoreDelay
	}
	return n.clock.Now < n.restoreDeadline || (*Node)(n).hasMissedRestore()
}

func (n *Node) lacksGapAndTopology(revision uint64) bool {
	return revision != 0 && revision <= n.installed.State.GetLatestGap().From && revision < n.installed.State.Document.Revision
}

const missedRestoreDetail = "the data directory may be of another history, since it is later than the backup from which both other replicas of the " +
	"cluster state were restored; copy it elsewhere, since it may hold the only copy of some writes, and restore this machine from that backup too"

// hasMissedRestore reports that this node has a replica of the cluster state, and that both others run on old copies, which is more
// than the one disk fault. They may be unable to elect a controller without it.
func (n *Node) hasMissedRestore() bool {
	if n.installed.State == nil || n.HasCurrentState() || n.config.TrustLocalDisk || !n.installed.Local.IsPlaced(topology.StateTile) {
		return false
	}
	copyCount := 0
	for _, replica := range n.installed.Local.StateRoute.Replicas {
		peer := n.link.GetPeer(replica.ID)
		hadStoredGap := !slices.ContainsFunc(n.installed.State.NodesBeforeGap, func(entry clusterstate.NodeBeforeGap) bool { return entry.Node == replica.ID })
		if replica != n.installed.Local.Self && hadStoredGap && n.lacksGapAndTopology(peer.Revision) && n.clock.Now-peer.LastHeardAt < restoreDelay {
			copyCount++
		}
	}
	return copyCount >= 2
}

// IsDirectoryDisputed implements tile.Node. It reports that the replicas may hold cells which are not the cluster's.
func (n *eventHandler) IsDirectoryDisputed() bool {
	return n.quarantineReason != "" || n.hasConflict && !n.HasCurrentState()
}
