package server

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestConnectionsLeaveDescriptorsForStorage(t *testing.T) {
	for descriptorLimit, expected := range map[int64][2]int64{
		128: {48, 16}, 1024: {720, 240}, 65536: {maxConnectionCount, maxConnectionCount},
	} {
		if acceptedCount, dialedCount := divideDescriptors(descriptorLimit); expected != [2]int64{acceptedCount, dialedCount} {
			t.Errorf("a limit of %d admits %d accepted and %d dialed connections, expected %v", descriptorLimit, acceptedCount, dialedCount, expected)
		}
	}
}

// startSecondServer returns a further server of n's node that believes in a limit of 96 descriptors.
func (n *testNode) startSecondServer(t *testing.T) *testNode {
	listener := memnet.Listen(t, "127.0.0.1:0")
	second := &testNode{local: n.local, server: New(Config{Backend: n, Owners: n.owners, Dial: memnet.Dial}), url: "http://" + listener.Addr().String()}
	second.server.limits, second.httpClient = newLimits(96, 0), &http.Client{Transport: &http.Transport{DialContext: memnet.Dial}}
	go func() { _ = second.server.Serve(listener) }()
	t.Cleanup(func() { _ = second.server.httpServer.Close() })
	return second
}

func TestIdleConnectionsGiveWayToNewOnes(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west.startSecondServer(t)
		watcher, idle := west.upgradeConnection(t), west.upgradeConnection(t)
		watcher.sendFrame(t, multiplex.KindWatch, 1, &sheafv1.WatchRequest{Tile: "west", HeartbeatIntervalMs: 60_000})
		watcher.receiveFrame(t, multiplex.KindResponse, 1, new(sheafv1.WatchResponse))
		limit := west.server.limits.connections
		for range limit.Capacity {
			west.upgradeConnection(t)
			west.upgradeConnection(t)
		}
		if usage := limit.Usage.Load(); usage != limit.Capacity {
			t.Errorf("%d connections are open, expected %d", usage, limit.Capacity)
		}
		idle.checkEnd(t)
		if result := west.callJSON(t, "Write", formatRequest(validWrite)); result.status != http.StatusOK {
			t.Fatalf("a write on a new connection gave %+v, expected status 200", result)
		}
		watcher.receiveFrame(t, multiplex.KindResponse, 1, new(sheafv1.WatchResponse))
	})
}

func TestWatchesCannotTakeEveryConnection(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west.startSecondServer(t)
		var last io.Closer
		for range west.server.limits.streamConnections.Capacity {
			watcher := west.upgradeConnection(t)
			watcher.sendFrame(t, multiplex.KindWatch, 1, &sheafv1.WatchRequest{Tile: "west"})
			watcher.receiveFrame(t, multiplex.KindResponse, 1, new(sheafv1.WatchResponse))
			last = watcher
		}
		var failure sheafv1.WriteError
		excess := west.upgradeConnection(t)
		excess.sendFrame(t, multiplex.KindWatch, 1, &sheafv1.WatchRequest{Tile: "west"})
		if excess.receiveFrame(t, multiplex.KindError, 1, &failure); failure.Code != connect.CodeResourceExhausted.String() {
			t.Errorf("a further watch failed with %v, expected resource_exhausted", &failure)
		}
		if result := west.callJSON(t, "Watch", "\x00\x00\x00\x00\x02{}", "Content-Type", "application/connect+json"); !strings.Contains(result.body, "stream_connections") {
			t.Errorf("a further JSON watch gave %+v, expected a refusal that names stream_connections", result)
		}
		west.waitUntilReady(t)

		requireNoError(t, last.Close())
		limit := west.server.limits.streamConnections
		waitUntil(t, "the closed watch has released its connection", func() bool { return limit.Usage.Load() == limit.Capacity-1 })
	})
}

func TestNewAddressEvictsIdleConnectionsOfTheOldOne(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west.startSecondServer(t)
		for range west.server.limits.connections.Capacity {
			west.upgradeConnection(t)
		}
		listener := memnet.Listen(t, "127.0.0.1:0")
		go func() { _ = west.server.Serve(listener) }()
		socket, err := memnet.Dial(t.Context(), "tcp", listener.Addr().String())
		requireNoError(t, err)
		defer socket.Close()
		waitUntil(t, "a connection is evicted", func() bool { return west.server.limits.connections.RefusalCount.Load() == 1 })
	})
}
