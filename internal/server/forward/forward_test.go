package forward

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/prometheus/client_golang/prometheus"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

// testCall is a call of the tile "west" at the node n2. The other nodes are fakes behind in-memory connections, so it
// runs on the clock of package synctest.
type testCall struct {
	Call
	t *testing.T
	// handlersByNode serves each node's client port. A node without one is frozen.
	handlersByNode map[string]http.Handler
}

const testFailureTimeout = 150 * time.Millisecond

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestCall(t *testing.T, handlersByNode map[string]http.Handler) *testCall {
	compiled, err := topology.LoadTopology("../../../test/testdata/topology.json")
	requireNoError(t, err)
	local, err := compiled.Localize("n2")
	requireNoError(t, err)
	table, c := owners.NewTable(local), &testCall{t: t, handlersByNode: handlersByNode}
	peers := peer.NewClient(c.dialNode, nil, table.Topology)
	c.Tile, c.Forwarder = table.Get(local.GetRouteByName("west")), New(Config{
		Owners: table, Peers: peers, WatchPeers: peers, FailureTimeout: testFailureTimeout,
		Now: func() time.Duration { return time.Since(time.Unix(0, 0)) }, ReportSilence: func(*owners.Tile, directory.Priority) {},
		Calls: quota.NewLimit("calls", 10), Requests: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "requests"}, []string{"kind"}),
	})
	c.setOwner("n0", 1)
	return c
}

// pipeListener accepts one connection.
type pipeListener struct{ connection net.Conn }

func (l *pipeListener) Accept() (connection net.Conn, _ error) {
	if connection, l.connection = l.connection, nil; connection == nil {
		return nil, net.ErrClosed
	}
	return connection, nil
}

func (*pipeListener) Close() error   { return nil }
func (*pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

func (c *testCall) dialNode(_ context.Context, _, address string) (net.Conn, error) {
	clientEnd, serverEnd := net.Pipe()
	context.AfterFunc(c.t.Context(), func() { _ = clientEnd.Close() })
	for name, handler := range c.handlersByNode {
		if c.Owners.Topology().NodesByName[name].ClientAddress == address {
			server := &http.Server{Handler: handler, Protocols: new(http.Protocols)}
			server.Protocols.SetUnencryptedHTTP2(true)
			go func() { _ = server.Serve(&pipeListener{serverEnd}) }()
			return clientEnd, nil
		}
	}
	go func() { _, _ = io.Copy(io.Discard, serverEnd) }()
	return clientEnd, nil
}

func (c *testCall) setOwner(name string, epoch uint64) {
	c.Owners.Learn(c.Tile, node.Ownership{Node: c.Owners.Topology().NodesByName[name], Epoch: epoch})
}

// newFakeOwner returns a node that commits each write, and answers each read, after delay.
func newFakeOwner(delay time.Duration) http.Handler {
	mux := http.NewServeMux()
	path := sheafv1connect.ForwardServiceForwardWritesProcedure
	mux.Handle(path, connect.NewUnaryHandlerSimple(path, func(_ context.Context, request *sheafv1.ForwardWritesRequest) (*sheafv1.ForwardWritesResponse, error) {
		time.Sleep(delay)
		committed, err := proto.Marshal(&sheafv1.WriteResponse{Outcome: sheafv1.WriteOutcome_WRITE_OUTCOME_COMMITTED})
		return &sheafv1.ForwardWritesResponse{Responses: slices.Repeat([][]byte{committed}, len(request.Requests))}, err
	}))
	path = sheafv1connect.SheafServiceReadTileProcedure
	mux.Handle(path, connect.NewUnaryHandlerSimple(path, func(context.Context, *sheafv1.ReadTileRequest) (*sheafv1.ReadTileResponse, error) {
		time.Sleep(delay)
		return new(sheafv1.ReadTileResponse), nil
	}))
	path = sheafv1connect.SheafServiceLocateTileProcedure
	mux.Handle(path, connect.NewUnaryHandlerSimple(path, func(context.Context, *sheafv1.LocateTileRequest) (*sheafv1.LocateTileResponse, error) {
		return new(sheafv1.LocateTileResponse), nil
	}))
	return mux
}

// A replica is not the owner, which must not end a call whose connection takes longer than suspicionDelay to open.
func TestReplicaReadWaitsForASlowConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCall(t, nil)
		attempt := c.newAttempt(c.Owners.Topology().NodesByName["n1"])
		attempt.ForwardMode = sheafv1.ForwardReplica
		requireNoError(t, attempt.run(t.Context(), func(ctx context.Context) error { return wait.Sleep(ctx, 10*c.suspicionDelay) }))
	})
}

func TestOnlyTheFirstRequestOfAnOutageWaitsForTheOwnerTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCall(t, nil)
		for _, expected := range []time.Duration{MinOwnerTimeout, BriefOwnerTimeout} {
			startTime := time.Now()
			err := c.callOwner(t.Context(), c.OwnerTimeout, func(*topology.Peer) (retryKind, error) {
				return retryUntilTimeout, &node.Error{Code: node.CodeUnavailable, IsRefused: true, IsNotOwner: true}
			})
			if _, isRefused := codec.ClassifyError(err); !isRefused || IsNotOwner(err) || time.Since(startTime) != expected {
				t.Errorf("error %v after %v of simulated time, expected a refusal without a redirection after %v", err, time.Since(startTime), expected)
			}
		}
	})
}

func TestTokenThatOnlyTheOwnerRefusesIsATransientRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCall(t, nil)
		err := c.newAttempt(c.Owners.Topology().NodesByName["n1"]).run(t.Context(), func(context.Context) error {
			return connect.NewWireError(connect.CodeUnauthenticated, errors.New("the token has been revoked"))
		})
		if code, isRefused := codec.ClassifyError(err); code != connect.CodeUnavailable || !isRefused {
			t.Errorf("error %v, expected a refusal with the code unavailable", err)
		}
	})
}
