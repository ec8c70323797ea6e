package server

import (
	"context"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// preparedRead starts a validated read. It runs in the event loop, and so does done.
type preparedRead func(n *node.Node, done func(readResult, error))

// readResult is the result of a read, not yet encoded.
type readResult struct {
	cells          []node.Cell
	appendResponse func([]byte) ([]byte, error)
}

func (s *Server) prepareOverlapRead(message *sheafv1.ReadOverlapRequest) (preparedRead, error) {
	request, err := codec.ResolveReadOverlap(s.topology, message)
	if err != nil {
		return nil, err
	}
	return func(n *node.Node, done func(readResult, error)) {
		request.Done = func(result node.OverlapResult, err error) {
			done(readResult{result.Cells, func(buffer []byte) ([]byte, error) {
				return codec.AppendReadOverlapResponse(buffer, &result)
			}}, err)
		}
		n.ReadOverlap(request)
	}, nil
}

func (s *Server) prepareTileRead(message *sheafv1.ReadTileRequest) (preparedRead, error) {
	request, err := codec.ResolveReadTile(s.topology, message)
	if err != nil {
		return nil, err
	}
	return func(n *node.Node, done func(readResult, error)) {
		request.Done = func(result node.TileResult, err error) {
			done(readResult{result.Cells, func(buffer []byte) ([]byte, error) {
				return codec.AppendReadTileResponse(buffer, request, &result)
			}}, err)
		}
		n.ReadTile(request)
	}, nil
}

func (s *Server) handleReadOverlap(ctx context.Context, message *sheafv1.ReadOverlapRequest) (*encodedMessage, error) {
	read, err := s.prepareOverlapRead(message)
	if err != nil {
		return nil, err
	}
	return s.runRead(ctx, read, (*sheafv1.ReadOverlapResponse)(nil))
}

func (s *Server) handleReadTile(ctx context.Context, message *sheafv1.ReadTileRequest) (*encodedMessage, error) {
	read, err := s.prepareTileRead(message)
	if err != nil {
		return nil, err
	}
	return s.runRead(ctx, read, (*sheafv1.ReadTileResponse)(nil))
}

// runRead waits for a read, records its latency, and returns its response, of the type of prototype.
func (s *Server) runRead(ctx context.Context, read preparedRead, prototype proto.Message) (*encodedMessage, error) {
	startTime := s.backend.Now()
	result, err := callNode(ctx, s, read)
	if err != nil {
		return nil, err
	}
	s.metrics.readLatency.observe(s.backend.Now() - startTime)
	size := codec.EstimateSize(result.cells)
	if err := s.reserveResponse(ctx, size); err != nil {
		return nil, err
	}
	data, err := result.appendResponse(make([]byte, 0, size))
	return &encodedMessage{prototype, data}, err
}
