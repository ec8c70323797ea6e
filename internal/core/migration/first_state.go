package migration

import (
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Format 1 has no cluster ID, so a node with frozen replicas cannot tell whether a cluster state is its own cluster's. A
// state that is not would replace its data. Every revision after the first has been committed on two machines, so one that
// a single machine shows comes from a directory of another cluster, or of an upgrade that was rolled back.

const (
	// holderLifetime is how long a peer's datagram shows that it has a cluster state.
	holderLifetime = 5 * time.Second
	// holderSearchInterval is the least time between two searches for a second machine.
	holderSearchInterval = 100 * time.Millisecond
)

// MayFetchState reports whether a node without a cluster state may take that of peer.
func (m *Migrator) MayFetchState(peer *link.Peer) bool {
	if !m.HasReplicas() || peer.Revision <= 1 {
		return true
	}
	if _, hasSecondMachine := m.findStateHolder(); hasSecondMachine {
		return true
	}
	if m.Clock.Now >= m.nextHolderSearchAt {
		m.nextHolderSearchAt = m.Clock.Now + holderSearchInterval
		for _, nodes := range [][]*topology.Peer{m.Topology.StateRoute.Replicas, m.Topology.Self.Backups} {
			for _, node := range nodes {
				if node != m.Topology.Self && node.ID != peer.ID {
					m.send(node.ID, []byte{byte(wire.TypePing)})
				}
			}
		}
	}
	return false
}

// findStateHolder returns a node that shows a cluster state, or nil, and whether another machine shows one too.
func (m *Migrator) findStateHolder() (holder *topology.Peer, hasSecondMachine bool) {
	for _, node := range m.Topology.Nodes {
		if peer := m.Link.GetPeer(node.ID); peer.Revision == 0 || m.Clock.Now-peer.LastHeardAt > holderLifetime {
			continue
		}
		if holder != nil && holder.Machine != node.Machine {
			return holder, true
		}
		holder = node
	}
	return holder, false
}

// DescribeStateWait says why a node without a cluster state fetches none, or returns "".
func (m *Migrator) DescribeStateWait() string {
	if !m.HasReplicas() {
		return ""
	}
	holder, hasSecondMachine := m.findStateHolder()
	if holder == nil || hasSecondMachine || m.Link.GetPeer(holder.ID).Revision <= 1 {
		return ""
	}
	return fmt.Sprintf("this node has data of format 1, and only machine %q has a cluster state, which may be of another cluster or of an earlier upgrade; "+
		"check --data-dir on node %q. If that is right, start the other machines or, if this directory is an old copy, empty it", holder.Machine, holder.Name)
}
