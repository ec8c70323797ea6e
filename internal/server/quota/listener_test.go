package quota

import (
	"net"
	"testing"
	"time"
)

func TestAnonymousConnectionsEvictOnlyEachOther(t *testing.T) {
	pool := NewConnectionPool(ConnectionLimits{NewLimit("all", 4), NewLimit("streams", 3), NewLimit("anonymous", 2), NewLimit("calls", 1), NewLimit("anonymous_calls", 1)})
	addConnection := func() *Connection {
		accepted, _ := net.Pipe()
		return pool.Add(accepted)
	}
	authenticated := addConnection()
	authenticated.MarkAuthenticated()
	authenticated.BeginUnadmittedCall(1)
	for range 8 {
		if !addConnection().BeginUnadmittedCall(1) {
			t.Error("a new connection's call was refused, expected the eviction of the previous connection")
		}
	}
	for range 8 {
		addConnection()
	}
	if count := pool.All.Usage.Load(); authenticated.isClosed || count != 3 {
		t.Errorf("%d connections are open and isClosed is %v, expected the authenticated one and 2 others", count, authenticated.isClosed)
	}
}

// The server's tests of small responses behind large ones use in-memory connections, which hold as little.
func TestKernelQueuesFewUnsentBytes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	connection := NewConnectionPool(ConnectionLimits{All: NewLimit("all", 1), Anonymous: NewLimit("anonymous", 1)}).Add(accepted)
	defer accepted.Close()
	// The peer reads nothing, so the write fills the socket. A stall of the host only makes it write less.
	_ = connection.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
	if count, _ := connection.Write(make([]byte, 16<<20)); count > 1<<20 {
		t.Errorf("the kernel took %d bytes, expected at most 1 MiB", count)
	}
}
