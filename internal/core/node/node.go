// Package node composes replication, agreement and gossip into one deterministic state machine.
// It has no goroutine, clock, socket or file; the daemon and the simulator drive the same code.
//
// A driver calls New, Replay for each stored block, SetTime and Start. It then repeats: SetTime,
// any number of inputs (Receive, CompleteDiskWrite, Write and the other requests), and Flush.
// The time must have been read after each datagram arrived, since leases and request times count from it.
// After a pause it should deliver queued datagrams before Flush, which runs the timers.
// A Node is not safe for concurrent use.
package node

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/definitions"
	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/groupcommit"
	"github.com/sarnhold-transit/sheafstore/internal/core/health"
	"github.com/sarnhold-transit/sheafstore/internal/core/identity"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/relay"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/statesync"
	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxLoopbackPasses bounds the exchanges between two tiles of this node in one Flush.
const maxLoopbackPasses = 4

// Node is one node's state machine.
type Node struct {
	config Config
	// installed holds the present cluster state and topology.
	installed *definitions.Installer
	random    *rand.Rand
	clock     timer.Clock
	// err is set once the node has stopped.
	err error

	memory      memoryAccount
	store       *section.Store
	link        *link.Link
	router      *relay.Router
	disk        *groupcommit.Writer
	health      *health.Monitor
	host        *replication.Host
	directory   *directory.Directory
	engine      *agreement.Engine
	broadcaster *gossip.Broadcaster

	tiles *tile.Host
	// controller is nil unless the node serves the cluster state.
	controller *ownedState
	diskSpace  DiskSpace
	clusterState
	judge          *identity.Judge
	frozenReplicas frozenReplicas

	checkpointer    checkpointer
	surveys         []*survey
	compactionTimer timer.Timer
	tasks           []Task
	// unconnected lists the nodes that connectPeers has yet to greet.
	unconnected  []topology.NodeID
	connectTimer timer.Timer

	nextWarningAt time.Duration
}

