package wire

import (
	"encoding/binary"
	"math/bits"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
)

// MessageType is the first byte of a message.
type MessageType byte

// The message types.
const (
	TypePing MessageType = iota + 1
	TypePong
	TypeFragment
	TypeFragmentAck
	TypeQuery
	TypeAnswer
	TypeFetch
	TypeFetchReply
	TypeAppend
	TypeAppendAck
	TypeExchange
	TypeMismatch
	TypeBroadcast
	TypeBroadcastAck
	// TypeCompressed is followed by a Snappy block that holds another message.
	TypeCompressed
	TypeProbe
	TypeProbeReply
	TypeMinEpochQuery
	TypeMinEpochAnswer
	TypeHealthQuery
	TypeHealthAnswer
	TypeLocate
	TypeOwner
	TypeStateRequest
	TypeStateDelta
	TypeReport
	TypeReportAck
	// TypeMigration belongs to the conversion of stored format 1 by earlier releases, and is ignored.
	TypeMigration
	TypeCreationQuery
	TypeCreationAnswer
	TypeRenewal
	TypeRenewalReply
	TypeStateConflict
)

// Header begins every datagram. One frame for each message follows it.
//
//	| Nonce: 8 | Revision: v | message: bytes | message: bytes | ...
type Header struct {
	// Nonce is random for each start of the sender.
	Nonce uint64
	// Revision is that of its cluster state.
	Revision uint64
}

// Append appends the encoding of h.
func (h Header) Append(buffer []byte) []byte {
	return codec.AppendVarints(codec.AppendFixed(buffer, h.Nonce), h.Revision)
}

// DecodeHeader returns the header of a datagram and its frames.
func DecodeHeader(payload []byte) (Header, []byte, error) {
	d := codec.Decoder{Input: payload}
	header := Header{d.ReadFixed(), d.ReadVarint()}
	return header, d.Input, d.Err
}

const (
	// MaxMessageSize is the largest message that fits in a datagram after the header and its length.
	MaxMessageSize = MaxPayloadSize - 16
	// FragmentSize is the length of each Fragment.Data but the last.
	FragmentSize = MaxMessageSize - 14
)

// Fragment is a part of a message that exceeds MaxMessageSize. Its fields have fixed widths, so
// that the datagrams of one message have one size and the kernel can segment them.
//
//	| type: 1 | Transfer: 4 | TotalSize: 4 | Index: 4 | flags: 1 | Data ...
type Fragment struct {
	Transfer, TotalSize, Index uint32
	RequestsAck                bool
	Data                       []byte
}

// Append appends the encoding of m.
func (m *Fragment) Append(buffer []byte) []byte {
	buffer = append(buffer, byte(TypeFragment))
	for _, field := range [...]uint32{m.Transfer, m.TotalSize, m.Index} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	return append(codec.AppendFlags(buffer, m.RequestsAck), m.Data...)
}

// Decode reads a message without its type byte.
func (m *Fragment) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.Transfer, m.TotalSize, m.Index = d.ReadFixed32(), d.ReadFixed32(), d.ReadFixed32()
	d.ReadFlags(&m.RequestsAck)
	m.Data = d.ReadRest()
	return d.Err
}

// WindowSize is the number of fragments between two acknowledgements. It holds the largest append, so
// the largest request reaches a backup in about 16 round trips.
const WindowSize = 256

// FragmentWindow is the set of received fragments: all below Base, and each of the next WindowSize
// whose bit, at its index modulo WindowSize, is set.
type FragmentWindow struct {
	Base uint32
	Bits [WindowSize / 64]uint64
}

// Contains reports whether the fragment is in the set.
func (w *FragmentWindow) Contains(index uint32) bool {
	return index < w.Base || index-w.Base < WindowSize && w.Bits[index%WindowSize/64]>>(index%64)&1 == 1
}

// Add adds a fragment, unless it is beyond the window. It reports whether the fragment is new.
func (w *FragmentWindow) Add(index uint32) bool {
	if w.Contains(index) || index-w.Base >= WindowSize {
		return false
	}
	w.Bits[index%WindowSize/64] |= 1 << (index % 64)
	for ; w.Contains(w.Base); w.Base++ {
		w.Bits[w.Base%WindowSize/64] &^= 1 << (w.Base % 64)
	}
	return true
}

// Count returns the size of the set.
func (w *FragmentWindow) Count() int {
	count := int(w.Base)
	for _, word := range w.Bits {
		count += bits.OnesCount64(word)
	}
	return count
}

// FragmentAck answers a Fragment with RequestsAck.
//
//	| type: 1 | Transfer: v | Base: v | Bits: 32 |
type FragmentAck struct {
	Transfer uint32
	FragmentWindow
}

// Append appends the encoding of m.
func (m *FragmentAck) Append(buffer []byte) []byte {
	buffer = codec.AppendVarints(append(buffer, byte(TypeFragmentAck)), uint64(m.Transfer), uint64(m.Base))
	for _, word := range m.Bits {
		buffer = codec.AppendFixed(buffer, word)
	}
	return buffer
}

// Decode reads a message without its type byte.
func (m *FragmentAck) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.Transfer, m.Base = uint32(d.ReadVarint()), uint32(d.ReadVarint())
	for index := range m.Bits {
		m.Bits[index] = d.ReadFixed()
	}
	return d.Err
}
