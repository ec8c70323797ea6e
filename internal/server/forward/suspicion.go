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
	// successorSearchInterval is about the duration of a failover.
	successorSearchInterval = 250 * time.Millisecond
)

// claimInterval sets lastTime to the node time, and reports so, unless it was set within minInterval.
func (f *Forwarder) claimInterval(lastTime *atomic.Int64, minInterval time.Duration) bool {
	now, previous := f.Now(), lastTime.Load()
	return (previous == 0 || now-time.Duration(previous) >= minInterval) && lastTime.CompareAndSwap(previous, int64(now))
}

// FindSuccessor follows a failure of the call. It asks the replicas other than the owner in the background, at their
// client ports: if the peer datagrams of this node and of that owner are lost, neither learns of an election otherwise.
func (c Call) FindSuccessor() {
	if !c.claimInterval(&c.Tile.SearchedAt, successorSearchInterval) {
		return
	}
	owner := c.Owners.SelectTarget(c.Tile, c.Tile.View.Load())
	for _, replica := range c.Tile.Route.Load().Replicas {
		if replica.ID == owner.ID || c.Owners.IsSelfNode(replica) || c.Calls.Reserve(1) != nil {
			continue
		}
		go func() {
			defer c.Calls.Release(1)
			ctx, cancel := context.WithTimeout(context.Background(), MinOwnerTimeout)
			defer cancel()
			_ = c.locateOwner(ctx, replica) // The next failure of a call asks again.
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

// probeNode reports whether the node asked answers, if only with a refusal, before ctx ends.
func (c Call) probeNode(ctx context.Context, asked *topology.Peer) bool {
	err := c.locateOwner(ctx, asked)
	return err == nil || connect.IsWireError(err)
}

// suspectOwner asks the tile's replicas to check its owner, unless that was done within minInterval.
func (f *Forwarder) suspectOwner(tile *owners.Tile, minInterval time.Duration) {
	if f.claimInterval(&tile.SuspectedAt, minInterval) {
		f.ReportSilence(tile)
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
