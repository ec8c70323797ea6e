// Package forward repeats a client's request at the node that owns its tile. The owner
// forwards nothing further, so a request takes one hop and cannot loop: a node that does not own the tile
// refuses with the owner that it knows, and the first node tries again (journal/decisions/forwarding.md).
//
// When a client calls node F just after B has taken the tile from A:
//
//	client -> F        ReadOverlap
//	F -> A             ReadOverlap   A is the owner that F knows
//	A -> F             refusal       it names B, with a higher epoch
//	F -> B             ReadOverlap
//	B -> F -> client   response      its headers name B, so the client can call B next time
package forward

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

const (
	// MinOwnerTimeout is how long requests wait for a tile's next owner, counted from the first that found
	// none.
	MinOwnerTimeout = time.Second
	// OwnerTimeoutFactor times the failure timeout applies if that is longer.
	OwnerTimeoutFactor = 3
	// BriefOwnerTimeout is how long a request waits after that, or after its owner has failed it as
	// unavailable. It leaves half of the 100 ms in which a refusal is promised.
	BriefOwnerTimeout = 50 * time.Millisecond
	// A node that is about to own the tile does not tell this one, so it is asked again with a backoff.
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
)

// retryKind tells callOwner what a failed attempt calls for.
type retryKind uint8

const (
	// retryNever returns the attempt's result.
	retryNever retryKind = iota
	// retryElsewhere is for an owner that is unavailable or has run into a timeout. It waits briefly for another to be named.
	retryElsewhere
	// retryUntilTimeout is for a node that is not the owner or did not answer.
	retryUntilTimeout
	// retryForever ignores the timeout.
	retryForever
)

// Config holds what a Forwarder uses of its node.
type Config struct {
	Owners *owners.Table
	// WatchPeers carries the watches, whose responses wait for their clients, and Peers all other calls.
	Peers, WatchPeers *peer.Client
	// WatchWindowBytes is the window of each call of WatchPeers.
	WatchWindowBytes int
	// Now returns the node time.
	Now func() time.Duration
	// ReportSilence asks the replicas of a tile to check its owner. It must not block.
	ReportSilence func(*owners.Tile, directory.Priority)
	// FailureTimeout is that of the node.
	FailureTimeout time.Duration
	// Calls limits the unary calls that wait for another node.
	Calls *quota.Limit
	// Requests counts the forwarded requests by kind.
	Requests *prometheus.CounterVec
}

// Forwarder forwards the calls of one node. Any goroutine may use it.
type Forwarder struct {
	Config
	// OwnerTimeout is how long requests wait for a tile that has no owner in reach.
	OwnerTimeout time.Duration
	// suspicionDelay is the silence of an owner after which its replicas are asked to check it, and the
	// interval at which that request, whose datagrams may be lost, is repeated.
	suspicionDelay time.Duration
	clocks         remoteClocks
	livenessByNode sync.Map // topology.NodeID to *liveness

	writes                *connect.Client[sheafv1.ForwardWritesRequest, sheafv1.ForwardWritesResponse]
	watch                 *connect.Client[sheafv1.ForwardWatchRequest, codec.Message]
	changes               *connect.Client[sheafv1.ForwardChangesRequest, sheafv1.ForwardChangesResponse]
	locateTile            *connect.Client[sheafv1.LocateTileRequest, sheafv1.LocateTileResponse]
	readOverlap, readTile *connect.Client[codec.Message, codec.Message]
}

// New returns a Forwarder. It starts no goroutine.
func New(config Config) *Forwarder {
	return &Forwarder{
		Config:         config,
		OwnerTimeout:   max(MinOwnerTimeout, OwnerTimeoutFactor*config.FailureTimeout),
		suspicionDelay: min(max(config.FailureTimeout/suspicionDivisor, time.Millisecond), maxSuspicionDelay),
		writes:         NewClient[sheafv1.ForwardWritesRequest, sheafv1.ForwardWritesResponse](config.Peers, sheafv1connect.ForwardServiceForwardWritesProcedure),
		watch:          NewClient[sheafv1.ForwardWatchRequest, codec.Message](config.WatchPeers, sheafv1connect.ForwardServiceForwardWatchProcedure),
		changes: NewClient[sheafv1.ForwardChangesRequest, sheafv1.ForwardChangesResponse](
			config.WatchPeers, sheafv1connect.ChangeServiceForwardChangesProcedure),
		locateTile:  NewClient[sheafv1.LocateTileRequest, sheafv1.LocateTileResponse](config.Peers, sheafv1connect.SheafServiceLocateTileProcedure),
		readOverlap: NewClient[codec.Message, codec.Message](config.Peers, sheafv1connect.SheafServiceReadOverlapProcedure),
		readTile:    NewClient[codec.Message, codec.Message](config.Peers, sheafv1connect.SheafServiceReadTileProcedure),
	}
}

