package replication

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A large tile cannot be loaded during the failure timeout. The backup that would win its election therefore keeps a standby:
// a preload that follows the committed records for as long as the owner lives (journal/decisions/large-tile-standby.md).
//
//	no state machine --review--> standby --suspicion, handover--> preload --election--> owner
//	                                ^-------------expiry-------------'
//
// Invariants:
//
//  1. A replica has a standby or a preload, never both. Each is dropped with the bytes that it has read; see Log.write.
//  2. No decision depends on a standby's memory. The ledger does not count it, and it is dropped before memory is low.
//  3. A standby purges nothing, so it is rebuilt before what the owner has dropped outweighs the live data (P11).

const (
	// standbyInterval is the age of the records that a standby may lack, and standbyReviewInterval that of its role.
	standbyInterval       = 50 * time.Millisecond
	standbyReviewInterval = time.Second
	// firstStandbyStepDivisor shortens a step that cannot be timed by HandleDiskWrite, because the standbys had nothing to load.
	firstStandbyStepDivisor = 8
	// standbyRetryDelay keeps a tile that is larger than its footprint from being loaded again and again.
	standbyRetryDelay = time.Minute
	// A log rewrite shortens a log to as little as a quarter, so a standby stays down to a standbyKeepDivisor-th of MinStandbyBytes.
	standbyKeepDivisor = 4
	// A standby may have read maxTrimmedFactor times the log before its start, and exceed the footprint by a maxGarbageDivisor-th.
	maxTrimmedFactor  = 8
	maxGarbageDivisor = 4
)

// isLarge reports that the log is long enough for a standby, if it has none yet.
func (l *Log) isLarge() bool {
	return l.tile != topology.StateTile && l.log.getLength() >= l.host.MinStandbyBytes
}

// scheduleStandby follows a change of the log.
func (l *Log) scheduleStandby() {
	if l.owner == nil && (l.standby != nil || l.isLarge()) {
		l.host.standbyTimer.SetNoLaterThan(l.host.Clock.Now + standbyInterval)
	}
}

// HandleDiskWrite reports that a disk write is about to begin. The standbys' node is the first backup of their tiles, whose commits would
// wait for a step. With several cores they therefore load during each write, for which the next appends wait anyway
// (journal/decisions/saturated-overlap.md).
func (h *Host) HandleDiskWrite() {
	if h.CoreCount > 1 && h.unfinishedStandbyStepAt != 0 {
		h.standbyTimer.SetNoLaterThan(h.Clock.Now)
	}
}

// getStandbyStepBytes keeps the rate of a preload, however often the steps are.
func (h *Host) getStandbyStepBytes() int {
	switch elapsed := h.Clock.Now - h.unfinishedStandbyStepAt; {
	case h.CoreCount > 1 && h.unfinishedStandbyStepAt == 0:
		return preloadStepBytes / firstStandbyStepDivisor
	case h.CoreCount > 1 && elapsed < preloadStepInterval:
		return int(preloadStepBytes * elapsed / preloadStepInterval)
	}
	return scaleStep(preloadStepBytes, preloadStepInterval+h.standbyTimer.Lateness())
}

// advanceStandbys reviews each replica's standby, and takes one step of loading.
func (h *Host) advanceStandbys() {
	budget := h.getStandbyStepBytes()
	h.unfinishedStandbyStepAt = 0
	// Clients or an owner wait for the other loads.
	if len(h.loading) > 0 || slices.ContainsFunc(h.logs, (*Log).isPreloading) {
		budget = 0
	}
	freeBytes := h.dropStandbysWithoutMemory()
	for _, l := range h.logs {
		if l.standby == nil && !l.isLarge() {
			continue
		}
		h.standbyTimer.SetNoLaterThan(h.Clock.Now + standbyReviewInterval)
		if l.standby != nil && !l.keepsStandby() {
			l.standby = nil
		}
		if l.needsStandby() && l.GetContentBytes() < freeBytes {
			l.setStandby(l.newPreload(h.Topology.TilesByID[l.tile], l.newStateMachine()))
			freeBytes -= l.GetContentBytes()
		}
		budget -= l.advanceStandby(budget)
	}
}

