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
	// BroadcastHint brings cells that Root, a neighbour, has yet to commit. It is not acknowledged.
	BroadcastHint
	// BroadcastNotice has no cells, and comes from Root, a neighbour. Some tile of the strip may have missed a broadcast.
	BroadcastNotice
)

// Broadcast carries committed writes of a wide strip down its tree. The same encoding without Cells
// acknowledges it.
//
//	| type: 1 | BroadcastID | Kind: 1 | HopCount: 1 | Cells ...
type Broadcast struct {
	BroadcastID
	Kind BroadcastKind
	// HopCount is the number of tree edges that the writes have crossed.
	HopCount uint8
	// Cells is a sequence of AppendCell encodings.
	Cells []byte
}

// Append appends the encoding of m as a TypeBroadcast or a TypeBroadcastAck.
func (m *Broadcast) Append(buffer []byte, messageType MessageType) []byte {
	buffer = codec.AppendFixed(codec.AppendFixed(append(buffer, byte(messageType)), m.Strip), m.Serial)
	return append(append(codec.AppendVarints(buffer, uint64(m.Root), uint64(m.Member)), byte(m.Kind), m.HopCount), m.Cells...)
}

// Decode reads a message without its type byte.
func (m *Broadcast) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.BroadcastID = BroadcastID{d.ReadFixed(), d.ReadFixed(), uint32(d.ReadVarint()), uint32(d.ReadVarint())}
	if m.Kind, m.HopCount, m.Cells = BroadcastKind(d.ReadUint8()), d.ReadUint8(), d.ReadRest(); m.Kind > BroadcastNotice {
		d.Fail()
	}
	return d.Err
}
