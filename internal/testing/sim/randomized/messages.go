package randomized

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// Uniform loss almost never removes one step of a protocol for long, or delivers a message from before
// a restart. These faults do so on purpose. They select a datagram by the type of its first message.

// maxKeptPackets bounds the packets that one filter releases, and those of one kind kept for a replay.
const maxKeptPackets = 6

// minHeaderBytes separates a heartbeat from a datagram with a log header or data.
const minHeaderBytes = 40

// messageFaults holds the state of the faults in this file.
type messageFaults struct {
	filters []*filter
	// archive holds a sample of the past packets to each node, by type.
	archive        map[*sim.Node][][]*sim.Packet
	recordings     map[*sim.Node]*startRecording
	replaysAtStart bool
	// triggerType, unless 0, injects a fault when the next such message is sent.
	triggerType wire.MessageType
	// victim, unless nil, is the node that the fault being injected strikes.
	victim *sim.Node
}

// filter takes packets out of the network. A nil node matches every node.
type filter struct {
	from, to    *sim.Node
	messageType wire.MessageType
	// minSize lets heartbeats and other messages without data pass.
	minSize     int
	intercepted []*sim.Packet
}

func (r *run) drawMessageType() wire.MessageType {
	return pick(r.random, wire.TypeAppend, wire.TypeAppend, wire.TypeAppend, wire.TypeAppendAck, wire.TypeExchange, wire.TypeExchange,
		wire.TypeQuery, wire.TypeAnswer, wire.TypeAnswer, wire.TypeProbe, wire.TypeProbeReply, wire.TypeMinEpochAnswer, wire.TypeOwner, wire.TypeLocate,
		wire.TypeFetchReply, wire.TypeFragment, wire.TypeFragmentAck, wire.TypeBroadcast,
		wire.TypeStateRequest, wire.TypeStateDelta, wire.TypeStateDelta, wire.TypeReport, wire.TypeReportAck, wire.TypePong)
}

func (r *run) keepSample(sample []*sim.Packet, packet *sim.Packet) []*sim.Packet {
	if len(sample) < maxKeptPackets {
		return append(sample, packet)
	}
	if index := r.random.IntN(4 * maxKeptPackets); index < maxKeptPackets {
		sample[index] = packet
	}
	return sample
}

func (r *run) intercept(packet *sim.Packet) bool {
	if !r.isActive {
		return false
	}
	r.recordAfterStart(packet)
	messageType := packet.MessageType()
	for len(r.archive[packet.To]) <= int(messageType) {
		r.archive[packet.To] = append(r.archive[packet.To], nil)
	}
	sample := &r.archive[packet.To][messageType]
	*sample = r.keepSample(*sample, packet)
	if messageType == r.triggerType {
		r.triggerType = 0
		r.scheduleWhileActive(sim.Latency{Max: r.getRoundTrip()}.Draw(r.random), func() {
			r.injectFaultAt(pick(r.random, packet.From, packet.To), r.injectFault)
		})
	}
	for _, f := range r.filters {
		if f.messageType == messageType && len(packet.Payload) >= f.minSize &&
			(f.from == nil || f.from == packet.From) && (f.to == nil || f.to == packet.To) {
			f.intercepted = r.keepSample(f.intercepted, packet)
			return true
		}
	}
	return false
}

func (r *run) interceptMessages() {
	f := &filter{messageType: r.drawMessageType(), minSize: pick(r.random, 0, 0, minHeaderBytes, 2*minHeaderBytes)}
	f.from, f.to = pick(r.random, nil, r.pickNode()), pick(r.random, nil, r.pickNode(), r.pickVictim())
	r.applyFilter(f)
}

func (r *run) applyFilter(f *filter) {
	r.cluster.Tracef("network", "holds messages of type %d and at least %d bytes from %v to %v", f.messageType, f.minSize, f.from, f.to)
	r.filters = append(r.filters, f)
	r.scheduleWhileActive(max(r.drawFaultDuration(), r.drawFaultDuration()), func() {
		r.cluster.Tracef("network", "releases messages of type %d from %v to %v", f.messageType, f.from, f.to)
		r.filters = slices.DeleteFunc(r.filters, func(other *filter) bool { return other == f })
		r.deliverSome(f.intercepted)
	})
}

func (r *run) replayMessages() { r.replayMessagesTo(r.pickVictim()) }

func (r *run) replayMessagesTo(n *sim.Node) {
	r.cluster.Tracef("network", "replays old messages to %s", n)
	for _, sample := range r.archive[n] {
		r.deliverSome(sample)
	}
}

func (r *run) deliverSome(packets []*sim.Packet) {
	for _, packet := range packets {
		if r.random.IntN(2) == 0 {
			r.scheduleWhileActive(sim.Latency{Max: 2 * r.getRoundTrip()}.Draw(r.random), func() { r.cluster.Network.Deliver(packet) })
		}
	}
}

func (r *run) armTrigger() { r.triggerType = r.drawMessageType() }
