package daemon

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func TestRawConnectionImplementsConn(t *testing.T) {
	nettest.TestConn(t, func() (accepted, dialed net.Conn, stop func(), err error) {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			return nil, nil, nil, err
		}
		defer listener.Close()
		if dialed, err = net.Dial("tcp", listener.Addr().String()); err != nil {
			return nil, nil, nil, err
		}
		accepted, err = (&rawListener{TCPListener: listener, gate: newClientGate(nil, nil)}).Accept()
		return accepted, dialed, func() { accepted.Close(); dialed.Close() }, err
	})
}
