package sim

// RevertTo replaces the node's process and disk with those of twin, as the return to a snapshot with memory does. twin is the same
// node in a second cluster with the same seed and inputs, which was not run beyond the time of the snapshot. The monotonic
// clock of the process resumes from that time.
func (n *Node) RevertTo(twin *Node) {
	p := twin.process
	if p == nil || p.pendingBlock != nil || p.pendingCheckpoint != nil {
		n.cluster.Failf("%s is not idle at the time of the snapshot", twin)
		return
	}
	n.ReplaceDisk(twin.Disk)
	n.WasReverted = true
	n.cluster.Tracef(n.Name, "is reverted to its memory at %v", twin.cluster.now)
	p.startTime = n.Machine.readMonotonicClock() - twin.NodeTime()
	p.node, p.cluster = n, n.cluster
	p.timerTime, p.isFlushScheduled = never, false
	n.process, n.Local, n.RunningSince = p, twin.Local, n.cluster.now
	twin.process = nil
	p.scheduleFlush()
}
