package server

import (
	"context"
	"errors"
	"io"
	"strings"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// connectWriteConnection carries a write stream as a call of the WriteStream method.
type connectWriteConnection struct {
	connection connect.StreamingHandlerConn
	call       *call
	message    encodedWriteRequest
}

func (s *Server) handleWriteStream(ctx context.Context, connectStream *connect.BidiStream[encodedWriteRequest, encodedMessage]) error {
	current := getCall(ctx)
	stream := s.newWriteStream(ctx, current.mayForward())
	stream.connection = &connectWriteConnection{connection: connectStream.Conn(), call: current}
	current.clearRefused()
	current.body.stopDeadline()
	current.body.beforeWait = stream.submitReceived
	if err := connectStream.Conn().Send(nil); err != nil { // only the response headers
		return err
	}
	return stream.serve(ctx)
}

func (c *connectWriteConnection) receiveRequest() (data []byte, refusal, err error) {
	c.message.data = recycleBuffer(c.message.data)
	err = c.connection.Receive(&c.message)
	c.call.body.endMessage()
	c.call.body.stopDeadline()
	switch bodyErr := c.call.body.err; {
	case err == nil:
		return c.message.data, nil, nil
	case errors.Is(err, io.EOF):
		return nil, nil, io.EOF
	case bodyErr != nil && !errors.Is(bodyErr, io.EOF):
		return nil, nil, bodyErr
	}
	if refusal = convertReceiveError(err); refusal != nil {
		return nil, refusal, nil
	}
	return nil, nil, err
}

// convertReceiveError returns a refusal if err concerns one message, which Connect has consumed, or
// nil if the stream cannot continue.
func convertReceiveError(err error) error {
	switch failure := toConnectError(err); failure.Code() {
	case connect.CodeResourceExhausted:
		return codec.ErrRequestTooLarge
	case connect.CodeInvalidArgument:
		const maxMessageBytes = 200 // The decoder quotes the input.
		message := strings.ToValidUTF8(failure.Message()[:min(len(failure.Message()), maxMessageBytes)], "")
		return &node.Error{Code: node.CodeInvalidArgument, IsRefused: true, Message: message}
	default:
		return nil
	}
}

func (c *connectWriteConnection) interruptInput() { _ = c.call.body.Close() }

func (c *connectWriteConnection) sendResponses(writes []*pendingWrite, appendResponse func([]byte, *pendingWrite) []byte) (err error) {
	response := acquireResponse((*sheafv1.WriteResponse)(nil))
	defer releaseResponse(response)
	c.call.writer.cork()
	for _, write := range writes {
		response.data = appendResponse(response.data[:0], write)
		if err = c.connection.Send(response); err != nil {
			break
		}
	}
	return errors.Join(err, c.call.writer.uncork())
}
