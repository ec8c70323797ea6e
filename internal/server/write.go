package server

import (
	"context"
	"time"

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
	request node.WriteRequest
	// firstWrite backs request.Writes for a single write, and saves an allocation.
	firstWrite [1]node.Write
	// size is the memory that the request holds, and has reserved of limits.pendingWriteBytes.
	size      int
	startTime time.Duration

	// The node sets these before it signals completion.
	results node.WriteResults
	err     error
}

// admitWrite decodes data into pending and reserves its memory. It returns only refusals.
func (s *Server) admitWrite(pending *pendingWrite, data []byte) error {
	if pending.request.Writes == nil {
		pending.request.Writes = pending.firstWrite[:0]
	}
	if err := codec.DecodeWriteRequest(s.topology, data, &pending.request); err != nil {
		return err
	}
	size := requestOverheadBytes + len(pending.request.Writes)*writeOverheadBytes + len(data)
	if err := s.limits.pendingWriteBytes.reserve(size); err != nil {
		return err
	}
	pending.size = size
	return nil
}

// completeWrite records the outcome of an admitted request. It runs in the event loop.
func (s *Server) completeWrite(pending *pendingWrite, results node.WriteResults, err error) {
	pending.results, pending.err = results, err
	s.limits.pendingWriteBytes.release(pending.size)
}

func (s *Server) handleWrite(ctx context.Context, message *encodedWriteRequest) (*encodedMessage, error) {
	pending := &pendingWrite{startTime: s.backend.Now()}
	if err := s.admitWrite(pending, message.data); err != nil {
		return nil, err
	}
	completion := make(chan struct{})
	pending.request.Done = func(results node.WriteResults, err error) {
		s.completeWrite(pending, results, err)
		close(completion)
	}
	current := getCall(ctx)
	current.clearRefused()
	s.backend.Submit(func(n *node.Node) { n.Write(&pending.request) })
	select {
	case <-completion:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if pending.err != nil {
		if _, isRefused := codec.ClassifyError(pending.err); isRefused {
			markRefused(current.writer, current.request)
		}
		return nil, pending.err
	}
	s.metrics.writeLatency.observe(s.backend.Now() - pending.startTime)
	data := codec.AppendWriteResults(message.data[:0], s.topology, &pending.request, pending.results)
	return &encodedMessage{(*sheafv1.WriteResponse)(nil), data}, nil
}
