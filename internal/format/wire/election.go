package wire

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Query asks a replica for its state. With a Number, it first asks for a fence for the sender.
//
//	| type: 1 | Tile: 8 | flags: 1 | Round: 8 | Number: v | Suspect: 8 | Resignation | Committed, if flagged | SenderTime: v |
type Query struct {
	Tile cell.TileID
	// IsOwner means that the sender owns the tile and needs a new epoch for its voters.
	IsOwner bool
	// Round is random. It ties the answers to one round of one election.
	Round, Number uint64
	// Suspect, unless 0, is a voter that the owner proposes to exclude, or the previous owner if a candidate finds it silent.
	Suspect     topology.NodeID
	Resignation Resignation
	// Committed, unless it is the zero value, is the committed part of the sender's log, and asks for Answer.Comparison.
	Committed  LogRange
	SenderTime time.Duration
}

// LogRange is the bytes [Start, End) of a log.
//
//	| Start: v | End: v |
type LogRange struct{ Start, End uint64 }

// Comparison lets the sender of a Query compare its committed records with those of a replica.
//
//	| CommitEnd: v | Digest: 8 |
type Comparison struct {
	CommitEnd uint64
	// Digest covers the end of the committed bytes that both retain.
	Digest uint64
}

// Resignation states that the owner of an epoch has stopped serving and has given up its lease.
//
//	| Number: v | Successor: 8 |
type Resignation struct {
	// Number is the epoch's, or 0 if no owner has resigned.
	Number    uint64
	Successor topology.NodeID
}

// Append appends the encoding of m.
func (m *Query) Append(buffer []byte) []byte {
	buffer = codec.AppendFixed(codec.AppendFlags(appendTile(buffer, TypeQuery, m.Tile), m.IsOwner, m.Committed.End != 0), m.Round)
	buffer = codec.AppendFixed(codec.AppendVarints(buffer, m.Number), m.Suspect)
	buffer = codec.AppendFixed(codec.AppendVarints(buffer, m.Resignation.Number), m.Resignation.Successor)
	if m.Committed.End != 0 {
		buffer = codec.AppendVarints(buffer, m.Committed.Start, m.Committed.End)
	}
	return appendOptionalTime(buffer, m.SenderTime)
}

// Decode reads a message without its type byte.
func (m *Query) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	*m = Query{Tile: readTile(&d)}
	var hasRange bool
	d.ReadFlags(&m.IsOwner, &hasRange)
	m.Round, m.Number, m.Suspect = d.ReadFixed(), d.ReadVarint(), readNode(&d)
	m.Resignation = Resignation{d.ReadVarint(), readNode(&d)}
	if hasRange {
		m.Committed = LogRange{d.ReadVarint(), d.ReadVarint()}
	}
	m.SenderTime = readOptionalTime(&d)
	return d.Err
}

func readNode(d *codec.Decoder) topology.NodeID { return topology.NodeID(d.ReadFixed()) }

// LogState describes one replica of a log, without its bytes.
//
//	| Header | Retention | End: v |
type LogState struct {
	Header stored.Header
	stored.Retention
	End uint64
}

// Answer describes a replica. If it answers a request for a fence, all that it describes is durable. With
// Round 0 it rejects an Append.
//
//	| type: 1 | Tile: 8 | flags: 1 | Round: 8 | Fence | MinEpoch: v | LogState | LeaseWait in microseconds: v |
//	| DiskID: 8 | Lost: 8 | MinRevision: v | count: v | Placement: 8 ... | Comparison, if flagged | SenderTime: v | Memory |
type Answer struct {
	Tile cell.TileID
	// IsOwner means that the sender owns the tile. HasLeader means that it follows a node that still
	// answers, or is itself a candidate that has begun to fence.
	IsOwner, HasLeader bool
	// CanOwn means that the sender could take the tile over.
	CanOwn bool
	// FindsSuspectSilent concerns Query.Suspect.
	FindsSuspectSilent bool
	// IsFounder means that the tile is as old as the cluster, and that the process is older.
	IsFounder bool
	// HasHadOwner means that the process has known an owner which served the tile.
	HasHadOwner bool
	// IsDiskTrusted means that the operator has declared the logs of the process current.
	IsDiskTrusted bool
	Round         uint64
	Fence         stored.Fence
	MinEpoch      uint64
	Log           LogState
	// LeaseWait is the time for which an earlier owner may still hold a lease that the sender knows of.
	LeaseWait time.Duration
	// DiskID identifies the sender's data directory.
	DiskID uint64
	// Lost, unless 0, is the node that an operator has declared lost to this process.
	Lost topology.NodeID
	// MinRevision is the revision of the cluster state that defines every cell of its log.
	MinRevision uint64
	// Placement lists the tile's replicas in the sender's cluster state.
	Placement  []topology.NodeID
	Comparison Comparison
	SenderTime time.Duration
	Memory     ReplicaMemory
}

