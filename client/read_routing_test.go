package client_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

const gatewaySession = "0001"

// readGateway is a proxy in front of a node that the client cannot reach.
type readGateway struct {
	sheafv1connect.UnimplementedSheafServiceHandler
	address    string
	topology   *sheafv1.GetTopologyResponse
	isIsolated atomic.Bool
	other      *readGateway

	mutex sync.Mutex
	// nextReadError fails one ReadOverlap call. sessions holds the session of each.
	nextReadError error
	sessions      []string
}

// connectThroughReadGateways returns a client that has written, and the one of its two seeds that it calls.
func connectThroughReadGateways(t *testing.T) (*client.Client, *readGateway) {
	node := startFakeNode(t)
	_ = node.server.Close()
	config, gatewaysByAddress := withoutTimeouts, map[string]*readGateway{}
	for range 2 {
		gateway := &readGateway{topology: node.topology}
		_, handler := sheafv1connect.NewSheafServiceHandler(gateway)
		gateway.address = startHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_ = http.NewResponseController(writer).EnableFullDuplex()
			request.ProtoMajor = 2
			handler.ServeHTTP(writer, request)
		}))
		config.Seeds, gatewaysByAddress[gateway.address] = append(config.Seeds, gateway.address), gateway
	}
	first, second := gatewaysByAddress[config.Seeds[0]], gatewaysByAddress[config.Seeds[1]]
	first.other, second.other = second, first
	store := connectInMemory(t, config)
	checkWriteSucceeds(t, store, 1)
	address, err := store.GetAddress(t.Context(), tileName)
	if err != nil {
		t.Fatal(err)
	}
	return store, gatewaysByAddress[address]
}

func (g *readGateway) GetTopology(context.Context, *sheafv1.GetTopologyRequest) (*sheafv1.GetTopologyResponse, error) {
	return g.topology, nil
}

func (g *readGateway) WriteStream(_ context.Context, stream *connect.BidiStream[sheafv1.WriteRequest, sheafv1.WriteResponse]) error {
	for _, err := stream.Receive(); err == nil; _, err = stream.Receive() {
		_ = stream.Send(&sheafv1.WriteResponse{Outcome: sheafv1.WriteOutcome_WRITE_OUTCOME_COMMITTED, Session: gatewaySession}) // Receive then fails too.
	}
	return nil
}

func (g *readGateway) getReason() sheafv1.UnsettledReason {
	if g.isIsolated.Load() {
		return sheafv1.UnsettledReason_UNSETTLED_REASON_OWNER_UNCONFIRMED
	}
	return sheafv1.UnsettledReason_UNSETTLED_REASON_UNSPECIFIED
}

func (g *readGateway) ReadOverlap(_ context.Context, request *sheafv1.ReadOverlapRequest) (_ *sheafv1.ReadOverlapResponse, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.sessions = append(g.sessions, request.Session)
	err, g.nextReadError = g.nextReadError, nil
	return &sheafv1.ReadOverlapResponse{Reason: g.getReason()}, err
}

// ReadTile takes every named strip to be private and empty.
func (g *readGateway) ReadTile(_ context.Context, request *sheafv1.ReadTileRequest) (*sheafv1.ReadTileResponse, error) {
	if request.Probe && g.isIsolated.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the tile has no owner in reach"))
	}
	response := &sheafv1.ReadTileResponse{OwnerUnconfirmed: g.isIsolated.Load()}
	if len(request.Strips) == 0 {
		response.Overlaps = []*sheafv1.OverlapState{{Reason: g.getReason()}}
	}
	return response, nil
}

func TestReadForgetsOnlyARejectedSession(t *testing.T) {
	for name, test := range map[string]struct {
		code                     connect.Code
		message, expectedSession string
	}{
		"outage":           {connect.CodeUnavailable, "no backup answers; a read with session or allowStale is answered unsettled", gatewaySession},
		"overload":         {connect.CodeResourceExhausted, "too many requests", gatewaySession},
		"recreated tile":   {connect.CodeInvalidArgument, `session "0001" is from a removed tile "west"`, ""},
		"restored cluster": {connect.CodeUnavailable, `session "0001" is from a later tile "west" than this node's topology has; retry`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				store, gateway := connectThroughReadGateways(t)
				gateway.mutex.Lock()
				gateway.nextReadError = connect.NewError(test.code, errors.New(test.message))
				gateway.mutex.Unlock()
				checkReadSucceeds(t, store, &sheafv1.ReadOverlapRequest{})
				checkReadSucceeds(t, store, &sheafv1.ReadOverlapRequest{})
				gateway.mutex.Lock()
				defer gateway.mutex.Unlock()
				expected := []string{gatewaySession, "", test.expectedSession}
				if test.code == connect.CodeResourceExhausted {
					expected[1] = gatewaySession // An overloaded node gets no immediate second attempt.
				}
				if !slices.Equal(gateway.sessions, expected) {
					t.Errorf("the reads had the sessions %q, expected %q", gateway.sessions, expected)
				}
			})
		})
	}
}
