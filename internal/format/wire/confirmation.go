package wire

import "github.com/sarnhold-transit/sheafstore/internal/format/codec"

// These types need version.SeparateConfirmations.
const (
	TypeConfirmationRequest MessageType = 104
	TypeConfirmationReply   MessageType = 105
)

// Confirmation asks a neighbour to confirm its owner epoch with a backup, or reports that it has since that request.
//
//	| type: 1 | Envelope | RequestTime: v |
type Confirmation struct {
	Envelope
	// RequestTime is a unique time of the requester.
	RequestTime uint64
}

// Append appends the encoding of m as a message of messageType.
func (m *Confirmation) Append(buffer []byte, messageType MessageType) []byte {
	return codec.AppendVarints(m.append(append(buffer, byte(messageType))), m.RequestTime)
}

// Decode reads a message without its type byte.
func (m *Confirmation) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.Envelope = readEnvelope(&d)
	m.RequestTime = d.ReadVarint()
	return d.Err
}
