package server

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"
)

// upgradeConnection switches an HTTP/1.1 connection to protocol. The caller must close the connection,
// and read through reader, which may hold input already. A nil connection means that the request failed.
func (s *Server) upgradeConnection(writer http.ResponseWriter, request *http.Request, protocol string) (connection net.Conn, reader *bufio.Reader) {
	if offered := request.Header.Get("Upgrade"); offered != protocol {
		s.refuseRequest(writer, request, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("header Upgrade is %.80q, expected %q over HTTP/1.1", offered, protocol)))
		return nil, nil
	}
	connection, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		s.refuseRequest(writer, request, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("upgrade to %q: %w", protocol, err)))
		return nil, nil
	}
	// After a failure of either call, the caller's first read fails too.
	_ = connection.SetDeadline(time.Time{})
	_, _ = fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", protocol)
	return connection, buffers.Reader
}
