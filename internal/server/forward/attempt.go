package forward

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/producer"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
)

const (
	// unrepeatableTimeout is how long a former owner may take to answer a write that cannot be sent again.
	// After a handover it answers at once.
	unrepeatableTimeout = 500 * time.Millisecond
	// Its owner is probed after this fraction of the failure timeout.
	probeDelayDivisor = 3
)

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
	caller Call
	target *topology.Peer
	// timeout, unless 0, ends a call of which nothing has arrived for that long. With waitsWhileResponsive, the node must also have missed a probe.
	timeout              time.Duration
	waitsWhileResponsive bool
	// isUnrepeatable makes the call wait for the answer of a former owner, as long as that may still come.
	isUnrepeatable bool
	// processID is that of the start deadline of a batch of writes.
	processID uint64
}

func (c Call) newAttempt(target *topology.Peer) *remoteAttempt {
	return &remoteAttempt{Call: peer.Call{Address: target.ClientAddress, Node: target.Name, Authorization: c.Authorization, IsForJSON: c.IsForJSON}, caller: c, target: target}
}

// run runs a unary call, and suspects the owner for as long as that takes more than suspicionDelay.
func (a *remoteAttempt) run(ctx context.Context, call func(context.Context) error) error {
	if err := a.caller.Calls.Reserve(1); err != nil {
		return err
	}
	defer a.caller.Calls.Release(1)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if a.timeout > 0 {
		defer a.cancelWhenSilent(ctx, cancel).Stop()
	}
	// A replica may answer whichever node owns the tile.
	if a.ForwardMode != sheafv1.ForwardReplica {
		defer time.AfterFunc(a.caller.suspicionDelay, func() {
			a.waitUntilSuperseded(ctx)
			cancel(errSuperseded)
		}).Stop()
	}
	err := call(a.Attach(ctx))
	if connect.CodeOf(err) == connect.CodeUnauthenticated {
		// This node has accepted the token, so a revocation or a new hash has reached only one of the two. A client renews its
		// token only if the node that it calls refuses it.
		message := fmt.Sprintf("node %q and this node do not accept the same tokens yet; retry: %v", a.target.Name, err)
		return &node.Error{Code: node.CodeUnavailable, IsRefused: true, Message: message}
	}
	return a.convertError(ctx, err)
}

// cancelWhenSilent applies timeout until ctx ends, or until the returned timer is stopped in time.
func (a *remoteAttempt) cancelWhenSilent(ctx context.Context, cancel context.CancelCauseFunc) *time.Timer {
	return time.AfterFunc(a.timeout/2, func() {
		for readCount := uint64(0); ; {
			probeContext, endProbe := context.WithTimeout(ctx, a.timeout/2)
			isResponsive := a.waitsWhileResponsive && a.caller.probeNode(probeContext, a.target)
			<-probeContext.Done()
			if endProbe(); !isResponsive && a.ReadCount() == readCount {
				cancel(errSilent)
			}
			if readCount = a.ReadCount(); wait.Sleep(ctx, a.timeout/2) != nil {
				return
			}
		}
	})
}

// waitUntilSuperseded also returns when ctx ends.
func (a *remoteAttempt) waitUntilSuperseded(ctx context.Context) {
	c, startTime := a.caller, time.Now()
	// A probe tells a former owner that is about to answer, as after a handover, from a frozen one.
	var isResponsive atomic.Bool
	if a.isUnrepeatable {
		defer time.AfterFunc(c.FailureTimeout/probeDelayDivisor, func() { isResponsive.Store(c.probeNode(ctx, a.target)) }).Stop()
	}
	for view := c.Tile.View.Load(); !view.IsSuperseded(a.target) && ctx.Err() == nil; view = c.Tile.View.Load() {
		c.WaitForChange(ctx, c.Tile, view, time.Minute)
	}
	if !a.isUnrepeatable || !a.MayHaveArrived() {
		return
	}
	answerContext, cancel := context.WithTimeout(ctx, unrepeatableTimeout)
	defer cancel()
	if wait.Sleep(answerContext, c.FailureTimeout-time.Since(startTime)) == nil && isResponsive.Load() {
		<-answerContext.Done()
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
	// The other node is told the deadline in whole milliseconds, and so may reach it first.
	if connect.CodeOf(err) == connect.CodeDeadlineExceeded {
		err = errSilent
	}
	failure, _ := errors.AsType[*connect.Error](err)
	if failure == nil || !connect.IsWireError(failure) {
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		return unansweredError{&node.Error{
			Code: node.CodeUnavailable, IsRefused: !a.MayHaveArrived(),
			Message: fmt.Sprintf("node %q did not answer for tile %q: %v", a.target.Name, a.caller.Tile.Name, err),
		}, errors.Is(err, errSilent)}
	}
	metadata := failure.Meta()
	minProducerStamp, expiryAgeMs := sheafv1.ParseExpiryHeaders(metadata)
	return a.convertFailure(&sheafv1.WriteError{
		MinProducerStamp: minProducerStamp, ExpiryAgeMs: expiryAgeMs,
		Code: failure.Code().String(), Message: failure.Message(), NotOwner: metadata.Get(sheafv1.NotOwnerHeader) != "",
		OwnerAddress: metadata.Get(sheafv1.OwnerHeader), OwnerEpoch: owners.ParseEpochHeader(metadata),
	}, metadata.Get(sheafv1.OutcomeHeader) == sheafv1.OutcomeRefused)
}

// convertFailure returns the error that the other node answered with, and learns the owner that it names.
func (a *remoteAttempt) convertFailure(failure *sheafv1.WriteError, isRefused bool) error {
	a.caller.Owners.LearnAddress(a.caller.Tile, failure.OwnerAddress, failure.OwnerEpoch)
	code := connect.CodeUnknown
	_ = code.UnmarshalText([]byte(failure.Code)) // An unknown name leaves CodeUnknown.
	return &node.Error{
		Code: node.Code(code), IsRefused: isRefused || failure.NotOwner, IsNotOwner: failure.NotOwner, Message: failure.Message,
		Expiry: producer.Expiry{MinIssueTime: failure.MinProducerStamp, AgeMs: failure.ExpiryAgeMs}, IsForwardedClaim: failure.ForwardedClaim,
	}
}

// confirmOwner records that the target has answered as the owner of epoch, and returns that ownership.
func (a *remoteAttempt) confirmOwner(epoch uint64) node.Ownership {
	owner := node.Ownership{Node: a.target, Epoch: epoch}
	a.caller.Owners.Learn(a.caller.Tile, owner)
	a.caller.recordAnswer(a.target)
	return owner
}
