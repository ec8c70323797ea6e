package client

import (
	"context"
	"time"

	"connectrpc.com/connect"
)

// staleReadDelay is how long, beyond its own timeout, a read with AllowStale waits for the owner before it turns
// to the backups. A failover ends sooner.
const staleReadDelay = 400 * time.Millisecond

// tileRequest is a read of one tile.
type tileRequest interface {
	GetTile() string
	GetTimeoutMs() uint32
	GetSession() string
	GetAllowStale() bool
}

// tileCall makes one attempt of a read, with session unless that is "".
type tileCall[R any] func(ctx context.Context, destination endpoint, session string) (R, error)

// callTile calls the owner of the request's tile, and retries transient failures.
func callTile[R any](ctx context.Context, c *Client, request tileRequest, call tileCall[R]) (result R, err error) {
	route, err := resolveWithRetries(ctx, c, request.GetTile())
	if err != nil {
		return result, err
	}
	timeout := toDuration(request.GetTimeoutMs()) + c.config.ResponseTimeout
	if request.GetAllowStale() {
		return callWithRetries(ctx, c, route, func(called *target) (R, error) {
			return callReplicas(ctx, route, called, toDuration(request.GetTimeoutMs())+staleReadDelay, timeout, call)
		})
	}
	var session string
	if request.GetSession() == "" {
		session = route.getSession()
	}
	return callWithRetries(ctx, c, route, func(called *target) (R, error) {
		result, err := callTarget(ctx, route, called, timeout, session, call)
		// A confirmed read sees every acknowledged write. If it succeeds after the node has rejected the session,
		// that is of a tile that was created anew or restored.
		if session != "" && connect.IsWireError(err) && getNotOwnerMetadata(err) == nil && !isOverloadRefusal(err) {
			isRejected := isSessionRejection(err)
			if result, err = callTarget(ctx, route, called, timeout, "", call); err == nil && isRejected {
				route.forgetSession(session)
			}
		}
		return result, err
	})
}

// callReplicas makes one attempt at the owner, and then asks all backups, which forward the read or else answer it.
func callReplicas[R any](ctx context.Context, route *route, called *target, ownerTimeout, timeout time.Duration, call tileCall[R]) (R, error) {
	backups := route.listBackups()
	if called.isGateway || len(backups) == 0 {
		return callTarget(ctx, route, called, timeout, "", call)
	}
	// The owner's silence goes on counting during the wait for the backups, which may be as unreachable. The route then turns to a gateway.
	route.beginAttempt()
	defer route.endAttempt(called, "", false, context.Canceled)
	result, err := callTarget(ctx, route, called, ownerTimeout, "", call)
	if !suggestsStaleRoute(err) || called.ctx.Err() != nil {
		return result, err
	}
	type reply struct {
		result R
		err    error
	}
	replies := make(chan reply, len(backups))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if connect.CodeOf(err) == connect.CodeDeadlineExceeded {
		ctx = withReplicaRead(ctx) // A backup that forwards the read would wait for the owner as long again.
	}
	for _, address := range backups {
		go func() {
			result, err := callWithTimeout(ctx, timeout, func(ctx context.Context) (R, error) { return call(ctx, endpoint{address, true}, "") })
			replies <- reply{result, err}
		}()
	}
	for pendingCount, replaced := len(backups), called.ctx.Done(); pendingCount > 0; {
		select {
		case reply := <-replies:
			if pendingCount--; !isTransient(reply.err) {
				return reply.result, reply.err
			}
		case <-replaced:
			if replaced = nil; route.target.Load().isGateway {
				return result, newReplacedError(called)
			}
		}
	}
	return result, err
}

// callTarget makes one attempt, which ends early if called is replaced.
func callTarget[R any](ctx context.Context, route *route, called *target, timeout time.Duration, session string, call tileCall[R]) (R, error) {
	attemptContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(called.ctx, cancel)()
	route.beginAttempt()
	result, err := callWithTimeout(attemptContext, timeout, func(ctx context.Context) (R, error) { return call(ctx, called.endpoint, session) })
	if err != nil && called.ctx.Err() != nil && !connect.IsWireError(err) {
		err = newReplacedError(called)
	}
	if err != nil && ctx.Err() != nil {
		route.endAttempt(called, "", false, context.Canceled) // The caller's deadline says nothing about the route.
	} else {
		route.endAttempt(called, "", isUnconfirmed(result), err)
	}
	return result, err
}

func (c *Client) getRetryTimeout() time.Duration {
	if c.config.DisableRetries {
		return redirectTimeout
	}
	return c.config.RetryTimeout
}

func (c *Client) computeRetryDeadline() time.Time { return time.Now().Add(c.getRetryTimeout()) }

func (c *Client) newBackoff() backoff {
	if c.config.DisableRetries {
		return backoff{maxDelay: minBackoff}
	}
	return backoff{}
}

func (c *Client) isRetriable(err error) bool {
	return isMisrouted(err) || !c.config.DisableRetries && isTransient(err)
}

// hasExpired reports whether a call whose last attempt went to called, which may be nil, must give up.
// DisableRetries always allows an attempt at a new target.
func (c *Client) hasExpired(deadline time.Time, called *target) bool {
	return time.Now().After(deadline) && (!c.config.DisableRetries || called == nil || called.ctx.Err() == nil)
}

func resolveWithRetries(ctx context.Context, c *Client, tile string) (*route, error) {
	return callWithRetries(ctx, c, nil, func(*target) (*route, error) { return c.router.resolveTile(ctx, tile) })
}

// callWithRetries passes attempt the current target of route, or nil if route is nil.
func callWithRetries[R any](ctx context.Context, c *Client, route *route, attempt func(*target) (R, error)) (result R, err error) {
	deadline, retry := c.computeRetryDeadline(), c.newBackoff()
	for {
		if err := c.checkContext(ctx); err != nil {
			return result, err
		}
		var called *target
		if route != nil {
			called = route.target.Load()
		}
		if result, err = attempt(called); err == nil {
			return result, nil
		}
		// For a read, aborted is an expired page token, which no retry repairs.
		if !c.isRetriable(err) || connect.CodeOf(err) == connect.CodeAborted || c.hasExpired(deadline, called) {
			return result, err
		}
		retry.waitForRetry(ctx, called)
		isDue := called == nil || !isOverloadRefusal(err) || waitForRetryTurn(ctx, called, deadline)
		if !isDue || ctx.Err() != nil || c.hasExpired(deadline, called) {
			return result, err
		}
	}
}
