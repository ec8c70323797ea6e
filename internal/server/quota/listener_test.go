package quota

import (
	"net"
	"testing"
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
