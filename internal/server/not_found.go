package server

// A name that this node does not know may belong to a generation that it has missed. It then answers unavailable,
// because clients do not retry not_found (journal/bugs/clients-and-watches/watch-ended-by-outdated-node.md). The same holds for a
// label that a tile lacks, and for a feature that the cluster version lacks.

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
)

func isNotFound(err error) bool {
	if err == nil {
		return false
	}
	code, _ := codec.ClassifyError(err)
	return code == connect.CodeNotFound
}

// stateRefusal is a final refusal that a later cluster state could lift. It is confirmed like not_found.
type stateRefusal struct{ error }

func (r stateRefusal) Unwrap() error { return r.error }

func isStateRefusal(err error) bool {
	_, matches := errors.AsType[stateRefusal](err)
	return matches
}

func needsConfirmation(err error) bool { return isNotFound(err) || isStateRefusal(err) }

// confirmFeature refuses a call that needs a later cluster version. The refusal is final only if the node has missed no finalization.
func (s *Server) confirmFeature(ctx context.Context, authorization string, feature version.Feature) error {
	local := s.owners.Topology()
	err := codec.RequireFeature(local, feature)
	if err == nil || local.ClusterVersion == 0 {
		return err
	}
	return s.confirmNotFoundByMajority(ctx, local, authorization, "", stateRefusal{err})
}

func newOutdatedError(notFound error) error {
	return &node.Error{Code: node.CodeUnavailable, IsRefused: true, Message: notFound.Error() + ", but the node's topology may be outdated"}
}

// checkCaughtUp records that the node has confirmed its cluster state since it started. It runs in the event loop.
func (s *Server) checkCaughtUp(n *node.Node) {
	if n.IsStateConfirmed() {
		s.hasCaughtUp.Store(true)
	}
	s.hasCurrentState.Store(n.HasCurrentState())
}

// catchUpPollInterval bounds how long a request that does not wait for checkCaughtUp sees an outdated result.
const catchUpPollInterval = 25 * time.Millisecond

// pollCatchUp repeats checkCaughtUp until its results are final, or ctx ends.
func (s *Server) pollCatchUp(ctx context.Context) {
	for (!s.hasCaughtUp.Load() || !s.hasCurrentState.Load()) && wait.Sleep(ctx, catchUpPollInterval) == nil {
		s.startCatchUpCheck()
	}
}

// confirmGeneration is forward.Forwarder.ConfirmGeneration for this node.
func (s *Server) confirmGeneration(ctx context.Context, local *topology.Local, authorization, tile string) bool {
	return s.forwarder.ConfirmGeneration(ctx, local, s.hasCurrentState.Load, authorization, tile)
}

// catchUpCheckTimeout is how long a stalled event loop delays the requests with unknown names, all of them together.
const catchUpCheckTimeout = 500 * time.Millisecond

// catchUpCheck is a submitted call of checkCaughtUp. Its context ends when that returns, or at its timeout.
type catchUpCheck struct{ ctx context.Context }

// startCatchUpCheck submits checkCaughtUp unless it is pending.
func (s *Server) startCatchUpCheck() {
	ctx, cancel := context.WithTimeout(context.Background(), catchUpCheckTimeout)
	if !s.pendingCheck.CompareAndSwap(nil, &catchUpCheck{ctx}) {
		cancel()
		return
	}
	s.backend.Submit(func(n *node.Node) {
		s.checkCaughtUp(n)
		s.pendingCheck.Store(nil)
		cancel()
	})
}

// waitForCatchUpCheck is startCatchUpCheck, and waits for the check.
func (s *Server) waitForCatchUpCheck() {
	s.startCatchUpCheck()
	if check := s.pendingCheck.Load(); check != nil {
		<-check.ctx.Done()
	}
}

// confirmNotFound takes the error, which may be nil, of resolving a request's names in local or a later topology. It turns
// not_found into unavailable while a restarted node catches up. The event loop must not call it.
func (s *Server) confirmNotFound(local *topology.Local, err error) error {
	if !needsConfirmation(err) {
		return err
	}
	if !s.hasCaughtUp.Load() {
		s.waitForCatchUpCheck()
	}
	if latest := s.owners.Topology(); !s.hasCaughtUp.Load() || latest.Generation != local.Generation || latest.ClusterVersion != local.ClusterVersion {
		return newOutdatedError(err)
	}
	return err
}

// confirmNotFoundByMajority is confirmNotFound for a goroutine that delays no other call while it waits. It also asks other nodes,
// since this one may have been cut off, or have started together with an equally outdated one.
func (s *Server) confirmNotFoundByMajority(ctx context.Context, local *topology.Local, authorization, tile string, err error) error {
	if err = s.confirmNotFound(local, err); needsConfirmation(err) && !s.confirmGeneration(ctx, local, authorization, tile) {
		return newOutdatedError(err)
	}
	return err
}

// confirmReadNotFound is confirmNotFoundByMajority for a unary read. It answers a forwarding node before that takes the wait for silence.
func (s *Server) confirmReadNotFound(ctx context.Context, local *topology.Local, tile string, err error) error {
	current := getCall(ctx)
	if !current.mayForward() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, forward.MinOwnerTimeout/2)
		defer cancel()
	}
	return s.confirmNotFoundByMajority(ctx, local, current.authorization, tile, err)
}

// confirmUnknownNames completes the writes of one batch that local has refused as not_found. tile is that of any of them.
func (p *writePipeline) confirmUnknownNames(local *topology.Local, authorization, tile string, writes []*pendingWrite) {
	isConfirmed := p.server.confirmGeneration(p.server.lifetime, local, authorization, tile)
	for _, write := range writes {
		if !isConfirmed {
			write.Err = newOutdatedError(write.Err)
		}
		write.isComplete.Store(true)
	}
	p.reportProgress()
}
