package node

import (
	"iter"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/retention"
	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// Output lists what the driver must do after Flush. The node itself holds back every message and
// result that depends on a disk write, so the driver may perform the actions in any order.
type Output struct {
	// Datagrams is in order of priority. The payloads are valid until the next call of the node.
	Datagrams []wire.Datagram
	// DiskWrite, unless empty, is a block to append atomically and fsync. The driver then calls
	// CompleteDiskWrite. The block stays valid, and no other is issued, until that call.
	DiskWrite []byte
	// Checkpoint, unless nil, yields blocks that replace every block written so far, this Output's
	// DiskWrite included. Any goroutine may iterate over it at any later time, also again; each block is
	// valid until the next is yielded. The driver installs the blocks atomically and then calls
	// CompleteCheckpoint, with or without success. It is only ever issued together with a DiskWrite.
	Checkpoint iter.Seq[[]byte]
	// ShrinksSegments accompanies the Checkpoint of a quiet node whose logs have shrunk. The driver should
	// then also free the space that it has allocated for further blocks.
	ShrinksSegments bool
	// RequiredFreeBytes, unless 0, accompanies a DiskWrite with a part of a copied log. If the disk has less
	// free space, the driver calls NoteLowDiskSpace.
	RequiredFreeBytes uint64
	// RetentionFreeBytes is the same for the retained logs, and NoteLowRetentionSpace.
	RetentionFreeBytes uint64
	// Tasks must each run once, on any goroutine, while the node goes on.
	Tasks []Task
	// Deadline is the node time at which the driver must call SetTime and Flush again.
	Deadline time.Duration
	// Err, unless nil, means that the node has stopped and has failed all of its requests.
	Err error
}

// Task is work that would stall the event loop. The driver passes its result the node, as an input.
type Task func() (finish func(*Node))

// State is the phase of a node. The numbers equal those of sheaf.v1.NodeState.
type State uint8

// The states. They depend on the tiles that the node owns or that prefer it. It is recovering until each has
// had an owner, and read-only while one has no owner that can commit.
const (
	StateRecovering State = iota + 1
	StateReady
	StateReadOnly
)

// Summary holds the state and the counters of a node.
type Summary struct {
	State State
	// Detail says, unless State is StateReady, what the node waits for and what the operator can do.
	Detail string
	Health Health
	// Incarnation is the highest epoch of any tile that the node holds a replica of.
	Incarnation uint64
	// Revision and Generation are those of its cluster state.
	Revision, Generation uint64
	Traffic              [wire.ClassCount]Traffic

	tile.Statistics
	replication.Counters
	Retained                                                  retention.Statistics
	LogBytes, HistoryBytes, PendingWriteBytes, DiskWriteCount uint64
	// MemoryFreeBytes is the part of MemoryCapacityBytes that the node's tiles may still take. Both are 0 without a limit.
	MemoryCapacityBytes, MemoryFreeBytes int64
	// MaxBroadcastHopCount is the most hops that a received broadcast had travelled.
	MaxBroadcastHopCount uint64
}

// IsMemoryExhausted reports that the node's tiles accept only deletes.
func (s *Summary) IsMemoryExhausted() bool {
	return s.MemoryCapacityBytes != 0 && s.MemoryFreeBytes <= 0
}

// Traffic counts what one class has sent, with wire.PacketOverhead for each packet.
type Traffic struct {
	SentBytes, SentPackets uint64
	// A budget of 0 is unlimited.
	BudgetBytesPerSecond, BudgetPacketsPerSecond uint64
}
