package node

import (
	"log/slog"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Config holds the settings of a node. Start from NewConfig.
type Config struct {
	Topology *topology.Local
	Logger   *slog.Logger
	// Seed is the source of recovery nonces and timer offsets. It must differ on every start.
	Seed [32]byte
	// Bootstrap permits a start when neither the node nor its backups have a record of its log.
	Bootstrap bool
	// TrustLocalDisk declares that the local log is current, so recovery needs only one backup.
	// Acknowledged writes are lost if the declaration is false.
	TrustLocalDisk bool
	// MinIncarnation is a lower bound for the next incarnation; see SupersededError.
	MinIncarnation uint64

	// GossipBytesPerSecond and GossipPacketsPerSecond limit gossip and catch-up. A higher limit
	// shortens the repair after a partition and takes more of the link from other traffic.
	GossipBytesPerSecond   int64
	GossipPacketsPerSecond int64
	// AgreementBytesPerSecond limits agreement rounds. At the limit, reads become unsettled.
	AgreementBytesPerSecond int64
	// GossipPolicy shares the gossip budget among the overlaps.
	GossipPolicy gossip.Policy
	// ProbeInterval is the floor rate: the longest time between two digest comparisons of an overlap.
	// A shorter interval finds lost state sooner and costs an idle node more CPU.
	ProbeInterval time.Duration
	// DisableShortcuts leaves a wide strip to its overlaps alone. It is the baseline for mixing
	// measurements (journal/mixing.md): it saves the broadcast and costs one hop per tile. Turn it on
	// only if tiles that share no overlap cannot reach each other.
	DisableShortcuts bool
	// SendToBothBackups sends each record to both backups at once instead of hedging to the second.
	// It removes the hedge delay from the tail and doubles commit packets and backup fsyncs, which is
	// why it is off (journal/hedging.md). Turn it on for lossy links between idle machines.
	SendToBothBackups bool

	// HistoryBytes limits the superseded cell states that serve atVersion and rounds in flight.
	HistoryBytes int
	// MinSnapshotBytes is the log length below which the owner writes no snapshot. A larger value
	// saves snapshot traffic and costs memory on the owner and both backups.
	MinSnapshotBytes int
	// MinCheckpointBytes is the amount written to disk below which the node writes no checkpoint.
	// A larger value saves disk writes and lengthens a restart.
	MinCheckpointBytes int
}

// NewConfig returns the default settings. The budgets grow with the number of owned tiles.
func NewConfig(local *topology.Local) Config {
	scale := int64(min(1+len(local.Tiles)/4, 16))
	return Config{
		Topology:                local,
		Logger:                  slog.New(slog.DiscardHandler),
		GossipBytesPerSecond:    scale * 10_000_000,
		GossipPacketsPerSecond:  scale * 10_000,
		AgreementBytesPerSecond: scale * 10_000_000,
		ProbeInterval:           10 * time.Second,
		HistoryBytes:            68 << 20,
		MinSnapshotBytes:        1 << 20,
		MinCheckpointBytes:      8 << 20,
	}
}
