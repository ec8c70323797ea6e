package statesync

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	treeArity = 4
	// A neighbour that has not shown the revision is pinged maxRepeatCount times, repeatInterval apart. After that it
	// depends on its own traffic, or on its next report to the controller.
	repeatInterval = 400 * time.Millisecond
	maxRepeatCount = 4
	// maxBypassCount is the number of consecutive silent nodes that a notification passes, which limits a node in a
	// partition to about 100 pings.
	maxBypassCount = 2
)

// notifier shows the installed revision to the node's neighbours in a tree over all nodes, and to those of a silent neighbour.
type notifier struct {
	link  *link.Link
	clock *timer.Clock
	// local is the installed topology. outgoing, unless nil, is the generation before it, whose tree has the removed nodes.
	local, outgoing *topology.Local
	// passCount counts the passes since the timer was last idle, and remainingCount those that are still due.
	passCount, remainingCount int
	passedAt                  time.Duration
	timer                     timer.Timer
}

// begin leaves a running timer alone, so that frequent revisions do not postpone the repeats.
func (n *notifier) begin(local, previous *topology.Local) {
	if !n.timer.IsArmed() {
		n.passCount, n.passedAt = 0, n.clock.Now
		n.timer.SetAfter(repeatInterval)
	}
	if n.local, n.remainingCount = local, maxRepeatCount; previous.Revision != 0 && previous.Generation != local.Generation {
		n.outgoing = previous
	}
	n.notifyTrees(0, n.link.SendPong)
}

func (n *notifier) repeat() {
	n.notifyTrees(min(n.passCount, maxBypassCount), func(peer *link.Peer) { n.link.Send(peer, wire.ClassCommit, []byte{byte(wire.TypePing)}) })
	if n.passCount, n.remainingCount, n.passedAt = n.passCount+1, n.remainingCount-1, n.clock.Now; n.remainingCount > 0 {
		n.timer.SetAfter(repeatInterval)
	} else {
		n.outgoing = nil
	}
}

// notifyTrees passes through up to bypassCount silent nodes, and through every removed one, which exits instead of
// passing the revision on.
func (n *notifier) notifyTrees(bypassCount int, notify func(*link.Peer)) {
	var visitNeighbours func(tree []*topology.Peer, vertex, origin, bypassCount int)
	visitNeighbours = func(tree []*topology.Peer, vertex, origin, bypassCount int) {
		for offset := range treeArity + 1 {
			index := vertex*treeArity + offset
			if offset == 0 {
				index = (vertex - 1) / treeArity
			}
			if index >= len(tree) || index == vertex || index == origin {
				continue
			}
			peer := n.link.GetPeer(tree[index].ID)
			isBehind := peer.Revision < n.local.Revision
			if isBehind {
				notify(peer)
			}
			if n.local.NodesByID[peer.ID] == nil {
				visitNeighbours(tree, index, vertex, bypassCount)
			} else if isBehind && bypassCount > 0 && peer.LastHeardAt <= n.passedAt {
				visitNeighbours(tree, index, vertex, bypassCount-1)
			}
		}
	}
	for _, local := range []*topology.Local{n.local, n.outgoing} {
		if local != nil {
			visitNeighbours(local.Nodes, slices.Index(local.Nodes, local.Self), -1, bypassCount)
		}
	}
}
