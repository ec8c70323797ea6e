package relay

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A probe through an arbitrary node needs two handshakes, which cost ten times its datagrams, and one to a node that is down is
// repeated for a second. A node that shares tiles with this one already has sessions with it and with its neighbours' replicas.
// The checks after the loss of a site therefore use such a partner, as long as it keeps sending (journal/decisions/takeover-cost.md).

const (
	// maxPartnerSilence exceeds the interval between the batches of a busy node's second backup.
	maxPartnerSilence = 200 * time.Millisecond
	// Each rotationInterval-th attempt takes any node, since the partners' own paths to the destination may have failed.
	rotationInterval = 8
)

// listCandidates returns the nodes that are neither in site nor in this node's.
func (r *Router) listCandidates(site string) []topology.NodeID {
	candidates, isKnown := r.candidates[site]
	if isKnown {
		return candidates
	}
	for _, node := range r.local.Nodes {
		if node.Site != site && node.Site != r.local.Self.Site {
			candidates = append(candidates, node.ID)
		}
	}
	r.candidates[site] = candidates
	return candidates
}

// listPartners returns the nodes of other sites that hold a replica of one of this node's tiles.
func (r *Router) listPartners() []*topology.Peer {
	if r.partners != nil {
		return r.partners
	}
	for _, route := range r.local.PlacedRoutes {
		for _, node := range route.Replicas {
			if node.Site != r.local.Self.Site && !slices.Contains(r.partners, node) {
				r.partners = append(r.partners, node)
			}
		}
	}
	return r.partners
}

// listActivePartners returns the partners that may replace the present relay of p.
func (p *path) listActivePartners(site string) (partners []topology.NodeID) {
	r := p.router
	for _, node := range r.listPartners() {
		isActive := r.Clock.Now-r.Link.GetPeer(node.ID).LastHeardAt <= maxPartnerSilence
		if isActive && node.Site != site && node.ID != p.relay && !r.local.IsDrained(node) {
			partners = append(partners, node.ID)
		}
	}
	return partners
}

// chooseCandidate returns a relay to probe, or 0.
func (p *path) chooseCandidate(attempt int) topology.NodeID {
	site := p.router.local.NodesByID[p.node].Site
	if (attempt+1)%rotationInterval != 0 {
		if partner := p.chooseAmong(p.listActivePartners(site), attempt); partner != 0 {
			return partner
		}
	}
	return p.chooseAmong(p.router.listCandidates(site), attempt)
}

// chooseAmong returns 0 if no candidate is reachable directly. The order differs for each pair of nodes, which spreads the traffic
// of a failed link over the third site.
func (p *path) chooseAmong(candidates []topology.NodeID, attempt int) topology.NodeID {
	r := p.router
	start := uint64(p.node^r.local.Self.ID)>>1 + uint64(attempt)
	for offset := range uint64(len(candidates)) {
		candidate := candidates[(start+offset)%uint64(len(candidates))]
		if other := r.paths[candidate]; other == nil || other.relay == 0 && !other.check.isOverdue() {
			return candidate
		}
	}
	return 0
}
