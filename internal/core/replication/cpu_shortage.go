package replication

// Shedding helps a slow machine, and harms in a surge that its backups share. A node that lags is slow if it gets less CPU time than
// before. It may also have been slow all along, which shows when it is saturated with less than a core while its backups are idle:
//
//	A -> B, C   OverloadNotice   with A's use of CPU time; B and C give A no tile meanwhile
//	B, C -> A   SpareCPUTime     only from a backup that uses at most a third of that
//
// The event loop runs ahead of the clients, so it may keep up while their requests wait. That delay also sends the notice, and on a
// slow machine it counts as a lag (journal/bugs/overload/k403-slow-owner-fails-reads.md).

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

const (
	// A process has not lost CPU time while it uses minServedCores, and minServedRatio times its average over about cpuAverageDuration.
	minServedCores, minServedRatio = 0.25, 0.8
	cpuAverageDuration             = time.Minute
	maxCPUSampleAge                = 2 * time.Second

	// A saturated process with minFullCores is not slow. Its load is the balancer's concern.
	minFullCores = 0.8
	// spareCPUDivisor leaves a backup that takes half of the tiles below the use at which their owner is saturated.
	spareCPUDivisor = 3
	// overloadNoticeInterval lets two notices be lost within minRoomDuration.
	overloadNoticeInterval = 300 * time.Millisecond
	// maxRequestDelayGap is the longest time between two reports of one overload.
	maxRequestDelayGap = 500 * time.Millisecond
	// sheddingMemory spans the longest backoff, so the tiles that return to a node which is still slow leave again at once.
	sheddingMemory = 2 * maxSheddingDelay
)

// cpuShortage is the part of a Host that judges why it lags.
type cpuShortage struct {
	// cpuTime is the process's as of cpuSampledAt. usedCores is for the interval from cpuSampleBeganAt until then.
	cpuTime, cpuSampleBeganAt, cpuSampledAt time.Duration
	usedCores, averageUsedCores             float64
	// Requests have been delayed from delayedSince to delayedUntil.
	delayedSince, delayedUntil time.Duration
	nextOverloadNoticeAt       time.Duration
	// These are sheddingMemory after the node has last shed a tile as a slow machine, and has last taken one from such a node.
	wasSlowUntil, holdsShedTilesUntil time.Duration
}

// SetCPUTime takes a sample of the process's total. It must be called about once a second.
func (h *Host) SetCPUTime(cpuTime time.Duration) {
	if elapsed := h.Clock.Now - h.cpuSampledAt; h.cpuTime != 0 && elapsed > 0 {
		h.usedCores, h.cpuSampleBeganAt = float64(cpuTime-h.cpuTime)/float64(elapsed), h.cpuSampledAt
		h.averageUsedCores += min(float64(elapsed)/float64(cpuAverageDuration), 1) * (h.usedCores - h.averageUsedCores)
	}
	h.cpuTime, h.cpuSampledAt = cpuTime, h.Clock.Now
}

// hasLostCPUTime also holds if the latest sample is outdated, as in a process that hardly runs.
func (h *Host) hasLostCPUTime() bool {
	return h.usedCores < max(minServedCores, minServedRatio*h.averageUsedCores) || h.Clock.Now-h.cpuSampledAt > maxCPUSampleAge
}

// isSlowerThan reports that this node, which lags, lags for its machine and not for a load that the two backups share.
func (h *Host) isSlowerThan(first, second *contact) bool {
	now := h.Clock.Now
	hasIdleBackups := now < first.hasSpareCPUTimeUntil && now < second.hasSpareCPUTimeUntil
	return h.hasLostCPUTime() || h.usedCores < minFullCores && (hasIdleBackups || now < h.wasSlowUntil)
}

// ReportRequestDelay takes the wait of a client's request for the event loop, if that shows an overload.
func (h *Host) ReportRequestDelay(delay time.Duration) {
	now := h.Clock.Now
	if !h.Topology.ClusterVersion.Supports(version.OverloadNotices) {
		return
	}
	if h.delayedUntil == 0 || now-h.delayedUntil > maxRequestDelayGap {
		h.delayedSince = now - min(delay, maxCountedLag)
	}
	h.delayedUntil = now
	h.announceOverload()
	// A sample from before the overload would show a burst on a fast machine as a loss of CPU time.
	isSlow := h.usedCores < minFullCores && (h.delayedSince <= h.cpuSampleBeganAt || now < h.wasSlowUntil)
	if isSlow || now < h.holdsShedTilesUntil {
		h.recordLag(delay)
	}
}

func (h *Host) announceOverload() {
	if h.Clock.Now < h.nextOverloadNoticeAt || !h.Topology.ClusterVersion.Supports(version.OverloadNotices) {
		return
	}
	h.nextOverloadNoticeAt = h.Clock.Now + overloadNoticeInterval
	receivers := slices.DeleteFunc(slices.Clone(h.contacts), func(c *contact) bool { return c.countSharedTiles() == 0 || c.isSilent() })
	for _, c := range selectNoticeReceivers(receivers) {
		c.send([]byte{byte(wire.TypeOverloadNotice), byte(100 * min(h.usedCores, 1))})
	}
}

func (c *contact) handleOverloadNotice(body []byte) error {
	if len(body) == 0 {
		return codec.ErrMalformed
	}
	h, usedCores := c.host, float64(body[0])/100
	c.lacksRoomUntil = h.Clock.Now + minRoomDuration
	hasSample := h.cpuSampleBeganAt != 0 && h.Clock.Now-h.cpuSampledAt <= maxCPUSampleAge
	if c.followedCount > 0 && hasSample && usedCores < minFullCores && spareCPUDivisor*h.usedCores <= usedCores {
		c.send([]byte{byte(wire.TypeSpareCPUTime)})
	}
	return nil
}
