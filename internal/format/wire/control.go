package wire

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// StateRequest asks for the cluster state after Revision. The reply is a TypeStateDelta followed by Round and a
// delta of package clusterstate.
//
//	| type: 1 | Revision: v | Round: v |
type StateRequest struct {
	// Round differs for each process, so that it takes no reply to an earlier one.
	Revision, Round uint64
}

// Append appends the encoding of m.
func (m *StateRequest) Append(buffer []byte) []byte {
	return codec.AppendVarints(append(buffer, byte(TypeStateRequest)), m.Revision, m.Round)
}

// Decode reads a message without its type byte.
func (m *StateRequest) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.Revision, m.Round = d.ReadVarint(), d.ReadVarint()
	return d.Err
}

// StateConflict says that the sender's cluster state and the receiver's, at ReceiverRevision, are of different histories.
//
//	| type: 1 | ReceiverRevision: v | HasCurrentState, IsSenderDiscarded, IsReceiverDiscarded: 1 |
type StateConflict struct {
	ReceiverRevision uint64
	HasCurrentState  bool
	// One of these is set if only the other node's history has a restore of directories. They need version.RestoreOrder.
	IsSenderDiscarded, IsReceiverDiscarded bool
}

// Append appends the encoding of m.
func (m *StateConflict) Append(buffer []byte) []byte {
	buffer = codec.AppendVarints(append(buffer, byte(TypeStateConflict)), m.ReceiverRevision)
	return codec.AppendFlags(buffer, m.HasCurrentState, m.IsSenderDiscarded, m.IsReceiverDiscarded)
}

// Decode reads a message without its type byte.
func (m *StateConflict) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.ReceiverRevision = d.ReadVarint()
	d.ReadFlags(&m.HasCurrentState, &m.IsSenderDiscarded, &m.IsReceiverDiscarded)
	return d.Err
}

// Report tells the controller about a node and the tiles that it owns. As a TypeReportAck it has only its Sequence.
//
//	| type: 1 | Sequence: v | Load: v | CoreCount: v | Speed: v | BusyShare: v | StateMinEpoch: v | Health: v | count: v | Tiles |
//	| HasCurrentState, IsOwnerMemoryExhausted, HasClosedWrites, HasProvedWrites: 1 | DurableRevision: v |
//	| count: v | PairedVoters: 8 ... | MaxVersion: 1, unless version.Lowest | Memory | extension |
type Report struct {
	// Sequence rises with each report of a process.
	Sequence uint64
	// Load is the node's CPU use, in millionths of a core. Speed is that of its cores, or 0.
	Load, CoreCount, Speed uint64
	// BusyShare is that of the machine's cores, in millionths.
	BusyShare uint64
	// StateMinEpoch is the minimum epoch of the cluster state's log that the node has durably stored.
	StateMinEpoch uint64
	Health        Health
	Tiles         []TileReport
	// HasCurrentState reports that the process has stored a cluster state which a controller has confirmed.
	HasCurrentState bool
	// IsOwnerMemoryExhausted is that of Grant.
	IsOwnerMemoryExhausted bool
	// HasClosedWrites reports that the sender owns a tile which a restore has closed, and which has been written.
	HasClosedWrites bool
	// HasProvedWrites reports that the sender's tiles are ready for version.OrderedAgreement. It is set only between the
	// version.Latch and the installation of that version.
	HasProvedWrites bool
	// DurableRevision is that of the cluster state on the node's disk. The revision of a datagram may be only in memory.
	DurableRevision uint64
	// PairedVoters lists each holder of a removed tile that may have been its only voter besides the sender.
	PairedVoters []topology.NodeID
	// MaxVersion is the highest cluster version that the sender supports.
	MaxVersion version.Cluster
	Memory     NodeMemory
	// Disk and RelayedPaths are in the extension.
	Disk         NodeDisk
	RelayedPaths []RelayedPath
}

