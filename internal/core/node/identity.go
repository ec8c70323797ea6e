package node

import (
	"errors"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/identity"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// HasCurrentState reports that a controller has confirmed the node's cluster state since the process started.
func (n *Node) HasCurrentState() bool { return n.reporter.HasCurrentState }

// DescribeRefusal returns why the node ignores its peers until it restarts, or "".
func (n *Node) DescribeRefusal() string { return n.judge.Refusal() }

// AfterDurable calls action once the installed cluster state is on the disk, which may be at once.
func (n *Node) AfterDurable(action func()) { n.disk.AfterDurable(action) }

// HandleForeignPeer reports that the named node, at its address in the topology, has refused this one as part of
// another cluster. isPeerConfirmed is its HasCurrentState.
func (n *Node) HandleForeignPeer(name string, isPeerConfirmed bool) {
	n.judge.HandleOtherCluster(identity.Peer{Name: name, IsConfirmed: isPeerConfirmed})
}

// HandleConflict implements statesync.Handler.
func (n *eventHandler) HandleConflict(peer *link.Peer, isPeerConfirmed, isDiscarded bool) {
	if node := n.installed.Local.NodesByID[peer.ID]; node != nil {
		n.judge.HandleOtherState(identity.Peer{Name: node.Name, IsConfirmed: isPeerConfirmed, HasLaterRestore: isDiscarded})
	}
}

// CompareRestores implements statesync.Handler.
func (n *eventHandler) CompareRestores(other *clusterstate.State) int {
	return controller.CompareRestores(n.installed.State, other)
}

// HandleFork implements replication.Application.
func (n *eventHandler) HandleFork(peer *topology.Peer, mustYield bool) {
	n.judge.HandleForkedLog(peer.Name, mustYield)
}

// HandleRefusal implements identity.Node. A node without tiles keeps running, so that its status shows the reason.
func (n *eventHandler) HandleRefusal(reason string) {
	if n.tiles.OwnsAny() {
		(*Node)(n).Stop(errors.New(reason))
	}
}

// MayFetchFirstState implements statesync.Handler.
func (n *eventHandler) MayFetchFirstState() bool {
	return n.judge.MayFetchFirstState()
}

// MayTakeFirstState implements statesync.Handler.
func (n *eventHandler) MayTakeFirstState(state *clusterstate.State) bool {
	isFounder := slices.Contains(n.foundedOrigins, state.Origin)
	return n.judge.MayJoin(state.Origin, isFounder, !isFounder && slices.ContainsFunc(n.foundedOrigins, n.creator.MayExistElsewhere))
}

// IsDirectoryDisputed implements tile.Node.
func (n *eventHandler) IsDirectoryDisputed() bool {
	return n.judge.IsDisputed() || n.abandonment.IsFenced()
}

func (n *Node) getStateView() identity.StateView {
	return identity.StateView{State: n.installed.State, Local: n.installed.Local, GetPeer: n.link.GetPeer, IsDiskTrusted: n.config.TrustLocalDisk}
}
