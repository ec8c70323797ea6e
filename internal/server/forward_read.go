package server

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

const (
	// staleOwnerTimeout is how long a read with allow_stale waits for an owner, beyond its own timeout. It
	// outlasts an election.
	staleOwnerTimeout = 400 * time.Millisecond
	// unconfirmedCheckInterval is how often the owner of a read that accepts an unconfirmed one is suspected.
	// A deposed owner answers such reads promptly, so nothing else would make this node look for its successor.
	unconfirmedCheckInterval = time.Second
)

// forwardRead runs the read at the tile's owner. If none answers and the read allows it, a replica does.
func (s *Server) forwardRead(ctx context.Context, read *readCall) error {
	readTimeout, _, err := codec.ResolveReadOptions(s.owners.getTopology().Origin, read.tile.route.Load(), read.message)
	if err != nil {
		return err
	}
	ownerTimeout, attemptTimeout := s.ownerTimeout, time.Duration(0)
	if read.message.GetAllowStale() {
		ownerTimeout, attemptTimeout = staleOwnerTimeout, readTimeout+staleOwnerTimeout
	}
	var lastTarget *topology.Peer
	err = s.callOwner(ctx, read.tile, ownerTimeout, func(target *topology.Peer) (retryKind, error) {
		lastTarget = target
		err := s.attemptRead(ctx, read, target, sheafv1.ForwardNever, attemptTimeout)
		retry := classifyRetry(err)
		if retry == retryElsewhere && !s.owners.isSelfNode(target) && !isTimeout(err) {
			retry = retryUntilTimeout // An owner that cannot confirm its ownership is about to be replaced.
		}
		return retry, err
	})
	if classifyRetry(err) == retryNever || !read.acceptsReplica() {
		return err
	}
	for _, replica := range s.rankReplicas(read.tile.route.Load(), lastTarget) {
		// A replica's failure, such as its lack of the session's write, tells less than the owner's.
		if ctx.Err() == nil && s.attemptRead(ctx, read, replica, sheafv1.ForwardReplica, readTimeout+s.ownerTimeout) == nil {
			return nil
		}
	}
	return err
}

// rankReplicas returns the tile's replicas, this node first and the one that has just failed last.
func (s *Server) rankReplicas(route *topology.Route, failed *topology.Peer) []*topology.Peer {
	ranks := map[*topology.Peer]int{failed: 1}
	ranks[s.owners.getTopology().Self] = -1
	return slices.SortedStableFunc(slices.Values(route.Replicas), func(a, b *topology.Peer) int { return ranks[a] - ranks[b] })
}

// attemptRead runs the read once at target, which may be this node. A timeout of 0 means none.
func (s *Server) attemptRead(ctx context.Context, read *readCall, target *topology.Peer, forwardMode string, timeout time.Duration) error {
	isReplicaRead := forwardMode == sheafv1.ForwardReplica
	if s.owners.isSelfNode(target) {
		return s.readLocally(ctx, read, isReplicaRead)
	}
	data, err := proto.Marshal(read.message)
	if err != nil {
		return err
	}
	s.metrics.forwardedRequests.WithLabelValues("read").Inc()
	attempt, receivedBytes, reservedBytes := s.newRemoteAttempt(ctx, read.tile, target), 0, 0
	attempt.ForwardMode, attempt.timeout = forwardMode, timeout
	attempt.OnProgress = func(byteCount int) error {
		if byteCount == 0 {
			return nil
		}
		// The response is reserved as it arrives, in steps that reserveResponse counts.
		if receivedBytes += byteCount; receivedBytes-reservedBytes < largeMessageBytes {
			return nil
		}
		size := receivedBytes - reservedBytes
		reservedBytes = receivedBytes
		return s.reserveResponse(ctx, size)
	}
	return attempt.run(ctx, func(ctx context.Context) error {
		response, err := read.client.CallUnary(ctx, connect.NewRequest(&encodedMessage{data: data}))
		if err != nil {
			return err
		}
		if read.response, read.owner = response.Msg.data, (node.Ownership{}); !isReplicaRead {
			read.owner = attempt.confirmOwner(parseEpochHeader(response.Header()))
		}
		if read.acceptsReplica() {
			s.suspectOwner(read.tile, unconfirmedCheckInterval)
		}
		return nil
	})
}
