package node

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/abandonment"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const fenceDetail = "the node was declared lost, and a forced removal has abandoned its writes; it serves nothing, and has set its logs " +
	"aside as " + abandonment.FilePrefix + "* in its data directory; stop it, keep that file, and start it only on an empty directory"

func (n *Node) newAbandonmentGuard() *abandonment.Guard {
	return abandonment.NewGuard(abandonment.Options{
		Logs: n.host, Installed: n.installed, Clock: &n.clock, Logger: n.config.Logger,
		RunTask: (*eventHandler)(n).RunTask, WriteFile: n.config.WriteAbandonedLogs,
	})
}

// HoldState implements definitions.Node.
func (n *eventHandler) HoldState(next *clusterstate.State, endedStrips map[*topology.LocalStrip]bool, resume func()) bool {
	return n.abandonment.HoldState(next, endedStrips, resume)
}

// HandleFence reports that a peer's cluster state of revision, which a controller has confirmed, fences the node.
func (n *Node) HandleFence(revision uint64) { n.abandonment.Fence(revision) }

// NoteRemovedPeer records that a node outside the topology has tried to reach this one, and reports whether it is fenced.
func (n *Node) NoteRemovedPeer(peer topology.NodeID) (isFenced bool) {
	return n.abandonment.NoteRemovedPeer(peer)
}
