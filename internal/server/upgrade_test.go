package server

import (
	"bufio"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// pipeResponseWriter lets a handler hijack one end of a net.Pipe, whose writes block until they are read.
type pipeResponseWriter struct {
	http.ResponseWriter
	connection net.Conn
}

func (w pipeResponseWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return w.connection, bufio.NewReadWriter(bufio.NewReader(w.connection), nil), nil
}

func loadExampleTopology(t *testing.T) *topology.Local {
	compiled, err := topology.LoadTopology("../../test/testdata/topology.json")
	requireNoError(t, err)
	local, err := compiled.Localize("n0")
	requireNoError(t, err)
	return local
}

func TestUpgradedConnectionEndsWhenClientStopsReading(t *testing.T) {
	local := loadExampleTopology(t)
	for _, kind := range []multiplex.Kind{multiplex.KindPing, multiplex.KindWrite} {
		synctest.Test(t, func(t *testing.T) {
			server := New(Config{Backend: new(testNode), Owners: owners.NewTable(local)})
			clientEnd := startPipeServer(t, server)
			requireStreamCount := func(delay time.Duration, expected int64) {
				time.Sleep(delay)
				if actual := server.limits.streams.Usage.Load(); actual != expected {
					t.Errorf("kind %d: %d streams are open after a further %v, expected %d", kind, actual, delay, expected)
				}
			}
			requireStreamCount(2*transferTimeout, 1)
			_, err := clientEnd.Write(multiplex.AppendFrame(nil, multiplex.Frame{Kind: kind}))
			requireNoError(t, err)
			requireStreamCount(transferTimeout-time.Second, 1)
			requireStreamCount(2*time.Second, 0)
		})
	}
}

func TestUpgradesRequireTokens(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithCredentials(t, t.TempDir())
		cluster.west.sendHTTP(t, multiplex.Path, "", "Connection", "Upgrade", "Upgrade", multiplex.Protocol).checkRefusal(t, connect.CodeUnauthenticated, "Authorization")
		reader := cluster.west.upgradeConnection(t, cluster.readAuthorization(t, "read.token")...)
		reader.sendBytes(t, encodeRequest(t, newPositionWrite("train", 1)))
		if response := reader.receiveResponse(t); response.Outcome != sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED || response.Error.GetCode() != "permission_denied" || !strings.Contains(response.Error.GetMessage(), "write token") {
			t.Errorf("a write with the read token gave %v, expected a refusal with permission_denied", response)
		}
		var tile sheafv1.ReadTileResponse
		reader.sendFrame(t, multiplex.KindReadTile, 1, &sheafv1.ReadTileRequest{Tile: "west", TimeoutMs: testTimeoutMs})
		if reader.receiveFrame(t, multiplex.KindResponse, 1, &tile); len(tile.Cells) > 0 {
			t.Errorf("the tile holds %v, expected nothing", tile.Cells)
		}
	})
}

// Earlier Go clients send their writes as gRPC after this status.
func TestUpgradeToAWriteStreamIsDeclined(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		if result := startCluster(t).west.sendHTTP(t, "/write-stream", "", "Connection", "Upgrade", "Upgrade", "sheaf-write-stream/1"); result.status != http.StatusNotFound {
			t.Errorf("the upgrade gave %+v, expected status 404", result)
		}
	})
}
