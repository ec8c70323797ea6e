package sim

import (
	"fmt"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Packet is a datagram in the network.
type Packet struct {
	From, To *Node
	Class    wire.Class
	Payload  []byte
	// OriginGeneration is what the sender has shown in the handshake.
	OriginGeneration topology.OriginGeneration
	// LatchVersion is the transport's mark, and the sender's MaxClusterVersion is from the handshake too.
	LatchVersion, MaxClusterVersion version.Cluster
}

// Split returns one packet for each message of p.
func (p *Packet) Split() (packets []*Packet) {
	header, frames, _ := wire.DecodeHeader(p.Payload)
	_ = codec.VisitFrames(frames, func(frame []byte) error {
		part := *p
		part.Payload = codec.AppendBytes(header.Append(nil), frame)
		packets = append(packets, &part)
		return nil
	})
	return packets
}

// IsRelayed reports that the packet is one of the two hops of a datagram.
func (p *Packet) IsRelayed() bool {
	return p.MessageType() == wire.TypeRelayRequest || p.MessageType() == wire.TypeRelayDelivery
}

func (p *Packet) getSizeLimit() int {
	if p.IsRelayed() {
		return wire.MaxRelayedPayloadSize
	}
	return wire.MaxPayloadSize
}

// Unwrap returns the datagram that a relayed packet carries, with its source and its destination. It returns any other packet itself.
func (p *Packet) Unwrap() *Packet {
	var relayed wire.Relayed
	if !p.IsRelayed() || relayed.Decode(p.getFirstMessage()[1:]) != nil {
		return p
	}
	inner := *p
	inner.Payload = relayed.Payload
	if p.MessageType() == wire.TypeRelayRequest {
		inner.To = p.From.cluster.nodesByID[relayed.Node]
	} else {
		inner.From = p.From.cluster.nodesByID[relayed.Node]
	}
	return &inner
}

func (p *Packet) getFirstMessage() []byte {
	_, frames, _ := wire.DecodeHeader(p.Payload)
	frame, _, _ := codec.SplitFrame(frames)
	return frame
}

// MessageType returns the type of the packet's first message.
func (p *Packet) MessageType() wire.MessageType { return wire.MessageType(p.getFirstMessage()[0]) }

// DecodeMessage returns the packet's first message as a pointer to its struct in package wire, or
// nil if it has no body.
func (p *Packet) DecodeMessage() any { return DecodeMessage(p.getFirstMessage()) }

// DecodeMessage is Packet.DecodeMessage for one frame.
func DecodeMessage(frame []byte) any {
	var message interface{ Decode([]byte) error }
	switch wire.MessageType(frame[0]) {
	case wire.TypeFragment:
		message = new(wire.Fragment)
	case wire.TypeFragmentAck:
		message = new(wire.FragmentAck)
	case wire.TypeQuery:
		message = new(wire.Query)
	case wire.TypeAnswer:
		message = new(wire.Answer)
	case wire.TypeProbe:
		message = new(wire.Probe)
	case wire.TypeProbeReply:
		message = new(wire.ProbeReply)
	case wire.TypeMinEpochQuery, wire.TypeMinEpochAnswer:
		message = new(wire.MinEpoch)
	case wire.TypeHealthQuery:
		message = new(wire.HealthQuery)
	case wire.TypeHealthAnswer:
		message = new(wire.HealthAnswer)
	case wire.TypeLocate, wire.TypeOwner:
		message = new(wire.Owner)
	case wire.TypeFetch, wire.TypeFetchReply:
		message = new(wire.Fetch)
	case wire.TypeRetainedFetch:
		message = new(wire.RetainedFetch)
	case wire.TypeRetainedReply:
		message = new(wire.RetainedReply)
	case wire.TypeAppend:
		message = new(wire.Append)
	case wire.TypeAppendAck:
		message = new(wire.AppendAck)
	case wire.TypeRenewal:
		message = new(wire.Renewal)
	case wire.TypeWriteNotice:
		message = new(wire.WriteNotice)
	case wire.TypeConfirmationRequest, wire.TypeConfirmationReply:
		message = new(wire.Confirmation)
	case wire.TypeRenewalReply:
		message = new(wire.RenewalReply)
	case wire.TypeExchange:
		message = new(wire.Exchange)
	case wire.TypeMismatch:
		message = new(wire.Mismatch)
	case wire.TypeCreationQuery:
		message = new(wire.CreationQuery)
	case wire.TypeCreationAnswer:
		message = new(wire.CreationAnswer)
	case wire.TypeStateConflict:
		message = new(wire.StateConflict)
	case wire.TypeStateRequest:
		message = new(wire.StateRequest)
	case wire.TypeReport, wire.TypeReportAck:
		message = new(wire.Report)
	case wire.TypeBroadcast, wire.TypeBroadcastAck:
		message = new(wire.Broadcast)
	}
	if message == nil || message.Decode(frame[1:]) != nil {
		return nil
	}
	return message
}

// String describes the messages of the packet in a trace.
func (p *Packet) String() string {
	if inner := p.Unwrap(); inner != p {
		return fmt.Sprintf("relayed from %s to %s: %s", inner.From, inner.To, inner)
	}
	var descriptions []string
	for _, part := range p.Split() {
		descriptions = append(descriptions, p.From.cluster.describeMessage(part.MessageType(), part.DecodeMessage()))
	}
	return strings.Join(descriptions, "; ")
}
