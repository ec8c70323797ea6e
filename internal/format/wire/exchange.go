package wire

import (
	"math"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
)

// Side addresses one side of an overlap.
//
//	| Overlap: 8 | IsCoordinator: 1 |
type Side struct {
	// Overlap combines the overlap's ID and definition, so it is unknown to a node that defines the
	// overlap differently.
	Overlap       uint64
	IsCoordinator bool
}

// Opposite returns the overlap's other side.
func (s Side) Opposite() Side { return Side{s.Overlap, !s.IsCoordinator} }

func (s Side) append(buffer []byte) []byte {
	return appendFlags(appendFixed(buffer, s.Overlap), s.IsCoordinator)
}

func (d *decoder) readSide() (side Side) {
	side.Overlap = d.readFixed()
	d.readFlags(&side.IsCoordinator)
	return side
}

// Exchange is the one message of gossip and agreement. It describes a durable snapshot of the
// sender's side of an overlap.
//
//	| type: 1 | Receiver | flags: 1 | ID: v | Echo: v | Version: v | Digest: 16 | Credit: v |
//	| Energy: v | Ranges, if flagged | Cells ...
type Exchange struct {
	Receiver Side
	// RequestsReply asks for a message that echoes this one.
	RequestsReply bool
	// IsRound means that a read waits for that reply.
	IsRound bool
	// HasReaders means that a read or a watch may report the version of a reply.
	HasReaders bool
	// IsPartial means that Cells omits some cells that the receiver may lack.
	IsPartial bool
	// ID counts the sender's messages on this overlap, from 1.
	ID uint64
	// Echo is the ID of the receiver's last message that the snapshot includes, or 0.
	Echo uint64
	// Version is the number under which the snapshot may be reported as agreed, or 0.
	Version uint64
	Digest  section.Digest
	// Credit is the bytes of Cells per second that the sender accepts in gossip on this overlap.
	Credit uint64
	// Energy is the squared residual of the cells that a partial message omits.
	Energy float64
	Ranges *Ranges
	// Cells is a sequence of AppendCell encodings.
	Cells []byte
}

// Append appends the encoding of m.
func (m *Exchange) Append(buffer []byte) []byte {
	buffer = m.Receiver.append(append(buffer, byte(TypeExchange)))
	buffer = appendFlags(buffer, m.RequestsReply, m.IsRound, m.HasReaders, m.IsPartial, m.Ranges != nil)
	buffer = appendFixed(appendFixed(appendVarints(buffer, m.ID, m.Echo, m.Version), m.Digest.High), m.Digest.Low)
	buffer = appendVarints(buffer, m.Credit, math.Float64bits(m.Energy))
	if m.Ranges != nil {
		buffer = m.Ranges.append(buffer)
	}
	return append(buffer, m.Cells...)
}

// Decode reads a message without its type byte.
func (m *Exchange) Decode(body []byte) error {
	d, hasRanges := decoder{input: body}, false
	*m = Exchange{Receiver: d.readSide()}
	d.readFlags(&m.RequestsReply, &m.IsRound, &m.HasReaders, &m.IsPartial, &hasRanges)
	m.ID, m.Echo, m.Version = d.readVarint(), d.readVarint(), d.readVarint()
	m.Digest = section.Digest{High: d.readFixed(), Low: d.readFixed()}
	m.Credit, m.Energy = d.readVarint(), math.Float64frombits(d.readVarint())
	if m.Energy < 0 || math.IsNaN(m.Energy) {
		d.fail()
	}
	if hasRanges {
		m.Ranges = d.readRanges()
	}
	m.Cells = d.readRest()
	return d.err
}

// Mismatch answers an Exchange whose Receiver the node does not have.
//
//	| type: 1 | Receiver |
type Mismatch struct{ Receiver Side }

// Append appends the encoding of m.
func (m *Mismatch) Append(buffer []byte) []byte {
	return m.Receiver.append(append(buffer, byte(TypeMismatch)))
}

// Decode reads a message without its type byte.
func (m *Mismatch) Decode(body []byte) error {
	d := decoder{input: body}
	m.Receiver = d.readSide()
	return d.err
}

const (
	// RangeBits is the number of key hash bits that one level of ranges consumes.
	RangeBits = 4
	// RangeFanOut is the number of children of a range.
	RangeFanOut = 1 << RangeBits
	// MaxRangeDepth is the depth at which a range is a single key hash.
	MaxRangeDepth = 64 / RangeBits
)

// Ranges is one step of the search for cells that differ. A range at Depth holds the cells whose key
// hashes share their first Depth*RangeBits bits, its prefix.
//
//	| Depth: 1 | count: v | Requests: v ... | count: v | (Prefix: v, 16 x (Digest: 8, Count: v)) ... |
type Ranges struct {
	Depth uint8
	// Requests lists the prefixes of ranges whose cells the receiver should send.
	Requests  []uint64
	Summaries []RangeSummary
}

// RangeSummary describes each child of one range.
type RangeSummary struct {
	Prefix   uint64
	Children [RangeFanOut]struct{ Digest, Count uint64 }
}

func (r *Ranges) append(buffer []byte) []byte {
	buffer = appendVarints(appendVarints(append(buffer, r.Depth), uint64(len(r.Requests))), r.Requests...)
	buffer = appendVarints(buffer, uint64(len(r.Summaries)))
	for index := range r.Summaries {
		buffer = appendVarints(buffer, r.Summaries[index].Prefix)
		for _, child := range r.Summaries[index].Children {
			buffer = appendVarints(appendFixed(buffer, child.Digest), child.Count)
		}
	}
	return buffer
}

func (d *decoder) readRanges() *Ranges {
	ranges := &Ranges{Depth: d.readByte()}
	for range d.readCount(1) {
		ranges.Requests = append(ranges.Requests, d.readVarint())
	}
	for range d.readCount(1 + 9*RangeFanOut) {
		summary := RangeSummary{Prefix: d.readVarint()}
		for index := range summary.Children {
			summary.Children[index].Digest, summary.Children[index].Count = d.readFixed(), d.readVarint()
		}
		ranges.Summaries = append(ranges.Summaries, summary)
	}
	if ranges.Depth > MaxRangeDepth || ranges.Depth == MaxRangeDepth && len(ranges.Summaries) > 0 {
		d.fail()
	}
	return ranges
}
