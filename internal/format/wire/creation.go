package wire

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
)

// CreationQuery asks whether the receiver has no cluster state.
//
//	| type: 1 | Round: 8 | Origin: 8 | ReceiverNonce: 8 | WaitReason ...
type CreationQuery struct {
	// Round 0 asks nothing. It says that the sender will never install the state with Origin.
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
//	| type: 1 | Round: 8 | FileDigest: 8 | flags: 1 | MaxVersion: 1 | RecordedOrigin: 8 |
//
// A RecordedOrigin of 0 is omitted, and then also a MaxVersion of version.Lowest. The previous release ignores both.
type CreationAnswer struct {
	Round, FileDigest uint64
	// Bootstraps repeats --bootstrap. HasOldData reports logs that an earlier release wrote without a cluster state.
	Bootstraps, HasOldData bool
	// MaxVersion is the highest cluster version that the sender supports.
	MaxVersion version.Cluster
	// RecordedOrigin is that of the cluster in which the sender has last run on its host, or 0.
	RecordedOrigin uint64
}

// Append appends the encoding of m.
func (m *CreationAnswer) Append(buffer []byte) []byte {
	buffer = codec.AppendFixed(codec.AppendFixed(append(buffer, byte(TypeCreationAnswer)), m.Round), m.FileDigest)
	buffer = codec.AppendFlags(buffer, m.Bootstraps, m.HasOldData)
	if m.RecordedOrigin == 0 {
		return appendMaxVersion(buffer, m.MaxVersion)
	}
	return codec.AppendFixed(append(buffer, byte(m.MaxVersion)), m.RecordedOrigin)
}

// Decode reads a message without its type byte.
func (m *CreationAnswer) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.Round, m.FileDigest = d.ReadFixed(), d.ReadFixed()
	d.ReadFlags(&m.Bootstraps, &m.HasOldData)
	m.MaxVersion, m.RecordedOrigin = readMaxVersion(&d), 0
	if d.HasMore() {
		m.RecordedOrigin = d.ReadFixed()
	}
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
