package server

import (
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestUnknownNameIsUnavailableUntilTheNodeHasCaughtUp(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		// A further server has not seen the node confirm its state, and the paused event loop cannot tell it.
		first := startCluster(t).west
		resume := first.pauseEventLoop(t)
		west := first.startSecondServer(t)
		checkCodes := func(expected connect.Code) {
			for method, body := range map[string]string{
				"Write": `{"tile": "new", "writes": [` + validWrite + `]}`, "ReadTile": `{"tile": "new"}`, "LocateTile": `{"tile": "new"}`,
			} {
				west.callJSON(t, method, body).checkError(t, expected, `"new"`)
			}
		}
		checkCodes(connect.CodeUnavailable)
		resume()
		west.waitUntilReady(t)
		checkCodes(connect.CodeNotFound)
	})
}

// checkCodesAsPeersStop expects not_found while west reaches one peer, and unavailable once it reaches none.
func checkCodesAsPeersStop(t *testing.T, cluster *testCluster, checkCodes func(expected connect.Code)) {
	t.Helper()
	requireNoError(t, cluster.east.server.httpServer.Close())
	checkCodes(connect.CodeNotFound)
	requireNoError(t, cluster.central.server.httpServer.Close())
	checkCodes(connect.CodeUnavailable)
}

func TestWatchOfAnUnknownNameIsUnavailableAtANodeThatIsCutOff(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		checkCodes := func(expected connect.Code) {
			for _, request := range []*sheafv1.WatchRequest{{Tile: "new"}, {Tile: "west", Overlaps: []string{"new"}}} {
				stream, err := cluster.west.client.Watch(t.Context(), request)
				requireNoError(t, err)
				var failure sheafv1.WriteError
				connection := cluster.west.upgradeConnection(t)
				connection.sendFrame(t, multiplex.KindWatch, 1, request)
				connection.receiveFrame(t, multiplex.KindError, 1, &failure)
				if stream.Receive() || connect.CodeOf(stream.Err()) != expected || failure.Code != expected.String() {
					t.Errorf("%v ended with %v, and with %v when multiplexed, expected %v", request, stream.Err(), &failure, expected)
				}
			}
		}
		checkCodesAsPeersStop(t, cluster, checkCodes)
	})
}

func TestUnaryCallOfAnUnknownTileIsUnavailableAtANodeThatIsCutOff(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		checkCodes := func(expected connect.Code) {
			cluster.west.callJSON(t, "LocateTile", `{"tile": "new"}`).checkError(t, expected, `"new"`)
			cluster.west.callJSON(t, "ReadOverlap", `{"tile": "west", "overlap": "new"}`).checkError(t, expected, `"new"`)
			_, readErr := cluster.west.client.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: "new"})
			_, writeErr := cluster.west.client.Write(t.Context(), &sheafv1.WriteRequest{Tile: "new", Writes: []*sheafv1.Write{newPositionWrite("k", 1)}})
			if connect.CodeOf(readErr) != expected || connect.CodeOf(writeErr) != expected {
				t.Errorf("the read failed with %v and the write with %v, expected %v", readErr, writeErr, expected)
			}
		}
		checkCodesAsPeersStop(t, cluster, checkCodes)
	})
}

func TestStreamedCallOfAnUnknownTileIsUnavailableAtANodeThatIsCutOff(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		request := &sheafv1.WriteRequest{Tile: "new", Writes: []*sheafv1.Write{newPositionWrite("k", 1)}}
		checkCodes := func(expected connect.Code) {
			stream, err := cluster.west.client.WriteStream(t.Context())
			requireNoError(t, err)
			requireNoError(t, stream.Send(request))
			requireNoError(t, stream.CloseRequest())
			streamed, err := stream.Receive()
			requireNoError(t, err)
			requireNoError(t, stream.CloseResponse())
			var multiplexed sheafv1.WriteResponse
			var readFailure sheafv1.WriteError
			connection := cluster.west.upgradeConnection(t)
			connection.sendFrame(t, multiplex.KindWrite, 0, request)
			connection.receiveFrame(t, multiplex.KindWrite, 0, &multiplexed)
			connection.sendFrame(t, multiplex.KindReadTile, 1, &sheafv1.ReadTileRequest{Tile: "new"})
			connection.receiveFrame(t, multiplex.KindError, 1, &readFailure)
			for name, failure := range map[string]*sheafv1.WriteError{"WriteStream": streamed.Error, "multiplexed write": multiplexed.Error, "multiplexed read": &readFailure} {
				if failure.GetCode() != expected.String() {
					t.Errorf("%s failed with %v, expected %v", name, failure, expected)
				}
			}
		}
		checkCodesAsPeersStop(t, cluster, checkCodes)
	})
}

func TestFirstResponseHasTheOrigin(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		first := startCluster(t).west
		first.waitForClusterState(t)
		west := first.startSecondServer(t)
		waitUntil(t, "the server has caught up without any request", west.server.hasCaughtUp.Load)
		if header := west.callJSON(t, "LocateTile", `{"tile": "west"}`).header; header.Get(sheafv1.ClusterOriginHeader) == "" {
			t.Errorf("the headers are %v, expected %s", header, sheafv1.ClusterOriginHeader)
		}
	})
}
