package wire

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Each of these messages is the only one of its datagram. They need version.Relays.
const (
	// TypeRelayRequest asks its receiver to send a Relayed.Payload on as a TypeRelayDelivery.
	TypeRelayRequest   MessageType = 76
	TypeRelayDelivery  MessageType = 77
	TypePathProbe      MessageType = 78
	TypePathProbeReply MessageType = 79
)

const (
	// RelayOverhead is the most that a Relayed message and its Header add to a payload.
	RelayOverhead = MaxPayloadSize - MaxMessageSize + 10
	// MaxRelayedPayloadSize is the largest Datagram.Payload between a relay and another node.
	MaxRelayedPayloadSize = MaxPayloadSize + RelayOverhead

	// The conversion fails to compile if such a packet exceeds the 1,280 bytes that every IPv6 path passes.
	_ = uint(1280 - PacketOverhead - MaxRelayedPayloadSize)
)

// Relayed carries a whole datagram over one of its two hops.
//
//	| type: 1 | Node: 8 | Class: 1 | Payload ...
type Relayed struct {
	// Node is the destination of a request, and the source of a delivery.
	Node    topology.NodeID
	Class   Class
	Payload []byte
}

// Append appends the encoding of m.
func (m *Relayed) Append(buffer []byte, messageType MessageType) []byte {
	buffer = codec.AppendFixed(append(buffer, byte(messageType)), m.Node)
	return append(append(buffer, byte(m.Class)), m.Payload...)
}

// Decode reads a message without its type byte.
func (m *Relayed) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.Node, m.Class, m.Payload = topology.NodeID(d.ReadFixed()), Class(d.ReadUint8()), d.ReadRest()
	if m.Class >= ClassCount || len(m.Payload) > MaxPayloadSize {
		d.Fail()
	}
	return d.Err
}

// ProbePurpose tells the sender of a PathProbe what the reply is for.
type ProbePurpose uint8

// The purposes.
const (
	ProbeForCheck ProbePurpose = iota
	ProbeForLoss
	ProbeForRecovery
	// ProbeForAdoption reports that the sender has taken the probe's relay, after round trips that have tested both directions.
	ProbeForAdoption
)

// PathProbe tests both directions of one path. Its reply has the same fields, and returns by the same path.
//
//	| type: 1 | Nonce: 8 | SentAt: v | Purpose: 1 | flags: 1 |
type PathProbe struct {
	// Nonce and SentAt are the process and the node time of the probe's sender.
	Nonce, SentAt uint64
	Purpose       ProbePurpose
	// IsRequest reports that the sender misses datagrams of the receiver, which should check its own path, or take that of a ProbeForAdoption.
	IsRequest bool
}

// Append appends the encoding of m.
func (m *PathProbe) Append(buffer []byte, messageType MessageType) []byte {
	buffer = codec.AppendFixed(append(buffer, byte(messageType)), m.Nonce)
	buffer = append(codec.AppendVarints(buffer, m.SentAt), byte(m.Purpose))
	return codec.AppendFlags(buffer, m.IsRequest)
}

// Decode reads a message without its type byte.
func (m *PathProbe) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.Nonce, m.SentAt, m.Purpose = d.ReadFixed(), d.ReadVarint(), ProbePurpose(d.ReadUint8())
	d.ReadFlags(&m.IsRequest)
	return d.Err
}

// PeekMessage returns the first message of a datagram. Its type is 0 if the datagram is malformed.
func PeekMessage(payload []byte) (_ MessageType, body []byte) {
	_, frames, _ := DecodeHeader(payload)
	frame, _, _ := codec.SplitFrame(frames)
	if len(frame) == 0 {
		return 0, nil
	}
	return MessageType(frame[0]), frame[1:]
}
