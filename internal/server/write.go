package server

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
)

// The memory of a decoded request beyond its encoded size.
const (
	requestOverheadBytes = 256
	writeOverheadBytes   = 96
)

// maxPooledWriteCount and maxPooledDataBytes are the largest capacities of a request's buffers that are kept for reuse.
const (
	maxPooledWriteCount = 256
	maxPooledDataBytes  = 16 << 10
)

// pendingWrite is a write request from its arrival until its response.
type pendingWrite struct {
	// Write has Data only if the request may be forwarded, and a Response only if it was.
	forward.Write
	// request has no Tile, and only Producer and Sequence count, if this node lacks the definition of the tile.
	request node.WriteRequest
	// firstWrite backs request.Writes for a single write, and saves an allocation.
	firstWrite [1]node.Write
	tile       *owners.Tile
	// size is the memory that the request holds, and has reserved of limits.pendingWriteBytes. It counts
	// data and its decoded form once.
	size int

	pipeline *writePipeline
	// ordinal is the index of the request in its pipeline.
	ordinal uint64
	// startTime is the node time of the submission.
	startTime time.Duration
	// done is handleLocalResult, bound once.
	done       func(node.WriteResults, error)
	isComplete atomic.Bool
	// results is that of a commit by this node.
	results node.WriteResults
}

// pendingWritePool halves the garbage of a write, and with it the collections of a busy node.
var pendingWritePool sync.Pool

func acquireWrite() *pendingWrite {
	write, isPooled := pendingWritePool.Get().(*pendingWrite)
	if !isPooled {
		write = new(pendingWrite)
		write.done = write.handleLocalResult
	}
	return write
}

// release returns a complete request to pendingWritePool.
func (w *pendingWrite) release() {
	writes, afterSequences := w.request.Writes, w.request.AfterSequences
	clear(writes)
	*w = pendingWrite{Write: forward.Write{Data: w.Data[:0]}, done: w.done}
	w.request.AfterSequences = afterSequences[:0]
	if cap(writes) <= maxPooledWriteCount {
		w.request.Writes = writes[:0]
	}
	if cap(w.Data) > maxPooledDataBytes {
		w.Data = nil
	}
	pendingWritePool.Put(w)
}

// admitWrite decodes data into pending and reserves its memory. It returns only refusals.
func (s *Server) admitWrite(routing *owners.Routing, pending *pendingWrite, data []byte, mayForward bool) error {
	if pending.request.Writes == nil {
		pending.request.Writes = pending.firstWrite[:0]
	}
	err := s.confirmNotFound(routing.Local, codec.DecodeWriteRequest(routing.Local, data, &pending.request))
	if refusal, _ := errors.AsType[*node.Error](err); err == nil || refusal != nil && refusal == pending.request.Refusal {
		pending.tile = routing.Hosted[pending.request.Tile.ID]
	} else if unhosted, isUnhosted := errors.AsType[*codec.NotOwnerError](err); !isUnhosted {
		return err
	} else if pending.tile, pending.request.Tile = s.owners.Get(unhosted.Route), nil; !mayForward {
		return s.addOwner(pending.tile.Name, err)
	}
	// The owner's own refusal would be final even if it had only missed the finalization.
	if clusterVersion := routing.ClusterVersion; err == nil && clusterVersion != 0 {
		if refusal := pending.request.CheckSupported(clusterVersion); refusal != nil {
			return s.confirmNotFound(routing.Local, stateRefusal{refusal})
		}
	}
	size := requestOverheadBytes + len(pending.request.Writes)*writeOverheadBytes + len(data)
	if err := s.limits.pendingWriteBytes.Reserve(size); err != nil {
		return err
	}
	if pending.size = size; err == nil && len(pending.request.Writes) > 1 {
		pending.request.PrepareDigest()
	}
	return nil
}

// needsForwarding reports whether this node's failure of the write calls for another attempt at the next owner.
func (s *Server) needsForwarding(pending *pendingWrite, err error) bool {
	if err == nil || forward.IsNotOwner(err) {
		return err != nil
	}
	_, isRefused := codec.ClassifyError(err)
	return forward.IsTransient(err) && (isRefused || pending.HasSequence) && !s.owners.IsSelfNode(pending.tile.View.Load().Node)
}

// handleLocalResult runs in the event loop. The node does not use a request after calling its Done.
func (w *pendingWrite) handleLocalResult(results node.WriteResults, err error) {
	s, relay := w.pipeline.server, w.pipeline.relay
	if err == nil && w.request.Producer != "" {
		err = codec.CheckOriginNames(s.owners.Topology(), &w.request, results)
	}
	if err != nil && w.forwardClaim(err) {
		return
	}
	if relay != nil && s.needsForwarding(w, err) {
		w.RecordFailure(err)
		relay.enqueue(w, true)
		return
	}
	if relay != nil && forward.IsTransient(err) {
		s.newForwardCall(relay.ctx, w.tile).FindSuccessor()
	}
	w.results, w.Owner = results, s.owners.GetOwnOwnership(w.tile)
	s.backend.NotifyAfterFlush(w.recordResult(err))
}

// finish is recordResult for any goroutine.
func (w *pendingWrite) finish(err error) { w.recordResult(err).Notify() }

// recordResult records the result of an admitted request's last attempt, and returns the signal that the caller must notify.
func (w *pendingWrite) recordResult(err error) wait.Signal {
	pipeline := w.pipeline
	pipeline.server.limits.pendingWriteBytes.Release(w.size)
	err = pipeline.server.addOwner(w.tile.Name, w.SelectError(err))
	mayBeBlocked := w.ordinal > 0 && !pipeline.isUnordered && isRefusedAsUnavailable(err)
	w.Err = err
	w.isComplete.Store(true) // From here on w may be released.
	if mayBeBlocked {
		pipeline.scheduleBlockingCheck()
	}
	pipeline.hasResults.Store(true)
	return pipeline.hasProgress
}

// isRefusedAsUnavailable excludes the refusal of a node that is not the owner, whose earlier writes may be about to commit.
func isRefusedAsUnavailable(err error) bool {
	if err == nil || forward.IsNotOwner(err) {
		return false
	}
	code, isRefused := codec.ClassifyError(err)
	return isRefused && code == connect.CodeUnavailable
}

// appendWriteResponse appends the sheaf.v1.WriteResponse of a complete request, as of the node time now.
func (s *Server) appendWriteResponse(buffer []byte, write *pendingWrite, now time.Duration) []byte {
	switch {
	case write.Err != nil:
		return codec.AppendWriteError(buffer, write.Err)
	case write.Response != nil:
		return append(buffer, write.Response...)
	}
	s.metrics.writeLatency.observe(now - write.startTime)
	return codec.AppendWriteResults(buffer, s.owners.Topology(), &write.request, write.results)
}

// appendStreamResponse is appendWriteResponse for a request whose failure does not fail a call, and so is counted here.
func (s *Server) appendStreamResponse(buffer []byte, write *pendingWrite, now time.Duration) []byte {
	if write.Err != nil {
		code, _ := codec.ClassifyError(write.Err)
		s.metrics.countFailure(sheafv1connect.SheafServiceWriteStreamProcedure, code)
	}
	return s.appendWriteResponse(buffer, write, now)
}
