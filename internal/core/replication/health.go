package replication

import (
	"cmp"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// HandleHealthChange makes each owned tile reconsider its owner.
func (h *Host) HandleHealthChange() {
	for _, l := range h.logs {
		if l.owner != nil {
			l.owner.reviewSoon()
		}
	}
}

// isHealthyEnough reports that the node's health lets it be a candidate. One that has recovered and only holds its
// verdict may follow an owner that has resigned, because that owner may be worse.
func (l *Log) isHealthyEnough() bool {
	return !l.host.Health.IsUnhealthy() || !l.host.Health.HasFault && l.resignation.Number >= l.header.Epoch.Number
}

// ListPartners implements health.Options.ListPartners. It prefers the nodes that share, or have shared, a tile with this one.
func (h *Host) ListPartners(count int) (partners []topology.NodeID) {
	contacts := slices.DeleteFunc(slices.Clone(h.contacts), (*contact).isSilent)
	slices.SortStableFunc(contacts, func(a, b *contact) int { return cmp.Compare(b.peer.LastHeardAt, a.peer.LastHeardAt) })
	machines := []string{h.Topology.Self.Machine}
	addPartner := func(node *topology.Peer) {
		if len(partners) < count && !slices.Contains(machines, node.Machine) {
			partners, machines = append(partners, node.ID), append(machines, node.Machine)
		}
	}
	for _, c := range contacts {
		addPartner(c.node)
	}
	nodes := h.Topology.Nodes
	for index, selfIndex := 1, slices.Index(nodes, h.Topology.Self); index < len(nodes) && len(partners) < count; index++ {
		addPartner(nodes[(selfIndex+index)%len(nodes)])
	}
	return partners
}
