package sim

import (
	"errors"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

const (
	never = time.Duration(math.MaxInt64)
	// diskRetryInterval is the time between two attempts of a write to a full or stalled disk.
	diskRetryInterval = 20 * time.Millisecond
	// dialTimeout is the time in which a connection to a client port fails.
	dialTimeout = 300 * time.Millisecond
	// maxQueuedInputs is the socket buffer of a paused process. Further datagrams are lost.
	maxQueuedInputs = 2048
)

// process drives one state machine, as the daemon does. Its events do nothing once it has ended.
type process struct {
	// grantedCPUTime is the part of Node.CPUTime that fitted on the core; see Options.OutsideCostFactor.
	grantedCPUTime time.Duration
	node           *Node
	cluster        *Cluster
	machine        *node.Node
	store          *storage.Store
	// startTime is the reading of the machine's monotonic clock at the start.
	startTime time.Duration
	// ownerEpochs holds the owner epoch of each tile that the process serves.
	ownerEpochs map[string]uint64
	// removedNodes holds those that the transport still accepts.
	removedNodes map[topology.NodeID]bool
	// endActions wait for the end of a process that is leaving.
	endActions []func()

	isPaused, isLeaving, isFlushScheduled bool
	queuedInputs                          []func(*node.Node)
	// deadline is the node time of the next Flush, and timerTime is the earliest scheduled timer event.
	deadline, timerTime time.Duration
	lastState           node.State

	// A disk operation takes effect at its end, or in part when the process crashes before that.
	pendingBlock      []byte
	pendingCheckpoint func() (int64, error)
	// shrinksSegments belongs to pendingBlock.
	shrinksSegments bool

	cycle cycle
	// coreBusyUntil is when the core will have handled the datagrams so far; see Degradation.PacketCost.
	coreBusyUntil time.Duration
}

func (p *process) hasEnded() bool { return p.node.process != p }

func (p *process) setTime() {
	p.machine.SetTime(p.node.NodeTime(), p.node.Machine.readWallClock())
}

func (p *process) submit(input func(*node.Node)) {
	if p.isPaused {
		p.queuedInputs = append(p.queuedInputs, input)
		return
	}
	if p.isCycling() {
		p.cycle.inputs = append(p.cycle.inputs, input)
	} else {
		p.setTime()
		input(p.machine)
	}
	p.scheduleFlush()
}

// admits applies the transport's rule.
func (p *process) admits(packet *Packet) bool {
	local := p.node.Local
	if p.node.isCutOffByFinalization(packet) {
		return false
	}
	return local.AdmitsPeer(packet.From.ID, packet.OriginGeneration) || p.removedNodes[packet.From.ID] && !local.IsForeign(packet.OriginGeneration.Origin)
}

func (p *process) receive(packet *Packet) {
	coreDelay, isQueued := p.enqueueOnCore()
	if !isQueued {
		return
	}
	lag := p.node.InputLag + coreDelay
	if lag == 0 || p.isPaused {
		p.deliver(packet)
		return
	}
	p.submit(func(machine *node.Node) { machine.ReportLag(lag) })
	p.cluster.Schedule(lag, func() {
		if !p.hasEnded() {
			p.deliver(packet)
		}
	})
}

func (p *process) deliver(packet *Packet) {
	p.fenceRemovedPeer(packet)
	if len(p.queuedInputs) >= maxQueuedInputs || !p.admits(packet) {
		return
	}
	p.submit(func(machine *node.Node) {
		if !p.admits(packet) {
			return
		}
		if p.cluster.IsTracing() {
			p.cluster.Tracef(p.node.Name, "receives from %s: %s", packet.From, packet)
		}
		p.node.Received[packet.Class].add(packet)
		p.node.observeMark(packet)
		if p.cluster.OnReceive != nil {
			p.cluster.OnReceive(packet)
		}
		machine.Receive(packet.From.ID, packet.Payload)
	})
}

func (p *process) resume() {
	inputs := p.queuedInputs
	p.isPaused, p.queuedInputs = false, nil
	for _, input := range inputs {
		p.submit(input)
	}
	p.scheduleFlush()
}

func (p *process) scheduleFlush() {
	if !p.isFlushScheduled {
		p.isFlushScheduled = true
		p.cluster.Schedule(max(p.getCycleDelay(), p.getIterationDelay())+p.cluster.Options.BatchLatency.Draw(p.cluster.Random), p.flush)
	}
}

func (p *process) flush() {
	p.isFlushScheduled = false
	if p.hasEnded() || p.isPaused {
		return
	}
	p.setTime()
	output := p.takeOutput()
	p.chargeCore(len(output.Datagrams))
	for _, datagram := range output.Datagrams {
		p.cluster.Network.send(p.node, datagram)
	}
	if output.Err != nil {
		p.interruptDiskOperation()
		p.node.endProcess()
		p.node.handleStop(output.Err)
		return
	}
	for _, task := range output.Tasks {
		p.cluster.Schedule(p.cluster.Options.TaskLatency.Draw(p.cluster.Random), func() {
			if !p.hasEnded() {
				p.submit(task())
			}
		})
	}
	if p.cluster.IsTracing() {
		p.traceState()
	}
	if len(output.DiskWrite) > 0 {
		if p.pendingBlock != nil {
			p.cluster.Failf("%s issued a disk write before the previous one completed", p.node)
		}
		p.pendingBlock = output.DiskWrite
		p.shrinksSegments = output.ShrinksSegments
		p.scheduleAppend(p.drawDiskLatency(), output.Checkpoint)
	}
	p.deadline = output.Deadline
	p.scheduleTimer()
	if p.isLeaving && p.machine.HasLeft() {
		p.node.Stop()
	}
}

func (p *process) traceState() {
	if state, detail := p.machine.State(); state != p.lastState {
		p.lastState = state
		p.cluster.Tracef(p.node.Name, "is %s %s", [...]string{"recovering", "ready", "read-only"}[state-node.StateRecovering], detail)
	}
}

// recordTopology implements node.Config.OnTopologyChange.
func (p *process) recordTopology(local *topology.Local) {
	previous := p.node.Local
	if p.cluster.isForeign(local.Origin) {
		p.node.Local = local
		return
	}
	p.cluster.recordState(p.machine.ClusterState())
	p.cluster.checkAccessSections(p.node, p.machine.ClusterState())
	if p.node.Local = local; local.Revision != previous.Revision {
		p.cluster.Tracef(p.node.Name, "installs revision %d, generation %d", local.Revision, local.Generation)
		if p.cluster.OnInstall != nil {
			p.cluster.OnInstall(p.node, p.machine.ClusterState())
		}
	}
	maps.DeleteFunc(p.ownerEpochs, func(tile string, _ uint64) bool { return local.GetRoute(previous.GetRouteByName(tile).ID) == nil })
	for index := 0; previous.Revision != 0 && local.Generation != previous.Generation && index < len(previous.Nodes); index++ {
		if id := previous.Nodes[index].ID; local.NodesByID[id] == nil {
			p.removedNodes[id] = true
			p.cluster.Schedule(topology.RemovalGracePeriod, func() { delete(p.removedNodes, id) })
		}
	}
}

// dialClientPort implements node.Config.DialClientPort.
func (p *process) dialClientPort(peer *topology.Peer, done func(node.DialResult)) {
	c, target := p.cluster, p.cluster.nodesByID[peer.ID]
	result, delay := node.DialFailed, 2*c.Network.Latency.Max
	switch {
	case target.IsClientPortBlocked || c.Network.IsBlocked(p.node, target) || c.Network.IsBlocked(target, p.node):
		delay = dialTimeout
	case target.RefusesConnections:
		result = node.DialRefused
	case target.IsRunning():
		result = node.DialAccepted
	default:
		delay = dialTimeout
	}
	c.Schedule(delay, func() {
		if !p.hasEnded() {
			p.submit(func(*node.Node) { done(result) })
		}
	})
}

// sampleUsage charges Options.DatagramCost and Options.WriteCost, once a second.
func (p *process) sampleUsage() {
	if p.hasEnded() {
		return
	}
	n, options, count := p.node, &p.cluster.Options, 0
	for class := range n.Sent {
		count += int(n.Sent[class].Packets + n.Received[class].Packets)
	}
	previous := n.CPUTime
	n.CPUTime = time.Duration(count) * options.DatagramCost
	if options.WriteCost != 0 {
		n.CPUTime += time.Duration(p.machine.Summarize().CommittedWriteCount) * options.WriteCost
	}
	usage := controller.Usage{CPUTime: n.CPUTime, CoreCount: 1}
	if factor := options.OutsideCostFactor; factor != 0 {
		busyShare := min((1+factor)*(n.CPUTime-previous).Seconds(), 1)
		p.grantedCPUTime += time.Duration(busyShare / (1 + factor) * float64(time.Second))
		usage.CPUTime = p.grantedCPUTime
		p.submit(func(machine *node.Node) { machine.SetPressure(busyShare) })
	}
	p.submit(func(machine *node.Node) { machine.SetUsage(usage) })
	p.cluster.Schedule(time.Second, p.sampleUsage)
}

// recordOwner implements node.Config.OnOwnerChange.
func (p *process) recordOwner(route *topology.Route, owner node.Ownership) {
	c, n := p.cluster, p.node
	tile := n.Local.TilesByID[route.ID]
	if route.ID == topology.StateTile {
		if owner.Node == n.Local.Self && owner.Epoch > c.controllerEpoch {
			c.controller, c.controllerEpoch = n, owner.Epoch
		}
		return
	}
	if tile == nil || !p.machine.IsServing(tile) {
		delete(p.ownerEpochs, route.Tile)
		return
	}
	if owner.Node != n.Local.Self || p.ownerEpochs[route.Tile] == owner.Epoch {
		return
	}
	p.ownerEpochs[route.Tile] = owner.Epoch
	if !slices.Contains(c.pastOwners[route.Tile], n) {
		c.pastOwners[route.Tile] = append(c.pastOwners[route.Tile], n)
	}
	if c.OnOwnerEpochBegin != nil {
		c.OnOwnerEpochBegin(n, tile, owner.Epoch)
	}
}

// scheduleTimer flushes at the deadline and never earlier, so a deadline that is too late shows.
func (p *process) scheduleTimer() {
	due := p.cluster.now + min(p.node.Machine.getTimeUntil(p.deadline-p.node.NodeTime()), never-p.cluster.now)
	if due >= p.timerTime {
		return
	}
	p.timerTime = due
	p.cluster.Schedule(due-p.cluster.now, func() {
		if p.hasEnded() || p.timerTime != due {
			return
		}
		p.timerTime = never
		if p.deadline <= p.node.NodeTime() {
			p.scheduleFlush()
		} else {
			p.scheduleTimer()
		}
	})
}

func (p *process) drawDiskLatency() time.Duration {
	c, n := p.cluster, p.node
	latency := c.Options.DiskLatency.Draw(c.Random)
	if n.ExtraDiskLatency.Max > 0 {
		latency += n.ExtraDiskLatency.Draw(c.Random)
		n.DiskBlockedUntil = max(n.DiskBlockedUntil, c.now+latency)
	}
	return latency
}

func (p *process) scheduleAppend(delay time.Duration, checkpoint iter.Seq[[]byte]) {
	p.cluster.Schedule(delay, func() {
		if !p.hasEnded() {
			p.appendBlock(checkpoint)
		}
	})
}

func (p *process) appendBlock(checkpoint iter.Seq[[]byte]) {
	c, block := p.cluster, p.pendingBlock
	if c.now < p.node.DiskBlockedUntil {
		p.scheduleAppend(diskRetryInterval, checkpoint)
		return
	}
	if p.store != nil {
		if err := p.store.Append(block); errors.Is(err, storage.ErrDiskFull) {
			p.node.DiskBlockedUntil = c.now + diskRetryInterval
			if !p.isPaused {
				p.machine.NoteFullDisk()
			}
			p.scheduleAppend(diskRetryInterval, checkpoint)
			return
		} else if err != nil {
			p.stopAfterDiskError(err)
			return
		}
	}
	if c.IsTracing() {
		c.Tracef(p.node.Name, "has synced %d bytes", len(block))
	}
	if c.OnDurable != nil {
		c.OnDurable(p.node, block)
	}
	p.pendingBlock = nil
	if checkpoint != nil {
		p.scheduleCheckpoint(checkpoint)
	}
	if !p.hasEnded() {
		p.submit((*node.Node).CompleteDiskWrite)
	}
}

func (p *process) scheduleCheckpoint(blocks iter.Seq[[]byte]) {
	if p.store == nil {
		p.pendingCheckpoint = func() (size int64, _ error) {
			for block := range blocks {
				size += int64(len(block))
			}
			return size, nil
		}
	} else {
		if p.shrinksSegments {
			if err := p.store.ShrinkSegments(); err != nil && !storage.IsRetryable(err) {
				p.stopAfterDiskError(err)
				return
			}
		}
		position := p.store.Position()
		p.pendingCheckpoint = func() (int64, error) { return p.store.WriteCheckpoint(position, blocks) }
	}
	// Some checkpoints overtake the completion of their own block.
	if p.cluster.Random.IntN(4) == 0 {
		p.writeCheckpoint()
	} else {
		p.cluster.Schedule(p.cluster.Options.CheckpointLatency.Draw(p.cluster.Random), p.writeCheckpoint)
	}
}

func (p *process) writeCheckpoint() {
	if p.hasEnded() {
		return
	}
	size, err := p.pendingCheckpoint()
	p.pendingCheckpoint = nil
	p.cluster.Tracef(p.node.Name, "ends a checkpoint of %d bytes: error %v", size, err)
	if err != nil && !errors.Is(err, storage.ErrDiskFull) {
		p.stopAfterDiskError(err)
		return
	}
	p.submit(func(machine *node.Node) { machine.CompleteCheckpoint(size) })
}

// interruptDiskOperation performs a random prefix of the pending disk operations.
func (p *process) interruptDiskOperation() {
	// These exceed the number of file operations in an append and in a checkpoint.
	const appendSteps, checkpointSteps = 3, 12
	if p.store == nil {
		return
	}
	steps := appendSteps
	if p.pendingCheckpoint != nil {
		steps += checkpointSteps
	}
	p.node.Disk.CrashAfter(p.cluster.Random.IntN(steps))
	if p.pendingBlock != nil {
		// The block may survive whatever Append returns.
		if p.cluster.OnDurable != nil {
			p.cluster.OnDurable(p.node, p.pendingBlock)
		}
		_ = p.store.Append(p.pendingBlock)
	}
	if p.pendingCheckpoint != nil {
		_, _ = p.pendingCheckpoint()
	}
}

func (p *process) stopAfterDiskError(err error) {
	p.stop(err)
	p.node.handleStop(err)
}

func (p *process) stop(cause error) {
	if !p.isPaused {
		p.setTime()
		p.machine.Stop(cause)
	}
	p.interruptDiskOperation()
	p.node.endProcess()
}
