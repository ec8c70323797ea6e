package forward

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
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
)

const (
	// staleOwnerTimeout is how long a read with allow_stale waits for an owner, beyond its own timeout. It
	// outlasts an election.
	staleOwnerTimeout = 400 * time.Millisecond
	// unconfirmedCheckInterval is how often the owner of a read that accepts an unconfirmed one is suspected.
	// A deposed owner answers such reads promptly, so nothing else would make this node look for its successor.
	unconfirmedCheckInterval = time.Second
)

// ReadRequest is a ReadOverlapRequest or a ReadTileRequest.
type ReadRequest interface {
	proto.Message
	codec.ReadOptions
}

// AcceptsReplica reports whether a node other than a confirmed owner may answer request.
func AcceptsReplica(request ReadRequest) bool {
	return request.GetAllowStale() || request.GetSession() != ""
}

// Read is one call of ReadOverlap or ReadTile.
type Read struct {
	Request ReadRequest
	// RunLocally makes an attempt on this node.
	RunLocally func(isReplicaRead bool) error
	// Reserve accounts for size further bytes of the response as they arrive. Its error ends the attempt.
	Reserve func(size int) error

	// The successful attempt sets these. Owner has no node if a replica answered.
	Response []byte
	Owner    node.Ownership
}

// Read runs the read at the tile's owner. If none answers and the read allows it, a replica does.
func (c Call) Read(ctx context.Context, read *Read) error {
	readTimeout, _, err := codec.ResolveReadOptions(c.Owners.Topology().Origin, c.Tile.Route.Load(), read.Request)
	if err != nil {
		return err
	}
	ownerTimeout, attemptTimeout := c.OwnerTimeout, time.Duration(0)
	if read.Request.GetAllowStale() {
		ownerTimeout, attemptTimeout = staleOwnerTimeout, readTimeout+staleOwnerTimeout
	}
	var lastTarget *topology.Peer
	err = c.callOwner(ctx, ownerTimeout, func(target *topology.Peer) (retryKind, error) {
		lastTarget = target
		err := c.attemptRead(ctx, read, target, sheafv1.ForwardNever, attemptTimeout)
		retry := classifyRetry(err)
		if retry == retryElsewhere && !c.Owners.IsSelfNode(target) && !isTimeout(err) {
			retry = retryUntilTimeout // An owner that cannot confirm its ownership is about to be replaced.
		}
		return retry, err
	})
	if classifyRetry(err) == retryNever || !AcceptsReplica(read.Request) {
		return err
	}
	for _, replica := range c.rankReplicas(c.Tile.Route.Load(), lastTarget) {
		// A replica's failure, such as its lack of the session's write, tells less than the owner'c.
		if ctx.Err() == nil && c.attemptRead(ctx, read, replica, sheafv1.ForwardReplica, readTimeout+c.OwnerTimeout) == nil {
			return nil
		}
	}
	return err
}

// rankReplicas returns the tile's replicas, this node first and the one that has just failed last.
func (c Call) rankReplicas(route *topology.Route, failed *topology.Peer) []*topology.Peer {
	ranks := map[*topology.Peer]int{failed: 1}
	ranks[c.Owners.Topology().Self] = -1
	return slices.SortedStableFunc(slices.Values(route.Replicas), func(a, b *topology.Peer) int { return ranks[a] - ranks[b] })
}

// attemptRead runs the read once at target, which may be this node. A timeout of 0 means none.
func (c Call) attemptRead(ctx context.Context, read *Read, target *topology.Peer, forwardMode string, timeout time.Duration) error {
	isReplicaRead := forwardMode == sheafv1.ForwardReplica
	if c.Owners.IsSelfNode(target) {
		return read.RunLocally(isReplicaRead)
	}
	data, err := proto.Marshal(read.Request)
	if err != nil {
		return err
	}
	c.Requests.WithLabelValues("read").Inc()
	attempt, client := c.newAttempt(target), c.readTile
	if _, isOverlapRead := read.Request.(*sheafv1.ReadOverlapRequest); isOverlapRead {
		client = c.readOverlap
	}
	attempt.ForwardMode, attempt.timeout, attempt.OnBytes = forwardMode, timeout, read.Reserve
	return attempt.run(ctx, func(ctx context.Context) error {
		response, err := client.CallUnary(ctx, connect.NewRequest(&codec.Message{Data: data}))
		if err != nil {
			return err
		}
		if read.Response, read.Owner = response.Msg.Data, (node.Ownership{}); !isReplicaRead {
			read.Owner = attempt.confirmOwner(owners.ParseEpochHeader(response.Header()))
		}
		if AcceptsReplica(read.Request) {
			c.suspectOwner(c.Tile, unconfirmedCheckInterval)
		}
		return nil
	})
}
