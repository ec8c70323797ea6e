package relay

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A relay may stop if another could take its paths. A survey therefore probes one other relay for each relayed path to a partner.
// The path itself stays, and changes by an ordinary check once its relay has stopped.

// standbyRelay is a relay on another machine than that of its path.
type standbyRelay struct {
	// The probe of answeredAt is the latest that node has carried in both directions. probedAt is the time of the first probe after that one.
	node                 topology.NodeID
	probedAt, answeredAt time.Duration
	// attempt selects the next candidate.
	attempt int
}

// ProbeStandbyRelays requests the evidence for FindStandbyRelay.
func (r *Router) ProbeStandbyRelays() {
	if r.local == nil {
		return
	}
	for _, partner := range r.listPartners() {
		if p := r.paths[partner.ID]; p != nil && p.relay != 0 {
			p.probeStandby()
		}
	}
}

func (p *path) probeStandby() {
	s, now := &p.standby, p.router.Clock.Now
	switch {
	case s.answeredAt < s.probedAt && now-s.probedAt >= maxTimeout || !p.mayUseAsStandby(s.node):
		s.node, s.probedAt, s.answeredAt = p.chooseStandby(), now, 0
	case s.answeredAt >= s.probedAt:
		s.probedAt = now
	}
	if s.node != 0 {
		p.sendProbe(s.node, wire.ProbeForRecovery, false)
	}
}

func (p *path) mayUseAsStandby(id topology.NodeID) bool {
	r := p.router
	node := r.findNode(id)
	return node != nil && node.Machine != r.local.NodesByID[p.relay].Machine && !r.local.IsDrained(node)
}

// chooseStandby returns the next candidate, or 0.
func (p *path) chooseStandby() topology.NodeID {
	candidates := p.router.listCandidates(p.router.local.NodesByID[p.node].Site)
	for range candidates {
		p.standby.attempt++
		if candidate := p.chooseAmong(candidates, p.standby.attempt); p.mayUseAsStandby(candidate) {
			return candidate
		}
	}
	return 0
}

func (p *path) recordStandbyReply(relay topology.NodeID, sentAt time.Duration) {
	if s := &p.standby; relay == s.node {
		s.answeredAt = max(s.answeredAt, sentAt)
	}
}

// FindStandbyRelay returns another relay that has carried a probe to node and its reply since minSendTime, or nil.
func (r *Router) FindStandbyRelay(node topology.NodeID, minSendTime time.Duration) *topology.Peer {
	if p := r.paths[node]; p != nil && p.relay != 0 && p.standby.answeredAt >= minSendTime && p.mayUseAsStandby(p.standby.node) {
		return r.findNode(p.standby.node)
	}
	return nil
}

// AwaitsStandbyRelays reports that a probe of the ProbeStandbyRelays at probeTime may still be answered.
func (r *Router) AwaitsStandbyRelays(probeTime time.Duration) bool {
	if r.local == nil || r.Clock.Now-probeTime >= maxTimeout {
		return false
	}
	for _, partner := range r.listPartners() {
		if p := r.paths[partner.ID]; p != nil && p.relay != 0 && p.standby.node != 0 && p.standby.answeredAt < probeTime {
			return true
		}
	}
	return false
}