// Append appends the encoding of m.
func (m *Answer) Append(buffer []byte) []byte {
	hasComparison := m.Comparison.CommitEnd != 0
	buffer = codec.AppendFlags(appendTile(buffer, TypeAnswer, m.Tile), m.IsOwner, m.HasLeader, m.CanOwn, m.FindsSuspectSilent, m.IsFounder, m.HasHadOwner, hasComparison, m.IsDiskTrusted)
	buffer = codec.AppendVarints(stored.AppendFence(codec.AppendFixed(buffer, m.Round), m.Fence), m.MinEpoch)
	buffer = codec.AppendVarints(stored.AppendRetention(stored.AppendHeader(buffer, &m.Log.Header), m.Log.Retention), m.Log.End)
	buffer = codec.AppendFixed(appendDuration(buffer, m.LeaseWait), m.DiskID)
	buffer = codec.AppendVarints(codec.AppendFixed(buffer, m.Lost), m.MinRevision, uint64(len(m.Placement)))
	for _, node := range m.Placement {
		buffer = codec.AppendFixed(buffer, node)
	}
	if hasComparison {
		buffer = codec.AppendFixed(codec.AppendVarints(buffer, m.Comparison.CommitEnd), m.Comparison.Digest)
	}
	if m.Memory != (ReplicaMemory{}) {
		return m.Memory.append(codec.AppendVarints(buffer, uint64(m.SenderTime.Milliseconds())))
	}
	return appendOptionalTime(buffer, m.SenderTime)
}

// Decode reads a message without its type byte.
func (m *Answer) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	*m = Answer{Tile: readTile(&d)}
	var hasComparison bool
	d.ReadFlags(&m.IsOwner, &m.HasLeader, &m.CanOwn, &m.FindsSuspectSilent, &m.IsFounder, &m.HasHadOwner, &hasComparison, &m.IsDiskTrusted)
	m.Round, m.Fence, m.MinEpoch = d.ReadFixed(), stored.ReadFence(&d), d.ReadVarint()
	m.Log = LogState{stored.ReadHeader(&d), stored.ReadRetention(&d), d.ReadVarint()}
	m.LeaseWait, m.DiskID, m.Lost, m.MinRevision = readDuration(&d), d.ReadFixed(), readNode(&d), d.ReadVarint()
	for range d.ReadCount(8) {
		m.Placement = append(m.Placement, readNode(&d))
	}
	if hasComparison {
		m.Comparison = Comparison{d.ReadVarint(), d.ReadFixed()}
	}
	m.SenderTime = readOptionalTime(&d)
	m.Memory = readReplicaMemory(&d)
	if m.Log.RewriteEnd > m.Log.End {
		d.Fail()
	}
	return d.Err
}

// MinEpoch asks for the minimum epoch of a tile as a TypeMinEpochQuery, and returns it in Number as a TypeMinEpochAnswer.
//
//	| type: 1 | Tile: 8 | Round: 8 | Number: v | IsDiskUnconfirmed: 1 |
type MinEpoch struct {
	Tile          cell.TileID
	Round, Number uint64
	// IsDiskUnconfirmed marks an answer that only repeats the cluster state of some peer; see stored.EntryDiskUnconfirmed.
	IsDiskUnconfirmed bool
}

// Append appends the encoding of m as a TypeMinEpochQuery or a TypeMinEpochAnswer.
func (m *MinEpoch) Append(buffer []byte, messageType MessageType) []byte {
	return codec.AppendFlags(codec.AppendVarints(codec.AppendFixed(appendTile(buffer, messageType, m.Tile), m.Round), m.Number), m.IsDiskUnconfirmed)
}

// Decode reads a message without its type byte.
func (m *MinEpoch) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	*m = MinEpoch{Tile: readTile(&d), Round: d.ReadFixed(), Number: d.ReadVarint()}
	d.ReadFlags(&m.IsDiskUnconfirmed)
	return d.Err
}

// Fetch asks a replica that is fenced for Number for its bytes from Offset, or returns them. A reply without
// Data means that the replica no longer has that fence or those bytes.
//
//	| type: 1 | Tile: 8 | Round: 8 | Number: v | Offset: v | Data ...
type Fetch struct {
	Tile                  cell.TileID
	Round, Number, Offset uint64
	Data                  []byte
}

// Append appends the encoding of m as a TypeFetch or a TypeFetchReply.
func (m *Fetch) Append(buffer []byte, messageType MessageType) []byte {
	buffer = codec.AppendFixed(appendTile(buffer, messageType, m.Tile), m.Round)
	return append(codec.AppendVarints(buffer, m.Number, m.Offset), m.Data...)
}

// Decode reads a message without its type byte.
func (m *Fetch) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	*m = Fetch{readTile(&d), d.ReadFixed(), d.ReadVarint(), d.ReadVarint(), d.ReadRest()}
	return d.Err
}

// Owner names the owner of a tile as the sender knows it. As a TypeLocate it also asks a replica to check
// that owner, and to reply with a TypeOwner if it knows a later one.
//
//	| type: 1 | Tile: 8 | Node: 8 | OwnerEpoch: v |
type Owner struct {
	Tile       cell.TileID
	Node       topology.NodeID
	OwnerEpoch uint64
}

// Append appends the encoding of m as a TypeOwner or a TypeLocate.
func (m *Owner) Append(buffer []byte, messageType MessageType) []byte {
	return codec.AppendVarints(codec.AppendFixed(appendTile(buffer, messageType, m.Tile), m.Node), m.OwnerEpoch)
}

// Decode reads a message without its type byte.
func (m *Owner) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	*m = Owner{readTile(&d), readNode(&d), d.ReadVarint()}
	return d.Err
}
