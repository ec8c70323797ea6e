package wire

import (
	"math"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

func appendTile(buffer []byte, messageType MessageType, tile cell.TileID) []byte {
	return codec.AppendFixed(append(buffer, byte(messageType)), tile)
}

func readTile(d *codec.Decoder) cell.TileID { return cell.TileID(d.ReadFixed()) }

func appendDuration(buffer []byte, duration time.Duration) []byte {
	return codec.AppendVarints(buffer, uint64(duration.Microseconds()))
}

func readDuration(d *codec.Decoder) time.Duration {
	return time.Duration(uint32(d.ReadVarint())) * time.Microsecond
}

// appendOptionalTime appends a monotonic time in milliseconds at the end of a message, unless it is 0.
func appendOptionalTime(buffer []byte, senderTime time.Duration) []byte {
	if senderTime < time.Millisecond {
		return buffer
	}
	return codec.AppendVarints(buffer, uint64(senderTime.Milliseconds()))
}

func readOptionalTime(d *codec.Decoder) time.Duration {
	if len(d.Input) == 0 {
		return 0
	}
	return time.Duration(min(d.ReadVarint(), uint64(math.MaxInt64/time.Millisecond))) * time.Millisecond
}

// Probe asks a node for a Grant. It is the heartbeat of a pair of nodes, the test of a suspected node, and
// the confirmation of every tile that the sender owns and the receiver follows.
//
//	| type: 1 | flags: 1 | RequestTime: v | RoundTrip in microseconds: v | count: v | Footprints |
type Probe struct {
	// IsRepeated means that the sender's earlier probes got no reply. IsLeaving means that it is shutting down.
	IsRepeated, IsLeaving bool
	// RequestTime is the sender's node time, made unique. It orders replies and times them.
	RequestTime uint64
	// RoundTrip is the sender's estimate, by which it asks the receiver to lengthen its leases.
	RoundTrip time.Duration
	// Footprints describes some tiles that the sender owns.
	Footprints []Footprint
}

// Append appends the encoding of m.
func (m *Probe) Append(buffer []byte) []byte {
	buffer = codec.AppendVarints(codec.AppendFlags(append(buffer, byte(TypeProbe)), m.IsRepeated, m.IsLeaving), m.RequestTime)
	return appendFootprints(appendTime(buffer, m.RoundTrip), m.Footprints)
}

// Decode reads a message without its type byte.
func (m *Probe) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	d.ReadFlags(&m.IsRepeated, &m.IsLeaving)
	m.RequestTime, m.RoundTrip = d.ReadVarint(), readTime(&d)
	m.Footprints = readFootprints(&d)
	return d.Err
}

// Grant is the part of a reply that concerns the pair of nodes.
//
//	| flags: 1 | RequestTime: v | ChangeCount: v | Lease in microseconds: v |
type Grant struct {
	// IsUnhealthy without HasFault means that the sender has recovered, and only holds its verdict.
	IsLeaving, IsUnhealthy, HasFault bool
	// IsDiskSuspected reports slow writes to its disk, whatever those of other machines take.
	IsDiskSuspected bool
	// IsOutOfMemory asks the owners of the sender's replicas to refuse the writes that could enlarge them.
	IsOutOfMemory bool
	// IsOwnerMemoryExhausted reports that a tile would refuse those writes if the sender owned it.
	IsOwnerMemoryExhausted bool
	// RequestTime echoes the request.
	RequestTime uint64
	// ChangeCount counts how often a replica of the sender has stopped following the receiver. While it
	// stays the same, the sender follows every tile for which it has acknowledged an Append with that count.
	ChangeCount uint64
	// Lease is the time from RequestTime for which the receiver's watches may rely on this reply.
	Lease time.Duration
}

func (g *Grant) append(buffer []byte) []byte {
	buffer = codec.AppendFlags(buffer, g.IsLeaving, g.IsUnhealthy, g.HasFault, g.IsDiskSuspected, g.IsOutOfMemory, g.IsOwnerMemoryExhausted)
	return appendDuration(codec.AppendVarints(buffer, g.RequestTime, g.ChangeCount), g.Lease)
}

func (g *Grant) read(d *codec.Decoder) {
	d.ReadFlags(&g.IsLeaving, &g.IsUnhealthy, &g.HasFault, &g.IsDiskSuspected, &g.IsOutOfMemory, &g.IsOwnerMemoryExhausted)
	g.RequestTime, g.ChangeCount, g.Lease = d.ReadVarint(), d.ReadVarint(), readDuration(d)
}

// ProbeReply answers a Probe without waiting for the disk.
//
//	| type: 1 | Nonce: 8 | Grant | WallClock: v | SenderTime: v | ReceiverTime: v |
type ProbeReply struct {
	// Nonce is that of the process which sent the probe.
	Nonce uint64
	Grant
	// WallClock is the sender's, in microseconds.
	WallClock uint64
	// SenderTime is its monotonic clock, and ReceiverTime one that the receiver's process has shown it. Either may be 0.
	SenderTime, ReceiverTime time.Duration
}

// Append appends the encoding of m.
func (m *ProbeReply) Append(buffer []byte) []byte {
	buffer = m.append(codec.AppendFixed(append(buffer, byte(TypeProbeReply)), m.Nonce))
	buffer = appendOptionalTime(codec.AppendVarints(buffer, m.WallClock), m.SenderTime)
	if m.SenderTime < time.Millisecond {
		return buffer
	}
	return appendOptionalTime(buffer, m.ReceiverTime)
}

