package server

import (
	"bytes"
	"reflect"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/permission"
)

// replaceToken lets the connection outlast the revocation of its token, so that a rotation interrupts no write and no watch.
// The new token must permit the same, since the open calls were checked against the present one.
func (m *multiplexer) replaceToken(frame multiplex.Frame) error {
	stream, bearer := m.caller.stream, string(frame.Payload)
	if stream == nil {
		return newAccessError(connect.CodeFailedPrecondition, "the cluster runs without credentials")
	}
	token, err := m.server.authorize(permission.Metadata, bearer, m.connection.request)
	if err != nil {
		return err
	}
	if present := m.caller.token; token.Role != present.Role || !reflect.DeepEqual(token.Scope, present.Scope) {
		return newAccessError(connect.CodeFailedPrecondition, "token %q has another role or scope than token %q; open a new connection",
			token.Name, present.Name)
	}
	stream.replaceToken(bearer, token)
	m.caller.token = token
	m.authorization.Store(new("Bearer " + bearer))
	m.writes.mutex.Lock()
	m.writes.pipeline.token, m.writes.pipeline.authorization = token, m.getAuthorization()
	m.writes.mutex.Unlock()
	payload := bytes.Clone(frame.Payload)
	m.queueReply(reply{kind: multiplex.KindToken, appendPayload: func(buffer []byte) ([]byte, error) { return append(buffer, payload...), nil }})
	return nil
}

// getAuthorization returns the header for the calls that the connection causes at other nodes. Any goroutine may call it.
func (m *multiplexer) getAuthorization() string {
	if replaced := m.authorization.Load(); replaced != nil {
		return *replaced
	}
	return m.connection.request.Header.Get("Authorization")
}
