package client

// The ordinary reactions to a late or failed call add load, so they must not grow with the number of calls and tiles when the
// cause is an overloaded node (journal/decisions/surges.md).

import (
	"context"
	"net"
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
	// maxHandshakeWait is how long a middlebox that accepts connections and drops their bytes can hide a gateway.
	maxHandshakeWait = 3 * time.Second
	// maxDialWait is how long a new dial of the owner may delay a probe through a gateway. It exceeds the round trip to any site.
	maxDialWait = 100 * time.Millisecond
	// sharedProbeInterval spaces the probes of all tiles of such an owner. It exceeds the longest gap between those of one tile.
	sharedProbeInterval = 2500 * time.Millisecond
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

// reportAcceptance returns a dial function that reports an accepted connection as progress.
func reportAcceptance(dial dialFunction) dialFunction {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err == nil {
			reportProgress(ctx)
		}
		return connection, err
	}
}

// inspectConnection reports whether the connection to destination has had input within maxInputAge, and whether its host
// has accepted it and its node has yet to answer. The latter counts for maxHandshakeWait, and not if the previous connection has ended like that.
func (c *Client) inspectConnection(destination endpoint) (hasRecentInput, isAwaitingNode bool) {
	current := c.findConnection(destination)
	if current == nil || current.ctx.Err() != nil {
		return false, false
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	isAwaitingNode = current.isUnanswered() && !current.followsUnanswered && time.Since(current.silentSince) < maxHandshakeWait
	return time.Since(current.inputTime) < maxInputAge, isAwaitingNode
}

func (c *connection) isUnanswered() bool { return isClosed(c.accepted) && !c.isOpened() }

// isReconnecting reports that the dials of destination have failed and now succeed, so the failures of its calls are outdated. That
// holds until the new connection has been open for maxInputAge. Its calls may be backing off, so it repeats a failed dial itself.
func (c *Client) isReconnecting(destination endpoint) bool {
	current := c.findConnection(destination)
	if current != nil && !isClosed(current.accepted) {
		current = c.getConnection(destination)
	}
	if current == nil || !current.followsFailedDial {
		return false
	}
	select {
	case <-current.accepted:
	case <-current.ctx.Done():
	case <-time.After(maxDialWait - time.Since(current.createdAt)):
	}
	if !isClosed(current.accepted) || current.ctx.Err() != nil {
		return false
	}
	if current.isOpened() {
		return time.Since(current.openedAt) < maxInputAge
	}
	return time.Since(current.createdAt) < maxHandshakeWait
}

// findConnection returns the latest connection to destination, which may have ended, or nil.
func (c *Client) findConnection(destination endpoint) *connection {
	c.connectionsMutex.Lock()
	defer c.connectionsMutex.Unlock()
	return c.connections[destination]
}

// admitsGatewayProbe reports whether the tile may be probed through another node now. It needs the route's mutex.
//
// A gateway can only forward to the owner, and costs two more connections. It does not help while the owner is in the middle
// of this client's handshake, nor while the owner and a backup that would name its successor are both in reach. In that case the
// owner's tiles share a rare probe, which finds out whether both nodes are outdated.
func (r *route) admitsGatewayProbe() bool {
	called := r.target.Load()
	hasRecentInput, isAwaitingNode := r.router.client.inspectConnection(called.endpoint)
	switch {
	case called.address != r.owner:
		return true
	case hasRecentInput && r.hasConnectedBackup():
		return called.liveness.reserveSharedProbe()
	}
	return !isAwaitingNode
}

// hasConnectedBackup reports that a replica other than the owner answers an owner watch. It needs the route's mutex.
func (r *route) hasConnectedBackup() bool {
	return slices.ContainsFunc(r.replicas, func(address string) bool { return address != r.owner && r.router.isConnected(address) })
}

// reserveSharedProbe reports true once in each sharedProbeInterval, from the end of the first in which it is called.
func (l *liveness) reserveSharedProbe() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	lateness := now.Sub(l.nextProbeTime)
	if lateness >= 0 {
		l.nextProbeTime = now.Add(sharedProbeInterval)
	}
	return lateness >= 0 && lateness < sharedProbeInterval
}