// Decode reads a message without its type byte.
func (m *ProbeReply) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.Nonce = d.ReadFixed()
	m.read(&d)
	m.WallClock, m.SenderTime = d.ReadVarint(), readOptionalTime(&d)
	m.ReceiverTime = 0
	if m.SenderTime != 0 {
		m.ReceiverTime = readOptionalTime(&d)
	}
	return d.Err
}

// Append carries log bytes from a tile's owner to another replica. Without Data it asks for the position.
//
//	| type: 1 | Tile: 8 | flags: 1 | Header or only its Epoch | RequestTime: v | Retention | MinRevision: v | CommitEnd: v | Offset: v | Data ...
type Append struct {
	Tile cell.TileID
	// Header holds only the epoch unless HasHeader is set.
	HasHeader bool
	// IsCommitted means that the epoch has committed and that the owner serves the tile.
	IsCommitted bool
	// MayLeave tells a receiver that is shutting down that waiting longer would not help the tile.
	MayLeave bool
	// Preloads asks the receiver to load the log, because it is about to get the tile.
	Preloads bool
	// IsUnconfirmed means that Header has a full list of branches and omits the receiver, and that no voter has confirmed the owner recently.
	IsUnconfirmed bool
	// RetainsTrimmed asks the receiver to keep what it trims; see package retention. It needs version.Changes.
	RetainsTrimmed bool
	Header         stored.Header
	// RequestTime is as in Probe.
	RequestTime uint64
	stored.Retention
	// MinRevision is the revision of the cluster state that the receiver needs before it stores anything.
	MinRevision, CommitEnd, Offset uint64
	Data                           []byte
}

// Append appends the encoding of m.
func (m *Append) Append(buffer []byte) []byte {
	buffer = appendTile(buffer, TypeAppend, m.Tile)
	buffer = codec.AppendFlags(buffer, m.HasHeader, m.IsCommitted, m.MayLeave, m.Preloads, m.IsUnconfirmed, m.RetainsTrimmed)
	if m.HasHeader {
		buffer = stored.AppendHeader(buffer, &m.Header)
	} else {
		buffer = stored.AppendEpoch(buffer, m.Header.Epoch)
	}
	buffer = stored.AppendRetention(codec.AppendVarints(buffer, m.RequestTime), m.Retention)
	return append(codec.AppendVarints(buffer, m.MinRevision, m.CommitEnd, m.Offset), m.Data...)
}

// Decode reads a message without its type byte.
func (m *Append) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.Tile = readTile(&d)
	d.ReadFlags(&m.HasHeader, &m.IsCommitted, &m.MayLeave, &m.Preloads, &m.IsUnconfirmed, &m.RetainsTrimmed)
	if m.HasHeader {
		m.Header = stored.ReadHeader(&d)
	} else {
		m.Header = stored.Header{Epoch: stored.ReadEpoch(&d)}
	}
	m.RequestTime, m.Retention = d.ReadVarint(), stored.ReadRetention(&d)
	m.MinRevision, m.CommitEnd, m.Offset, m.Data = d.ReadVarint(), d.ReadVarint(), d.ReadVarint(), d.ReadRest()
	return d.Err
}

// AppendAck answers an Append once the replica's disk has caught up with it.
//
//	| type: 1 | Tile: 8 | flags: 1 | Epoch | Next: v | Grant | Memory |
type AppendAck struct {
	Tile cell.TileID
	// NeedsHeader means that the replica does not know the epoch; Next is then meaningless.
	NeedsHeader bool
	// IsInstalled means that the replica durably holds Epoch and the log up to Next. Otherwise it
	// holds those bytes in memory only, until it has all that the epoch began with.
	IsInstalled bool
	// HasGap means that the Append began after Next and was dropped.
	HasGap bool
	// IsEmpty means that the replica holds no epoch at all. CanOwn means that it could take the tile over.
	IsEmpty, CanOwn bool
	// IsChanging means that the installed copy of the header describes an incomplete change of voters.
	IsChanging bool
	// IsPreloaded means that the replica has done what Append.Preloads asks for.
	IsPreloaded bool
	Epoch       stored.Epoch
	Next        uint64
	Grant
	Memory ReplicaMemory
}

// Append appends the encoding of m.
func (m *AppendAck) Append(buffer []byte) []byte {
	buffer = codec.AppendFlags(appendTile(buffer, TypeAppendAck, m.Tile), m.NeedsHeader, m.IsInstalled, m.HasGap, m.IsEmpty, m.CanOwn, m.IsChanging, m.IsPreloaded)
	return m.Memory.append(m.append(codec.AppendVarints(stored.AppendEpoch(buffer, m.Epoch), m.Next)))
}

// Decode reads a message without its type byte.
func (m *AppendAck) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.Tile = readTile(&d)
	d.ReadFlags(&m.NeedsHeader, &m.IsInstalled, &m.HasGap, &m.IsEmpty, &m.CanOwn, &m.IsChanging, &m.IsPreloaded)
	m.Epoch, m.Next = stored.ReadEpoch(&d), d.ReadVarint()
	m.read(&d)
	m.Memory = readReplicaMemory(&d)
	return d.Err
}