// New returns a node with no state.
func New(config Config) *Node {
	local := config.Topology
	config.Finalization = cmp.Or(config.Finalization, version.NewLatch())
	n := &Node{config: config, frozenReplicas: frozenReplicas{}, random: rand.New(rand.NewChaCha8(config.Seed))}
	n.clock.SlewSource = config.MeasureSlew
	n.installed = definitions.NewInstaller(local, (*eventHandler)(n), &n.clock, config.Logger)
	n.judge = identity.NewJudge((*eventHandler)(n), &n.clock, config.Logger)
	n.judge.Expect(config.Expectation)
	n.memory.SetLimit(config.MemoryLimitBytes)
	n.store = section.NewStore(local, &n.clock)
	n.store.HistoryLimit, n.store.ScanCellCount = config.HistoryBytes, config.ScanCellCount
	nonce := n.random.Uint64() | 1
	n.link = link.New(local.Self.ID, &n.clock, (*eventHandler)(n), nonce)
	if n.link.OnProcess, n.link.IsPeerOutdated = config.OnProcess, config.IsPeerOutdated; config.OnProcess != nil {
		config.OnProcess(local.Self.ID, nonce)
	}
	n.link.SlowRoundTrip, n.link.IsPeerOnOldCopy = config.SlowRoundTrip, config.IsPeerOnOldCopy
	n.router = relay.New(relay.Options{Link: n.link, Clock: &n.clock, Logger: config.Logger, Nonce: nonce})
	n.setBudgets()
	n.disk = groupcommit.NewWriter(&n.clock)
	n.health = n.newHealthMonitor()
	n.host = replication.NewHost(replication.Options{
		Topology: local, Logger: config.Logger, Application: (*eventHandler)(n), Clock: &n.clock, Link: n.link, Disk: n.disk, Random: n.random, Nonce: nonce,
		Health: n.health, MinPreloadBytes: config.MinPreloadBytes, MinStandbyBytes: config.MinStandbyBytes,
		FailureTimeout: config.FailureTimeout, HeartbeatInterval: config.HeartbeatInterval,
		RecreateLostLogs: config.RecreateLostLogs, TrustLocalDisk: config.TrustLocalDisk, SendToBothBackups: config.SendToBothBackups, CoreCount: config.CoreCount,
		Memory: &n.memory.Ledger, TestRefusal: n.testRefusal, RunInParallel: config.RunInParallel,
		ChangeRetention: config.ChangeRetention, ChangeRetentionBytes: config.ChangeRetentionBytes,
		HasLostState: n.hasLostState, HasCurrentState: func() bool { return n.reporter != nil && n.HasCurrentState() },
	})
	n.directory = directory.New(local, n.link, &n.clock, (*eventHandler)(n))
	n.engine = agreement.NewEngine(agreement.Options{
		Store: n.store, Link: n.link, Sender: n.link, Clock: &n.clock, Directory: n.directory, Random: n.random, ProbeInterval: config.ProbeInterval,
		FailureTimeout: config.FailureTimeout,
		Scheduler:      gossip.NewScheduler(config.GossipPolicy, &n.link.Budgets[wire.ClassGossip], &n.clock),
	})
	n.tiles = tile.NewHost(tile.Options{
		Settings: config.Settings, Node: (*eventHandler)(n), Clock: &n.clock, Random: n.random, Installed: n.installed, Store: n.store, Link: n.link,
		Logs: n.host, Directory: n.directory, Engine: n.engine, HeartbeatInterval: config.HeartbeatInterval, Memory: &n.memory.Ledger,
		CheckOffset: time.Duration(nonce % uint64(agreement.MaxCheckInterval)),
	})
	n.broadcaster = n.tiles.Broadcaster
	n.abandonment = n.newAbandonmentGuard()
	n.syncer = statesync.New(n.link, &n.clock, (*eventHandler)(n), nonce)
	n.reporter = controller.NewReporter(n.link, &n.clock, n.directory, (*reportSource)(n), n.random)
	n.reporter.MaxVersion, n.reporter.Memory = config.MaxClusterVersion, &n.memory.Ledger
	n.setTiles()
	n.checkpointer.node = n
	return n
}

// SetTime sets the monotonic node time and the wall clock, which only timestamps writes.
func (n *Node) SetTime(now time.Duration, wallClock time.Time) {
	n.clock.Now, n.clock.Wall = now, uint64(max(wallClock.UnixMicro(), 0))
}

// Replay loads one stored block: those of the checkpoint, then those written after it, in order.
// It does not retain block.
func (n *Node) Replay(block []byte) error {
	n.checkpointer.writtenBytes += int64(len(block))
	return codec.VisitFrames(block, func(frame []byte) error {
		var entry stored.Entry
		if err := entry.Decode(frame); err != nil {
			return err
		}
		if entry.Type == stored.EntryClusterState {
			return n.installed.Replay(entry.Data)
		}
		if entry.Type == stored.EntryEmpty {
			return nil
		}
		if entry.Type == stored.EntryFounder {
			n.foundedOrigins = append(n.foundedOrigins, uint64(entry.Tile))
			return nil
		}
		if entry.Type == stored.EntryFormat1 {
			return n.frozenReplicas.replay(&entry)
		}
		return n.host.Replay(&entry)
	})
}

// Start looks for the owners of the node's tiles. It fails if the topology would drop stored data.
func (n *Node) Start() error {
	if err := n.frozenReplicas.checkEmpty(); err != nil {
		return err
	}
	n.checkpointer.start()
	n.tiles.Start()
	n.clock.Init(&n.compactionTimer, n.compactState)
	n.compactionTimer.SetAfter(compactionInterval)
	n.reporter.CheckSoon()
	if n.installed.State == nil {
		return n.startEmpty()
	}
	n.startRevision = n.installed.State.Revision
	if err := n.installed.Load(); err != nil {
		return err
	}
	if n.err != nil {
		return n.err
	}
	n.startReplicas(false)
	return nil
}

