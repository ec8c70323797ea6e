package server

import (
	"testing"

	"golang.org/x/net/http2"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestGRPCErrorIsTrailersOnlyUnlessAWriteMayHaveApplied(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		check := func(method string, request any, expected bool, headers ...string) {
			connection := cluster.west.dialRawConnection(t)
			requireNoError(t, connection.startCall("POST", "/sheaf.v1.SheafService/"+method, append(headers, "Content-Type", "application/grpc")...))
			connection.sendMessage(t, request, true)
			frame, fields := connection.waitForFrame(t, http2.FrameHeaders).(*http2.MetaHeadersFrame), map[string]string{}
			for _, field := range frame.Fields {
				fields[field.Name] += field.Value
			}
			if frame.StreamEnded() != expected || (fields["grpc-status"] != "") != expected || method == "Write" && (fields["sheaf-outcome"] == "refused") != expected {
				t.Errorf("%s: the first frame has %v and StreamEnded = %v, expected Trailers-Only = %v", method, fields, frame.StreamEnded(), expected)
			}
		}
		check("ReadTile", &sheafv1.ReadTileRequest{Tile: "unknown"}, true)
		check("Watch", &sheafv1.WatchRequest{Tile: "unknown"}, true)
		check("Write", newWestRequest(), true)
		check("Write", newWestRequest(), true, "Origin", "https://example.invalid")
		cluster.west.isIsolated.Store(true)
		check("Write", newWestRequest(newPositionWrite("k", 1)), false)
	})
}
