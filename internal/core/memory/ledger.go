// Package memory decides what a node has memory for, from counted bytes instead of the measured heap. A measurement follows
// the allocation by a garbage collection, and says nothing about the next load or log rewrite.
//
// A node counts its logs, cells and history, and with them three reservations: the next rewrite of each log, the rest of each
// log that it is copying, and the rest of each tile that it is loading. Its limit is divided like this:
//
//	0                                        75%            85%                           100%
//	| logs, cells, history and reservations   | replica share | garbage, buffers and runtime |
//	                                          ^ IsExhausted   ^ IsOutOfMemory
//
// Work that can wait or go elsewhere needs free bytes below the first mark: a write that is no delete, a preload, and a read from
// a replica. Only other tiles' records and cells use the replica share, so a node that its own tiles have filled stops no other tile.
//
// Beyond the second mark a tile takes other tiles' cells only to replace deleted ones, or to complete a failover; see package tile.
//
// A failover is never refused, and the records of a tile's last backup only if they exceed the whole limit. Both are counted afterwards.
package memory

import (
	"math"
	"time"
)

const (
	// OwnPercent and replicaPercent are the first two parts of the limit.
	OwnPercent     = 75
	replicaPercent = 10
	// marginDivisor gives the part of the limit that must stay free when a tile arrives. A node sheds tiles below half of
	// it, so a tile that has left does not return at once.
	marginDivisor = 32
	// lowDivisor gives the free part of the limit below which logs are rewritten early.
	lowDivisor = 8
	// CountInterval bounds the age of a count while the node runs. Charge covers the growth in between.
	CountInterval = 100 * time.Millisecond
	// The granularity is a granularityDivisor-th of the limit, and at most maxGranularityBytes.
	granularityDivisor, maxGranularityBytes = 4096, 256 << 10
	// unlimitedBytes is the free memory without a limit. Sums of it do not overflow.
	unlimitedBytes = math.MaxInt64 >> 12
)

// Ledger holds a node's limit and its latest count. The zero value has no limit.
type Ledger struct {
	// rewriteBytes is the part of countedBytes that is reserved for log rewrites.
	limitBytes, countedBytes, rewriteBytes int64
	// nextCountAt is 0 if the count must be repeated at once.
	nextCountAt time.Duration
}

// SetLimit takes the memory of the whole process, or 0 for no limit.
func (l *Ledger) SetLimit(limitBytes int64) {
	l.limitBytes, l.nextCountAt = min(limitBytes, unlimitedBytes), 0
}

// HasLimit reports whether SetLimit has set one.
func (l *Ledger) HasLimit() bool { return l.limitBytes != 0 }

// IsCountDue reports that the node must call SetCount.
func (l *Ledger) IsCountDue(now time.Duration) bool { return l.HasLimit() && now >= l.nextCountAt }

// SetCount replaces the previous count and all charges since.
func (l *Ledger) SetCount(countedBytes, rewriteBytes int64, now time.Duration) {
	l.countedBytes, l.rewriteBytes, l.nextCountAt = countedBytes, rewriteBytes, now+CountInterval
}

// PostponeCount follows a SetCount that was expensive. A Charge that reaches a mark still makes the count due.
func (l *Ledger) PostponeCount(delay time.Duration) { l.nextCountAt += delay }

// Charge adds an upper bound of some growth to the count. If that reaches a mark, the exact count is due.
func (l *Ledger) Charge(byteCount int64) {
	wasExhausted, wasOutOfMemory := l.IsExhausted(), l.IsOutOfMemory()
	l.countedBytes += byteCount
	if l.IsExhausted() != wasExhausted || l.IsOutOfMemory() != wasOutOfMemory {
		l.nextCountAt = 0
	}
}

// GetCapacity returns the count from which the node is exhausted, or 0 without a limit.
func (l *Ledger) GetCapacity() int64 { return l.limitBytes * OwnPercent / 100 }

// GetFreeBytes returns what the node's own tiles may still take. It is negative once they have taken more.
func (l *Ledger) GetFreeBytes() int64 {
	if !l.HasLimit() {
		return unlimitedBytes
	}
	return l.GetCapacity() - l.countedBytes
}

// GetSpareBytes returns the size of the largest tile that a planned change may give the node.
func (l *Ledger) GetSpareBytes() int64 { return l.GetFreeBytes() - l.limitBytes/marginDivisor }

func (l *Ledger) getReplicaShare() int64 { return l.limitBytes * replicaPercent / 100 }

// IsLow reports that the node's logs should be rewritten as soon as that frees a third of them.
func (l *Ledger) IsLow() bool { return l.GetFreeBytes() < l.limitBytes/lowDivisor }

// GetCacheBytes returns what uncounted data may take that can be dropped at any time. It is not positive if IsLow.
func (l *Ledger) GetCacheBytes() int64 { return l.GetFreeBytes() - l.limitBytes/lowDivisor }

// ShouldShed reports that the node should hand tiles to backups with spare memory, before it has to refuse their writes.
func (l *Ledger) ShouldShed() bool { return l.GetFreeBytes() < l.limitBytes/marginDivisor/2 }

// IsExhausted reports that the node's own tiles accept only deletes.
func (l *Ledger) IsExhausted() bool { return l.GetFreeBytes() <= 0 }

// IsOutOfMemory reports that the replica share is used up too.
func (l *Ledger) IsOutOfMemory() bool { return l.GetFreeBytes()+l.getReplicaShare() <= 0 }

// CanCopy reports whether a replica that lags may grow by byteCount. Half of the replica share must remain, so that it
// can follow its owner afterwards.
func (l *Ledger) CanCopy(byteCount int64) bool {
	return byteCount <= l.GetFreeBytes()+l.getReplicaShare()/2
}

// CanHold reports whether a replica that its tile cannot do without may grow by byteCount. It may take the reservations and the rest
// of the limit, and in any case as much as the replica share.
func (l *Ledger) CanHold(byteCount int64) bool {
	return byteCount <= max(l.getUnallocatedBytes(), l.getReplicaShare())
}

func (l *Ledger) getUnallocatedBytes() int64 { return l.limitBytes - l.countedBytes + l.rewriteBytes }

// CanAllocate reports whether byteCount further bytes fit into the whole limit, if they take the reservations for rewrites too.
// A failover may already have used all of that, so its completion may exceed the limit by the replica share.
func (l *Ledger) CanAllocate(byteCount int64, completesFailover bool) bool {
	if completesFailover {
		byteCount -= l.getReplicaShare()
	}
	return !l.HasLimit() || byteCount <= l.getUnallocatedBytes()
}

// GetGranularity returns the change of a tile's size that is too small to tell its backups.
func (l *Ledger) GetGranularity() uint64 {
	return uint64(min(l.limitBytes/granularityDivisor, maxGranularityBytes))
}
