package server

import (
	"context"
	"fmt"
	"math"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// runWrites returns the results of the encoded requests, which the caller releases.
func (s *Server) runWrites(ctx context.Context, mayForward bool, requests ...[]byte) (writes []*pendingWrite, err error) {
	// With one snapshot and one function of the event loop, a change of the tile's definition or owner cannot
	// refuse a request and admit a later one.
	pipeline, snapshot := s.newWritePipeline(ctx, mayForward), s.owners.snapshot.Load()
	for _, data := range requests {
		pipeline.acceptRequest(snapshot, data, nil)
	}
	pipeline.submitBatch(math.MaxInt)
	pipeline.endInput()
	for isLast := false; !isLast && err == nil; {
		writes, isLast, err = pipeline.waitForResults(ctx, writes)
	}
	return writes, err
}

func (s *Server) handleWrite(ctx context.Context, message *encodedWriteRequest) (*encodedMessage, error) {
	current := getCall(ctx)
	current.clearRefused()
	writes, err := s.runWrites(ctx, current.mayForward(), message.data)
	if err != nil {
		return nil, err
	}
	write := writes[0]
	defer write.release()
	if write.err != nil {
		if _, isRefused := codec.ClassifyError(write.err); isRefused {
			markRefused(current.writer, current.request)
		}
		return nil, write.err
	}
	setOwnerHeaders(current.writer.Header(), write.owner)
	return &encodedMessage{(*sheafv1.WriteResponse)(nil), s.appendWriteResponse(nil, write, s.backend.Now())}, nil
}

func (s *Server) handleForwardWrites(ctx context.Context, request *sheafv1.ForwardWritesRequest) (*sheafv1.ForwardWritesResponse, error) {
	if len(request.Requests) > maxBatchCount {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the batch has %d requests; the limit is %d", len(request.Requests), maxBatchCount))
	}
	writes, err := s.runWrites(ctx, false, request.Requests...)
	if err != nil {
		return nil, err
	}
	response, now := new(sheafv1.ForwardWritesResponse), s.backend.Now()
	for _, write := range writes {
		if write.err == nil {
			response.Epoch = write.owner.Epoch
		}
		response.Responses = append(response.Responses, s.appendWriteResponse(nil, write, now))
		write.release()
	}
	return response, nil
}
