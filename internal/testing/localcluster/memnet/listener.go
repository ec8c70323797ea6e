// Package memnet replaces loopback TCP in tests that run under testing/synctest. A goroutine that waits for a real
// socket keeps the fake clock from advancing, while one that waits for these connections does not.
//
// As with TCP, a dial succeeds before the listener accepts, a write waits only while a buffer is full, and a dial of an
// address without a listener is refused. All tests of a process share one set of addresses.
package memnet

import (
	"context"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"testing"
)

const (
	firstPort, portCount = 10_000, 50_000
	// backlogSize is Linux's default of net.core.somaxconn.
	backlogSize = 4096
)

// registry assigns the ports in turn, so that the address of a closed listener does not reach that of another test.
var registry = struct {
	sync.Mutex
	listeners     map[string]*listener
	assignedCount int
}{listeners: map[string]*listener{}}

type listener struct {
	address  *net.TCPAddr
	backlog  chan *connection
	isClosed chan struct{}
	// connections holds the listener's end of each connection. The registry's mutex guards it.
	connections []*connection
}

// Listen listens on address, an IP address and a port, where port 0 selects an unused one. The end of the test closes
// the listener and its connections.
func Listen(t testing.TB, address string) net.Listener {
	t.Helper()
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		t.Fatal(err)
	}
	registry.Lock()
	defer registry.Unlock()
	if parsed.Port() == 0 {
		parsed = netip.AddrPortFrom(parsed.Addr(), uint16(firstPort+registry.assignedCount%portCount))
		registry.assignedCount++
	}
	if registry.listeners[parsed.String()] != nil {
		t.Fatalf("address %s already has a listener", parsed)
	}
	l := &listener{address: net.TCPAddrFromAddrPort(parsed), backlog: make(chan *connection, backlogSize), isClosed: make(chan struct{})}
	registry.listeners[parsed.String()] = l
	t.Cleanup(func() {
		_ = l.Close() // The test may have closed it.
		for _, accepted := range l.connections {
			_ = accepted.Close()
		}
	})
	return l
}

// Dial has the signature of net.Dialer.DialContext.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	registry.Lock()
	defer registry.Unlock()
	l := registry.listeners[address]
	if l == nil || len(l.backlog) == backlogSize {
		parsed, _ := netip.ParseAddrPort(address) // A host name leaves the error without an address.
		return nil, &net.OpError{Op: "dial", Net: network, Addr: net.TCPAddrFromAddrPort(parsed), Err: os.NewSyscallError("connect", syscall.ECONNREFUSED)}
	}
	dialerAddress := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: firstPort + len(l.connections)%portCount}
	dialed, accepted := newConnectionPair(dialerAddress, l.address)
	l.connections = append(l.connections, accepted)
	l.backlog <- accepted
	return dialed, nil
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.backlog:
		return accepted, nil
	case <-l.isClosed:
		return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.address, Err: net.ErrClosed}
	}
}

// Close also closes the connections that were not accepted.
func (l *listener) Close() error {
	registry.Lock()
	defer registry.Unlock()
	if registry.listeners[l.address.String()] != l {
		return &net.OpError{Op: "close", Net: "tcp", Addr: l.address, Err: net.ErrClosed}
	}
	delete(registry.listeners, l.address.String())
	close(l.isClosed)
	for {
		select {
		case unaccepted := <-l.backlog:
			_ = unaccepted.Close()
		default:
			return nil
		}
	}
}

func (l *listener) Addr() net.Addr { return l.address }
