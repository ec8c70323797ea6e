package wire

import "github.com/sarnhold-transit/sheafstore/internal/format/codec"

// AppendAddressProbe appends a UDP payload that shows whether a peer_address reaches its node. It is not encrypted,
// is shorter than any other packet, and gets no reply.
//
//	| token: 8 |
func AppendAddressProbe(buffer []byte, token uint64) []byte { return codec.AppendFixed(buffer, token) }
