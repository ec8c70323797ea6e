package forward

import (
	"cmp"
	"context"
	"slices"
	"sync"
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
	ownerTimeout, allowsStale := c.OwnerTimeout, read.Request.GetAllowStale()
	if allowsStale {
		ownerTimeout = staleOwnerTimeout
	}
	probeContext, endProbes := context.WithCancel(ctx)
	defer endProbes()
	var listReplicas func() <-chan *topology.Peer
	if AcceptsReplica(read.Request) {
		listReplicas = sync.OnceValue(func() <-chan *topology.Peer { return c.probeReplicas(probeContext) })
		defer time.AfterFunc(readTimeout+staleOwnerTimeout/2, func() { listReplicas() }).Stop()
	}
	var lastTarget *topology.Peer
	var deadline time.Duration
	// ownerErr is the latest answer of lastTarget that it is unavailable. Each such answer may take most of ownerTimeout.
	var ownerErr error
	err = c.callOwner(ctx, ownerTimeout, func(target *topology.Peer) (retryKind, error) {
		// callOwner waits for BriefOwnerTimeout after a timeout. A new owner gets the whole time, unless a replica may answer instead.
		if lastTarget == nil || target != lastTarget && !allowsStale {
			deadline = c.Now() + readTimeout + ownerTimeout - BriefOwnerTimeout
		}
		if target != lastTarget {
			lastTarget, ownerErr = target, nil
		}
		waitsWhileResponsive := !allowsStale && ownerErr == nil
		err := c.attemptRead(ctx, read, target, sheafv1.ForwardNever, max(deadline-c.Now(), readTimeout+BriefOwnerTimeout), waitsWhileResponsive)
		retry := classifyRetry(err)
		if isTimeout(err) {
			err = cmp.Or(ownerErr, err)
		} else if retry == retryElsewhere && !c.Owners.IsSelfNode(target) {
			retry, ownerErr = retryUntilTimeout, err // An owner that cannot confirm its ownership is about to be replaced.
		}
		if retry == retryUntilTimeout && allowsStale && c.Now() >= deadline {
			retry = retryElsewhere
		}
		return retry, err
	})
	if classifyRetry(err) == retryNever || listReplicas == nil {
		return err
	}
	for replica := range listReplicas() {
		// A replica's failure, such as its lack of the session's write, tells less than the owner's.
		if ctx.Err() == nil && c.attemptRead(ctx, read, replica, sheafv1.ForwardReplica, readTimeout+c.OwnerTimeout, true) == nil {
			return nil
		}
	}
	return err
}

// probeReplicas yields this node if it is a replica of the tile, and then each other one as it answers a probe. The channel
// is closed within OwnerTimeout.
func (c Call) probeReplicas(ctx context.Context) <-chan *topology.Peer {
	replicas := c.Tile.Route.Load().Replicas
	responsive := make(chan *topology.Peer, len(replicas))
	if index := slices.IndexFunc(replicas, c.Owners.IsSelfNode); index >= 0 {
		responsive <- replicas[index]
	}
	ctx, cancel := context.WithTimeout(ctx, c.OwnerTimeout)
	var probes sync.WaitGroup
	for _, replica := range replicas {
		probes.Go(func() {
			if !c.Owners.IsSelfNode(replica) && c.probeNode(ctx, replica) {
				responsive <- replica
			}
		})
	}
	go func() {
		probes.Wait()
		cancel()
		close(responsive)
	}()
	return responsive
}

// attemptRead runs the read once at target, which may be this node.
func (c Call) attemptRead(ctx context.Context, read *Read, target *topology.Peer, forwardMode string, timeout time.Duration, waitsWhileResponsive bool) error {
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
	attempt.waitsWhileResponsive = waitsWhileResponsive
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
