package node

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/relay"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// SuspectPath reports that a call to the client port of node is overdue. A path that has failed is replaced by a relay.
func (n *Node) SuspectPath(node topology.NodeID) {
	if n.err == nil {
		n.router.Suspect(node)
	}
}

// ObservePaths passes onChange each path to another node that has a relay now, and every later change. It must not block or call the node.
func (n *Node) ObservePaths(onChange func(relay.Change)) { n.router.Observe(onChange) }
