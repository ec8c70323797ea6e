package forward

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// These limit one call of ForwardWrites, which holds the owner's event loop for about a millisecond. A larger request goes alone.
const (
	MaxBatchCount = 1024
	MaxBatchBytes = 256 << 10
)

// BatchOverheadBytes is the most that a ForwardWritesRequest adds to its only request: 5 for the tag and length, 23 for start_deadline.
const BatchOverheadBytes = 28

var errNotSent = &node.Error{Code: node.CodeUnavailable, IsRefused: true, Message: "the write reached its deadline before it could be forwarded to the tile's owner"}

// Write is the part of a write request that forwarding uses.
type Write struct {
	// Data is the encoded request.
	Data        []byte
	HasSequence bool
	// Deadline is the node time after which no attempt is forwarded or awaited.
	Deadline time.Duration

	// The result of the last attempt is Err, or else the encoded Response of the Owner that has committed it.
	Err      error
	Response []byte
	Owner    node.Ownership
	// unknownOutcome is the error of the first attempt that may have taken effect.
	unknownOutcome error
	// unansweredAttempt is the last attempt that ended without a response and may still arrive.
	unansweredAttempt *remoteAttempt
}

// RecordFailure records the error of one attempt.
func (w *Write) RecordFailure(err error) {
	if _, isRefused := codec.ClassifyError(err); !isRefused && w.unknownOutcome == nil {
		w.unknownOutcome = err
	}
	w.Err = err
}

// SelectError returns what to report of a write whose last attempt has ended with err, which may be nil. A refusal says
// nothing about an earlier attempt, unless it tells the fate of the sequence.
func (w *Write) SelectError(err error) error {
	if err == nil || w.unknownOutcome == nil {
		return err
	}
	if code, _ := codec.ClassifyError(err); code == connect.CodeAborted || code == connect.CodeAlreadyExists {
		return err
	}
	return w.unknownOutcome
}

// MapErrors replaces the errors that the write has recorded.
func (w *Write) MapErrors(convert func(error) error) {
	for _, err := range []*error{&w.Err, &w.unknownOutcome} {
		if *err != nil {
			*err = convert(*err)
		}
	}
}

// CheckOwnerAnswers returns a refusal unless the node that should own the tile answers a batch without writes. A write that is
// sent to a silent node has an unknown outcome instead.
func (c Call) CheckOwnerAnswers(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, c.OwnerTimeout, errSilent)
	defer cancel()
	runLocally := func() (*sheafv1.ForwardWritesResponse, error) { return new(sheafv1.ForwardWritesResponse), nil }
	if _, err := RelayUnary(ctx, c, c.writes, new(sheafv1.ForwardWritesRequest), runLocally); err != nil {
		return &node.Error{Code: node.CodeUnavailable, IsRefused: true, Message: fmt.Sprintf("no owner is in reach: %v", err)}
	}
	return nil
}

// WriteHandler is this node's own ForwardWrites.
type WriteHandler func(context.Context, *sheafv1.ForwardWritesRequest) (*sheafv1.ForwardWritesResponse, error)

// Write gives each of writes, which are for one tile and in order, its response or its error, by the
// earliest of their deadlines. It returns an error if it gave up waiting for an owner.
func (c Call) Write(ctx context.Context, writes []*Write, runLocally WriteHandler) error {
	now := c.Now()
	for ; len(writes) > 0 && writes[0].Deadline <= now; writes = writes[1:] {
		writes[0].RecordFailure(errNotSent)
	}
	if len(writes) == 0 {
		return nil
	}
	c.Requests.WithLabelValues("write").Add(float64(len(writes)))
	ctx, cancel := context.WithTimeoutCause(ctx, writes[0].Deadline-now, errSilent)
	defer cancel()
	defer c.waitForUnansweredAttempts(ctx, writes)
	return c.callOwner(ctx, c.OwnerTimeout, func(target *topology.Peer) (retryKind, error) {
		c.attemptWrites(ctx, target, writes, runLocally)
		lastError := writes[len(writes)-1].Err
		if writes = selectRetries(writes); len(writes) == 0 {
			if isTimeout(lastError) && !c.Tile.View.Load().IsSuperseded(target) {
				return retryNever, lastError
			}
			return retryNever, nil
		}
		return classifyRetry(writes[0].Err), writes[0].Err
	})
}

// selectRetries returns the failed writes that may be sent again, in order. Such a write has been refused or has
// a sequence, so it cannot apply twice. It also follows every write whose result stands, which it must not overtake.
func selectRetries(writes []*Write) (retries []*Write) {
	for _, write := range writes {
		code, isRefused := codec.ClassifyError(write.Err)
		switch {
		case classifyRetry(write.Err) != retryNever && (isRefused || write.HasSequence):
			retries = append(retries, write)
		case code != connect.CodeInvalidArgument && code != connect.CodeNotFound:
			retries = nil
		}
	}
	return retries
}

// attemptWrites sends writes to target once, and records their results.
func (c Call) attemptWrites(ctx context.Context, target *topology.Peer, writes []*Write, runLocally WriteHandler) {
	request, attempt := new(sheafv1.ForwardWritesRequest), c.newAttempt(target)
	for _, write := range writes {
		request.Requests = append(request.Requests, write.Data)
	}
	var response *sheafv1.ForwardWritesResponse
	var err error
	if c.Owners.IsSelfNode(target) {
		request.StartDeadline = &sheafv1.ProcessTime{ClockNs: int64(writes[0].Deadline)}
		if response, err = runLocally(ctx, request); response.GetIsLate() {
			err = ErrLate
		} else if err != nil && errors.Is(context.Cause(ctx), errSilent) {
			message := fmt.Sprintf("node %q took over tile %q, but the write did not commit in time; the outcome is unknown", target.Name, c.Tile.Name)
			err = unansweredError{&node.Error{Code: node.CodeUnavailable, Message: message}, true}
		}
	} else {
		response, err = c.sendWithStartDeadline(ctx, target, writes, request)
	}
	if err == nil && len(response.Responses) != len(writes) {
		err = fmt.Errorf("node %q sent %d responses, expected %d", target.Name, len(response.Responses), len(writes))
	}
	// Only an answer may confirm target, because the reads that wait for it take that as the result of their probe.
	var owner node.Ownership
	if response != nil || errors.Is(err, ErrLate) {
		owner = attempt.confirmOwner(response.GetEpoch())
	}
	for index, write := range writes {
		if err != nil {
			write.RecordFailure(err)
		} else if failure, isRefused := codec.DecodeWriteError(response.Responses[index]); failure != nil {
			write.RecordFailure(attempt.convertFailure(failure, isRefused))
		} else {
			write.Response, write.Owner, write.Err = response.Responses[index], owner, nil
		}
	}
}
