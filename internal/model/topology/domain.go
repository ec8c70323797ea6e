package topology

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/placement"
)

// Domain implements placement.Located.
func (p *Peer) Domain() placement.Domain { return placement.Domain{Site: p.Site, Machine: p.Machine} }

// IsIn reports that name is the node's machine or its site. Validation keeps the two kinds of name apart.
func (p *Peer) IsIn(name string) bool { return name != "" && (name == p.Machine || name == p.Site) }

// CountFailureDomains returns the number of different sites of nodes or, in a cluster without sites, of their machines.
func CountFailureDomains(nodes []*Peer) int {
	domains := map[string]bool{}
	for _, node := range nodes {
		domains[cmp.Or(node.Site, node.Machine)] = true
	}
	return len(domains)
}

// ListSites returns the sites of nodes in order.
func ListSites(nodes []*Peer) []string {
	sites := map[string]bool{}
	for _, node := range nodes {
		sites[node.Site] = true
	}
	delete(sites, "")
	return slices.Sorted(maps.Keys(sites))
}

// ListMachinesIn returns, in order, the machines of the site with name, or the one machine with that name, or nothing.
func (l *Local) ListMachinesIn(name string) []string {
	machines := map[string]bool{}
	for _, node := range l.Nodes {
		if node.IsIn(name) {
			machines[node.Machine] = true
		}
	}
	return slices.Sorted(maps.Keys(machines))
}

// DescribeDomain returns name, quoted, after the word "site" or "machine".
func (l *Local) DescribeDomain(name string) string {
	if slices.ContainsFunc(l.Nodes, func(node *Peer) bool { return node.Site == name }) {
		return fmt.Sprintf("site %q", name)
	}
	return fmt.Sprintf("machine %q", name)
}

// ListPermanentReplicas returns Replicas without the temporary ones.
func (r *Route) ListPermanentReplicas() []*Peer { return r.Replicas[:len(r.Replicas)-r.TemporaryCount] }

// IsTemporary reports that node holds a temporary replica.
func (r *Route) IsTemporary(node NodeID) bool {
	return slices.ContainsFunc(r.Replicas[len(r.Replicas)-r.TemporaryCount:], func(replica *Peer) bool { return replica.ID == node })
}
