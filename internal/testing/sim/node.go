package sim

import (
	"cmp"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
)

const (
	// segmentBytes is small so that short runs switch and delete segments.
	segmentBytes = 2048
	// restartDelay is the time that a supervisor takes to replace a process that stopped by itself.
	restartDelay = 50 * time.Millisecond
	// leaveTimeout is the time after which a process stops although it has not handed everything over.
	leaveTimeout = 2 * time.Second
)

// Degradation holds the faults under which a node still answers its peers.
type Degradation struct {
	// ExtraDiskLatency is added to each disk write.
	ExtraDiskLatency Latency
	// LossProbability applies to each datagram to or from the node.
	LossProbability float64
	// InputLag is the time for which each datagram waits in the socket of a process that runs, as on a core that is nearly taken.
	InputLag time.Duration
	// PacketCost is the time for which each datagram sent or received occupies the node's only core; see core.go.
	PacketCost time.Duration
	// IsClientPortBlocked fails the connections of other nodes. Requests that a test submits still arrive.
	IsClientPortBlocked bool
	// FailsAbandonedLogs leaves no space for a file of abandoned logs.
	FailsAbandonedLogs bool
}

// Node is a data directory and the process, if any, that runs on it.
type Node struct {
	ID      topology.NodeID
	Name    string
	Machine *Machine
	// Disk accepts injected faults at any time.
	Disk *memdisk.Disk
	// Degradation may change at any time.
	Degradation
	// Local is the topology of the latest process.
	Local *topology.Local
	// IsRemoved reports that a process has stopped because the cluster's topology no longer has the node.
	IsRemoved bool
	// HasPreviousRelease makes the next process report, refuse and be refused as that release does. Its code is the present one.
	HasPreviousRelease bool
	// PreviousMaxVersion is the highest version that this release supports. 0 stands for version.Lowest.
	PreviousMaxVersion version.Cluster
	// RefusesConnections makes its client port refuse other nodes until the next start, even while it runs.
	RefusesConnections bool
	// MemoryLimitBytes, unless 0, replaces that of the configuration.
	MemoryLimitBytes int64
	// CPUTime is what the node has reported under Options.DatagramCost.
	CPUTime time.Duration
	// Config is the configuration of the latest start.
	Config node.Config
	// Sent and Received count the traffic of all of the node's processes.
	Sent, Received [wire.ClassCount]Traffic
	// StartCount and DiskLossCount count processes and calls of ReplaceDisk.
	StartCount, DiskLossCount int
	copyMarker                storage.CopyMarker
	// copyUser is the latest process that has started on a copy.
	copyUser *node.Node
	// Nonce is that of the latest process that has sent a datagram.
	Nonce uint64
	// RunningSince is the time of the latest start or resumption.
	RunningSince time.Duration
	// DiskBlockedUntil is the latest time at which a stalled or full disk delayed, or will delay, a write.
	DiskBlockedUntil time.Duration
	// Recovery is what the storage reported at the latest start.
	Recovery storage.Recovery

	cluster *Cluster
	process *process
	// latch is that of the latest start.
	latch *version.Latch
	// wasAlwaysMember reports that each generation since the latest start has listed the node.
	wasAlwaysMember bool
	// WasReverted reports that the node's memory and monotonic clock have gone back, so that it may stop for lost time.
	WasReverted bool
}

func newNode(cluster *Cluster, peer *topology.Peer, machine *Machine) *Node {
	return &Node{cluster: cluster, ID: peer.ID, Name: peer.Name, Machine: machine, Disk: memdisk.New()}
}

func (n *Node) String() string { return n.Name }

// IsRunning reports whether the node has a process, paused or not.
func (n *Node) IsRunning() bool { return n.process != nil }

// IsForeign reports whether the latest process has the state of another cluster.
func (n *Node) IsForeign() bool {
	return n.Local.Origin != 0 && n.cluster.isForeign(n.Local.Origin)
}

func (c *Cluster) isForeign(origin uint64) bool {
	return origin == c.ForeignOrigin || slices.Contains(c.lostOrigins, origin)
}

// IsPaused reports whether the node has a paused process.
func (n *Node) IsPaused() bool { return n.process != nil && n.process.isPaused }

// HasRunSince reports that one process has run since a time, with no pause and with a true monotonic clock.
func (n *Node) HasRunSince(since time.Duration) bool {
	return n.IsRunning() && !n.IsPaused() && n.RunningSince <= since && n.Machine.clockRate == 1 && n.Machine.rateChangedAt <= since
}

// GetOwnerEpoch returns the epoch with which the running process took the named tile, or 0 if it does not
// serve the tile. A deposed owner may still serve.
func (n *Node) GetOwnerEpoch(tile string) uint64 {
	if n.process == nil {
		return 0
	}
	return n.process.ownerEpochs[tile]
}