// NewClient returns a client of one method of the other nodes.
func NewClient[Request, Response any](client *peer.Client, procedure string) *connect.Client[Request, Response] {
	return connect.NewClient[Request, Response](client, peer.BaseURL+procedure, connect.WithCodec(codec.Binary{}), peer.WithoutCompression)
}

// Call is a client's call for one tile.
type Call struct {
	*Forwarder
	Tile *owners.Tile
	// Authorization is the client's header, since nodes hold no token.
	Authorization string
	// IsForJSON is set if the client gets the response in JSON.
	IsForJSON bool
}

// callOwner runs attempt with the tile's owner, which may be this node, and again with each later one, until
// attempt returns retryNever or the tile has had no owner that answers for timeout. It returns the last error.
func (c Call) callOwner(ctx context.Context, timeout time.Duration, attempt func(target *topology.Peer) (retryKind, error)) error {
	tile := c.Tile
	var firstFailure time.Duration
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		view := tile.View.Load()
		retry, err := attempt(c.Owners.SelectTarget(tile, view))
		if ctx.Err() != nil && err != nil {
			return context.Cause(ctx)
		}
		if retry == retryNever {
			if err == nil {
				view.RecordSuccess()
			}
			return err
		}
		c.FindSuccessor()
		now := c.Now()
		if firstFailure == 0 {
			firstFailure = now
		}
		remaining := BriefOwnerTimeout - (now - firstFailure)
		if retry != retryElsewhere {
			remaining = max(remaining, timeout-max(view.RecordFailure(now), now-firstFailure))
		}
		isLast := retry == retryElsewhere || retry == retryUntilTimeout && remaining <= delay
		if !isLast {
			remaining = delay
		}
		if !c.WaitForChange(ctx, tile, view, remaining) && isLast {
			return HideRedirection(tile, err)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
}

// HideRedirection keeps a caller that relies on forwarding from being sent to another node.
func HideRedirection(tile *owners.Tile, err error) error {
	if !IsNotOwner(err) {
		return err
	}
	return &node.Error{Code: node.CodeUnavailable, IsRefused: true, Message: fmt.Sprintf("tile %q has no owner in reach: %v", tile.Name, err)}
}

// IsNotOwner reports whether err comes from a node that does not own the tile.
func IsNotOwner(err error) bool {
	failure, _ := errors.AsType[*node.Error](err)
	return failure != nil && failure.IsNotOwner
}

// IsTransient reports whether another owner might serve a request that has failed with err.
func IsTransient(err error) bool { return classifyRetry(err) != retryNever }

// classifyRetry returns what a failure calls for, provided that the request may be sent again.
func classifyRetry(err error) retryKind {
	if err == nil {
		return retryNever
	}
	if failure, isUnanswered := errors.AsType[unansweredError](err); isUnanswered && !failure.isTimeout || IsNotOwner(err) {
		return retryUntilTimeout
	}
	if code, _ := codec.ClassifyError(err); code == connect.CodeUnavailable {
		return retryElsewhere
	}
	return retryNever
}

// RelayStream passes on the responses of an idempotent call at the tile's owner, and starts it again at the next one.
// runLocally takes the place of the call while this node is the owner.
func RelayStream[Request, Response any](ctx context.Context, c Call, client *connect.Client[Request, Response], request *Request, send func(*Response) error, runLocally func() error) error {
	callNode := func(target *topology.Peer) error {
		if c.Owners.IsSelfNode(target) {
			return runLocally()
		}
		attempt := c.newAttempt(target)
		stream, err := client.CallServerStream(attempt.Attach(ctx), connect.NewRequest(request))
		if err != nil {
			return attempt.convertError(ctx, err)
		}
		defer stream.Close()
		for stream.Receive() {
			if err := send(stream.Msg()); err != nil {
				return err
			}
		}
		return attempt.convertError(ctx, stream.Err())
	}
	return c.callOwner(ctx, c.OwnerTimeout, func(target *topology.Peer) (retryKind, error) {
		err := callNode(target)
		return classifyRetry(err), err
	})
}
