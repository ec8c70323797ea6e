package server

// Forwarding. The node that a client calls finds the tile's owner and repeats the request there. The owner
// forwards nothing further, so a request takes one hop and cannot loop: a node that does not own the tile
// refuses with the owner that it knows, and the first node tries again (journal/forwarding.md).

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
)

const (
	// minOwnerTimeout is how long requests wait for a tile's next owner, counted from the first that found
	// none. A long failure timeout raises it to ownerTimeoutFactor times its value.
	minOwnerTimeout    = time.Second
	ownerTimeoutFactor = 3
	// briefOwnerTimeout is how long a request waits after that, or after its owner has failed it as
	// unavailable. It leaves half of the 100 ms in which a refusal is promised.
	briefOwnerTimeout = 50 * time.Millisecond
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

// forwardClients holds a Connect client for each forwarded method.
type forwardClients struct {
	writes                *connect.Client[sheafv1.ForwardWritesRequest, sheafv1.ForwardWritesResponse]
	watch                 *connect.Client[sheafv1.ForwardWatchRequest, encodedMessage]
	locateTile            *connect.Client[sheafv1.LocateTileRequest, sheafv1.LocateTileResponse]
	readOverlap, readTile *connect.Client[encodedMessage, encodedMessage]
}

func newForwardClients(client *peer.Client) forwardClients {
	return forwardClients{
		writes:      newForwardClient[sheafv1.ForwardWritesRequest, sheafv1.ForwardWritesResponse](client, sheafv1connect.ForwardServiceForwardWritesProcedure),
		watch:       newForwardClient[sheafv1.ForwardWatchRequest, encodedMessage](client, sheafv1connect.ForwardServiceForwardWatchProcedure),
		locateTile:  newForwardClient[sheafv1.LocateTileRequest, sheafv1.LocateTileResponse](client, sheafv1connect.SheafServiceLocateTileProcedure),
		readOverlap: newForwardClient[encodedMessage, encodedMessage](client, sheafv1connect.SheafServiceReadOverlapProcedure),
		readTile:    newForwardClient[encodedMessage, encodedMessage](client, sheafv1connect.SheafServiceReadTileProcedure),
	}
}

func newForwardClient[Request, Response any](client *peer.Client, procedure string) *connect.Client[Request, Response] {
	return connect.NewClient[Request, Response](client, peer.BaseURL+procedure, connect.WithCodec(binaryCodec{}), peer.WithoutCompression)
}

// callOwner runs attempt with the tile's owner, which may be this node, and again with each later one, until
// attempt returns retryNever or the tile has had no owner that answers for timeout. It returns the last error.
func (s *Server) callOwner(ctx context.Context, tile *tileOwner, timeout time.Duration, attempt func(target *topology.Peer) (retryKind, error)) error {
	var firstFailure time.Duration
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		view := tile.view.Load()
		retry, err := attempt(s.owners.selectTarget(tile, view))
		if ctx.Err() != nil && err != nil {
			return context.Cause(ctx)
		}
		if retry == retryNever {
			if err == nil {
				view.recordSuccess()
			}
			return err
		}
		s.findSuccessor(ctx, tile)
		now := s.backend.Now()
		if firstFailure == 0 {
			firstFailure = now
		}
		remaining := briefOwnerTimeout - (now - firstFailure)
		if retry != retryElsewhere {
			remaining = max(remaining, timeout-max(view.recordFailure(now), now-firstFailure))
		}
		isLast := retry == retryElsewhere || retry == retryUntilTimeout && remaining <= delay
		if !isLast {
			remaining = delay
		}
		if !s.waitForChange(ctx, tile, view, remaining) && isLast {
			return hideRedirection(tile, err)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
}

// hideRedirection keeps a caller that relies on forwarding from being sent to another node.
func hideRedirection(tile *tileOwner, err error) error {
	if !isNotOwner(err) {
		return err
	}
	return &node.Error{Code: node.CodeUnavailable, IsRefused: true, Message: fmt.Sprintf("tile %q has no owner in reach: %v", tile.name, err)}
}

func isNotOwner(err error) bool {
	failure, _ := errors.AsType[*node.Error](err)
	return failure != nil && failure.IsNotOwner
}

// classifyRetry returns what a failure calls for, provided that the request may be sent again.
func classifyRetry(err error) retryKind {
	if err == nil {
		return retryNever
	}
	if failure, isUnanswered := errors.AsType[unansweredError](err); isUnanswered && !failure.isTimeout || isNotOwner(err) {
		return retryUntilTimeout
	}
	if code, _ := codec.ClassifyError(err); code == connect.CodeUnavailable {
		return retryElsewhere
	}
	return retryNever
}

// addOwner returns err, with the owner that this node knows if err refuses a tile that it does not own.
func (s *Server) addOwner(tile string, err error) error {
	if !isNotOwner(err) {
		return err
	}
	route, removalError := codec.ResolveRoute(s.owners.getTopology(), tile)
	if removalError != nil {
		return removalError
	}
	return s.addRouteOwner(route, err)
}

// addRouteOwner is addOwner for any route, that of the cluster state included.
func (s *Server) addRouteOwner(route *topology.Route, err error) error {
	if !isNotOwner(err) {
		return err
	}
	refusal := &codec.NotOwnerError{Route: route, Owner: s.owners.getOwnership(route), Detail: err.Error()}
	if s.owners.isSelfNode(refusal.Owner.Node) {
		refusal.Owner.Node = nil
	}
	return refusal
}

// unansweredError is the failure of a call that the other node did not answer. It wraps a *node.Error.
type unansweredError struct {
	error
	// isTimeout is set if the call ran into remoteAttempt.timeout, so that asking the same node again is futile.
	isTimeout bool
}

func (e unansweredError) Unwrap() error { return e.error }

func isTimeout(err error) bool {
	failure, _ := errors.AsType[unansweredError](err)
	return failure.isTimeout
}

var (
	errSuperseded = errors.New("another node owns the tile now")
	errSilent     = errors.New("it has been silent for too long")
)

// remoteAttempt is one call to the node that is believed to own a tile.
type remoteAttempt struct {
	peer.Call
	server *Server
	tile   *tileOwner
	target *topology.Peer
	// timeout, unless 0, ends the call. Otherwise a silent node is given up with its connection.
	timeout time.Duration
	// supersededTimeout is how long the answer to a request that may have arrived is awaited once the tile has another owner.
	supersededTimeout time.Duration
}

func (s *Server) newRemoteAttempt(ctx context.Context, tile *tileOwner, target *topology.Peer) *remoteAttempt {
	attempt := &remoteAttempt{server: s, tile: tile, target: target}
	attempt.Address, attempt.Authorization = target.ClientAddress, getCall(ctx).authorization
	return attempt
}

// run runs a unary call, and suspects the owner for as long as that takes more than suspicionDelay.
func (a *remoteAttempt) run(ctx context.Context, call func(context.Context) error) error {
	if err := a.server.limits.forwardedCalls.reserve(1); err != nil {
		return err
	}
	defer a.server.limits.forwardedCalls.release(1)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if a.timeout > 0 {
		defer time.AfterFunc(a.timeout, func() { cancel(errSilent) }).Stop()
	}
	// A replica may answer whichever node owns the tile.
	if a.ForwardMode != sheafv1.ForwardReplica {
		defer time.AfterFunc(a.server.suspicionDelay, func() {
			a.waitUntilSuperseded(ctx)
			cancel(errSuperseded)
		}).Stop()
	}
	return a.convertError(ctx, call(a.Attach(ctx)))
}

// waitUntilSuperseded also returns when ctx ends.
func (a *remoteAttempt) waitUntilSuperseded(ctx context.Context) {
	for view := a.tile.view.Load(); !view.isSuperseded(a.target) && ctx.Err() == nil; view = a.tile.view.Load() {
		a.server.waitForChange(ctx, a.tile, view, time.Minute)
	}
	if a.MayHaveArrived() {
		select {
		case <-time.After(a.supersededTimeout):
		case <-ctx.Done():
		}
	}
}

// convertError turns the error of a Connect client, whose call had the context ctx, into one of this node.
func (a *remoteAttempt) convertError(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	if limit, isLocal := errors.AsType[*node.Error](err); isLocal && limit.Code == node.CodeResourceExhausted {
		return limit
	}
	failure, _ := errors.AsType[*connect.Error](err)
	if failure == nil || !connect.IsWireError(failure) {
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		return unansweredError{&node.Error{
			Code: node.CodeUnavailable, IsRefused: !a.MayHaveArrived(),
			Message: fmt.Sprintf("node %q did not answer for tile %q: %v", a.target.Name, a.tile.name, err),
		}, errors.Is(err, errSilent)}
	}
	metadata := failure.Meta()
	return a.convertFailure(&sheafv1.WriteError{
		Code: failure.Code().String(), Message: failure.Message(), NotOwner: metadata.Get(sheafv1.NotOwnerHeader) != "",
		OwnerAddress: metadata.Get(sheafv1.OwnerHeader), OwnerEpoch: parseEpochHeader(metadata),
	}, metadata.Get(sheafv1.OutcomeHeader) == sheafv1.OutcomeRefused)
}

// convertFailure returns the error that the other node answered with, and learns the owner that it names.
func (a *remoteAttempt) convertFailure(failure *sheafv1.WriteError, isRefused bool) error {
	a.server.owners.learnAddress(a.tile, failure.OwnerAddress, failure.OwnerEpoch)
	code := connect.CodeUnknown
	_ = code.UnmarshalText([]byte(failure.Code)) // An unknown name leaves CodeUnknown.
	return &node.Error{Code: node.Code(code), IsRefused: isRefused || failure.NotOwner, IsNotOwner: failure.NotOwner, Message: failure.Message}
}

// confirmOwner records that the target has answered as the owner of epoch, and returns that ownership.
func (a *remoteAttempt) confirmOwner(epoch uint64) node.Ownership {
	owner := node.Ownership{Node: a.target, Epoch: epoch}
	a.server.owners.learn(a.tile, owner)
	return owner
}