// advanceStandby applies up to maxBytes of the committed records, and returns the bytes read.
func (l *Log) advanceStandby(maxBytes int) (byteCount int) {
	h, p := l.host, l.standby
	end, _ := l.GetCommitEnd()
	if p == nil || p.getReadEnd() >= end {
		return 0
	}
	byteCount, err := p.loadStep(&l.replica, &splice{offset: end}, maxBytes)
	if err != nil {
		l.standby, l.standbyRetryAt = nil, h.Clock.Now+standbyRetryDelay
	} else if p.getReadEnd() < end {
		h.unfinishedStandbyStepAt = h.Clock.Now
		h.standbyTimer.SetNoLaterThan(h.Clock.Now + preloadStepInterval)
	}
	return byteCount
}

// setStandby ignores a state machine whose memory is unknown. That of a restore is one, and must not outlast the restore.
func (l *Log) setStandby(p *preload) {
	if _, isMeasurable := p.machine.(Measurable); isMeasurable {
		l.standby = &preload{loader: p.loader, loadIdentity: p.loadIdentity}
	}
}

func (l *Log) needsStandby() bool {
	return l.standby == nil && l.preload == nil && l.isLarge() && l.host.Clock.Now >= l.standbyRetryAt && l.isFirstCandidate()
}

// keepsStandby is true during an election too, in which the replica has no leader.
func (l *Log) keepsStandby() bool {
	mayWin := l.owner == nil && l.isPlaced && (l.leader.contact == nil || l.isFirstCandidate())
	isCurrent := l.isCurrent(l.standby, l.host.Topology.TilesByID[l.tile])
	return mayWin && isCurrent && l.log.getLength() >= l.host.MinStandbyBytes/standbyKeepDivisor && !l.hasStandbyGarbage()
}

// hasStandbyGarbage reports that a new standby would be notably smaller. That requires a trim since this one began.
func (l *Log) hasStandbyGarbage() bool {
	trimmedBytes, ownerBytes := l.log.start-l.standby.start, l.memory.footprint.ContentBytes
	isLarger := ownerBytes != 0 && measureMachine(l.standby.machine).ContentBytes > ownerBytes+ownerBytes/maxGarbageDivisor
	return trimmedBytes > maxTrimmedFactor*l.log.getLength() || trimmedBytes > 0 && isLarger
}

// countStandbyBytes returns the memory that the standby will have once it is loaded.
func (l *Log) countStandbyBytes() int64 {
	return max(l.GetContentBytes(), int64(measureMachine(l.standby.machine).ContentBytes))
}

// dropStandbysWithoutMemory returns the bytes that are left for further standbys.
func (h *Host) dropStandbysWithoutMemory() (freeBytes int64) {
	freeBytes = h.Memory.GetCacheBytes()
	for _, l := range h.logs {
		switch {
		case l.standby == nil:
		case l.countStandbyBytes() > freeBytes:
			l.standby, l.standbyRetryAt = nil, h.Clock.Now+standbyRetryDelay
		default:
			freeBytes -= l.countStandbyBytes()
		}
	}
	return freeBytes
}

// promoteStandby precedes each load. It reserves the tile's content, and makes a standby the preload.
func (l *Log) promoteStandby() {
	l.preload, l.standby = l.standby, nil
	l.reserveContent()
	if l.host.standbyTimer.IsArmed() {
		l.host.dropStandbysWithoutMemory()
	}
}

// demotePreload ends a preload that nobody has asked for. The next review drops it unless it should be a standby.
func (l *Log) demotePreload() {
	p := l.preload
	l.preload = nil
	if !p.hasFailed && l.owner == nil && l.log.getLength() >= l.host.MinStandbyBytes/standbyKeepDivisor {
		l.setStandby(p)
		l.scheduleStandby()
	}
}
