// Package node composes replication, agreement and gossip into one deterministic state machine.
// It has no goroutine, clock, socket or file; the daemon and the simulator drive the same code.
//
// A driver calls New, Replay for each stored block, SetTime and Start. It then repeats: SetTime,
// any number of inputs (Receive, CompleteDiskWrite, Write and the other requests), and Flush.
// After a pause it should deliver queued datagrams before Flush, which runs the timers.
// A Node is not safe for concurrent use.
package node

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/groupcommit"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxLoopbackPasses bounds the exchanges between two tiles of this node in one Flush.
const maxLoopbackPasses = 4

// Node is one node's state machine.
type Node struct {
	config    Config
	random    *rand.Rand
	clock     timer.Clock
	wallClock uint64
	// err is set once the node has stopped.
	err error

	store    *section.Store
	link     *link.Link
	disk     *groupcommit.Writer
	replicas *replication.Replicas
	owner    *replication.Owner
	backup   *replication.Backup
	// engine and broadcaster are nil, and incarnation is 0, until recovery ends.
	engine      *agreement.Engine
	broadcaster *gossip.Broadcaster
	incarnation uint64

	// logUpdates holds the cells of the adopted log until it has committed, so that it is decoded only once.
	logUpdates []section.Update

	// producers is parallel to the store's tiles.
	producers     []producerTable
	pendingWrites writeQueue
	prefetcher    section.Prefetcher
	intake        intake
	snapshotter   snapshotter
	checkpointer  checkpointer
	auditor       auditor
	surveys       []*survey
	pages         pageQueue
	// sharedCells holds the long results of listCells since the previous Flush.
	sharedCells map[overlapContent][]Cell

	// counters holds the fields of Summary that count events.
	counters         Summary
	nextWarningAt    time.Duration
	record, key, out []byte
}

// New returns a node with no state.
func New(config Config) *Node {
	n := &Node{config: config, random: rand.New(rand.NewChaCha8(config.Seed)), sharedCells: map[overlapContent][]Cell{}}
	n.store = section.NewStore(config.Topology, &n.clock)
	n.link = link.New(config.Topology.Self.ID, &n.clock, (*peerHandler)(n), n.random.Uint32())
	if config.GossipPolicy != gossip.PolicyUnbudgeted {
		n.link.Budgets[wire.ClassGossip].Bytes.Rate = config.GossipBytesPerSecond
		n.link.Budgets[wire.ClassGossip].Packets.Rate = config.GossipPacketsPerSecond
		n.link.Budgets[wire.ClassAgreement].Bytes.Rate = config.AgreementBytesPerSecond
	}
	n.disk = groupcommit.NewWriter(&n.clock)
	n.replicas = replication.NewReplicas(n.disk)
	n.backup = replication.NewBackup(config.Topology, n.replicas, n.link)
	n.owner = replication.NewOwner(replication.Options{
		Topology: config.Topology, Logger: config.Logger, Nonce: n.random.Uint64(), MinIncarnation: config.MinIncarnation,
		Bootstrap: config.Bootstrap, TrustLocalDisk: config.TrustLocalDisk, SendToBothBackups: config.SendToBothBackups,
	}, (*logApplication)(n), &n.clock, n.link, n.replicas)
	n.producers = make([]producerTable, len(n.store.Tiles))
	n.intake.node, n.snapshotter.node, n.checkpointer.node, n.auditor.node = n, n, n, n
	return n
}

// SetTime sets the monotonic node time and the wall clock, which only timestamps writes.
func (n *Node) SetTime(now time.Duration, wallClock time.Time) {
	n.clock.Now, n.wallClock = now, uint64(max(wallClock.UnixMicro(), 0))
}

// Start begins recovery. It fails if the topology would drop stored data or redundancy.
func (n *Node) Start() error {
	if n.err != nil {
		return n.err
	}
	n.checkpointer.start()
	return n.owner.Start()
}

