package client

import (
	"context"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Linux acknowledges each small segment as soon as it is read, unless the socket is in its "ping-pong" mode. A connection that
// mostly receives events is not, so it sends the node one packet for each that it gets. TCP_QUICKACK = 0 enters that mode, and
// the kernel leaves it whenever an acknowledgement's timer expires. Nodes set TCP_NODELAY, and full segments are still acknowledged
// in pairs, so no response waits for one (journal/decisions/delayed-acknowledgements.md).

// delayingConnection enters that mode again after each read.
type delayingConnection struct {
	net.Conn
	socket syscall.RawConn
}

// delayAcknowledgements wraps the TCP connections that dial opens.
func delayAcknowledgements(dial dialFunction) dialFunction {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		tcpConnection, isTCP := connection.(*net.TCPConn)
		if err != nil || !isTCP {
			return connection, err
		}
		socket, _ := tcpConnection.SyscallConn() // It fails only for a nil connection.
		return delayingConnection{connection, socket}, nil
	}
}

func (c delayingConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	_ = c.socket.Control(disableQuickAcknowledgements) // It fails only for a closed connection.
	return size, err
}

func disableQuickAcknowledgements(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) // A failure only costs packets.
}
