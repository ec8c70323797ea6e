package main

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client"
)

func TestAddressWithASchemeIsRejected(t *testing.T) {
	flags := clientFlags{addresses: []string{"http://127.0.0.1:8000"}}
	if _, err := flags.buildConfig(); err == nil || !strings.Contains(err.Error(), "expected HOST:PORT") {
		t.Errorf("error is %v, expected one that names HOST:PORT", err)
	}
}

func TestSilentSeedErrorSuggestsAnotherAddress(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	config := client.Config{Seeds: []string{listener.Addr().String()}, DisableRetries: true, ResponseTimeout: 50 * time.Millisecond}
	if _, err := connectWithHint(t.Context(), config); err == nil || !strings.Contains(err.Error(), "--address") {
		t.Errorf("error is %v, expected one that names --address", err)
	}
}

// otherCluster applies every file, and has an unreachable node.
type otherCluster struct {
	sheafv1connect.UnimplementedSheafServiceHandler
}

func (otherCluster) GetTopology(context.Context, *sheafv1.GetTopologyRequest) (*sheafv1.GetTopologyResponse, error) {
	return &sheafv1.GetTopologyResponse{ClusterId: "other"}, nil
}

func (otherCluster) ApplyTopology(_ context.Context, _ *sheafv1.ApplyTopologyRequest, stream *connect.ServerStream[sheafv1.ApplyTopologyResponse]) error {
	return stream.Send(&sheafv1.ApplyTopologyResponse{Progress: &sheafv1.CommandProgress{Complete: true}, UnreachableNodes: []string{"n1"}})
}

// startOtherCluster returns the address of an otherCluster, and a file that lists it as a node of the cluster "own".
func startOtherCluster(t *testing.T) (address, path string) {
	mux := http.NewServeMux()
	mux.Handle(sheafv1connect.NewSheafServiceHandler(otherCluster{}))
	// Both nodes answer, because a client reports only the failure that arrives first.
	server, secondServer := httptest.NewServer(mux), httptest.NewServer(mux)
	t.Cleanup(server.Close)
	t.Cleanup(secondServer.Close)
	address, path = server.Listener.Addr().String(), filepath.Join(t.TempDir(), "topology.json")
	file := `{"format_version": 1, "cluster_id": "own", "generation": 1, "fields": [{"name": "position", "type": "integer"}],
		"nodes": [{"name": "n0", "machine": "m0", "peer_address": "127.0.0.1:1", "client_address": "` + address + `"},
			{"name": "n1", "machine": "m1", "peer_address": "127.0.0.1:2", "client_address": "` + secondServer.Listener.Addr().String() + `"}],
		"tiles": [{"name": "west", "node": "n0", "private_strips": ["yard"]}], "overlaps": []}`
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	return address, path
}

func TestTopologyFlagRejectsAnotherCluster(t *testing.T) {
	_, path := startOtherCluster(t)
	if _, err := (&clientFlags{topologyPath: path}).connect(t.Context()); err == nil || !strings.Contains(err.Error(), `expected "own"`) {
		t.Errorf("error is %v, expected one that names the file's cluster", err)
	}
}

func TestApplySummaryHasNoEscapedNewline(t *testing.T) {
	address, path := startOtherCluster(t)
	if stdout, _, err := runTopologyCommand("apply", path, "--address", address); err != nil || !strings.Contains(stdout, "n1") || strings.Contains(stdout, `\n`) {
		t.Errorf("apply printed %s with the error %v, expected the unreachable node and no escape sequence", stdout, err)
	}
}
