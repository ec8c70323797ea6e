package transport

import (
	"encoding/binary"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Every packet starts with this header, in big-endian order. It is authenticated but not encrypted.
//
//	0      1               4               8                              16
//	+------+---------------+---------------+-------------------------------+
//	| kind | session index |    counter    |       sender's node ID        |
//	+------+---------------+---------------+-------------------------------+
//
// A data packet continues with the AES-256-GCM ciphertext and tag, whose nonce is the counter. The
// other kinds continue with a Noise handshake message, and their counter is the sender's protocol version.
type header struct {
	kind packetKind
	// sessionIndex is chosen at random by the initiator. It is scoped to one pair of nodes.
	sessionIndex uint32
	counter      uint32
	sender       topology.NodeID
}

// packetKind says what follows the header. A node ignores the kinds that it does not know.
type packetKind uint8

const (
	kindInitiation packetKind = iota + 1
	kindResponse
	kindData
	// kindRefusal answers an initiation from another cluster, and creates no session.
	kindRefusal
	// kindFinalizedData is kindData from a node whose version.Latch is at 6.
	kindFinalizedData
	// kindReplacement is a replacement notice.
	kindReplacement
	// kindVersion7Data is kindData from a node whose version.Latch is at 7.
	kindVersion7Data
)

const (
	headerSize       = 16
	tagSize          = 16
	sessionIndexBits = 24
	sessionIndexMask = 1<<sessionIndexBits - 1

	// The conversion fails to compile if a data packet exceeds the overhead that budgets charge.
	_ = uint(wire.TransportOverhead - headerSize - tagSize)
)

func (h header) append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(h.kind)<<sessionIndexBits|h.sessionIndex)
	buffer = binary.BigEndian.AppendUint32(buffer, h.counter)
	return binary.BigEndian.AppendUint64(buffer, uint64(h.sender))
}

// parseHeader requires at least headerSize bytes.
func parseHeader(packet []byte) header {
	return header{
		kind:         packetKind(packet[0]),
		sessionIndex: binary.BigEndian.Uint32(packet) & sessionIndexMask,
		counter:      binary.BigEndian.Uint32(packet[4:]),
		sender:       topology.NodeID(binary.BigEndian.Uint64(packet[8:])),
	}
}
