package transport

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

// A copy of a node has the node's name, credentials and origin. Only the address tells the two processes apart, so a name
// belongs to the process that receives packets at the address which this node lists for it, the name's holder:
//
//	copy   -> A        initiation   from an unlisted source
//	A      -> holder   response     the holder has sent no such initiation and drops it, so the copy gets no session
//
// A holder that sends from another address, as behind address translation, completes its handshake in the same round trip.
// The rule does not depend on the holder running, so it also holds during a restart or an outage.
//
// A claim is the exception: a session with a process at an unlisted address, which mayClaimName limits to cases that a
// copy cannot be in. It is granted only after the listed address has been dialed for claimTimeout without an answer. It
// ends when the holder answers, or when a new generation does not list the claimant's address.
//
// The address that only this node's file has for a silent peer is listed too, but a copy can be there; see isBarredFromFileAddress.
//
// Invariant: the sessions of a peer are all claims, or none is.

const (
	// claimTimeout covers seven transmissions of an initiation.
	claimTimeout = 500 * time.Millisecond
	// claimLifetime restarts a claim that was not repeated, because the listed address has not been dialed meanwhile.
	claimLifetime = claimTimeout + queueTimeout
	// maxClaimMachineCount is the largest cluster that cannot commit a new address while one machine is missing.
	maxClaimMachineCount = 2
)

// sendResponse answers the initiation of s, which has just arrived from source, for the first time or again.
func (e *endpoint) sendResponse(p *peer, s *session, source netip.AddrPort) {
	if slices.Contains(p.addresses[:], source) {
		e.outbox.pushHandshake(source, s.response)
		return
	}
	e.lookUpAddress(p)
	if listed := p.addresses.selectAddress(getFamily(source)); listed.IsValid() {
		e.outbox.pushHandshake(listed, s.response)
	}
	if e.findOtherAddress(p) != "" {
		e.connect(p)
	}
	destination, mayClaim := e.mayClaimName(p, s.introduction, source)
	if mayClaim && e.checkHolderSilent(p) {
		s.isClaim = true
		e.outbox.pushHandshake(destination, s.response)
		return
	}
	if e.now.Sub(s.createdAt) >= claimLifetime {
		e.reportUnlistedSender(p, source)
		e.explainMovedPeer(p, s.introduction, source)
	}
}

// sendHeldResponses answers the initiations that have arrived before the peer's host name was resolved.
func (e *endpoint) sendHeldResponses(p *peer) {
	for _, s := range p.unconfirmedSessions {
		if !e.isBarredFromFileAddress(p, s.introduction) {
			e.outbox.pushHandshake(p.addresses.selectAddress(familyIPv4), s.response)
		}
	}
}

// isBarredFromFileAddress reports that p is being dialed at an address that no applied generation has, and that sender may be a copy
// whose original is only restarting. A cluster with a controller can apply the address, so it need not take that risk.
func (e *endpoint) isBarredFromFileAddress(p *peer, sender *introduction) bool {
	if p.hostPort == p.PeerAddress || e.conflicts == nil || !e.conflicts.HasCurrentState() {
		return false
	}
	if !e.conflicts.HasController() || e.hasFewMachines() {
		return e.hasOtherHistoryThan(sender)
	}
	// After the renumbering of a stopped cluster, no process has used the name since the restart.
	isNameUnused := slices.ContainsFunc(e.conflicts.ClusterState().NodesBeforeGap, func(entry clusterstate.NodeBeforeGap) bool { return entry.Node == p.ID })
	// An empty process waits for the apply too, because it would confirm the copies at its file's other addresses.
	isAdmissible := isNameUnused || sender.isConfirmed || sender.Origin != 0 && sender.Generation > e.topology.Generation
	return !isAdmissible || !e.sharesLatestGap(sender)
}

func (e *endpoint) hasOtherHistoryThan(sender *introduction) bool {
	return e.conflicts != nil && e.conflicts.ClusterState().HasOtherHistoryThan(&sender.history)
}

