package server

import (
	"context"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
)

// startLocateTile answers from a goroutine of its own, which ends with ctx.
func (m *multiplexer) startLocateTile(ctx context.Context, frame multiplex.Frame) error {
	s, request := m.server, new(sheafv1.LocateTileRequest)
	if err := decodeRequest(frame, request); err != nil {
		return err
	}
	return m.replyLater(request, func() reply {
		response, err := s.locateTile(ctx, m.connection.request.Header, m.getAuthorization(), request)
		if err != nil {
			return m.newErrorReply(frame.Kind, frame.CallID, err)
		}
		return newMessageReply(multiplex.KindResponse, frame.CallID, response)
	})
}

// replyLater runs getReply in a goroutine of its own, as a unary call, or returns a refusal.
func (m *multiplexer) replyLater(request proto.Message, getReply func() reply) error {
	callBytes, err := m.reserveCall(request)
	if err != nil {
		return err
	}
	go func() {
		result := getReply()
		result.callBytes = callBytes
		m.queueReply(result)
	}()
	return nil
}

// startOwnerWatch serves WatchOwners from a goroutine of its own, which ends with ctx or stopOwnerWatch.
func (m *multiplexer) startOwnerWatch(ctx context.Context, callID uint64) error {
	if m.ownerWatches[callID] != nil {
		return newCallIDError(callID)
	}
	if err := m.reserveStream(); err != nil {
		return err
	}
	ctx, m.ownerWatches[callID] = context.WithCancel(ctx)
	go func() {
		defer m.releaseStream()
		// Only a cancellation or the end of the connection ends it, and neither has a response.
		_ = m.server.watchOwners(ctx, func(update *ownerUpdate) error {
			appendUpdate := func(buffer []byte) ([]byte, error) { return append(buffer, update.data...), nil }
			m.queueReply(reply{kind: multiplex.KindResponse, callID: callID, appendPayload: appendUpdate})
			return nil
		})
	}()
	return nil
}

func (m *multiplexer) stopOwnerWatch(callID uint64) {
	if cancel := m.ownerWatches[callID]; cancel != nil {
		delete(m.ownerWatches, callID)
		cancel()
	}
}

func newMessageReply(kind multiplex.Kind, callID uint64, message proto.Message) reply {
	return reply{kind: kind, callID: callID, appendPayload: func(buffer []byte) ([]byte, error) {
		return proto.MarshalOptions{}.MarshalAppend(buffer, message)
	}}
}
