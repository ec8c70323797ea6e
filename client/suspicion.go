package client

import (
	"cmp"
	"context"
	"sync"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

const (
	// A fast owner is reported to the tile's backups after a silence of the nodes' failure timeout divided by
	// suspicionDivisor, which adds to that timeout.
	suspicionDivisor        = 6
	defaultFailureTimeoutMs = 150
	// Each answer from a suspected owner multiplies the delay by suspicionFactor, up to maxSuspicionDelay, and each
	// suspicionDecayInterval divides it. A slow owner therefore causes about one report in that interval.
	suspicionFactor        = 1.5
	maxSuspicionDelay      = 2 * time.Second
	suspicionDecayInterval = 5 * time.Second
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
	// delay is the tolerated silence, as of delayTime.
	delay                   time.Duration
	delayTime               time.Time
	isSuspected, isLocating bool
}

func (r *route) getSuspicionDelay(now time.Time) time.Duration {
	s := &r.suspicion
	minDelay := toDuration(cmp.Or(r.router.table.Load().topology.GetFailureTimeoutMs(), defaultFailureTimeoutMs)) / suspicionDivisor
	for s.delay > minDelay && now.Sub(s.delayTime) >= suspicionDecayInterval {
		s.delay, s.delayTime = time.Duration(float64(s.delay)/suspicionFactor), s.delayTime.Add(suspicionDecayInterval)
	}
	return max(s.delay, minDelay)
}

func (r *route) restartSilence() {
	s := &r.suspicion
	if s.isSuspected = false; s.attemptCount == 0 {
		return
	}
	if s.silentSince = time.Now(); s.timer == nil {
		s.timer = time.AfterFunc(r.getSuspicionDelay(s.silentSince), r.checkSilence)
	} else {
		s.timer.Reset(r.getSuspicionDelay(s.silentSince))
	}
}

func (r *route) recordAnswer() {
	s := &r.suspicion
	if s.silentSince = time.Now(); s.isSuspected {
		s.delay = min(time.Duration(float64(r.getSuspicionDelay(s.silentSince))*suspicionFactor), maxSuspicionDelay)
		s.delayTime = s.silentSince
		r.restartSilence()
	}
}

func (r *route) checkSilence() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s, now := &r.suspicion, time.Now()
	switch silence, delay := now.Sub(s.silentSince), r.getSuspicionDelay(now); {
	case s.attemptCount == 0:
	case silence < delay:
		s.timer.Reset(delay - silence)
	default:
		s.isSuspected = true
		if r.startLocating(min(max(silence, minLocateTimeout), maxLocateTimeout)); !s.isLocating {
			s.timer.Reset(delay) // The topology may have arrived by then.
		}
	}
}

// suspectOwner reports a silence that a watch has detected.
func (r *route) suspectOwner() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.startLocating(minLocateTimeout)
}

// startLocating asks the backups for timeout who owns the tile, unless they are being asked.
func (r *route) startLocating(timeout time.Duration) {
	called := r.target.Load()
	if r.suspicion.isLocating || len(r.replicas) == 0 || called.ctx.Err() != nil {
		return
	}
	r.suspicion.isLocating = true
	go func() {
		// A silent backup must not delay the next call to the other one.
		ctx, cancel := context.WithTimeout(called.ctx, timeout+minLocateTimeout/2)
		defer cancel()
		var calls sync.WaitGroup
		for _, address := range r.listBackups() {
			if !called.isGateway || r.router.isConnected(address) {
				calls.Go(func() { r.locateOwner(ctx, endpoint{address: address}, timeout) })
			}
		}
		sleep(ctx, timeout)
		calls.Wait()
		r.mutex.Lock()
		r.suspicion.isLocating = false
		r.mutex.Unlock()
		r.checkSilence()
	}()
}

// locateOwner also connects to the backup for writes, so that no handshake follows an election.
func (r *route) locateOwner(ctx context.Context, backup endpoint, timeout time.Duration) {
	c := r.router.client
	if r.isWritten.Load() {
		c.getWriteStream(backup)
	}
	// A greater epoch of the same owner says only that the client's epoch was old.
	for isNewer := true; isNewer && ctx.Err() == nil; {
		r.mutex.Lock()
		request := &sheafv1.LocateTileRequest{Tile: r.tile, SuspectedEpoch: r.epoch, TimeoutMs: uint32(timeout.Milliseconds())}
		r.mutex.Unlock()
		response, _ := readNode(ctx, c, backup, multiplex.KindLocateTile, request, sheafv1connect.SheafServiceClient.LocateTile)
		owner := response.GetOwner() // nil after an error
		r.offerOwner(owner.GetClientAddress(), owner.GetEpoch())
		isNewer = owner.GetClientAddress() != "" && owner.GetEpoch() > request.SuspectedEpoch
	}
}
