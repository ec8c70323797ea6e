package wire

import (
	"math"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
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

// Envelope binds a message to the two owners for which it was composed.
//
//	| Receiver | SenderEpoch: v | ReceiverEpoch: v |
type Envelope struct {
	Receiver                   Side
	SenderEpoch, ReceiverEpoch uint64
}

// Reverse returns the envelope of a reply.
func (e Envelope) Reverse() Envelope {
	return Envelope{e.Receiver.Opposite(), e.ReceiverEpoch, e.SenderEpoch}
}

func (e Envelope) append(buffer []byte) []byte { return e.appendWithFlags(buffer, false, false) }

// appendWithFlags puts two flags of the message beside that of the envelope.
func (e Envelope) appendWithFlags(buffer []byte, first, second bool) []byte {
	buffer = codec.AppendFlags(codec.AppendFixed(buffer, e.Receiver.Overlap), e.Receiver.IsCoordinator, first, second)
	return codec.AppendVarints(buffer, e.SenderEpoch, e.ReceiverEpoch)
}

func readEnvelope(d *codec.Decoder) Envelope { return readEnvelopeWithFlags(d, new(bool), new(bool)) }

func readEnvelopeWithFlags(d *codec.Decoder, first, second *bool) (envelope Envelope) {
	envelope.Receiver.Overlap = d.ReadFixed()
	d.ReadFlags(&envelope.Receiver.IsCoordinator, first, second)
	envelope.SenderEpoch, envelope.ReceiverEpoch = d.ReadVarint(), d.ReadVarint()
	return envelope
}

func appendTime(buffer []byte, nodeTime time.Duration) []byte {
	return codec.AppendVarints(buffer, uint64(nodeTime.Microseconds()))
}

func readTime(d *codec.Decoder) time.Duration {
	return time.Duration(d.ReadVarint()%(1<<53)) * time.Microsecond
}

// Exchange is the one message of gossip and agreement. It describes a durable view of the
// sender's side of an overlap.
//
//	| type: 1 | Envelope | flags: 2 | ID: v | Echo: v | Version: v | Digest: 16 | ConfirmID: v |
//	| ConfirmedID: v | Credit: v | Energy: v | SenderTime: v | TakenAfter: v | Ranges, if flagged |
//	| (count: v | Bounds), if flagged | Marks: bytes, if flagged | (count: v | LateValues: 8 ...), if flagged in the Envelope | Cells ...
type Exchange struct {
	Envelope
	// RequestsReply asks for a message that echoes this one.
	RequestsReply bool
	// AllowsLateReply lets that reply wait for another datagram.
	AllowsLateReply bool
	// IsRound means that a read waits for that reply.
	IsRound bool
	// HasReaders means that a read or a watch may report the version of a reply.
	HasReaders bool
	// IsPartial means that Cells omits some cells that the receiver may lack.
	IsPartial bool
	// OmitsMostlyDeletes means that those are mostly deletes. It follows a timeout, is in the Envelope, and needs version.DeleteBacklogs.
	OmitsMostlyDeletes bool
	// IsLeased means that the sender held its tile's lease when it took the view.
	IsLeased bool
	// IsDelayed means that the message waited for the sender's replicas or is not its first reply, so it does not time the link.
	IsDelayed bool
	// IsSuspended means that the sender is a new owner which numbers no view yet. It sends a message once it does.
	IsSuspended bool
	// IsEnergyAmbiguous means that Energy depends on whether the receiver has had a broadcast.
	IsEnergyAmbiguous bool
	// HasShortTimeout means that a recent read at the sender cannot wait for commits on a slow network.
	HasShortTimeout bool
	// HasGap means that IsSuspended is set because the view may hold a write without the earlier ones of its origin.
	// LacksPrefix asks for every change of the receiver's marks. Both need version.OrderedAgreement, as does Marks.
	HasGap, LacksPrefix bool
	// HasStagedCells accompanies HasGap if Digest includes cells of the receiver that the sender has not joined.
	HasStagedCells bool
	// ID counts the sender's messages on this overlap, from 1.
	ID uint64
	// Echo is the ID of the receiver's last message that the view includes, or 0.
	Echo uint64
	// Version is the number under which the view may be reported as agreed, or 0.
	Version uint64
	Digest  cell.Digest
	// ConfirmID, unless 0, asks the receiver to confirm its ownership after a message with at least this ID.
	ConfirmID uint64
	// ConfirmedID is the last message of the receiver after which the sender has confirmed its ownership.
	ConfirmedID uint64
	// Credit is the bytes of Cells per second that the sender accepts in gossip on this overlap.
	Credit uint64
	// Energy is the squared residual of the cells that a partial message omits.
	Energy float64
	// SenderTime, unless 0, is the sender's node time. TakenAfter, unless 0, is a node time of the receiver that preceded the
	// view. Both are rounded down to microseconds.
	SenderTime, TakenAfter time.Duration
	Ranges                 *Ranges
	Bounds                 []Bound
	// Marks is a sequence of order.Group encodings.
	Marks []byte
	// LateValues holds, in increasing order, the hashes of the expiring values in Cells that are not new; see package expiry. It needs
	// version.LateValues.
	LateValues []uint64
	// Cells is a sequence of AppendCell encodings.
	Cells []byte
}

// Append appends the encoding of m.
func (m *Exchange) Append(buffer []byte) []byte {
	buffer = m.appendWithFlags(append(buffer, byte(TypeExchange)), len(m.LateValues) > 0, m.OmitsMostlyDeletes)
	buffer = codec.AppendFlags(buffer, m.RequestsReply, m.IsRound, m.HasReaders, m.IsPartial, m.IsLeased, m.IsDelayed, m.Ranges != nil, m.Bounds != nil)
	buffer = codec.AppendFlags(buffer, m.AllowsLateReply, m.IsSuspended, m.IsEnergyAmbiguous, m.HasShortTimeout,
		m.HasGap, m.LacksPrefix, len(m.Marks) > 0, m.HasStagedCells)
	buffer = codec.AppendFixed(codec.AppendFixed(codec.AppendVarints(buffer, m.ID, m.Echo, m.Version), m.Digest.High), m.Digest.Low)
	buffer = codec.AppendVarints(buffer, m.ConfirmID, m.ConfirmedID, m.Credit, math.Float64bits(m.Energy))
	buffer = appendTime(appendTime(buffer, m.SenderTime), m.TakenAfter)
	if m.Ranges != nil {
		buffer = m.Ranges.append(buffer)
	}
	if m.Bounds != nil {
		buffer = codec.AppendVarints(buffer, uint64(len(m.Bounds)))
		for _, b := range m.Bounds {
			buffer = codec.AppendVarints(buffer, b.Strip, b.Timestamp, b.Target, b.Cutoff, b.Watermark, b.CommonWatermark, b.DepartureRevision)
			buffer = codec.AppendFlags(buffer, b.IsRequest, b.HasCells, b.NeedsSubtreeCells, b.HasSubtreeCells, b.NeedsHolderCells, b.HasHolderCells)
		}
	}
	if len(m.Marks) > 0 {
		buffer = codec.AppendBytes(buffer, m.Marks)
	}
	if len(m.LateValues) > 0 {
		buffer = codec.AppendVarints(buffer, uint64(len(m.LateValues)))
		for _, hash := range m.LateValues {
			buffer = codec.AppendFixed(buffer, hash)
		}
	}
	return append(buffer, m.Cells...)
}

// Decode reads a message without its type byte.
func (m *Exchange) Decode(body []byte) error {
	d, hasRanges, hasBounds, hasMarks, hasLateValues := codec.Decoder{Input: body}, false, false, false, false
	*m = Exchange{}
	m.Envelope = readEnvelopeWithFlags(&d, &hasLateValues, &m.OmitsMostlyDeletes)
	d.ReadFlags(&m.RequestsReply, &m.IsRound, &m.HasReaders, &m.IsPartial, &m.IsLeased, &m.IsDelayed, &hasRanges, &hasBounds)
	d.ReadFlags(&m.AllowsLateReply, &m.IsSuspended, &m.IsEnergyAmbiguous, &m.HasShortTimeout, &m.HasGap, &m.LacksPrefix, &hasMarks,
		&m.HasStagedCells)
	m.ID, m.Echo, m.Version = d.ReadVarint(), d.ReadVarint(), d.ReadVarint()
	m.Digest = cell.Digest{High: d.ReadFixed(), Low: d.ReadFixed()}
	m.ConfirmID, m.ConfirmedID = d.ReadVarint(), d.ReadVarint()
	m.Credit, m.Energy = d.ReadVarint(), math.Float64frombits(d.ReadVarint())
	if m.Energy < 0 || math.IsNaN(m.Energy) {
		d.Fail()
	}
	m.SenderTime, m.TakenAfter = readTime(&d), readTime(&d)
	if hasRanges {
		m.Ranges = readRanges(&d)
	}
	if hasBounds {
		m.Bounds = make([]Bound, d.ReadCount(8))
	}
	for index := range m.Bounds {
		m.Bounds[index] = Bound{Strip: d.ReadVarint(), Timestamp: d.ReadVarint(), Target: d.ReadVarint(), Cutoff: d.ReadVarint(), Watermark: d.ReadVarint(), CommonWatermark: d.ReadVarint(), DepartureRevision: d.ReadVarint()}
		b := &m.Bounds[index]
		d.ReadFlags(&b.IsRequest, &b.HasCells, &b.NeedsSubtreeCells, &b.HasSubtreeCells, &b.NeedsHolderCells, &b.HasHolderCells)
	}
	if hasMarks {
		m.Marks = d.ReadBytes()
	}
	if hasLateValues {
		m.LateValues = make([]uint64, d.ReadCount(8))
	}
	for index := range m.LateValues {
		m.LateValues[index] = d.ReadFixed()
	}
	m.Cells = d.ReadRest()
	return d.Err
}

// Bound is the sender's part of the watermark of one strip.
//
//	| Strip: v | Timestamp: v | Target: v | Cutoff: v | Watermark: v | CommonWatermark: v | DepartureRevision: v |
//	| IsRequest, HasCells, NeedsSubtreeCells, HasSubtreeCells, NeedsHolderCells, HasHolderCells: 1 |
type Bound struct {
	// Strip is an index in the overlap's strips.
	Strip uint64
	// The view holds every write up to Timestamp, unless it is dead, of the tiles on the sender's side of the strip's tree.
	Timestamp uint64
	// Target is the watermark that some tile wants.
	Target uint64
	// Cutoff is at least the sender's, or 0 if it has joined the strip and has not inherited one yet.
	Cutoff uint64
	// Watermark is the sender's.
	Watermark uint64
	// CommonWatermark is the least watermark on the sender's side of the tree. The view includes one that each of those tiles took after committing it.
	CommonWatermark uint64
	// DepartureRevision, unless 0, names a departure in which the sender leaves the strip. The view then holds its
	// last write, and those of the leaving tiles that adjoin it on its side of the tree.
	DepartureRevision uint64
	// IsRequest asks for the receiver's Bound.
	IsRequest bool
	// HasCells is false while the sender has joined the strip and has not received its cells.
	HasCells bool
	// NeedsSubtreeCells asks for HasSubtreeCells, which means that the view includes one of each tile on the sender's side of the tree.
	NeedsSubtreeCells, HasSubtreeCells bool
	// NeedsHolderCells and HasHolderCells are the same for only those tiles that are in topology.Strip.ClaimHolders.
	NeedsHolderCells, HasHolderCells bool
}

// Mismatch answers an Exchange whose Receiver the node does not serve.
//
//	| type: 1 | Envelope | IsNotOwner: 1 |
type Mismatch struct {
	Envelope
	// IsNotOwner means that the node defines the overlap alike, but does not own its tile.
	IsNotOwner bool
}

// Append appends the encoding of m.
func (m *Mismatch) Append(buffer []byte) []byte {
	return codec.AppendFlags(m.append(append(buffer, byte(TypeMismatch))), m.IsNotOwner)
}

// Decode reads a message without its type byte.
func (m *Mismatch) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.Envelope = readEnvelope(&d)
	d.ReadFlags(&m.IsNotOwner)
	return d.Err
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
	buffer = codec.AppendVarints(codec.AppendVarints(append(buffer, r.Depth), uint64(len(r.Requests))), r.Requests...)
	buffer = codec.AppendVarints(buffer, uint64(len(r.Summaries)))
	for index := range r.Summaries {
		buffer = codec.AppendVarints(buffer, r.Summaries[index].Prefix)
		for _, child := range r.Summaries[index].Children {
			buffer = codec.AppendVarints(codec.AppendFixed(buffer, child.Digest), child.Count)
		}
	}
	return buffer
}

func readRanges(d *codec.Decoder) *Ranges {
	ranges := &Ranges{Depth: d.ReadUint8()}
	for range d.ReadCount(1) {
		ranges.Requests = append(ranges.Requests, d.ReadVarint())
	}
	for range d.ReadCount(1 + 9*RangeFanOut) {
		summary := RangeSummary{Prefix: d.ReadVarint()}
		for index := range summary.Children {
			summary.Children[index].Digest, summary.Children[index].Count = d.ReadFixed(), d.ReadVarint()
		}
		ranges.Summaries = append(ranges.Summaries, summary)
	}
	if ranges.Depth > MaxRangeDepth || ranges.Depth == MaxRangeDepth && len(ranges.Summaries) > 0 {
		d.Fail()
	}
	return ranges
}
