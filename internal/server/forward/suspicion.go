package forward

import (
	"context"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
)

const (
	// An owner is suspected after this fraction of the failure timeout, or after maxSuspicionDelay. A wrong
	// suspicion costs a few datagrams.
	suspicionDivisor  = 6
	maxSuspicionDelay = 25 * time.Millisecond
	// A call that still waits repeats its suspicion after a quarter of its wait, up to maxRepeatFactor suspicion delays. A thousand
	// such calls would otherwise take a core. By default that stays within the gap that continues a test of the client port.
	maxRepeatFactor = 3
)

// claimInterval sets lastTime to the node time, and reports so, unless it was set within minInterval.
func (f *Forwarder) claimInterval(lastTime *atomic.Int64, minInterval time.Duration) bool {
	now, previous := f.Now(), lastTime.Load()
	return (previous == 0 || now-time.Duration(previous) >= minInterval) && lastTime.CompareAndSwap(previous, int64(now))
}

// FindSuccessor follows a failure of the call. It asks the replicas other than the owner in the background, at their
// client ports: if the peer datagrams of this node and of that owner are lost, neither learns of an election otherwise.
func (c Call) FindSuccessor() {
	now, view := c.Now(), c.Tile.View.Load()
	owner := c.Owners.SelectTarget(c.Tile, view)
	state := c.getLiveness(owner)
	if searchedAt := time.Duration(c.Tile.SearchedAt.Load()); searchedAt != 0 && now-searchedAt < successorSearchInterval || !state.reserveSearch(now) {
		return
	}
	c.Tile.SearchedAt.Store(int64(now))
	for _, replica := range c.Tile.Route.Load().Replicas {
		if replica.ID == owner.ID || c.Owners.IsSelfNode(replica) || c.Calls.Reserve(1) != nil {
			continue
		}
		go func() {
			defer c.Calls.Release(1)
			ctx, cancel := context.WithTimeout(context.Background(), MinOwnerTimeout)
			defer cancel()
			// After an error, the next failure of a call asks again.
			if c.locateOwner(ctx, replica) == nil && c.Tile.View.Load().IsSuperseded(owner) {
				state.recordSuccessor(c.Now())
			}
		}()
	}
}

// locateOwner learns the owner that the node asked knows.
func (c Call) locateOwner(ctx context.Context, asked *topology.Peer) error {
	response, err := c.locateTile.CallUnary(c.newAttempt(asked).Attach(ctx), connect.NewRequest(&sheafv1.LocateTileRequest{Tile: c.Tile.Name, TimeoutMs: 1}))
	if err == nil {
		c.Owners.LearnAddress(c.Tile, response.Msg.Owner.GetClientAddress(), response.Msg.Owner.GetEpoch())
	}
	return err
}

// probeNode reports whether the node asked answers this or any other call, if only with a refusal, before ctx ends.
// All calls that wait for the node share one probe at a time.
func (c Call) probeNode(ctx context.Context, asked *topology.Peer) bool {
	state := c.getLiveness(asked)
	verdict := state.getNextVerdict()
	select {
	case <-verdict.isKnown:
	case <-ctx.Done():
	case state.probeSlot <- struct{}{}:
		defer func() { <-state.probeSlot }()
		if !verdict.hasResult() {
			c.runProbe(ctx, asked, verdict)
		}
	}
	return verdict.hasResult() && verdict.isResponsive
}

// runProbe ends early if the answer to another call gives the verdict.
func (c Call) runProbe(ctx context.Context, asked *topology.Peer, verdict *probeVerdict) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-verdict.isKnown:
			cancel()
		case <-ctx.Done():
		}
	}()
	err := c.locateOwner(ctx, asked)
	// The end of ctx says nothing about the calls with a later deadline.
	if isResponsive := err == nil || connect.IsWireError(err); isResponsive || ctx.Err() == nil {
		c.getLiveness(asked).publishVerdict(isResponsive)
	}
}

// suspectOwner asks the tile's replicas to check its owner, unless that was done within minInterval.
func (f *Forwarder) suspectOwner(tile *owners.Tile, minInterval time.Duration) {
	if f.claimInterval(&tile.SuspectedAt, minInterval) {
		owner := f.Owners.SelectTarget(tile, tile.View.Load())
		f.ReportSilence(tile, f.getLiveness(owner).recordSuspicion(f.Now(), f.suspicionDelay))
	}
}

// WaitForChange suspects the owner until view is replaced, which it reports, or until timeout or the end of ctx.
func (f *Forwarder) WaitForChange(ctx context.Context, tile *owners.Tile, view *owners.View, timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); ; {
		select {
		case <-view.IsReplaced:
			return true
		default:
		}
		f.suspectOwner(tile, f.suspicionDelay)
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return false
		}
		select {
		case <-view.IsReplaced:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(min(remaining, max((timeout-remaining)/4, f.suspicionDelay), maxRepeatFactor*f.suspicionDelay)):
		}
	}
}
