// Package envelope encodes the prefix of each message in gRPC and in Connect's streams:
//
//	| flags: 1 byte | length: 4 bytes, big-endian | message |
package envelope

import (
	"encoding/binary"
)

const (
	// PrefixBytes is the size of the prefix.
	PrefixBytes = 5
	// FlagCompressed marks a compressed message.
	FlagCompressed = 1
)

// AppendPrefix appends the prefix of a message of length bytes.
func AppendPrefix(buffer []byte, flags byte, length int) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, flags), uint32(length))
}

// ParsePrefix decodes the first PrefixBytes of data.
func ParsePrefix(data []byte) (flags byte, length int64) {
	return data[0], int64(binary.BigEndian.Uint32(data[1:]))
}
