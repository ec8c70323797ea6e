package wire

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// TypeDistances accompanies the reports of a cluster with sites, and gets no answer.
const TypeDistances MessageType = 80

// Distance is the shortest recent round trip of an append from a node to another site, and the node there that has answered it.
type Distance struct {
	Node      topology.NodeID
	RoundTrip time.Duration
}

// Distances has one entry for each other site in which the sender has a backup.
//
//	| type: 1 | count: v | (Node: 8, RoundTrip in microseconds: v) ... |
type Distances []Distance

// Append appends the encoding of m.
func (m Distances) Append(buffer []byte) []byte {
	buffer = codec.AppendVarints(append(buffer, byte(TypeDistances)), uint64(len(m)))
	for _, distance := range m {
		buffer = codec.AppendVarints(codec.AppendFixed(buffer, distance.Node), uint64(distance.RoundTrip.Microseconds()))
	}
	return buffer
}

// Decode reads a message without its type byte.
func (m *Distances) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	for range d.ReadCount(9) {
		*m = append(*m, Distance{topology.NodeID(d.ReadFixed()), time.Duration(d.ReadVarint()) * time.Microsecond})
	}
	return d.Err
}
