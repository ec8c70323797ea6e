package client

// The ordinary reactions to a late or failed call add load, so they must not grow with the number of calls and tiles when the
// cause is an overloaded node (journal/decisions/surges.md).

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	// refusedReadInterval spaces the retries of all reads that one node has refused for its load. It is the peak rate of a node's reads.
	refusedReadInterval = 5 * time.Millisecond
	// An owner from which input has arrived within maxInputAge is in reach. That is the time from a doubt to its first probe.
	maxInputAge = 500 * time.Millisecond
	// sharedProbeInterval spaces the probes of all tiles of such an owner.
	sharedProbeInterval = time.Second
)

// isOverloadRefusal reports that the node runs, and that another attempt would add to its load.
func isOverloadRefusal(err error) bool {
	return connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeResourceExhausted
}

// reserveRetry returns when a refused read may be repeated, or false if that is after deadline.
func (l *liveness) reserveRetry(deadline time.Time) (retryTime time.Time, isReserved bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	retryTime = time.Now()
	if l.nextRetryTime.After(retryTime) {
		retryTime = l.nextRetryTime
	}
	if retryTime.After(deadline) {
		return retryTime, false
	}
	l.nextRetryTime = retryTime.Add(refusedReadInterval)
	return retryTime, true
}

// waitForRetryTurn follows an overload refusal by called. It reports false if the read's turn would come after deadline.
func waitForRetryTurn(ctx context.Context, called *target, deadline time.Time) bool {
	retryTime, isReserved := called.liveness.reserveRetry(deadline)
	if isReserved {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(called.ctx, cancel)()
		_ = wait.Sleep(ctx, time.Until(retryTime)) // The caller checks its context.
	}
	return isReserved
}

// hasRecentInput reports that the client's connection to destination has received something within maxInputAge.
func (c *Client) hasRecentInput(destination endpoint) bool {
	c.connectionsMutex.Lock()
	current := c.connections[destination]
	c.connectionsMutex.Unlock()
	if current == nil || current.ctx.Err() != nil {
		return false
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	return time.Since(current.inputTime) < maxInputAge
}

// admitsGatewayProbe reports whether the tile may be probed through another node now. If the owner is in reach, and so is a backup
// that would name its successor, a gateway can only forward to the same owner. The tiles of that owner then take turns, which
// still finds out whether both nodes are outdated. It needs the route's mutex.
func (r *route) admitsGatewayProbe() bool {
	called := r.target.Load()
	isConnectedBackup := func(address string) bool { return address != r.owner && r.router.isConnected(address) }
	if called.address != r.owner || !slices.ContainsFunc(r.replicas, isConnectedBackup) || !r.router.client.hasRecentInput(called.endpoint) {
		return true
	}
	return called.liveness.beginReport(report{}, sharedProbeInterval)
}
