package replication

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Measurable is a StateMachine whose memory is counted.
type Measurable interface {
	// Measure returns the tile's present footprint. It takes constant time.
	Measure() wire.Footprint
}

// copyRetention is how long the reservation for a copy outlasts the owner's last append.
const copyRetention = 2 * time.Second

// logMemory is what a replica knows of its tile's memory.
type logMemory struct {
	// footprint is from the tile's latest owner, or zero.
	footprint wire.Footprint
	// copyBytes is reserved until copyExpiresAt for the records that the replica lacks.
	copyBytes     int64
	copyExpiresAt time.Duration
}

// MemoryCount holds the bytes of a node's replicas, with their reservations.
type MemoryCount struct {
	// LoadingBytes is the part of TotalBytes that tiles take before they serve, and RewriteBytes that which is reserved for log rewrites.
	TotalBytes, LoadingBytes, RewriteBytes int64
}

// CountMemory visits each replica once, so that no path on which a log or a state machine is dropped must release anything.
func (h *Host) CountMemory() MemoryCount {
	var count MemoryCount
	for _, l := range h.logs {
		if l.owner != nil {
			l.memory.footprint = measureMachine(l.owner.machine)
			count.TotalBytes += int64(l.memory.footprint.ContentBytes)
		}
		if l.preload != nil {
			count.LoadingBytes += l.countLoad(l.preload.machine)
		}
		if l.election != nil && l.election.phase == phaseLoad {
			count.LoadingBytes += l.countLoad(l.election.machine)
		}
		count.RewriteBytes += l.getRewriteReservation()
		count.TotalBytes += l.countStoredBytes() + l.getCopyReservation()
	}
	count.TotalBytes += count.LoadingBytes + count.RewriteBytes
	h.loadingBytes = count.LoadingBytes
	return count
}

func measureMachine(machine StateMachine) wire.Footprint {
	if measurable, isMeasurable := machine.(Measurable); isMeasurable {
		return measurable.Measure()
	}
	return wire.Footprint{}
}

// countLoad returns the memory that machine will have once it is loaded. A load that exceeds the footprint corrects that.
func (l *Log) countLoad(machine StateMachine) int64 {
	footprint := &l.memory.footprint
	footprint.ContentBytes = max(footprint.ContentBytes, measureMachine(machine).ContentBytes)
	return int64(footprint.ContentBytes)
}

// countStoredBytes returns the length of the log and of an incomplete copy.
func (l *Log) countStoredBytes() int64 {
	length := l.log.getLength() + l.stagingArea.getLength()
	if l.staged != nil {
		length += uint64(len(l.staged.data))
	}
	if l.election != nil {
		length += uint64(len(l.election.plan.data))
	}
	return int64(length)
}

// getRewriteReservation returns what the log still gains by its present rewrite, or else by its next.
func (l *Log) getRewriteReservation() int64 {
	start := l.memory.footprint.RewriteStart
	if start <= l.log.start || start > l.log.end {
		start = l.log.end
	}
	return max(int64(l.estimateRewriteBytes(start-l.log.start))-int64(l.log.end-start), 0)
}

// estimateRewriteBytes returns the length of the rewrite of a log with length bytes. Without a footprint, it is that of the last one.
func (l *Log) estimateRewriteBytes(length uint64) uint64 {
	if rewriteBytes := l.memory.footprint.RewriteBytes; rewriteBytes != 0 {
		return min(rewriteBytes, length)
	}
	return min(l.rewriteEnd-min(l.log.start, l.rewriteEnd), length)
}

func (l *Log) getCopyReservation() int64 {
	if l.host.Clock.Now >= l.memory.copyExpiresAt {
		return 0
	}
	return l.memory.copyBytes
}

// GetContentBytes returns the memory that loading the tile takes, as far as the node knows.
func (l *Log) GetContentBytes() int64 { return int64(l.memory.footprint.ContentBytes) }

// hasMemoryToLoad reports that the tile's content is reserved, or can be.
func (l *Log) hasMemoryToLoad() bool {
	return l.preload != nil || l.GetContentBytes() < l.host.Memory.GetFreeBytes()
}

// lacksContentMemory is wire.ReplicaMemory.LacksContentMemory. The cluster state is small, and moves whatever the memory.
func (l *Log) lacksContentMemory() bool {
	isReserved := l.preload != nil || l.election != nil && l.election.phase == phaseLoad
	return !isReserved && l.tile != topology.StateTile && l.GetContentBytes() > l.host.Memory.GetSpareBytes()
}

// reserveContent precedes a load.
func (l *Log) reserveContent() {
	l.host.loadingBytes += l.GetContentBytes()
	l.host.Memory.Charge(l.GetContentBytes())
}

// dropPreloads gives up preloads until the node is no longer exhausted. That happens if one has outgrown its reservation, or if
// the tiles that the node owns have grown meanwhile.
func (h *Host) dropPreloads() {
	for _, l := range h.logs {
		if l.preload != nil && h.Memory.IsExhausted() {
			l.preload = nil
			h.loadingBytes -= l.GetContentBytes()
			h.Memory.Charge(-l.GetContentBytes())
		}
	}
}

// describeMemory counts the records of request, and completes its acknowledgement. It reserves the committed ones that the replica lacks.
func (l *Log) describeMemory(request *wire.Append, ack *wire.AppendAck) wire.ReplicaMemory {
	ledger := l.host.Memory
	// A record may lengthen the next rewrite too.
	ledger.Charge(2 * int64(len(request.Data)))
	description := wire.ReplicaMemory{LacksContentMemory: l.lacksContentMemory(), IsLow: ledger.IsLow()}
	switch {
	case l.tile == topology.StateTile:
	case ack.NeedsHeader || request.CommitEnd <= ack.Next:
		l.memory.copyExpiresAt = 0
		description.LacksLogMemory = ledger.IsOutOfMemory()
	default:
		length := request.CommitEnd - min(request.Start, request.CommitEnd)
		missingBytes := min(request.CommitEnd-ack.Next, length)
		description.LacksLogMemory = !l.reserveCopy(missingBytes, length)
		description.CannotHoldLog = description.LacksLogMemory && !ledger.CanHold(int64(missingBytes))
	}
	return description
}

// reserveCopy reports whether the node has memory for missingBytes of a log with length, and for the rewrite of that log.
func (l *Log) reserveCopy(missingBytes, length uint64) bool {
	h := l.host
	presentRewriteBytes := l.estimateRewriteBytes(l.log.getLength())
	copyBytes := int64(missingBytes + max(l.estimateRewriteBytes(length), presentRewriteBytes) - presentRewriteBytes)
	// The reservation falls by the bytes of each append, which have been charged.
	addedBytes := copyBytes - l.getCopyReservation()
	if addedBytes > 0 && !h.Memory.CanCopy(addedBytes) || h.Memory.IsOutOfMemory() {
		h.Memory.Charge(-l.getCopyReservation())
		l.memory.copyExpiresAt = 0
		return false
	}
	h.Memory.Charge(addedBytes)
	l.memory.copyBytes, l.memory.copyExpiresAt = copyBytes, h.Clock.Now+copyRetention
	return true
}
