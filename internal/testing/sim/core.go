package sim

import "time"

// With Degradation.PacketCost, a node's core is a first-in, first-out queue of datagrams. One that arrives waits for all that the
// node has sent or received before, so each retransmission, probe and notice delays the others.

const (
	// maxCoreBacklog is the socket's receive buffer, as the time to empty it. Further datagrams are lost.
	maxCoreBacklog = time.Second
	// maxIterationDelay is the longest time for which the daemon reads datagrams before it flushes the node.
	maxIterationDelay = 50 * time.Millisecond
)

func (p *process) getCoreBacklog() time.Duration { return max(p.coreBusyUntil-p.cluster.now, 0) }

// chargeCore limits the backlog, since a process that sends more than its core allows still reads between its flushes.
func (p *process) chargeCore(packetCount int) {
	p.occupyCore(time.Duration(packetCount) * p.node.PacketCost)
}

func (p *process) occupyCore(duration time.Duration) {
	p.coreBusyUntil = p.cluster.now + min(p.getCoreBacklog()+duration, maxCoreBacklog)
}

// OccupyCore queues other work on the core of a running node, such as that for its clients, or the time that its hypervisor withholds.
func (n *Node) OccupyCore(duration time.Duration) {
	if n.IsRunning() {
		n.process.occupyCore(duration)
	}
}

// GetCoreBacklog returns the time until the node's core has done its queued work.
func (n *Node) GetCoreBacklog() time.Duration {
	if !n.IsRunning() {
		return 0
	}
	return n.process.getCoreBacklog()
}

// enqueueOnCore returns the time until the process reads a datagram that arrives now.
func (p *process) enqueueOnCore() (delay time.Duration, isQueued bool) {
	if p.getCoreBacklog()+p.node.PacketCost > maxCoreBacklog {
		p.cluster.Network.DroppedCount++
		return 0, false
	}
	p.chargeCore(1)
	return p.getCoreBacklog(), true
}

// getIterationDelay returns the time until the process has read the datagrams that precede its next flush.
func (p *process) getIterationDelay() time.Duration {
	return min(p.getCoreBacklog(), maxIterationDelay)
}
