package replication

import (
	"math"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Half of a failed node's tiles saturate a backup that has a busy overlap or a slow machine, while the other backup may have room for
// all. Busy nodes therefore announce their busy shares to each other, and both backups move the boundary between their runs of
// tiles by the difference (journal/decisions/takeover-cost.md).
//
// The shares only order the candidates. If two nodes use different values, the tiles between their boundaries wait one failure
// timeout or have two candidates. A node therefore ranks itself by the share that it has announced, and keeps that during a failover.

const (
	// minBusyPercent stands for every lower share. A node announces nothing then, so an idle cluster sends no datagram.
	minBusyPercent = 50
	// The announced share follows a moving average, in steps of at least busyPercentStep.
	busyShareWeight = 0.25
	busyPercentStep = 5
	// busyShareLifetime covers three samples, each of which repeats the announcement.
	busyShareLifetime = 3 * time.Second
	// An announcement waits at most this long for another datagram.
	changedShareDelay, repeatedShareDelay = 10 * time.Millisecond, 300 * time.Millisecond
	// All of a node's tiles take about 40% of a backup's core, so this share of them evens out a percent of the difference.
	tileSharePerPercent = 0.0125
	// maxTileShareShift leaves the busier backup an eighth of the tiles, since neither share predicts the next seconds well.
	maxTileShareShift = 0.375
)

// busyShares holds this node's announcement, and those of the others.
type busyShares struct {
	averageExcess float64
	own           announcedShare
	byNode        map[topology.NodeID]announcedShare
}

// announcedShare is the part of a busy share above minBusyPercent. It is 0 from expiresAt on.
type announcedShare struct {
	excessPercent int
	expiresAt     time.Duration
}

// SetBusyShare takes a sample of the machine's busy share, from 0 to 1. It must be called about once a second.
func (h *Host) SetBusyShare(share float64) {
	s, now := &h.busyShares, h.Clock.Now
	s.averageExcess += busyShareWeight * (max(100*share-minBusyPercent, 0) - s.averageExcess)
	if !h.isStarted || !h.Topology.ClusterVersion.Supports(version.BusyShares) {
		return
	}
	previous, delay := s.own.excessPercent, repeatedShareDelay
	isOutdated := math.Abs(s.averageExcess-float64(previous)) >= busyPercentStep || s.averageExcess < 1 && previous > 0
	if isOutdated && !h.mayTakeTiles() {
		s.own.excessPercent, delay = int(s.averageExcess), changedShareDelay
	}
	if previous > 0 || s.own.excessPercent > 0 {
		s.own.expiresAt = now + busyShareLifetime
		h.announceBusyShare(delay)
	}
}

// mayTakeTiles reports that a failover is in progress, or may begin.
func (h *Host) mayTakeTiles() bool {
	for _, l := range h.logs {
		if l.owner == nil && (l.election != nil && !l.election.isDelayReported || l.leader.contact != nil && l.leader.missCount > 0) {
			return true
		}
	}
	return false
}

func (h *Host) announceBusyShare(maxDelay time.Duration) {
	message := []byte{byte(wire.TypeBusyShare), byte(minBusyPercent + h.busyShares.own.excessPercent)}
	isTold := map[*topology.Peer]bool{h.Topology.Self: true}
	for _, route := range h.Topology.PlacedRoutes {
		for _, node := range route.Replicas {
			if isTold[node] {
				continue
			}
			isTold[node] = true
			if c := h.getContact(node.ID); c != nil && !c.isSilent() {
				h.Link.Defer(c.peer, wire.ClassCommit, message, maxDelay)
			}
		}
	}
}

func (c *contact) handleBusyShare(body []byte) error {
	if len(body) == 0 {
		return codec.ErrMalformed
	}
	s := &c.host.busyShares
	if s.byNode == nil {
		s.byNode = map[topology.NodeID]announcedShare{}
	}
	s.byNode[c.node.ID] = announcedShare{max(int(body[0])-minBusyPercent, 0), c.host.Clock.Now + busyShareLifetime}
	return nil
}

func (h *Host) getExcessPercent(node topology.NodeID) int {
	share := h.busyShares.byNode[node]
	if node == h.self.Node {
		share = h.busyShares.own
	}
	if share.excessPercent == 0 || h.Clock.Now >= share.expiresAt {
		return 0
	}
	return share.excessPercent
}

// computeTileShareShift returns what the first of two backups adds to its share of a failed node's tiles. A difference of one step is noise.
func (h *Host) computeTileShareShift(backups [2]topology.NodeID) float64 {
	difference := float64(h.getExcessPercent(backups[1]) - h.getExcessPercent(backups[0]))
	return math.Copysign(min(max(math.Abs(difference)-busyPercentStep, 0)*tileSharePerPercent, maxTileShareShift), difference)
}