func (n *Node) startReplicas(isFounder bool) {
	n.connectPeers(n.installed.Local.Tiles)
	n.host.Start(isFounder)
}

// CompleteDiskWrite reports that the last Output.DiskWrite is durable.
func (n *Node) CompleteDiskWrite() {
	if n.err == nil {
		n.health.EndDiskWrite()
		n.disk.CompleteBlock()
	}
}

// Flush runs the timers that are due and returns the actions that the inputs caused.
func (n *Node) Flush() Output { return n.flush(false) }

// FlushDisk is Flush, except that an Output with a DiskWrite has no datagrams. The driver must then call Flush soon,
// which returns them. If it completes the write first, the acknowledgements share those datagrams.
func (n *Node) FlushDisk() Output { return n.flush(true) }

// TakeDatagrams returns the datagrams that the inputs so far have caused, as Output.Datagrams does. The driver may call it
// between two inputs, and must still call Flush.
func (n *Node) TakeDatagrams() []wire.Datagram {
	if n.err != nil {
		return nil
	}
	datagrams := n.router.Route(n.link.TakeDatagrams())
	if n.judge.IsMuted() {
		return nil
	}
	return datagrams
}

func (n *Node) flush(defersDatagrams bool) Output {
	if n.err == nil {
		n.router.Flush()
		n.clock.RunDueTimers()
	}
	if n.err == nil {
		n.advance()
	}
	n.tiles.DropSharedCells()
	if n.err != nil {
		return Output{Deadline: timer.Never, Err: n.err}
	}
	output := Output{DiskWrite: n.disk.TakeBlock(), Tasks: n.tasks}
	if output.DiskWrite == nil || !defersDatagrams {
		output.Datagrams = n.TakeDatagrams()
	}
	if output.DiskWrite != nil {
		n.host.HandleDiskWrite()
	}
	output.Deadline = n.clock.NextDeadline()
	n.tasks = nil
	if output.DiskWrite != nil {
		n.health.BeginDiskWrite()
		output.Checkpoint, output.ShrinksSegments = n.checkpointer.beginIfDue(len(output.DiskWrite))
		output.RequiredFreeBytes = n.host.TakeRequiredFreeBytes()
		output.RetentionFreeBytes = n.takeRetentionFreeBytes()
	}
	if n.link.HasLoopback() || n.tiles.HasWork() || n.engine.HasWork() || n.host.IsLoading() {
		output.Deadline = n.clock.Now
	}
	return output
}

// advance lets each state machine send. Transfers in progress come before new messages.
func (n *Node) advance() {
	n.link.SendFragments()
	n.store.TrimHistory()
	n.countMemoryIfDue()
	n.tiles.FollowLatch()
	n.broadcaster.Flush()
	n.engine.Flush()
	for pass := 0; pass < maxLoopbackPasses && n.link.HasLoopback(); pass++ {
		if err := n.link.DeliverLoopback(); err != nil {
			panic(err)
		}
		n.engine.Flush()
	}
	n.tiles.Advance()
	n.advanceSurveys()
	n.host.Flush()
	n.link.SendFragments()
}

// Stop fails every open request, for a shutdown or after a disk error. Later requests are refused.
func (n *Node) Stop(cause error) {
	if n.err != nil {
		return
	}
	n.err = cause
	n.host.Stop(cause)
	n.tiles.Stop()
	n.advanceSurveys()
}

// Receive handles an authenticated datagram. It does not retain payload.
func (n *Node) Receive(peer topology.NodeID, payload []byte) {
	if n.err != nil || n.judge.Refusal() != "" || peer == n.installed.Local.Self.ID {
		return
	}
	if err := n.router.Receive(peer, payload); err != nil {
		n.warnOfDrop(peer, err)
	}
}

func (n *Node) warnOfDrop(peer topology.NodeID, err error) {
	if n.clock.Now >= n.nextWarningAt {
		n.nextWarningAt = n.clock.Now + time.Second
		n.config.Logger.Warn("dropping a datagram", "peer_id", uint64(peer), "error", err)
	}
}
