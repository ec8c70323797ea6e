package wire

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
)

// CreationQuery asks whether the receiver has no cluster state.
//
//	| type: 1 | Round: 8 | Origin: 8 | ReceiverNonce: 8 | WaitReason ...
type CreationQuery struct {
	Round uint64
	// Origin, unless 0, is that of a state which was prepared after the process with ReceiverNonce had answered.
	Origin, ReceiverNonce uint64
	// WaitReason says what the sender waits for, so that the receiver's status can repeat it.
	WaitReason string
}

// Append appends the encoding of m.
func (m *CreationQuery) Append(buffer []byte) []byte {
	buffer = codec.AppendFixed(codec.AppendFixed(append(buffer, byte(TypeCreationQuery)), m.Round), m.Origin)
	return append(codec.AppendFixed(buffer, m.ReceiverNonce), m.WaitReason...)
}

// Decode reads a message without its type byte.
func (m *CreationQuery) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.Round, m.Origin, m.ReceiverNonce, m.WaitReason = d.ReadFixed(), d.ReadFixed(), d.ReadFixed(), string(d.ReadRest())
	return d.Err
}

// CreationAnswer states that the sender has no cluster state.
//
//	| type: 1 | Round: 8 | FileDigest: 8 | flags: 1 | MaxVersion: 1, unless version.Lowest |
type CreationAnswer struct {
	Round, FileDigest uint64
	// Bootstraps repeats --bootstrap. HasOldData reports logs that an earlier release wrote without a cluster state.
	Bootstraps, HasOldData bool
	// MaxVersion is the highest cluster version that the sender supports.
	MaxVersion version.Cluster
}

// Append appends the encoding of m.
func (m *CreationAnswer) Append(buffer []byte) []byte {
	buffer = codec.AppendFixed(codec.AppendFixed(append(buffer, byte(TypeCreationAnswer)), m.Round), m.FileDigest)
	return appendMaxVersion(codec.AppendFlags(buffer, m.Bootstraps, m.HasOldData), m.MaxVersion)
}

// Decode reads a message without its type byte.
func (m *CreationAnswer) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.Round, m.FileDigest = d.ReadFixed(), d.ReadFixed()
	d.ReadFlags(&m.Bootstraps, &m.HasOldData)
	m.MaxVersion = readMaxVersion(&d)
	return d.Err
}

// appendMaxVersion appends the last field of a message. The previous release omits it, and ignores it.
func appendMaxVersion(buffer []byte, maxVersion version.Cluster) []byte {
	if maxVersion <= version.Lowest {
		return buffer
	}
	return append(buffer, byte(maxVersion))
}

func readMaxVersion(d *codec.Decoder) version.Cluster {
	if !d.HasMore() {
		return version.Lowest
	}
	return max(version.Cluster(d.ReadUint8()), version.Lowest)
}
