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
	// forwardedWriteTimeout ends all attempts of a write together, within the 2 s in which it must fail. It grows
	// as the owner timeout exceeds minOwnerTimeout, and by a second for each forwardedBytesPerSecond of a batch.
	forwardedWriteTimeout   = 1900 * time.Millisecond
	forwardedBytesPerSecond = 1 << 20
	// unrepeatableTimeout is how long a former owner may take to answer a write that cannot be sent again.
	// After a handover it answers at once.
	unrepeatableTimeout = 500 * time.Millisecond
)

// forwardWrites gives each of writes, which are for one tile and in order, its response or its error. It
// returns the owner that committed the last of them, and an error if it gave up waiting for an owner.
func (s *Server) forwardWrites(ctx context.Context, tile *tileOwner, writes []*pendingWrite) (owner node.Ownership, err error) {
	s.metrics.forwardedRequests.WithLabelValues("write").Add(float64(len(writes)))
	timeout := forwardedWriteTimeout + max(s.ownerTimeout-minOwnerTimeout, 0)
	for _, write := range writes {
		timeout += time.Duration(len(write.data)) * time.Second / forwardedBytesPerSecond
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errSilent)
	defer cancel()
	err = s.callOwner(ctx, tile, s.ownerTimeout, func(target *topology.Peer) (retryKind, error) {
		if epoch := s.attemptWrites(ctx, tile, target, writes); epoch > 0 {
			owner = node.Ownership{Node: target, Epoch: epoch}
		}
		lastError := writes[len(writes)-1].err
		if writes = selectRetries(writes); len(writes) == 0 {
			if isTimeout(lastError) && !tile.view.Load().isSuperseded(target) {
				return retryNever, lastError
			}
			return retryNever, nil
		}
		return classifyRetry(writes[0].err), writes[0].err
	})
	return owner, err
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

// attemptWrites sends writes to target once, and records their results. It returns the epoch in which any committed.
func (s *Server) attemptWrites(ctx context.Context, tile *tileOwner, target *topology.Peer, writes []*pendingWrite) (epoch uint64) {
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
	for index, write := range writes {
		if err != nil {
			write.recordFailure(err)
		} else if failure, isRefused := codec.DecodeWriteError(response.Responses[index]); failure != nil {
			write.recordFailure(attempt.convertFailure(failure, isRefused))
		} else {
			write.response, write.err = response.Responses[index], nil
		}
	}
	return attempt.confirmOwner(response.GetEpoch()).Epoch
}

func (s *Server) handleForwardWrites(ctx context.Context, request *sheafv1.ForwardWritesRequest) (*sheafv1.ForwardWritesResponse, error) {
	if len(request.Requests) > maxBatchCount {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the batch has %d requests; the limit is %d", len(request.Requests), maxBatchCount))
	}
	writes, response := make([]pendingWrite, len(request.Requests)), new(sheafv1.ForwardWritesResponse)
	var admitted []*node.WriteRequest
	// With one snapshot, a new definition of the tile cannot refuse a request and admit a later one.
	snapshot := s.owners.snapshot.Load()
	// Only the event loop changes completedCount, and the response until completion is closed.
	completion, completedCount, startTime := make(chan struct{}), 0, s.backend.Now()
	for index, data := range request.Requests {
		write := &writes[index]
		if write.err = s.admitWrite(snapshot, write, data, false); write.err != nil {
			continue
		}
		write.request.Done = func(results node.WriteResults, err error) {
			if s.completeWrite(write, results, err); err == nil {
				response.Epoch = write.tile.ownEpoch.Load()
			}
			if completedCount++; completedCount == len(admitted) {
				close(completion)
			}
		}
		admitted = append(admitted, &write.request)
	}
	if len(admitted) > 0 {
		s.backend.Submit(func(n *node.Node) { submitWrites(n, admitted) })
		select {
		case <-completion:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	for index := range writes {
		writes[index].startTime = startTime
		response.Responses = append(response.Responses, s.appendWriteResponse(nil, &writes[index], s.backend.Now()))
	}
	return response, nil
}
