package server

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// The memory of a decoded request beyond its encoded size.
const (
	requestOverheadBytes = 256
	writeOverheadBytes   = 96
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
	size      int
	startTime time.Duration

	// The result is err, or else response if the request was forwarded, or else results.
	err      error
	response []byte
	results  node.WriteResults
	// unknownOutcome is the error of the first attempt that may have taken effect.
	unknownOutcome error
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

// completeWrite records the final result of an admitted request.
func (s *Server) completeWrite(pending *pendingWrite, results node.WriteResults, err error) {
	s.limits.pendingWriteBytes.release(pending.size)
	if pending.results, pending.err = results, err; err == nil {
		return
	}
	// A refusal says nothing about an earlier attempt, unless it tells the fate of the sequence.
	if code, _ := codec.ClassifyError(err); pending.unknownOutcome != nil && code != connect.CodeAborted && code != connect.CodeAlreadyExists {
		pending.err = pending.unknownOutcome
	}
	pending.err = s.addOwner(pending.tile.name, pending.err)
}

// submitWrites runs in the event loop.
func submitWrites(n *node.Node, requests []*node.WriteRequest) {
	n.PrefetchWrites(requests)
	for _, request := range requests {
		n.Write(request)
	}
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

func (s *Server) handleWrite(ctx context.Context, message *encodedWriteRequest) (*encodedMessage, error) {
	current, pending := getCall(ctx), &pendingWrite{startTime: s.backend.Now(), data: message.data}
	if err := s.admitWrite(s.owners.snapshot.Load(), pending, message.data, current.mayForward()); err != nil {
		return nil, err
	}
	current.clearRefused()
	var owner node.Ownership
	isForwarded := current.mayForward() && !s.owners.isLocal(pending)
	if !isForwarded {
		completion := make(chan struct{})
		pending.request.Done = func(results node.WriteResults, err error) {
			if owner, isForwarded = s.owners.getOwnOwnership(pending.tile), current.mayForward() && s.needsForwarding(pending, err); isForwarded {
				pending.recordFailure(err)
			} else {
				s.completeWrite(pending, results, err)
			}
			close(completion)
		}
		s.backend.Submit(func(n *node.Node) { n.Write(&pending.request) })
		select {
		case <-completion:
		case <-ctx.Done():
			go func() {
				if <-completion; isForwarded {
					s.completeWrite(pending, "", pending.err)
				}
			}()
			return nil, ctx.Err()
		}
	}
	if isForwarded {
		owner, _ = s.forwardWrites(ctx, pending.tile, []*pendingWrite{pending}) // The write has its own error.
		s.completeWrite(pending, "", hideRedirection(pending.tile, pending.err))
	}
	if pending.err != nil {
		if _, isRefused := codec.ClassifyError(pending.err); isRefused {
			markRefused(current.writer, current.request)
		}
		return nil, pending.err
	}
	setOwnerHeaders(current.writer.Header(), owner)
	return &encodedMessage{(*sheafv1.WriteResponse)(nil), s.appendWriteResponse(nil, pending, s.backend.Now())}, nil
}
