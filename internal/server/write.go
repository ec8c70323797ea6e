package server

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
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
	// request has no Tile, and only Producer and Sequence count, if this node lacks the definition of the tile.
	request node.WriteRequest
	// firstWrite backs request.Writes for a single write, and saves an allocation.
	firstWrite [1]node.Write
	tile       *tileOwner
	// data is the encoded request, if it may be forwarded.
	data []byte
	// size is the memory that the request holds, and has reserved of limits.pendingWriteBytes. It counts
	// data and its decoded form once.
	size int

	pipeline *writePipeline
	// ordinal is the index of the request in its pipeline.
	ordinal uint64
	// startTime and deadline are node times. No attempt is forwarded or awaited after deadline.
	startTime, deadline time.Duration
	// done is handleLocalResult, bound once.
	done       func(node.WriteResults, error)
	isComplete atomic.Bool

	// The result is err, or else response if the request was forwarded, or else results.
	err      error
	response []byte
	results  node.WriteResults
	// owner has committed the request, if err is nil.
	owner node.Ownership
	// unknownOutcome is the error of the first attempt that may have taken effect.
	unknownOutcome error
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
	writes := w.request.Writes
	clear(writes)
	*w = pendingWrite{data: w.data[:0], done: w.done}
	if cap(writes) <= maxPooledWriteCount {
		w.request.Writes = writes[:0]
	}
	if cap(w.data) > maxPooledDataBytes {
		w.data = nil
	}
	pendingWritePool.Put(w)
}

// admitWrite decodes data into pending and reserves its memory. It returns only refusals.
func (s *Server) admitWrite(snapshot *topologySnapshot, pending *pendingWrite, data []byte, mayForward bool) error {
	if pending.request.Writes == nil {
		pending.request.Writes = pending.firstWrite[:0]
	}
	if err := codec.DecodeWriteRequest(snapshot.Local, data, &pending.request); err == nil {
		pending.tile = snapshot.hosted[pending.request.Tile.ID]
	} else if unhosted, isUnhosted := errors.AsType[*codec.NotOwnerError](err); !isUnhosted {
		return err
	} else if pending.tile, pending.request.Tile = s.owners.get(unhosted.Route), nil; !mayForward {
		return s.addOwner(pending.tile.name, err)
	}
	size := requestOverheadBytes + len(pending.request.Writes)*writeOverheadBytes + len(data)
	if err := s.limits.pendingWriteBytes.reserve(size); err != nil {
		return err
	}
	pending.size = size
	return nil
}

// recordFailure records the error of one attempt.
func (w *pendingWrite) recordFailure(err error) {
	if _, isRefused := codec.ClassifyError(err); !isRefused && w.unknownOutcome == nil {
		w.unknownOutcome = err
	}
	w.err = err
}

// needsForwarding reports whether this node's failure of the write calls for another attempt at the next owner.
func (s *Server) needsForwarding(pending *pendingWrite, err error) bool {
	if err == nil || isNotOwner(err) {
		return err != nil
	}
	_, isRefused := codec.ClassifyError(err)
	return classifyRetry(err) != retryNever && (isRefused || pending.request.Producer != "") && !s.owners.isSelfNode(pending.tile.view.Load().Node)
}

// handleLocalResult runs in the event loop. The node does not use a request after calling its Done.
func (w *pendingWrite) handleLocalResult(results node.WriteResults, err error) {
	s, relay := w.pipeline.server, w.pipeline.relay
	if relay != nil && s.needsForwarding(w, err) {
		w.recordFailure(err)
		relay.enqueue(w, true)
		return
	}
	if relay != nil && classifyRetry(err) == retryElsewhere {
		s.findSuccessor(relay.ctx, w.tile)
	}
	w.results, w.owner = results, s.owners.getOwnOwnership(w.tile)
	w.finish(err)
}

// finish records the result of an admitted request's last attempt.
func (w *pendingWrite) finish(err error) {
	pipeline := w.pipeline
	pipeline.server.limits.pendingWriteBytes.release(w.size)
	if err != nil {
		// A refusal says nothing about an earlier attempt, unless it tells the fate of the sequence.
		if code, _ := codec.ClassifyError(err); w.unknownOutcome != nil && code != connect.CodeAborted && code != connect.CodeAlreadyExists {
			err = w.unknownOutcome
		}
		err = pipeline.server.addOwner(w.tile.name, err)
	}
	mayBeBlocked := w.ordinal > 0 && !pipeline.isUnordered && isRefusedAsUnavailable(err)
	w.err = err
	w.isComplete.Store(true) // From here on w may be released.
	if mayBeBlocked {
		pipeline.scheduleBlockingCheck()
	}
	pipeline.reportProgress()
}

// isRefusedAsUnavailable excludes the refusal of a node that is not the owner, whose earlier writes may be about to commit.
func isRefusedAsUnavailable(err error) bool {
	if err == nil || isNotOwner(err) {
		return false
	}
	code, isRefused := codec.ClassifyError(err)
	return isRefused && code == connect.CodeUnavailable
}

// appendWriteResponse appends the sheaf.v1.WriteResponse of a complete request, as of the node time now.
func (s *Server) appendWriteResponse(buffer []byte, write *pendingWrite, now time.Duration) []byte {
	switch {
	case write.err != nil:
		return codec.AppendWriteError(buffer, write.err)
	case write.response != nil:
		return append(buffer, write.response...)
	}
	s.metrics.writeLatency.observe(now - write.startTime)
	return codec.AppendWriteResults(buffer, s.owners.getTopology(), &write.request, write.results)
}

// appendStreamResponse is appendWriteResponse for a request whose failure does not fail a call, and so is counted here.
func (s *Server) appendStreamResponse(buffer []byte, write *pendingWrite, now time.Duration) []byte {
	if write.err != nil {
		code, _ := codec.ClassifyError(write.err)
		s.metrics.countFailure(sheafv1connect.SheafServiceWriteStreamProcedure, code)
	}
	return s.appendWriteResponse(buffer, write, now)
}