// IsReady reports whether the node has a process whose tiles, owned or preferred, have owners that can commit.
func (n *Node) IsReady() bool { return n.State() == node.StateReady }

// IsServing reports whether the node has a process that has left node.StateRecovering. See also GetOwnerEpoch.
func (n *Node) IsServing() bool { return n.State() > node.StateRecovering }

// State returns the phase of the process, or 0 if there is none.
func (n *Node) State() node.State {
	if n.process == nil {
		return 0
	}
	state, _ := n.process.machine.State()
	return state
}

// StateMachine returns the running state machine, or nil. It is for inspection; inputs go through Submit.
func (n *Node) StateMachine() *node.Node {
	if n.process == nil {
		return nil
	}
	return n.process.machine
}

// NodeTime returns the monotonic clock of the running process.
func (n *Node) NodeTime() time.Duration { return n.Machine.readMonotonicClock() - n.process.startTime }

// Submit passes an input to the state machine, after the pause if there is one, and then flushes it.
// It returns false if the node has no process.
func (n *Node) Submit(input func(*node.Node)) bool {
	if n.process == nil {
		return false
	}
	n.process.submit(input)
	return true
}

// Start starts a process on its machine's topology file, unless one is running.
func (n *Node) Start() {
	c := n.cluster
	if n.process != nil || n.Machine.IsDisabled || c.MayStart != nil && !c.MayStart(n) {
		return
	}
	config, err := n.makeConfig()
	if err != nil {
		n.handleStop(err)
		return
	}
	n.RefusesConnections = false
	n.IsRemoved, n.wasAlwaysMember = false, c.Topology.NodesByID[n.ID] != nil
	c.Tracef(n.Name, "starts with a file of generation %d", n.Local.Generation)
	p := &process{node: n, cluster: c, startTime: n.Machine.readMonotonicClock(), timerTime: never, ownerEpochs: map[string]uint64{}, removedNodes: map[topology.NodeID]bool{}}
	config.OnOwnerChange, config.OnTopologyChange = p.recordOwner, p.recordTopology
	config.DialClientPort, config.WriteAbandonedLogs = p.dialClientPort, n.writeAbandonedLogs
	p.machine = node.New(config)
	p.machine.SetPressure(c.Options.BusyShare)
	if !c.Options.DiscardsDiskWrites {
		identity := storage.Identity{ClusterID: n.Local.ClusterID, NodeName: n.Name}
		options := storage.Options{MinSegmentBytes: segmentBytes, IsSynchronous: true, Finalization: config.Finalization}
		replay := func(block []byte) error {
			if c.OnReplay != nil {
				c.OnReplay(n, block)
			}
			return p.machine.Replay(block)
		}
		p.store, n.Recovery, err = storage.OpenDirectory(n.Disk, identity, options, replay)
		if err == nil && config.Finalization.GetVersion() > config.MaxClusterVersion {
			err = storage.ErrUnsupportedFormat
		}
		if err != nil {
			n.Disk.EndProcess()
			n.handleStop(err)
			return
		}
		if n.Recovery != (storage.Recovery{}) {
			c.Tracef(n.Name, "storage reports %+v", n.Recovery)
		}
		if n.Recovery.Damage != nil && n.DiskLossCount == 0 {
			c.Failf("%s: no damage was injected: %w", n, n.Recovery.Damage)
		}
	}
	n.process, n.Config, n.RunningSince = p, config, c.now
	n.StartCount++
	p.submit(func(machine *node.Node) {
		if err := machine.Start(); err != nil {
			machine.Stop(err)
		}
		n.reportCopy(machine)
	})
	if c.Options.DatagramCost > 0 {
		p.sampleUsage()
	}
	c.reportReachabilityChange()
}

func (n *Node) makeConfig() (config node.Config, err error) {
	c, file := n.cluster, n.Machine.Topology
	if n.Local, err = file.Localize(n.Name); err != nil {
		return config, err
	}
	config = node.NewConfig(n.Local)
	config.MeasureSlew = n.Machine.measureSlew
	n.latch = version.NewLatch()
	config.Finalization, config.InitialClusterVersion = n.latch, cmp.Or(c.Options.ClusterVersion, version.Highest)
	if n.HasPreviousRelease {
		config.MaxClusterVersion = cmp.Or(n.PreviousMaxVersion, version.Lowest)
		config.InitialClusterVersion = min(config.InitialClusterVersion, config.MaxClusterVersion)
	}
	config.LoadTopology = func() (*topology.Topology, error) { return file, nil }
	if c.digests[file] == 0 {
		c.digests[file] = file.File.ComputeDigest()
	}
	config.TopologyDigest, config.Bootstrap = c.digests[file], !c.IsCreated()
	binary.LittleEndian.PutUint64(config.Seed[:], c.Random.Uint64())
	if c.IsTracing() {
		config.Logger = slog.New(slog.NewTextHandler(logWriter{n}, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: dropTime}))
	}
	if c.Options.Configure != nil {
		c.Options.Configure(&config)
	}
	config.MemoryLimitBytes = cmp.Or(n.MemoryLimitBytes, config.MemoryLimitBytes)
	return config, nil
}

