package server

import (
	"bufio"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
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
	compiled, err := topology.LoadTopology("../../examples/topology.json")
	requireNoError(t, err)
	local, err := compiled.Localize("n0")
	requireNoError(t, err)
	return local
}

func TestUpgradedConnectionEndsWhenClientStopsReading(t *testing.T) {
	local := loadExampleTopology(t)
	for path, input := range map[string]struct {
		protocol string
		request  []byte
	}{
		multiplex.Path:            {multiplex.Protocol, multiplex.AppendFrame(nil, multiplex.Frame{Kind: multiplex.KindPing})},
		multiplex.WriteStreamPath: {multiplex.WriteStreamProtocol, make([]byte, multiplex.MessagePrefixBytes)},
	} {
		synctest.Test(t, func(t *testing.T) {
			server := New(Config{Backend: new(testNode), Owners: NewOwners(local)})
			clientEnd, serverEnd := net.Pipe()
			defer clientEnd.Close()
			request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost"+path, nil)
			request.Header.Set("Upgrade", input.protocol)
			go server.httpServer.Handler.ServeHTTP(pipeResponseWriter{httptest.NewRecorder(), serverEnd}, request)
			response, err := http.ReadResponse(bufio.NewReader(clientEnd), request)
			requireNoError(t, err)
			requireNoError(t, response.Body.Close())
			requireStreamCount := func(delay time.Duration, expected int64) {
				time.Sleep(delay)
				if actual := server.limits.streams.usage.Load(); actual != expected {
					t.Errorf("%s: %d streams are open after a further %v, expected %d", path, actual, delay, expected)
				}
			}
			requireStreamCount(2*transferTimeout, 1)
			_, err = clientEnd.Write(input.request)
			requireNoError(t, err)
			requireStreamCount(transferTimeout-time.Second, 1)
			requireStreamCount(2*time.Second, 0)
		})
	}
}

func TestUpgradesRequireTokens(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithCredentials(t, t.TempDir())
	for path, protocol := range map[string]string{multiplex.Path: multiplex.Protocol, multiplex.WriteStreamPath: multiplex.WriteStreamProtocol} {
		cluster.west.sendHTTP(t, path, "", "Connection", "Upgrade", "Upgrade", protocol).checkRefusal(t, connect.CodeUnauthenticated, "Authorization")
	}
	cluster.west.sendHTTP(t, multiplex.WriteStreamPath, "",
		append(cluster.readAuthorization(t, "read.token"), "Connection", "Upgrade", "Upgrade", multiplex.WriteStreamProtocol)...,
	).checkRefusal(t, connect.CodePermissionDenied, "write token")
}
