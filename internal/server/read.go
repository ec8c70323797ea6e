package server

import (
	"context"
	"time"

	"connectrpc.com/connect"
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

// readMessage is a ReadOverlapRequest or a ReadTileRequest.
type readMessage interface {
	proto.Message
	codec.ReadOptions
}

func (s *Server) prepareOverlapRead(message *sheafv1.ReadOverlapRequest, isReplicaRead bool) (preparedRead, error) {
	request, err := codec.ResolveReadOverlap(s.owners.getTopology(), message)
	if err != nil {
		return nil, err
	}
	return func(n *node.Node, done func(readResult, error)) {
		request.IsReplicaRead, request.Done = isReplicaRead, func(result node.OverlapResult, err error) {
			done(readResult{result.Cells, func(buffer []byte) ([]byte, error) {
				return codec.AppendReadOverlapResponse(buffer, &result)
			}}, err)
		}
		n.ReadOverlap(request)
	}, nil
}

func (s *Server) prepareTileRead(message *sheafv1.ReadTileRequest, isReplicaRead bool) (preparedRead, error) {
	request, err := codec.ResolveReadTile(s.owners.getTopology(), message)
	if err != nil {
		return nil, err
	}
	return func(n *node.Node, done func(readResult, error)) {
		request.IsReplicaRead, request.Done = isReplicaRead, func(result node.TileResult, err error) {
			done(readResult{result.Cells, func(buffer []byte) ([]byte, error) {
				return codec.AppendReadTileResponse(buffer, request, &result)
			}}, err)
		}
		n.ReadTile(request)
	}, nil
}

func (s *Server) handleReadOverlap(ctx context.Context, message *sheafv1.ReadOverlapRequest) (*encodedMessage, error) {
	return s.serveRead(ctx, &readCall{
		message: message, prototype: (*sheafv1.ReadOverlapResponse)(nil), client: s.forwardClients.readOverlap,
		prepare: func(isReplicaRead bool) (preparedRead, error) { return s.prepareOverlapRead(message, isReplicaRead) },
	})
}

func (s *Server) handleReadTile(ctx context.Context, message *sheafv1.ReadTileRequest) (*encodedMessage, error) {
	return s.serveRead(ctx, &readCall{
		message: message, prototype: (*sheafv1.ReadTileResponse)(nil), client: s.forwardClients.readTile,
		prepare: func(isReplicaRead bool) (preparedRead, error) { return s.prepareTileRead(message, isReplicaRead) },
	})
}

// readCall is one call of ReadOverlap or ReadTile.
type readCall struct {
	message readMessage
	// prototype is a nil pointer of the response's type.
	prototype proto.Message
	client    *connect.Client[encodedMessage, encodedMessage]
	prepare   func(isReplicaRead bool) (preparedRead, error)
	tile      *tileOwner

	// The last successful attempt sets these. owner has no node if a replica answered.
	response []byte
	owner    node.Ownership
}

// acceptsReplica reports whether a node other than a confirmed owner may answer.
func (r *readCall) acceptsReplica() bool {
	return r.message.GetAllowStale() || r.message.GetSession() != ""
}

func (s *Server) serveRead(ctx context.Context, read *readCall) (_ *encodedMessage, err error) {
	if read.tile, err = s.owners.resolveTile(read.message.GetTile()); err != nil {
		return nil, err
	}
	current := getCall(ctx)
	if current.mayForward() {
		err = s.forwardRead(ctx, read)
	} else {
		err = s.addOwner(read.tile.name, s.readLocally(ctx, read, current.forwardMode == sheafv1.ForwardReplica && read.acceptsReplica()))
	}
	if err != nil {
		return nil, err
	}
	setOwnerHeaders(current.writer.Header(), read.owner)
	return &encodedMessage{read.prototype, read.response}, nil
}

// readLocally runs the read on this node, and records its latency.
func (s *Server) readLocally(ctx context.Context, read *readCall, isReplicaRead bool) error {
	start, err := read.prepare(isReplicaRead)
	if err != nil {
		return err
	}
	startTime := s.backend.Now()
	var owner node.Ownership
	result, err := callNode(ctx, s, func(n *node.Node, done func(readResult, error)) {
		start(n, func(result readResult, err error) {
			if !isReplicaRead {
				owner = s.owners.getOwnOwnership(read.tile)
			}
			done(result, err)
		})
	})
	if err != nil {
		return err
	}
	s.observeRead(read.message, startTime)
	size := codec.EstimateSize(result.cells)
	if err := s.reserveResponse(ctx, size); err != nil {
		return err
	}
	read.owner = owner
	read.response, err = result.appendResponse(make([]byte, 0, size))
	return err
}

// observeRead records the latency of a read, unless it refreshes a display.
func (s *Server) observeRead(message readMessage, startTime time.Duration) {
	if overlapRead, _ := message.(*sheafv1.ReadOverlapRequest); !overlapRead.GetPassive() {
		s.metrics.readLatency.observe(s.backend.Now() - startTime)
	}
}