// activate starts to serve the tiles.
func (n *Node) activate(incarnation uint64) {
	n.incarnation, n.store.HistoryLimit = incarnation, n.config.HistoryBytes
	n.link.SetIncarnation(incarnation)
	n.engine = agreement.NewEngine(agreement.Options{
		Store: n.store, Link: n.link, Clock: &n.clock, Intake: &n.intake, Random: n.random, ProbeInterval: n.config.ProbeInterval,
		Scheduler: gossip.NewScheduler(n.config.GossipPolicy, &n.link.Budgets[wire.ClassGossip], &n.clock),
	}, incarnation)
	n.broadcaster = gossip.NewBroadcaster(n.store, n.link, &n.clock, &n.intake, n.random.Uint64())
	if !n.config.DisableShortcuts {
		n.broadcaster.ConnectShortcuts()
	}
	n.snapshotter.start()
	n.auditor.start()
	n.config.Logger.Info("recovered", "incarnation", incarnation, "cell_count", n.store.CellCount)
}

// CompleteDiskWrite reports that the last Output.DiskWrite is durable.
func (n *Node) CompleteDiskWrite() {
	if n.err == nil {
		n.disk.CompleteBlock()
	}
}

// Flush runs the timers that are due and returns the actions that the inputs caused.
func (n *Node) Flush() Output {
	if n.err == nil {
		n.clock.RunDueTimers()
		n.advance()
	}
	clear(n.sharedCells)
	if n.err != nil {
		return Output{Deadline: timer.Never, Err: n.err}
	}
	output := Output{Datagrams: n.link.TakeDatagrams(), DiskWrite: n.disk.TakeBlock(), Deadline: n.clock.NextDeadline()}
	if output.DiskWrite != nil {
		output.Checkpoint = n.checkpointer.beginIfDue(len(output.DiskWrite))
	}
	if n.link.HasLoopback() || len(n.pages.reads) > 0 {
		output.Deadline = n.clock.Now
	}
	return output
}

// advance lets each state machine send. Transfers in progress come before new messages.
func (n *Node) advance() {
	n.link.SendFragments()
	if n.engine != nil && n.err == nil {
		n.store.TrimHistory()
		n.broadcaster.Flush()
		n.engine.Flush()
		for pass := 0; pass < maxLoopbackPasses && n.link.HasLoopback(); pass++ {
			if err := n.link.DeliverLoopback(); err != nil {
				panic(err)
			}
			n.engine.Flush()
		}
		n.snapshotter.advance()
	}
	n.pages.advance(maxFlushPageCells)
	n.advanceSurveys()
	n.owner.Flush()
	n.link.SendFragments()
}

// Stop fails every open request, for a shutdown or after a disk error. Later requests are refused.
func (n *Node) Stop(cause error) {
	if n.err != nil {
		return
	}
	n.err = cause
	n.owner.Stop(cause)
	if n.engine != nil {
		n.engine.Stop()
	}
	n.pages.advance(math.MaxInt)
	n.advanceSurveys()
}

// checkServing returns a refusal unless the node serves its tiles.
func (n *Node) checkServing() error {
	switch {
	case n.err != nil:
		return newRefusal(CodeUnavailable, "node %q has stopped: %v", n.config.Topology.Self.Name, n.err)
	case n.engine == nil:
		return newRefusal(CodeUnavailable, "node %q is recovering: %s", n.config.Topology.Self.Name, n.owner.DescribeWait())
	}
	return nil
}

// Receive handles an authenticated datagram. It does not retain payload.
func (n *Node) Receive(peer topology.NodeID, payload []byte) {
	if n.err != nil || peer == n.config.Topology.Self.ID {
		return
	}
	if err := n.link.Receive(peer, payload); err != nil && n.clock.Now >= n.nextWarningAt {
		n.nextWarningAt = n.clock.Now + time.Second
		n.config.Logger.Warn("dropping a datagram", "peer_id", uint64(peer), "error", err)
	}
	if n.engine != nil && n.link.SeenIncarnation > n.incarnation {
		n.Stop(&SupersededError{n.link.SeenIncarnation})
	}
}
