package replication

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The backup that would win a tile's election loads the log before that: on an idle machine during the failure
// timeout, and on a busy single core, which has no time to spare then, continually (journal/dense-failover.md).

const (
	// Standbys read at most standbyStepBytes each standbyInterval, which is about 2% of a core.
	standbyInterval  = 25 * time.Millisecond
	standbyStepBytes = 8 << 10
	// Logs of less than minStandbyFactor times Options.MinPreloadBytes in all are not worth a timer of their own.
	minStandbyFactor = 32
	// maxStandbyLogBytes bounds the logs of a node's standbys, and so their memory to about 100,000 cells.
	maxStandbyLogBytes = 8 << 20
	// maxTrimmedFactor bounds what a standby has read of the trimmed part of its log, as a multiple of the rest.
	maxTrimmedFactor = 16
)

// SetBusy reports that the machine has little idle time. Standbys are kept for a while after that, so that a load
// near the threshold does not build them again and again.
func (h *Host) SetBusy() {
	h.standbyUntil = h.Clock.Now + time.Minute
	h.standbyTimer.SetNoLaterThan(h.Clock.Now + standbyInterval)
}

func (h *Host) advanceStandbys() {
	budget, logBytes := standbyStepBytes, uint64(0)
	for _, l := range h.logs {
		size := l.log.end - l.log.start
		if logBytes+size > maxStandbyLogBytes || !l.isFirstCandidate() {
			continue
		}
		// A standby purges nothing, so it starts again before the cells that were trimmed from the log outweigh the others.
		if p := l.preload; p != nil && h.Clock.Now >= p.pausesAt && l.log.start-p.start > maxTrimmedFactor*size {
			l.preload = nil
		}
		logBytes += size
		budget -= l.keepPreload(h.Topology.TilesByID[l.tile], l.newStateMachine).advance(l, budget)
	}
	if h.Clock.Now < h.standbyUntil && logBytes >= minStandbyFactor*h.MinPreloadBytes {
		h.standbyTimer.SetAfter(standbyInterval)
	}
}

// preloadTiles loads the tiles that this node would take from c, during the rest of the failure timeout. Each
// unanswered probe prolongs that, so a wrong suspicion costs only the work of a few probe intervals.
func (c *contact) preloadTiles() {
	h := c.host
	for _, l := range h.logs {
		if l.leader.contact == c && l.isFirstCandidate() {
			h.runPreload(l.keepPreload(h.Topology.TilesByID[l.tile], l.newStateMachine), 2*c.getProbeInterval())
		}
	}
}

// isFirstCandidate predicts the result of ballot.rankCandidate after the failure of the leader.
func (l *Log) isFirstCandidate() bool {
	if l.leader.contact == nil || l.tile == topology.StateTile || !l.canOwn() {
		return false
	}
	getScore := func(node *topology.Peer) uint64 {
		return l.scoreCandidate(node.ID, node == l.route.Node, !l.host.Topology.IsDrained(node), node != l.leader.node)
	}
	return !slices.ContainsFunc(l.route.Replicas, func(node *topology.Peer) bool { return getScore(node) > getScore(l.host.Topology.Self) })
}
