package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

const (
	// maxBatchCount and maxBatchBytes limit one call of ForwardWrites, which holds the owner's event loop for
	// about a millisecond. A larger request goes alone.
	maxBatchCount = 1024
	maxBatchBytes = 256 << 10
	// unrepeatableTimeout is how long a former owner may take to answer a write that cannot be sent again.
	// After a handover it answers at once.
	unrepeatableTimeout = 500 * time.Millisecond
)

var errNotSent = &node.Error{Code: node.CodeUnavailable, IsRefused: true, Message: "the write reached its deadline before it could be forwarded to the tile's owner"}

// forwardWrites gives each of writes, which are for one tile and in order, its response or its error, by the
// earliest of their deadlines. It returns an error if it gave up waiting for an owner.
func (s *Server) forwardWrites(ctx context.Context, tile *tileOwner, writes []*pendingWrite) error {
	now := s.backend.Now()
	for ; len(writes) > 0 && writes[0].deadline <= now; writes = writes[1:] {
		writes[0].recordFailure(errNotSent)
	}
	if len(writes) == 0 {
		return nil
	}
	s.metrics.forwardedRequests.WithLabelValues("write").Add(float64(len(writes)))
	ctx, cancel := context.WithTimeoutCause(ctx, writes[0].deadline-now, errSilent)
	defer cancel()
	return s.callOwner(ctx, tile, s.ownerTimeout, func(target *topology.Peer) (retryKind, error) {
		s.attemptWrites(ctx, tile, target, writes)
		lastError := writes[len(writes)-1].err
		if writes = selectRetries(writes); len(writes) == 0 {
			if isTimeout(lastError) && !tile.view.Load().isSuperseded(target) {
				return retryNever, lastError
			}
			return retryNever, nil
		}
		return classifyRetry(writes[0].err), writes[0].err
	})
}

// selectRetries returns the failed writes that may be sent again, in order. Such a write has been refused or has
// a sequence, so it cannot apply twice. It also follows every write whose result stands, which it must not overtake.
func selectRetries(writes []*pendingWrite) (retries []*pendingWrite) {
	for _, write := range writes {
		code, isRefused := codec.ClassifyError(write.err)
		switch {
		case classifyRetry(write.err) != retryNever && (isRefused || write.request.Producer != ""):
			retries = append(retries, write)
		case code != connect.CodeInvalidArgument && code != connect.CodeNotFound:
			retries = nil
		}
	}
	return retries
}

// attemptWrites sends writes to target once, and records their results.
func (s *Server) attemptWrites(ctx context.Context, tile *tileOwner, target *topology.Peer, writes []*pendingWrite) {
	request, attempt := new(sheafv1.ForwardWritesRequest), s.newRemoteAttempt(ctx, tile, target)
	for _, write := range writes {
		request.Requests = append(request.Requests, write.data)
	}
	if slices.ContainsFunc(writes, func(write *pendingWrite) bool { return write.request.Producer == "" }) {
		attempt.supersededTimeout = unrepeatableTimeout
	}
	var response *sheafv1.ForwardWritesResponse
	var err error
	if s.owners.isSelfNode(target) {
		if response, err = s.handleForwardWrites(ctx, request); err != nil && errors.Is(context.Cause(ctx), errSilent) {
			message := fmt.Sprintf("node %q took over tile %q, but the write did not commit in time; the outcome is unknown", target.Name, tile.name)
			err = unansweredError{&node.Error{Code: node.CodeUnavailable, Message: message}, true}
		}
	} else {
		err = attempt.run(ctx, func(ctx context.Context) error {
			result, err := s.forwardClients.writes.CallUnary(ctx, connect.NewRequest(request))
			if err == nil {
				response = result.Msg
			}
			return err
		})
	}
	if err == nil && len(response.Responses) != len(writes) {
		err = fmt.Errorf("node %q sent %d responses, expected %d", target.Name, len(response.Responses), len(writes))
	}
	owner := attempt.confirmOwner(response.GetEpoch())
	for index, write := range writes {
		if err != nil {
			write.recordFailure(err)
		} else if failure, isRefused := codec.DecodeWriteError(response.Responses[index]); failure != nil {
			write.recordFailure(attempt.convertFailure(failure, isRefused))
		} else {
			write.response, write.owner, write.err = response.Responses[index], owner, nil
		}
	}
}
