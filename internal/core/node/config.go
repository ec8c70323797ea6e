package node

import (
	"io"
	"log/slog"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/identity"
	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Config holds the settings of a node. Start from NewConfig.
type Config struct {
	tile.Settings

	// Topology is from the node's file. It creates a cluster, and otherwise only names the peers to ask for the state.
	Topology *topology.Local
	// TopologyDigest is the file's topology.File.ComputeDigest.
	TopologyDigest uint64
	// LoadTopology returns the whole file. Only the node that creates the cluster state calls it, in a task.
	LoadTopology func() (*topology.Topology, error)
	Logger       *slog.Logger
	// Seed is the source of the start nonce and timer offsets. It must differ on every start.
	Seed [32]byte
	// MeasureSlew implements timer.Clock.MeasureSlew. It may be nil.
	MeasureSlew func() time.Duration
	// Bootstrap permits the creation of a cluster once every node of the file is empty, has the same file and has no Expectation.
	Bootstrap bool
	// Finalization is the process's latch, which the driver shares with its transport and its store. New creates one if it is nil.
	Finalization *version.Latch
	// InitialClusterVersion limits the version of a cluster that the node helps to create, and MaxClusterVersion is the one
	// that it reports to support. Only tests lower them, to imitate the previous release.
	InitialClusterVersion, MaxClusterVersion version.Cluster
	// Expectation limits the clusters that the node joins or creates while it is empty.
	Expectation identity.Expectation
	// RecreateLostLogs permits the node to create a log again of which no replica has a record. The tile then
	// lacks its acknowledged writes, except those that its neighbours hold.
	RecreateLostLogs bool
	// TrustLocalDisk declares that the local logs are current, so their first elections may lack one voter.
	// Acknowledged writes are lost if the declaration is false.
	TrustLocalDisk bool
	// OnOwnerChange, unless nil, runs when the node learns of a later owner of any tile, gains a tile or loses
	// one. It must not block or call the node.
	OnOwnerChange func(*topology.Route, Ownership)
	// OnTopologyChange, unless nil, runs before the node uses another topology, with the same restrictions.
	OnTopologyChange func(*topology.Local)
	// OnProcess, unless nil, reports the nonce of this process, and that of each other from which a datagram arrives. It has the same restrictions.
	OnProcess func(node topology.NodeID, nonce uint64)
	// IsPeerOutdated and IsPeerOnOldCopy are those of link.Link.
	IsPeerOutdated, IsPeerOnOldCopy func(topology.NodeID) bool
	// OnFirstState, unless nil, runs when an empty node has created or fetched its first cluster state, before it queues that for its
	// disk. It may block, because the node serves nothing yet, and must not call the node.
	OnFirstState func(origin uint64)
	// WriteAbandonedLogs, unless nil, durably stores a file of package abandonment in the data directory. It runs in a task.
	WriteAbandonedLogs func(name string, write func(io.Writer) error) error
	// DialClientPort, unless nil, tests whether a node's client port accepts a connection. It must not block. The
	// driver calls done within a few hundred milliseconds, as an input.
	DialClientPort func(peer *topology.Peer, done func(DialResult))

	// RepairDelay is how long a replica is silent or unhealthy before the controller rebuilds it elsewhere. A shorter delay
	// restores redundancy sooner, and copies logs for a machine that was only restarting.
	RepairDelay time.Duration
	// DisableBalancing keeps the controller from moving tiles for their load. It saves the handovers, and leaves
	// the busiest machines to decide the p99, which is why it is off (journal/decisions/controller.md). Turn it on to keep a
	// placement that was chosen by hand.
	DisableBalancing bool

	// FailureTimeout is how long a suspected owner may leave probes unanswered before its tiles fail over. A
	// shorter time shortens outages, makes a slow node lose its tiles sooner, and renews leases more often.
	FailureTimeout time.Duration
	// HeartbeatInterval is the longest time between two requests from an owner to each backup's node. It bounds
	// the time to notice the failure of a tile that nobody uses. Above 500 ms an idle owner refuses writes late.
	HeartbeatInterval time.Duration
	// IgnoresSuspicions leaves failure detection to the heartbeats. It is the baseline of
	// journal/decisions/failure-detection.md, needs a HeartbeatInterval below FailureTimeout, and gains nothing.
	IgnoresSuspicions bool
	// SlowRoundTrip is the round trip from which a tile shows a neighbour's cells of a wide strip before it has committed
	// them. A shorter time speeds up more rounds, and makes more new owners wait for neighbours (journal/decisions/open-wide-strips.md).
	SlowRoundTrip time.Duration

	// GossipBytesPerSecond and GossipPacketsPerSecond limit gossip and catch-up. A higher limit
	// shortens the repair after a partition and takes more of the link from other traffic.
	GossipBytesPerSecond   int64
	GossipPacketsPerSecond int64
	// AgreementBytesPerSecond limits agreement rounds. At the limit, reads become unsettled.
	AgreementBytesPerSecond int64
	// DefaultBudgets marks the budgets that follow the default as the controller changes the node's tiles.
	DefaultBudgets struct{ GossipBytes, GossipPackets, AgreementBytes bool }
	// CoreCount is the number of cores that the node may use, or 0. The default agreement budget grows with it, because
	// one overlap on a large machine takes more writes than the budget of a few tiles can agree (journal/decisions/peer-comparison.md).
	CoreCount int
	// RunInParallel, unless nil, starts a short task on another core. The node's output does not depend on when, or whether, that runs.
	RunInParallel func(task func())
	// GossipPolicy shares the gossip budget among the overlaps.
	GossipPolicy gossip.Policy
	// ProbeInterval is the longest time between two digest comparisons of an overlap.
	// A shorter interval finds lost state sooner and costs an idle node more CPU.
	ProbeInterval time.Duration
	// SendToBothBackups sends each record to both backups at once instead of hedging to the second.
	// It removes the hedge delay from the tail and doubles commit packets and backup fsyncs, which is
	// why it is off (journal/decisions/hedging.md). Turn it on for lossy links between idle machines.
	SendToBothBackups bool

	// HistoryBytes limits the superseded cell states that serve atVersion and rounds in flight.
	HistoryBytes int
	// MemoryLimitBytes is the memory of the whole process, or 0 for no limit. Package memory divides it.
	MemoryLimitBytes int64
	// ScanCellCount is the number of cells that a read, a watch's snapshot or a search visits before the node does other
	// work. A larger value ends them a little sooner, and delays the commits and probes behind them.
	ScanCellCount int
	// MinPreloadBytes is the length of a log above which a planned change loads it while the previous owner epoch still
	// serves. A smaller value shortens the outage, and makes the change take longer.
	MinPreloadBytes uint64
	// MinStandbyBytes is the length of a log from which the backup that would take its tile keeps it loaded. A smaller value
	// shortens the failover of more tiles, and costs their memory and the decoding of their writes a second time.
	MinStandbyBytes uint64
	// MinCheckpointBytes is the amount written to disk below which the node writes no checkpoint.
	// A larger value saves disk writes and lengthens a restart.
	MinCheckpointBytes int
}

const (
	// baseBytesPerSecond is each byte budget of a one-core node with a few tiles.
	baseBytesPerSecond = 10_000_000
	// maxBudgetCoreCount cores give a budget that exceeds what one event loop can write.
	maxBudgetCoreCount = 8
)

// NewConfig returns the default settings. The budgets grow with the number of tiles that prefer the node.
func NewConfig(local *topology.Local) Config {
	scale := int64(min(1+local.PreferredTileCount/4, 16))
	return Config{
		Settings:                tile.NewSettings(),
		Topology:                local,
		Logger:                  slog.New(slog.DiscardHandler),
		InitialClusterVersion:   version.Highest,
		MaxClusterVersion:       version.Highest,
		GossipBytesPerSecond:    scale * baseBytesPerSecond,
		GossipPacketsPerSecond:  scale * 10_000,
		AgreementBytesPerSecond: scale * baseBytesPerSecond,
		RepairDelay:             time.Minute,
		FailureTimeout:          150 * time.Millisecond,
		HeartbeatInterval:       400 * time.Millisecond,
		SlowRoundTrip:           20 * time.Millisecond,
		ProbeInterval:           10 * time.Second,
		HistoryBytes:            68 << 20,
		ScanCellCount:           20_000,
		MinPreloadBytes:         16 << 10,
		MinStandbyBytes:         2 << 20,
		MinCheckpointBytes:      8 << 20,
	}
}

// setBudgets gives the link the budgets for the node's present tiles.
func (n *Node) setBudgets() {
	config, defaults := &n.config, NewConfig(n.installed.Local)
	if config.GossipPolicy == gossip.PolicyUnbudgeted {
		return
	}
	if config.DefaultBudgets.GossipBytes {
		config.GossipBytesPerSecond = defaults.GossipBytesPerSecond
	}
	if config.DefaultBudgets.GossipPackets {
		config.GossipPacketsPerSecond = defaults.GossipPacketsPerSecond
	}
	if config.DefaultBudgets.AgreementBytes {
		config.AgreementBytesPerSecond = max(defaults.AgreementBytesPerSecond, int64(min(config.CoreCount, maxBudgetCoreCount))*baseBytesPerSecond)
	}
	n.link.Budgets[wire.ClassGossip].Bytes.Rate = config.GossipBytesPerSecond
	n.link.Budgets[wire.ClassGossip].Packets.Rate = config.GossipPacketsPerSecond
	n.link.Budgets[wire.ClassAgreement].Bytes.Rate = config.AgreementBytesPerSecond
}
