package wire

import "github.com/sarnhold-transit/sheafstore/internal/format/codec"

// TypeWriteNotice needs version.WriteNotices.
const TypeWriteNotice MessageType = 62

// WriteNotice tells a tile that its neighbour is committing a write to a strip of two tiles which has been idle. It has no reply.
//
//	| type: 1 | Envelope | Strip: v |
type WriteNotice struct {
	Envelope
	// Strip is an index in the overlap's strips.
	Strip uint64
}

// Append appends the encoding of m.
func (m *WriteNotice) Append(buffer []byte) []byte {
	return codec.AppendVarints(m.append(append(buffer, byte(TypeWriteNotice))), m.Strip)
}

// Decode reads a message without its type byte.
func (m *WriteNotice) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.Envelope = readEnvelope(&d)
	m.Strip = d.ReadVarint()
	return d.Err
}
