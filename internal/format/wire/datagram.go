// Package wire defines the encodings of peer messages.
package wire

import "github.com/sarnhold-transit/sheafstore/internal/model/topology"

// Class is a traffic class. Each has its own budget and DSCP, and a lower class has priority.
type Class uint8

// The traffic classes.
const (
	ClassCommit    Class = iota // log replication, elections and liveness probes
	ClassAgreement              // rounds that a read or a watch waits for
	ClassGossip                 // gossip, broadcast and bulk catch-up
	ClassCount
)

// String returns the name of the class in metrics and status responses.
func (c Class) String() string { return [...]string{"commit", "agreement", "gossip"}[c] }

const (
	// MaxDatagramSize is the largest UDP payload. It passes every IPv6 path without fragmentation.
	MaxDatagramSize = 1200
	// TransportOverhead is the most that the transport adds to a payload: its header and tag.
	TransportOverhead = 32
	// MaxPayloadSize is the largest Datagram.Payload.
	MaxPayloadSize = MaxDatagramSize - TransportOverhead
	// PacketOverhead is what a budget charges beyond the payload: the transport, UDP and IPv6 headers.
	PacketOverhead = TransportOverhead + 8 + 40
)

// Datagram is a plaintext payload for one peer. The network may lose, delay, duplicate or reorder it.
type Datagram struct {
	Peer    topology.NodeID
	Class   Class
	Payload []byte
}
