package server

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestLoopbackRejectsForeignHostAndOrigin(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		for _, header := range [][2]string{
			{"Host", "example.invalid"}, {"Host", "127.0.0.1.example.invalid:80"}, {"Host", "localhost.example.invalid"},
			{"Origin", "https://example.invalid"}, {"Origin", "null"}, {"Origin", "http://localhost@example.invalid"},
		} {
			west.callJSON(t, "Write", formatRequest(validWrite), header[:]...).checkRefusal(t, connect.CodePermissionDenied, header[0])
			if result := west.sendHTTP(t, "/metrics", "", header[:]...); result.status != http.StatusForbidden {
				t.Errorf("/metrics with %q gave status %d, expected 403", header, result.status)
			}
		}
		if cells := west.readLocalCells(t); len(cells) != 0 {
			t.Errorf("the tile holds %v, expected nothing", cells)
		}
		for _, header := range [][2]string{{"Host", "LOCALHOST:1"}, {"Host", "[::1]"}, {"Origin", west.url}} {
			if result := west.callJSON(t, "GetTopology", "{}", header[:]...); result.status != http.StatusOK {
				t.Errorf("%q gave %+v, expected status 200", header, result)
			}
		}
	})
}

func TestTokensSeparateReadsFromWrites(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithCredentials(t, t.TempDir())
		west := cluster.west
		reader, writer, request := cluster.readAuthorization(t, "read.token"), cluster.readAuthorization(t, "write.token"), formatRequest(validWrite)

		for _, method := range []string{"Write", "WriteStream", "ReadOverlap", "ReadTile", "Watch", "GetTopology", "GetNodeStatus", "GetClusterStatus", "WatchOwners", "LocateTile", "DeclareLost"} {
			west.callJSON(t, method, "{}").checkRefusal(t, connect.CodeUnauthenticated, "Authorization")
			west.callJSON(t, method, "{}", "Authorization", "Bearer wrong").checkRefusal(t, connect.CodeUnauthenticated, "Authorization")
		}
		_, err := west.client.Write(t.Context(), newWestRequest(newPositionWrite("k", 1)))
		checkGRPCRefusal(t, err, connect.CodeUnauthenticated, "Authorization")
		west.callJSON(t, "Write", request, reader...).checkRefusal(t, connect.CodePermissionDenied, "write token")
		west.callJSON(t, "WriteStream", request, reader...).checkRefusal(t, connect.CodePermissionDenied, "write token")
		result := west.callJSON(t, "ReadTile", `{"tile": "west", "local": true}`, reader...)
		if cells := parseJSON(t, new(sheafv1.ReadTileResponse), result.body).Cells; len(cells) != 0 {
			t.Errorf("the tile holds %v, expected nothing", cells)
		}
		if result := west.callJSON(t, "Write", request, writer...); result.status != http.StatusOK {
			t.Errorf("the write token gave %+v, expected status 200", result)
		}

		for path, expectedStatus := range map[string]int{
			"/": http.StatusOK, "/readyz": http.StatusOK, "/metrics": http.StatusUnauthorized,
			"/sheaf.v1.SurveyService/SurveySubtree":                     http.StatusUnauthorized,
			"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo": http.StatusUnauthorized,
		} {
			if result := west.sendHTTP(t, path, ""); result.status != expectedStatus {
				t.Errorf("%s without a token gave status %d, expected %d", path, result.status, expectedStatus)
			}
		}
		west.waitUntilSettled(t, reader...)
	})
}
