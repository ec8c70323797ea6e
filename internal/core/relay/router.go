package relay

import (
	"log/slog"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Options holds what a Router works with.
type Options struct {
	Link   *link.Link
	Clock  *timer.Clock
	Logger *slog.Logger
	// Nonce is that of Link.
	Nonce uint64
}

// Change describes the new path to a node.
type Change struct {
	Node topology.NodeID
	// Relay is 0 for the direct path.
	Relay topology.NodeID
	// HasPreviousFailed is false if the previous path still works.
	HasPreviousFailed bool
}

// Statistics describes what a Router does.
type Statistics struct {
	// RelayedPeerCounts holds, for each site, the number of its nodes that this one reaches through a relay.
	RelayedPeerCounts map[string]int
	// ForwardedPacketCount and DroppedPacketCount count the datagrams of other nodes. Those beyond their part of a budget are dropped.
	ForwardedPacketCount, DroppedPacketCount uint64
}

// Router chooses the path of a node's datagrams, and is a relay for other nodes.
type Router struct {
	Options
	// local is nil unless the cluster has sites.
	local *topology.Local
	paths map[topology.NodeID]*path
	// candidates caches the result of listCandidates for each site.
	candidates map[string][]topology.NodeID
	// partners caches the result of listPartners.
	partners []*topology.Peer
	// budgets is by site.
	budgets map[string]*probeBudget
	// changes wait for the end of Route.
	changes  []Change
	onChange func(Change)
	queues   [wire.ClassCount]forwardQueue

	// outbox holds the router's own datagrams. Their payloads, and those of routed, are parts of buffer.
	outbox, routed []wire.Datagram
	buffer         []byte
	message        []byte

	forwardedCount, droppedCount uint64
}

// New returns a router that does nothing until SetTopology shows it sites.
func New(options Options) *Router {
	r := &Router{
		Options: options, paths: map[topology.NodeID]*path{}, candidates: map[string][]topology.NodeID{}, budgets: map[string]*probeBudget{},
	}
	for class := range r.queues {
		r.queues[class].init(r, wire.Class(class))
	}
	return r
}

// SetTopology takes the installed topology. A node without a cluster state may yet join any cluster, and so takes no part.
func (r *Router) SetTopology(local *topology.Local) {
	previous := r.local
	r.local, r.partners = nil, nil
	if local.Self.Site != "" && local.ClusterVersion.Supports(version.Relays) {
		r.local = local
	}
	if previous == nil || r.local != nil && previous.Generation == local.Generation {
		return
	}
	clear(r.candidates)
	isRemoved := func(id topology.NodeID) bool { return id != 0 && r.findNode(id) == nil }
	for _, node := range previous.Nodes {
		p := r.paths[node.ID]
		if p != nil && slices.ContainsFunc(p.listNodes(), isRemoved) {
			p.close()
			delete(r.paths, node.ID)
		}
	}
}

// findNode returns nil unless the cluster has sites and id names another of its nodes.
func (r *Router) findNode(id topology.NodeID) *topology.Peer {
	if r.local == nil || id == r.local.Self.ID {
		return nil
	}
	return r.local.NodesByID[id]
}

// getPath returns nil if findNode does.
func (r *Router) getPath(id topology.NodeID) *path {
	if known := r.paths[id]; known != nil || r.findNode(id) == nil {
		return known
	}
	r.paths[id] = newPath(r, id)
	return r.paths[id]
}

// Suspect checks the path to a node that has left a call to its client port unanswered.
func (r *Router) Suspect(node topology.NodeID) {
	if p := r.getPath(node); p != nil && r.Clock.Now-p.check.endedAt >= repeatedCheckInterval {
		p.check.begin(true)
	}
}

// suspectSite follows the failure of one path to site. The others that are in use need not wait for their own timeouts.
// Only a few are compared for their loss, since the failure may be that of one node.
func (r *Router) suspectSite(site string) {
	comparisonCount := 0
	for _, node := range r.local.Nodes {
		p := r.paths[node.ID]
		if p != nil && node.Site == site && p.relay == 0 && r.Clock.Now-p.usedAt < checkTimeout {
			p.check.begin(true)
			if comparisonCount < comparisonsPerSwitch && p.lossComparison.beginForSite() {
				comparisonCount++
			}
		}
	}
}

// suspectRelays follows the failure of failedRelay. A path with little traffic would find that out only when a failover needs it.
// If the direct link works again, the other relays may have failed with their site, and are checked too.
func (r *Router) suspectRelays(failedRelay topology.NodeID, isLinkWorking bool) {
	for _, node := range r.local.Nodes {
		if p := r.paths[node.ID]; p != nil && p.relay != 0 && (p.relay == failedRelay || isLinkWorking) {
			p.check.begin(true)
		}
	}
}

// Observe passes onChange each path that has a relay now, in any order, and every later change. It must not block or call the node.
func (r *Router) Observe(onChange func(Change)) {
	r.onChange = onChange
	for node, p := range r.paths {
		if p.activeRelay != 0 {
			onChange(Change{Node: node, Relay: p.activeRelay, HasPreviousFailed: true})
		}
	}
}

// IsRelayed reports that the direct path to node has failed, although node runs.
func (r *Router) IsRelayed(node topology.NodeID) bool {
	p := r.paths[node]
	return p != nil && (p.relay != 0 || p.check.alternative != 0)
}

// GetLastDatagramTime counts the replies to probes too, which the link does not get.
func (r *Router) GetLastDatagramTime(node topology.NodeID) time.Duration {
	if p := r.paths[node]; p != nil {
		return max(p.peer.LastHeardAt, p.repliedAt)
	}
	return 0
}

// Statistics returns the present values.
func (r *Router) Statistics() Statistics {
	statistics := Statistics{map[string]int{}, r.forwardedCount, r.droppedCount}
	for id, p := range r.paths {
		if p.relay != 0 {
			statistics.RelayedPeerCounts[r.local.NodesByID[id].Site]++
		}
	}
	return statistics
}

// Route returns the router's own datagrams and those of the link, each addressed to its first hop. They are in order of
// priority, and valid until the next call of the router.
func (r *Router) Route(datagrams []wire.Datagram) []wire.Datagram {
	if r.local == nil && len(r.outbox)+len(r.changes) == 0 {
		return datagrams
	}
	for index := range datagrams {
		datagram := &datagrams[index]
		if p := r.getPath(datagram.Peer); p != nil {
			r.routeDatagram(p, datagram)
		}
	}
	if len(r.outbox) > 0 {
		r.routed = append(append(r.routed[:0], datagrams...), r.outbox...)
		slices.SortStableFunc(r.routed, func(a, b wire.Datagram) int { return int(a.Class) - int(b.Class) })
		datagrams = r.routed
	}
	r.outbox, r.buffer = r.outbox[:0], r.buffer[:0]
	r.applyChanges()
	return datagrams
}

func (r *Router) routeDatagram(p *path, datagram *wire.Datagram) {
	p.noteSend(datagram.Payload)
	if p.activeRelay == 0 {
		return
	}
	// The relay's site may fail during the hold time. Failure detection must not have to wait for the next check then.
	if datagram.Class == wire.ClassCommit && p.isRecovering() {
		r.send(*datagram)
	}
	*datagram = r.wrap(wire.TypeRelayRequest, p.activeRelay, wire.Relayed{Node: p.node, Class: datagram.Class, Payload: datagram.Payload})
}

func (r *Router) applyChanges() {
	for _, change := range r.changes {
		peer := r.Link.GetPeer(change.Node)
		peer.RelayOverhead, peer.Relay = 0, change.Relay
		if p := r.paths[change.Node]; p != nil {
			p.activeRelay = change.Relay
		}
		if change.Relay != 0 {
			peer.RelayOverhead = wire.RelayOverhead
		}
		if r.onChange != nil {
			r.onChange(change)
		}
	}
	r.changes = r.changes[:0]
}

// appendDatagram appends a payload whose only message is r.message.
func (r *Router) appendDatagram(buffer []byte) []byte {
	return codec.AppendBytes(wire.Header{Nonce: r.Nonce, Revision: r.Link.Revision}.Append(buffer), r.message)
}

func (r *Router) makeDatagram(destination topology.NodeID, class wire.Class) wire.Datagram {
	start := len(r.buffer)
	r.buffer = r.appendDatagram(r.buffer)
	return wire.Datagram{Peer: destination, Class: class, Payload: r.buffer[start:]}
}

func (r *Router) wrap(messageType wire.MessageType, destination topology.NodeID, relayed wire.Relayed) wire.Datagram {
	r.message = relayed.Append(r.message[:0], messageType)
	return r.makeDatagram(destination, relayed.Class)
}

func (r *Router) send(datagram wire.Datagram) {
	r.Link.Budgets[datagram.Class].ChargePacket(len(datagram.Payload))
	r.outbox = append(r.outbox, datagram)
}

// sendProbe sends a probe or its reply, directly if relay is 0.
func (r *Router) sendProbe(messageType wire.MessageType, probe wire.PathProbe, node, relay topology.NodeID) {
	r.message = probe.Append(r.message[:0], messageType)
	r.sendMessage(node, relay)
}

// sendMessage sends r.message, directly if relay is 0.
func (r *Router) sendMessage(node, relay topology.NodeID) {
	datagram := r.makeDatagram(node, wire.ClassCommit)
	if relay != 0 {
		datagram = r.wrap(wire.TypeRelayRequest, relay, wire.Relayed{Node: node, Class: wire.ClassCommit, Payload: datagram.Payload})
	}
	r.send(datagram)
}

// Receive handles an authenticated datagram, or passes it to the link. It does not retain payload.
func (r *Router) Receive(from topology.NodeID, payload []byte) error {
	return r.receive(from, 0, payload)
}

func (r *Router) receive(source, relay topology.NodeID, payload []byte) error {
	messageType, body := wire.PeekMessage(payload)
	switch messageType {
	case wire.TypeRelayRequest, wire.TypeRelayDelivery:
		if relay != 0 {
			return codec.ErrMalformed
		}
		return r.handleRelayed(source, messageType, body)
	case wire.TypePathProbe, wire.TypePathProbeReply:
		return r.handleProbe(source, relay, messageType, body)
	}
	if p := r.paths[source]; p != nil {
		p.noteReceive(relay)
	}
	return r.Link.Receive(source, payload)
}

func (r *Router) handleRelayed(sender topology.NodeID, messageType wire.MessageType, body []byte) error {
	var relayed wire.Relayed
	if err := relayed.Decode(body); err != nil {
		return err
	}
	switch {
	case r.findNode(sender) == nil || r.findNode(relayed.Node) == nil:
		return nil
	case messageType == wire.TypeRelayDelivery:
		return r.receive(relayed.Node, sender, relayed.Payload)
	}
	destination := relayed.Node
	relayed.Node = sender
	r.queues[relayed.Class].forward(destination, relayed)
	return nil
}

func (r *Router) handleProbe(source, relay topology.NodeID, messageType wire.MessageType, body []byte) error {
	var probe wire.PathProbe
	if err := probe.Decode(body); err != nil {
		return err
	}
	p := r.getPath(source)
	switch {
	case p == nil:
	case messageType == wire.TypePathProbe:
		r.sendProbe(wire.TypePathProbeReply, probe, source, relay)
		if probe.IsRequest {
			p.handleRequest(relay, probe.Purpose)
		}
	case probe.Nonce == r.Nonce:
		p.handleReply(relay, probe)
	}
	return nil
}
