package node

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/relay"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// SuspectPath reports that a call to the client port of node is overdue. A path that has failed is replaced by a relay.
func (n *Node) SuspectPath(node topology.NodeID) {
	if n.err == nil {
		n.router.Suspect(node)
	}
}

// GetLastDatagramTime returns the node time at which the last datagram of node has arrived, or 0. It needs a cluster with sites.
func (n *Node) GetLastDatagramTime(node topology.NodeID) time.Duration {
	return n.router.GetLastDatagramTime(node)
}

// ObservePaths passes onChange each path to another node that has a relay now, and every later change. It must not block or call the node.
func (n *Node) ObservePaths(onChange func(relay.Change)) { n.router.Observe(onChange) }
