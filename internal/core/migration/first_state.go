package migration

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Format 1 has no cluster ID, and the state of another cluster, or of an upgrade that was rolled back, would replace a
// node's data. A node with frozen replicas therefore takes a state only if its directory has taken part in the
// creation, or if enough other machines show one.
//
//   - Every revision after the first has been committed on two machines.
//   - If the state does not list this node as new, its directory must be an old copy. That is the one disk fault, so
//     most machines have the state.

const (
	// A search for machines with a state pings holderSearchCount nodes each holderSearchInterval.
	holderSearchCount    = 16
	holderSearchInterval = 100 * time.Millisecond
	// refetchDelay is the time after which a state that was refused is fetched again, since directories may have been corrected.
	refetchDelay = 2 * time.Second
	// maxNamedHolderCount bounds the nodes that DescribeStateWait lists.
	maxNamedHolderCount = 8
)

// holderSearch is the wait of a node without a cluster state for the machines that have one.
type holderSearch struct {
	searchTimer timer.Timer
	searchIndex int
	// refetchAt is 0 until MayTakeState has refused a state.
	refetchAt time.Duration
}

// MayFetchState reports whether a node without a cluster state may ask for that of peer. foundedOrigins holds that of
// each stored.EntryFounder of the node.
func (m *Migrator) MayFetchState(peer *link.Peer, foundedOrigins []uint64) bool {
	if !m.HasReplicas() || peer.Revision <= 1 {
		return true
	}
	if !m.searchTimer.IsArmed() {
		m.searchIndex = slices.Index(m.Topology.Nodes, m.Topology.Self)
		m.searchTimer.SetAfter(holderSearchInterval)
	}
	return (len(foundedOrigins) > 0 || len(m.listStateHolders()) >= 2) && m.Clock.Now >= m.refetchAt || m.hasHolderMajority()
}

// MayTakeState reports whether a node without a cluster state may store one that it has fetched.
func (m *Migrator) MayTakeState(state *clusterstate.State, foundedOrigins []uint64) bool {
	isAwaited := slices.Contains(state.NewNodes, m.Topology.Self.ID) && len(m.listStateHolders()) >= 2
	if !m.HasReplicas() || state.Revision <= 1 || slices.Contains(foundedOrigins, state.Origin) || isAwaited || m.hasHolderMajority() {
		m.refetchAt = 0
		return true
	}
	m.refetchAt = m.Clock.Now + refetchDelay
	return false
}

func (m *Migrator) searchHolders() {
	if m.Topology.Revision != 0 || len(m.listStateHolders()) == 0 {
		return
	}
	nodes := m.Topology.Nodes
	for range min(holderSearchCount, len(nodes)) {
		if m.searchIndex = (m.searchIndex + 1) % len(nodes); nodes[m.searchIndex] != m.Topology.Self {
			m.send(nodes[m.searchIndex].ID, []byte{byte(wire.TypePing)})
		}
	}
	m.searchTimer.SetAfter(holderSearchInterval)
}

// listStateHolders returns the name of one node on each machine whose latest datagram has shown a cluster state.
func (m *Migrator) listStateHolders() []string {
	namesByMachine := map[string]string{}
	for _, node := range m.Topology.Nodes {
		if m.Link.GetPeer(node.ID).Revision != 0 {
			namesByMachine[node.Machine] = node.Name
		}
	}
	return slices.Sorted(maps.Values(namesByMachine))
}

func (m *Migrator) hasHolderMajority() bool {
	return len(m.listStateHolders()) > topology.CountMachines(m.Topology.Nodes)/2
}

// DescribeStateWait says why a node without a cluster state takes none, or returns "".
func (m *Migrator) DescribeStateWait() string {
	if !m.searchTimer.IsArmed() {
		return ""
	}
	names := m.listStateHolders()
	if len(names) == 0 || len(names) >= 2 && m.refetchAt == 0 {
		return ""
	}
	for index, name := range names {
		names[index] = "node " + strconv.Quote(name)
	}
	return fmt.Sprintf("this node has data of format 1, and only %d of %d machines show a cluster state, which may be of another cluster or of an earlier upgrade; "+
		"check --data-dir on %s. If that is right, start the other machines or, if this directory is an old copy, empty it",
		len(names), topology.CountMachines(m.Topology.Nodes), strings.Join(names[:min(len(names), maxNamedHolderCount)], " and "))
}
