package server

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
)

// forwardedCopyCount is the weight of a forwarded response, which is copied as its buffer grows.
const forwardedCopyCount = 2

// errUnconfirmedOrigin replaces invalid_argument while the node's directory, and not the session, may be another cluster's.
var errUnconfirmedOrigin = &node.Error{Code: node.CodeUnavailable, IsRefused: true,
	Message: "the session is not from a write to this tile of this node's cluster, and no controller has confirmed this node since its start"}

// preparedRead starts a validated read. It runs in the event loop, and so does done.
type preparedRead func(n *node.Node, done func(readResult, error))

// readResult is the result of a read, not yet encoded. appendResponse releases its cells, so it may be called only once.
type readResult struct {
	estimateSize   func() int
	appendResponse func([]byte) ([]byte, error)
}

func (s *Server) prepareOverlapRead(message *sheafv1.ReadOverlapRequest, isReplicaRead, _ bool) (preparedRead, error) {
	request, err := codec.ResolveReadOverlap(s.owners.Topology(), message)
	if err != nil {
		return nil, err
	}
	return func(n *node.Node, done func(readResult, error)) {
		request.IsReplicaRead, request.Done = isReplicaRead, func(result node.OverlapResult, err error) {
			done(readResult{func() int { return codec.EstimateSize(result.Cells) }, func(buffer []byte) ([]byte, error) {
				defer result.Release()
				return codec.AppendReadOverlapResponse(buffer, s.limits.stripCache, &result), nil
			}}, err)
		}
		n.ReadOverlap(request)
	}, nil
}

func (s *Server) prepareTileRead(message *sheafv1.ReadTileRequest, isReplicaRead, isJSON bool) (preparedRead, error) {
	request, err := codec.ResolveReadTile(s.owners.Topology(), message)
	if err != nil {
		return nil, err
	}
	return func(n *node.Node, done func(readResult, error)) {
		request.IsReplicaRead, request.Done = isReplicaRead, func(result node.TileResult, err error) {
			unsent := result.Cells
			if err == nil {
				unsent, err = request.SkipSentCells(result.Cells)
			}
			done(readResult{func() int { return codec.EstimatePageSize(unsent) }, func(buffer []byte) ([]byte, error) {
				defer result.Release()
				return codec.AppendReadTileResponse(buffer, s.limits.stripCache, request, &result, unsent), nil
			}}, err)
		}
		request.IsJSON = isJSON
		n.ReadTile(request.ReadTileRequest)
	}, nil
}

func (s *Server) handleReadOverlap(ctx context.Context, message *sheafv1.ReadOverlapRequest) (*codec.Message, error) {
	return serveRead(ctx, s, message, s.prepareOverlapRead, (*sheafv1.ReadOverlapResponse)(nil))
}

func (s *Server) handleReadTile(ctx context.Context, message *sheafv1.ReadTileRequest) (*codec.Message, error) {
	return serveRead(ctx, s, message, s.prepareTileRead, (*sheafv1.ReadTileResponse)(nil))
}

// serveRead takes a nil pointer of the response's type as prototype.
func serveRead[Message forward.ReadRequest](ctx context.Context, s *Server, message Message, prepare func(Message, bool, bool) (preparedRead, error), prototype proto.Message) (*codec.Message, error) {
	if err := getCall(ctx).reserveRequest(message); err != nil {
		return nil, err
	}
	local := s.owners.Topology()
	tile, err := s.owners.ResolveTile(message.GetTile())
	if err != nil {
		return nil, s.confirmReadNotFound(ctx, local, message.GetTile(), err)
	}
	if codec.IsForeignSession(local.Origin, tile.Route.Load(), message.GetSession()) {
		if isConfirmed, _ := queryNode(ctx, s, (*node.Node).HasCurrentState); !isConfirmed {
			return nil, errUnconfirmedOrigin
		}
	}
	current, read := getCall(ctx), &forward.Read{Request: message, Reserve: func(size int) error { return s.reserveResponse(ctx, forwardedCopyCount*size) }}
	read.RunLocally = func(isReplicaRead bool) error {
		local := s.owners.Topology()
		start, err := prepare(message, isReplicaRead, current.isForJSON)
		if err != nil {
			return s.confirmReadNotFound(ctx, local, tile.Name, err)
		}
		if err = s.readLocally(ctx, tile, read, start); isReplicaRead {
			read.Owner = node.Ownership{}
		}
		return err
	}
	if current.mayForward() {
		err = s.newForwardCall(ctx, tile).Read(ctx, read)
	} else {
		err = s.addOwner(tile.Name, read.RunLocally(current.forwardMode == sheafv1.ForwardReplica && forward.AcceptsReplica(message)))
	}
	if err != nil {
		return nil, err
	}
	owners.SetHeaders(current.writer.Header(), read.Owner)
	return &codec.Message{Prototype: prototype, Data: read.Response}, nil
}

// readLocally runs the read on this node, and records its latency.
func (s *Server) readLocally(ctx context.Context, tile *owners.Tile, read *forward.Read, start preparedRead) error {
	startTime := s.backend.Now()
	var owner node.Ownership
	result, err := awaitNode(ctx, s, func(done func(readResult, error)) {
		s.queue.submitRead(queuedRead{start: start, arrivalTime: startTime, done: func(result readResult, err error) {
			owner = s.owners.GetOwnOwnership(tile)
			done(result, err)
		}})
	})
	if err != nil {
		return err
	}
	s.observeRead(read.Request, startTime)
	s.yield()
	size := result.estimateSize()
	if err := s.reserveResponse(ctx, size); err != nil {
		return err
	}
	read.Owner = owner
	read.Response, err = result.appendResponse(make([]byte, 0, size))
	return err
}

// observeRead records the latency of a read, unless it refreshes a display.
func (s *Server) observeRead(message forward.ReadRequest, startTime time.Duration) {
	if overlapRead, _ := message.(*sheafv1.ReadOverlapRequest); !overlapRead.GetPassive() {
		s.metrics.readLatency.observe(s.backend.Now() - startTime)
	}
}