// mayClaimName reports whether sender may get the name of p although it is not at the listed address, and where it is answered.
func (e *endpoint) mayClaimName(p *peer, sender *introduction, source netip.AddrPort) (destination netip.AddrPort, mayClaim bool) {
	switch {
	case !e.sharesLatestGap(sender):
		return source, false
	case p.hostPort == "" && !p.expiresAt.IsZero():
		// Only a later generation has the node, so this one lists no address.
		return source, true
	case sender.isConfirmed && (sender.Generation > e.topology.Generation || p.addresses.isEmpty() && p.hasLookupFailed):
		// The sender is a member of the running cluster, and this node has missed its address.
		return source, true
	case sender.isReplacement && (e.conflicts == nil || !e.conflicts.HasController() || e.hasFewMachines()):
		// The cluster needs the sender to commit the sender's address.
		return source, true
	case sender.Origin != 0 && sender.Generation < e.topology.Generation && !p.addresses.isEmpty():
		// The sender may have missed a change of its port, and then runs on the listed host.
		host := p.addresses.selectAddress(getFamily(source)).Addr()
		if host.IsLoopback() && source.Addr().IsLoopback() {
			return source, true
		}
		return netip.AddrPortFrom(host, source.Port()), true
	default:
		return source, false
	}
}

// sharesLatestGap is false for a copy that has had a controller, because that begins with a gap which only the copy knows.
func (e *endpoint) sharesLatestGap(sender *introduction) bool {
	var own *clusterstate.State
	if e.conflicts != nil {
		own = e.conflicts.ClusterState()
	}
	if len(sender.history.Gaps) > 0 && (own == nil || !slices.Contains(own.Gaps, sender.history.GetLatestGap())) {
		return false
	}
	return !own.HasOtherHistoryThan(&sender.history)
}

func (e *endpoint) hasFewMachines() bool {
	machines := map[string]bool{}
	for _, node := range e.topology.Nodes {
		machines[node.Machine] = true
		if len(machines) > maxClaimMachineCount {
			return false
		}
	}
	return true
}

// checkHolderSilent dials the listed address of p, and reports whether that has gone unanswered for claimTimeout.
func (e *endpoint) checkHolderSilent(p *peer) bool {
	if p.hostPort == "" {
		return true
	}
	if p.claimedAt.IsZero() || e.now.Sub(p.claimedAt) > claimLifetime {
		p.claimedAt = e.now
	}
	e.connect(p)
	return e.now.Sub(p.claimedAt) >= claimTimeout
}

// keepOneProcess ends the sessions that may belong to another process than s, which is about to be adopted.
func (p *peer) keepOneProcess(s *session) {
	p.claimedAt = time.Time{}
	p.sessions = slices.DeleteFunc(p.sessions, func(other *session) bool {
		return other.isClaim != s.isClaim || s.isClaim && other.address != s.address
	})
	if !s.isClaim {
		p.unconfirmedSessions = slices.DeleteFunc(p.unconfirmedSessions, func(other *session) bool { return other.isClaim })
	}
}

// settleClaims runs when a new generation has given p its address.
func (p *peer) settleClaims() {
	p.unconfirmedSessions = slices.DeleteFunc(p.unconfirmedSessions, func(s *session) bool { return s.isClaim })
	p.sessions = slices.DeleteFunc(p.sessions, func(s *session) bool { return s.isClaim && !slices.Contains(p.addresses[:], s.address) })
	for _, s := range p.sessions {
		s.isClaim = false
	}
}

func (e *endpoint) reportUnlistedSender(p *peer, source netip.AddrPort) {
	if e.now.Before(p.nextVersionErrorAt) {
		return
	}
	p.nextVersionErrorAt = e.now.Add(versionErrorInterval)
	e.logger.Error("refused a process that uses a peer's name at another address; stop it if it runs on a copy, "+
		"and if the peer has moved, apply its new address; without a controller, restart this node with the file that has it",
		"peer", p.Name, "source", source, "peer_address", p.PeerAddress)
}

// explainMovedPeer covers a node that was down while its peers moved and restarted. They look like a renumbered copy with its own
// controller, so only the operator can admit them. A node that reaches another machine does not depend on them.
func (e *endpoint) explainMovedPeer(p *peer, sender *introduction, source netip.AddrPort) {
	if e.conflicts == nil || e.conflicts.HasCurrentState() || sender.Generation <= e.topology.Generation {
		return
	}
	for _, other := range e.peers {
		if len(other.sessions) > 0 && other.Machine != e.topology.Self.Machine {
			return
		}
	}
	e.recordRefusal(fmt.Sprintf("node %q calls from %s with generation %d, but this node has generation %d, which lists it at %s; if the "+
		"peers have moved, restart this node with the present topology file, and otherwise stop that copy",
		p.Name, source, sender.Generation, e.topology.Generation, p.hostPort))
}