// logWriter copies a node's log into the trace.
type logWriter struct{ node *Node }

func (w logWriter) Write(line []byte) (int, error) {
	w.node.cluster.Tracef(w.node.Name, "logs %s", strings.TrimSpace(string(line)))
	return len(line), nil
}

func dropTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return attribute
}

// handleStop acts as the supervisor of a process that has stopped by itself.
func (n *Node) handleStop(cause error) {
	c := n.cluster
	c.Tracef(n.Name, "stops: %v", cause)
	mayHaveLostTime := n.WasReverted || n.Machine.hasLostTime()
	switch {
	case memdisk.IsInjected(cause), errors.Is(cause, replication.ErrLostTime) && mayHaveLostTime:
		c.Schedule(restartDelay, n.Start)
	case errors.Is(cause, node.ErrRemoved):
		if n.IsRemoved = true; n.wasAlwaysMember && c.Topology.NodesByID[n.ID] != nil {
			c.Failf("%s exited as removed, but has been a member since its start", n)
		}
	case c.OnFatalError != nil:
		c.OnFatalError(n, cause)
	default:
		c.Failf("%s stopped: %w", n, cause)
	}
}

// Crash kills the process, at a random point of any disk operation that is under way. The page
// cache survives.
func (n *Node) Crash() {
	if n.process != nil {
		n.cluster.Tracef(n.Name, "crashes")
		n.process.interruptDiskOperation()
		n.endProcess()
	}
}

// Kill is Crash on a machine that stays in reach, and so refuses connections to the node.
func (n *Node) Kill() {
	n.Crash()
	n.RefusesConnections = true
}

// Leave hands the node's tiles over and then stops it, as SIGTERM does. done, unless nil, runs afterwards,
// also if the process ends in another way.
func (n *Node) Leave(done func()) {
	if p := n.process; p != nil && !p.isLeaving {
		n.cluster.Tracef(n.Name, "begins to leave")
		p.isLeaving = true
		p.submit((*node.Node).BeginLeave)
		n.cluster.Schedule(leaveTimeout, func() {
			if !p.hasEnded() {
				n.Stop()
			}
		})
	}
	if done != nil {
		n.AfterLeave(done)
	}
}

// AfterLeave runs action as the next event or, if the process is leaving, once it has ended.
func (n *Node) AfterLeave(action func()) {
	if p := n.process; p != nil && p.isLeaving {
		p.endActions = append(p.endActions, action)
	} else {
		n.cluster.Schedule(0, action)
	}
}

// Stop shuts the process down without a handover, so that its open requests fail.
func (n *Node) Stop() {
	if n.process != nil {
		n.cluster.Tracef(n.Name, "shuts down")
		n.process.stop(errShutdown)
	}
}

var errShutdown = errors.New("the node is shutting down")

func (n *Node) endProcess() {
	if n.cluster.OnProcessEnd != nil {
		n.cluster.OnProcessEnd(n)
	}
	for _, action := range n.process.endActions {
		n.cluster.Schedule(0, action)
	}
	n.process = nil
	n.Disk.EndProcess()
	n.cluster.reportReachabilityChange()
}

// ReplaceDisk crashes the process and gives the node another data directory.
func (n *Node) ReplaceDisk(disk *memdisk.Disk) {
	n.Crash()
	n.Disk, n.copyMarker, n.copyUser = disk, storage.CopyMarker{}, nil
	n.DiskLossCount++
}

func (n *Node) wipeDisk() {
	n.ReplaceDisk(memdisk.New())
	if n.cluster.OnWipe != nil {
		n.cluster.OnWipe(n)
	}
}

// Pause freezes the process. Its inputs wait until Resume.
func (n *Node) Pause() {
	if n.process != nil {
		n.cluster.Tracef(n.Name, "pauses")
		n.process.isPaused = true
	}
}

// Resume ends a pause.
func (n *Node) Resume() {
	if n.IsPaused() {
		n.cluster.Tracef(n.Name, "resumes")
		n.RunningSince = n.cluster.now
		n.process.resume()
	}
}

// StallDisk lets no disk write complete for duration, which replaces that of an earlier stall.
func (n *Node) StallDisk(duration time.Duration) {
	if duration > 0 {
		n.cluster.Tracef(n.Name, "disk stalls for %v", duration)
	}
	n.DiskBlockedUntil = n.cluster.now + duration
}
