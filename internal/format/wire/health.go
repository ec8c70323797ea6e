package wire

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
)

// Health is a node's verdict on itself.
type Health uint8

// The verdicts.
const (
	Healthy Health = iota
	HealthSlowDisk
	HealthFullDisk
	HealthPacketLoss
	HealthUnreachableClientPort
	HealthCount
)

// String returns the name of the verdict in metrics, logs and status responses.
func (h Health) String() string {
	return [...]string{"healthy", "slow_disk", "full_disk", "packet_loss", "unreachable_client_port"}[h]
}

// HealthQuery is one round of a node's check of itself.
//
//	| type: 1 | flags: 1 | Check: v | Round: v | padding, which the receiver ignores |
type HealthQuery struct {
	// The flags ask the receiver to time its own disk, to measure its own links, and to dial the sender's client port.
	TestsDisk, TestsLinks, TestsClientPort bool
	Check, Round                           uint64
}

// Append appends the encoding of m.
func (m *HealthQuery) Append(buffer []byte) []byte {
	return codec.AppendVarints(codec.AppendFlags(append(buffer, byte(TypeHealthQuery)), m.TestsDisk, m.TestsLinks, m.TestsClientPort), m.Check, m.Round)
}

// Decode reads a message without its type byte.
func (m *HealthQuery) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	d.ReadFlags(&m.TestsDisk, &m.TestsLinks, &m.TestsClientPort)
	m.Check, m.Round = d.ReadVarint(), d.ReadVarint()
	return d.Err
}

// HealthAnswer holds the sender's latest measurements.
//
//	| type: 1 | flags: 1 | Check: v | Round: v | LossPercent: v | StallScore: v | DiskLatency in microseconds: v |
type HealthAnswer struct {
	// HasDialed reports that the test of the receiver's client port has ended. IsPortUnreachable reports that the
	// sender did not reach that port, and did reach another node's.
	HasDialed, IsPortUnreachable bool
	Check, Round                 uint64
	// LossPercent is the share of the round trips that the sender's best link loses, or 100 if that is unknown.
	LossPercent uint64
	// StallScore is the number of 50 ms ticks for which the sender's disk has stalled recently.
	StallScore  uint64
	DiskLatency time.Duration
}

// Append appends the encoding of m.
func (m *HealthAnswer) Append(buffer []byte) []byte {
	buffer = codec.AppendFlags(append(buffer, byte(TypeHealthAnswer)), m.HasDialed, m.IsPortUnreachable)
	return appendDuration(codec.AppendVarints(buffer, m.Check, m.Round, m.LossPercent, m.StallScore), m.DiskLatency)
}

// Decode reads a message without its type byte.
func (m *HealthAnswer) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	d.ReadFlags(&m.HasDialed, &m.IsPortUnreachable)
	m.Check, m.Round, m.LossPercent, m.StallScore, m.DiskLatency = d.ReadVarint(), d.ReadVarint(), d.ReadVarint(), d.ReadVarint(), readDuration(&d)
	return d.Err
}
