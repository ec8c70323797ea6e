package wire

import "github.com/sarnhold-transit/sheafstore/internal/format/codec"

// BroadcastID identifies one broadcast as one member of its strip receives it.
//
//	| Strip: 8 | Serial: 8 | Root: v | Member: v |
type BroadcastID struct {
	// Strip is the strip's definition hash, so it is unknown to a node that defines it differently.
	Strip uint64
	// Serial is unique among the broadcasts of the root's node.
	Serial uint64
	// Root and Member are indexes into the strip's members.
	Root, Member uint32
}

// BroadcastKind tells what the receiver of a Broadcast does with its cells.
type BroadcastKind uint8

// The kinds of broadcast.
const (
	// BroadcastWrites is learned and forwarded, except for cells that many roots send at once.
	BroadcastWrites BroadcastKind = iota
	// BroadcastReport brings such cells to the member that collects them, and goes no further.
	BroadcastReport
	// BroadcastMerged is the join of reports. It is always learned and forwarded.
	BroadcastMerged
	// BroadcastHint brings a tile's committed requests from Root, a neighbour. It is not acknowledged.
	BroadcastHint
	// BroadcastNotice has no cells, and comes from Root, a neighbour. Some tile of the strip may have missed a broadcast.
	BroadcastNotice
)

// marksFlag is a bit of the encoding of Kind. It needs version.OrderedAgreement.
const marksFlag = 0x80

// Broadcast carries committed writes of a wide strip down its tree. The same encoding without Cells
// acknowledges it.
//
//	| type: 1 | BroadcastID | Kind: 1 | HopCount: 1 | (PartIndex: v | PartCount: v | Marks: bytes), if Kind has marksFlag | Cells ...
type Broadcast struct {
	BroadcastID
	Kind BroadcastKind
	// HopCount is the number of tree edges that the writes have crossed.
	HopCount uint8
	// Marks is empty or the encoding of order.Marks. The root's requests fill PartCount broadcasts, or only this one if that is 0.
	Marks                []byte
	PartIndex, PartCount uint32
	// Cells is a sequence of AppendCell encodings.
	Cells []byte
}

// Append appends the encoding of m as a TypeBroadcast or a TypeBroadcastAck.
func (m *Broadcast) Append(buffer []byte, messageType MessageType) []byte {
	buffer = codec.AppendFixed(codec.AppendFixed(append(buffer, byte(messageType)), m.Strip), m.Serial)
	buffer = codec.AppendVarints(buffer, uint64(m.Root), uint64(m.Member))
	if len(m.Marks) == 0 {
		return append(append(buffer, byte(m.Kind), m.HopCount), m.Cells...)
	}
	buffer = codec.AppendVarints(append(buffer, byte(m.Kind)|marksFlag, m.HopCount), uint64(m.PartIndex), uint64(m.PartCount))
	return append(codec.AppendBytes(buffer, m.Marks), m.Cells...)
}

// Decode reads a message without its type byte.
func (m *Broadcast) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	*m = Broadcast{BroadcastID: BroadcastID{d.ReadFixed(), d.ReadFixed(), uint32(d.ReadVarint()), uint32(d.ReadVarint())}}
	kind := d.ReadUint8()
	m.Kind, m.HopCount = BroadcastKind(kind&^marksFlag), d.ReadUint8()
	if kind&marksFlag != 0 {
		m.PartIndex, m.PartCount, m.Marks = uint32(d.ReadVarint()), uint32(d.ReadVarint()), d.ReadBytes()
	}
	m.Cells = d.ReadRest()
	if m.Kind > BroadcastNotice || m.PartIndex >= max(m.PartCount, 1) {
		d.Fail()
	}
	return d.Err
}
