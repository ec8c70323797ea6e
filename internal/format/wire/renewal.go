package wire

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
)

// MaxRenewalEntries keeps a Renewal with typical entries in one datagram, and its reply in one mask.
const MaxRenewalEntries = 60

// Renewal asks a node which of some overlaps it still holds at their agreed versions.
//
//	| type: 1 | SenderTime: v | ID: v | count: v | (Envelope | Version: v) ... |
type Renewal struct {
	// SenderTime is as in Exchange.
	SenderTime time.Duration
	ID         uint64
	Entries    []RenewalEntry
}

// RenewalEntry names an overlap, its two owners, and the version that the sender holds.
type RenewalEntry struct {
	Envelope
	Version uint64
}

// Append appends the encoding of m.
func (m *Renewal) Append(buffer []byte) []byte {
	buffer = codec.AppendVarints(appendTime(append(buffer, byte(TypeRenewal)), m.SenderTime), m.ID, uint64(len(m.Entries)))
	for _, entry := range m.Entries {
		buffer = codec.AppendVarints(entry.append(buffer), entry.Version)
	}
	return buffer
}

// Decode reads a message without its type byte. It reuses the capacity of m.Entries.
func (m *Renewal) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.SenderTime, m.ID, m.Entries = readTime(&d), d.ReadVarint(), m.Entries[:0]
	for range d.ReadCount(12) {
		m.Entries = append(m.Entries, RenewalEntry{readEnvelope(&d), d.ReadVarint()})
	}
	if len(m.Entries) > MaxRenewalEntries {
		d.Fail()
	}
	return d.Err
}

// RenewalReply answers the Renewal with the same ID.
//
//	| type: 1 | ID: v | UnchangedMask: v | IsDelayed: 1 |
type RenewalReply struct {
	ID uint64
	// UnchangedMask has the bit of each entry whose version the sender held, under its lease, when the request arrived.
	UnchangedMask uint64
	// IsDelayed is as in Exchange.
	IsDelayed bool
}

// Append appends the encoding of m.
func (m *RenewalReply) Append(buffer []byte) []byte {
	return codec.AppendFlags(codec.AppendVarints(append(buffer, byte(TypeRenewalReply)), m.ID, m.UnchangedMask), m.IsDelayed)
}

// Decode reads a message without its type byte.
func (m *RenewalReply) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.ID, m.UnchangedMask = d.ReadVarint(), d.ReadVarint()
	d.ReadFlags(&m.IsDelayed)
	return d.Err
}