// TileReport describes a tile as its owner sees it.
//
//	| Tile: 8 | OwnerEpoch: v | Revision: v | Load: v | Silent: 8 | SilentFor in milliseconds: v | LogBytes: v |
//	| MinEpoch: v | DepartureRevision: v | MaxIssueTime: v | count: v | (Voter: 8, IsReady: 1) ... |
type TileReport struct {
	Tile cell.TileID
	// Revision is that of the placement which the owner follows, or 0 while it serves an outdated definition.
	// Load is the tile's part of Report.Load.
	OwnerEpoch, Revision, Load uint64
	// Silent, unless 0, is the placed replica that has not answered for longest.
	Silent    topology.NodeID
	SilentFor time.Duration
	// LogBytes is what a new owner must load.
	LogBytes uint64
	// MinEpoch, unless 0, is the number of a committed epoch that needs none of the replicas that the placement has lost.
	MinEpoch uint64
	// DepartureRevision, unless 0, names the departure in which the tile has completed its part.
	DepartureRevision uint64
	// MaxIssueTime accompanies DepartureRevision for a controller of cluster version 5. No producer of the tile has a higher one.
	MaxIssueTime uint64
	// Voters includes the owner, and the previous voters during a change.
	Voters []VoterReport
	// Memory is encoded with Report.Memory.
	Memory TileMemory
	// Groups is in the report's extension.
	Groups []VoterGroup
}

// VoterReport describes one voter. IsReady means that it is verified and holds the log.
type VoterReport struct {
	Node    topology.NodeID
	IsReady bool
}

// Append appends the encoding of m as a TypeReport or a TypeReportAck.
func (m *Report) Append(buffer []byte, messageType MessageType) []byte {
	buffer = codec.AppendVarints(append(buffer, byte(messageType)), m.Sequence, m.Load, m.CoreCount, m.Speed, m.BusyShare, m.StateMinEpoch, uint64(m.Health), uint64(len(m.Tiles)))
	for _, tile := range m.Tiles {
		buffer = codec.AppendFixed(codec.AppendVarints(codec.AppendFixed(buffer, tile.Tile), tile.OwnerEpoch, tile.Revision, tile.Load), tile.Silent)
		buffer = codec.AppendVarints(buffer, uint64(tile.SilentFor.Milliseconds()), tile.LogBytes, tile.MinEpoch, tile.DepartureRevision, tile.MaxIssueTime, uint64(len(tile.Voters)))
		for _, voter := range tile.Voters {
			buffer = codec.AppendFlags(codec.AppendFixed(buffer, voter.Node), voter.IsReady)
		}
	}
	buffer = codec.AppendFlags(buffer, m.HasCurrentState, m.IsOwnerMemoryExhausted, m.HasClosedWrites, m.HasProvedWrites)
	buffer = codec.AppendVarints(buffer, m.DurableRevision, uint64(len(m.PairedVoters)))
	for _, node := range m.PairedVoters {
		buffer = codec.AppendFixed(buffer, node)
	}
	return m.appendMemory(appendMaxVersion(buffer, m.MaxVersion))
}

// Decode reads a message without its type byte.
func (m *Report) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	*m = Report{Sequence: d.ReadVarint(), Load: d.ReadVarint(), CoreCount: d.ReadVarint(), Speed: d.ReadVarint(), BusyShare: d.ReadVarint(), StateMinEpoch: d.ReadVarint()}
	m.Health = Health(d.ReadVarint() % uint64(HealthCount))
	for range d.ReadCount(21) {
		tile := TileReport{Tile: readTile(&d), OwnerEpoch: d.ReadVarint(), Revision: d.ReadVarint(), Load: d.ReadVarint(), Silent: readNode(&d)}
		tile.SilentFor = time.Duration(d.ReadVarint()%(1<<42)) * time.Millisecond
		tile.LogBytes, tile.MinEpoch, tile.DepartureRevision, tile.MaxIssueTime = d.ReadVarint(), d.ReadVarint(), d.ReadVarint(), d.ReadVarint()
		for range d.ReadCount(9) {
			voter := VoterReport{Node: readNode(&d)}
			d.ReadFlags(&voter.IsReady)
			tile.Voters = append(tile.Voters, voter)
		}
		m.Tiles = append(m.Tiles, tile)
	}
	d.ReadFlags(&m.HasCurrentState, &m.IsOwnerMemoryExhausted, &m.HasClosedWrites, &m.HasProvedWrites)
	m.DurableRevision = d.ReadVarint()
	for range d.ReadCount(8) {
		m.PairedVoters = append(m.PairedVoters, readNode(&d))
	}
	m.MaxVersion = readMaxVersion(&d)
	m.readMemory(&d)
	m.readExtension(&d)
	return d.Err
}
