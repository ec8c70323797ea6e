package replication

// ChangeCause is why a tile got a new owner epoch. The successor counts a failover, since the previous owner may be
// gone. The owner that resigns counts a handover, since only it knows the reason.
type ChangeCause uint8

// The causes.
const (
	// FailoverSteppedDown is a failover from an owner that gave the tile up without naming a successor.
	FailoverSteppedDown ChangeCause = iota
	FailoverSilent
	FailoverRestarted
	// HandoverReturn gives a tile back to the node that it has preferred all along, and HandoverMove to a newly preferred one.
	HandoverReturn
	HandoverMove
	HandoverDrain
	HandoverShutdown
	HandoverUnhealthy
	HandoverCutLink
	// HandoverMemory gives a tile to a backup because its owner lacks memory.
	HandoverMemory
	// HandoverReload keeps the tile on its node, with a new definition.
	HandoverReload
	// HandoverOverload gives a tile to a backup because its owner lacks CPU time.
	HandoverOverload
	ChangeCauseCount
)

var changeCauseNames = [ChangeCauseCount]string{
	FailoverSteppedDown: "failover_stepped_down", FailoverSilent: "failover_silent", FailoverRestarted: "failover_restarted",
	HandoverReturn: "handover_return", HandoverMove: "handover_move", HandoverDrain: "handover_drain",
	HandoverShutdown: "handover_shutdown", HandoverUnhealthy: "handover_unhealthy", HandoverCutLink: "handover_cut_link",
	HandoverMemory: "handover_memory", HandoverReload: "handover_reload", HandoverOverload: "handover_overload",
}

func (c ChangeCause) String() string { return changeCauseNames[c] }

// classifyHandover returns the cause of the owner's resignation.
func (o *Owner) classifyHandover() ChangeCause {
	h, l := o.host, o.log
	switch {
	case h.isLeaving:
		return HandoverShutdown
	case o.hasFault() || h.Disk.IsStalled():
		return HandoverUnhealthy
	case o.isShedding:
		return HandoverOverload
	case o.phase != ownerHandingOver && l.isPlaced:
		return HandoverCutLink
	case o.successor == nil && l.isPlaced:
		return HandoverReload
	case h.Topology.IsDrained(h.Topology.Self):
		return HandoverDrain
	case o.shouldEvacuate():
		return HandoverMemory
	case l.isPlaced && l.route.Node.ID == o.firstPreferred:
		return HandoverReturn
	}
	return HandoverMove
}
