package client

import (
	"cmp"
	"context"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client/internal/routing"
)

const (
	// A fast owner is reported to the tile's backups after a silence of the nodes' failure timeout divided by
	// suspicionDivisor, which adds to that timeout.
	suspicionDivisor        = 6
	defaultFailureTimeoutMs = 150
	// A LocateTile call waits as long as the owner has been silent, within these limits. It cannot be cancelled,
	// and its node probes the owner throughout.
	minLocateTimeout = 50 * time.Millisecond
	maxLocateTimeout = time.Second
)

// suspicion is the part of a route that detects a silent owner. The route's mutex guards it, and the methods
// in this file need that mutex unless they take it.
type suspicion struct {
	// attemptCount counts the calls that wait for the owner. The timer runs while there are any.
	attemptCount int
	silentSince  time.Time
	timer        *time.Timer
	// suspectedAt is zero unless the silence has exceeded the delay.
	suspectedAt time.Time
}

func (r *router) getMinSuspicionDelay() time.Duration {
	return toDuration(cmp.Or(r.table.Load().topology.GetFailureTimeoutMs(), defaultFailureTimeoutMs)) / suspicionDivisor
}

func (r *route) restartSilence() {
	s := &r.suspicion
	if s.suspectedAt = (time.Time{}); s.attemptCount == 0 {
		return
	}
	s.silentSince = time.Now()
	if _, delay := r.target.Load().liveness.getSilenceLimit(s.silentSince, r.router.getMinSuspicionDelay()); s.timer == nil {
		s.timer = time.AfterFunc(delay, r.checkSilence)
	} else {
		s.timer.Reset(delay)
	}
}

func (r *route) recordAnswer(isCommit bool) {
	s := &r.suspicion
	s.silentSince = time.Now()
	r.target.Load().liveness.recordAnswer(s.silentSince, isCommit, s.suspectedAt, r.router.getMinSuspicionDelay())
	if !s.suspectedAt.IsZero() {
		r.restartSilence()
	}
}

func (r *route) checkSilence() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s, now := &r.suspicion, time.Now()
	lastCommitTime, delay := r.target.Load().liveness.getSilenceLimit(now, r.router.getMinSuspicionDelay())
	switch silence := min(now.Sub(s.silentSince), now.Sub(lastCommitTime)); {
	case s.attemptCount == 0:
	case silence < delay:
		s.timer.Reset(delay - silence)
	default:
		s.suspectedAt = cmp.Or(s.suspectedAt, now)
		timeout := min(max(silence, minLocateTimeout), maxLocateTimeout)
		r.startLocating(timeout)
		s.timer.Reset(timeout)
		// Dropped packets fail no call until ResponseTimeout.
		r.recordOutcome(r.target.Load(), routing.Overdue)
	}
}

// suspectOwner reports a silence that a watch has detected.
func (r *route) suspectOwner() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.startLocating(minLocateTimeout)
	r.recordOutcome(r.target.Load(), routing.Overdue)
}

// startLocating asks each backup who owns the tile, unless that is being asked about the same node. Its
// election then covers all tiles, and its owner watch names them.
func (r *route) startLocating(minTimeout time.Duration) {
	called := r.target.Load()
	for _, address := range r.replicas {
		isConnected := r.router.isConnected(address)
		if address == r.owner || r.isIndirect() && !isConnected {
			continue
		}
		key := report{backup: address}
		if !isConnected || r.epoch == 0 {
			key.tile = r.tile
		}
		if timeout := called.liveness.beginReport(key, minTimeout); timeout > 0 {
			go r.reportOwner(called, r.owner, endpoint{address: address}, timeout)
		}
	}
}

// reportOwner takes the mutex.
func (r *route) reportOwner(called *target, owner string, backup endpoint, timeout time.Duration) {
	r.locateOwner(called.ctx, backup, timeout)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.owner != owner {
		called.liveness.recordSuccessor()
	}
}

func (r *route) locateOwner(ctx context.Context, backup endpoint, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout+r.router.config.ResponseTimeout)
	defer cancel()
	// A greater epoch of the same owner says only that the client's epoch was old.
	for isNewer := true; isNewer && ctx.Err() == nil; {
		r.mutex.Lock()
		request := &sheafv1.LocateTileRequest{Tile: r.tile, SuspectedEpoch: r.epoch, TimeoutMs: uint32(timeout.Milliseconds())}
		r.mutex.Unlock()
		response, _ := readNode(ctx, r.router.client, backup, multiplex.KindLocateTile, request, sheafv1connect.SheafServiceClient.LocateTile)
		owner := response.GetOwner() // nil after an error
		r.router.offerPlacements(backup.address, response.GetGeneration(), []*sheafv1.TileRoute{response.GetRoute()})
		r.offerOwner(owner.GetClientAddress(), owner.GetEpoch())
		isNewer = owner.GetClientAddress() != "" && owner.GetEpoch() > request.SuspectedEpoch
	}
}
