//go:build knownbugs

package knownbugs

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// topologyService names the node at address as the owner of the tile "depot".
type topologyService struct {
	sheafv1connect.UnimplementedSheafServiceHandler
	address string
}

func (s topologyService) GetTopology(context.Context, *sheafv1.GetTopologyRequest) (*sheafv1.GetTopologyResponse, error) {
	return &sheafv1.GetTopologyResponse{
		Generation: 1, Nodes: []*sheafv1.NodeRoute{{Name: "a", ClientAddress: s.address}}, Tiles: []*sheafv1.TileRoute{{Name: "depot", Node: "a"}},
	}, nil
}

// connectToFakeNode needs the fake clock. handleWrite answers each request of the client's multiplexed connections.
func connectToFakeNode(t *testing.T, handleWrite func(*sheafv1.WriteRequest) *sheafv1.WriteResponse) *client.Client {
	listener, handler := memnet.Listen(t, "127.0.0.1:0"), http.NewServeMux()
	address := listener.Addr().String()
	config := client.Config{Seeds: []string{address}, DialContext: memnet.Dial}
	handler.Handle(sheafv1connect.NewSheafServiceHandler(topologyService{address: address}))
	handler.HandleFunc(multiplex.Path, func(response http.ResponseWriter, request *http.Request) {
		connection, buffer, err := acceptUpgrade(response, request)
		if err != nil {
			return
		}
		defer connection.Close()
		for frames, writeCount := multiplex.NewReader(buffer, multiplex.WriteWindowBytes), uint64(0); err == nil; {
			var frame multiplex.Frame
			var write sheafv1.WriteRequest
			if frame, err = frames.ReadFrame(); frame.Kind != multiplex.KindWrite || proto.Unmarshal(frame.Payload, &write) != nil {
				continue
			}
			frame.CallID, writeCount = writeCount, writeCount+1
			if frame.Payload, err = proto.Marshal(handleWrite(&write)); err == nil {
				_, err = connection.Write(multiplex.AppendFrame(nil, frame))
			}
		}
	})
	server := &http.Server{Handler: handler, Protocols: new(http.Protocols)}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	store, err := client.Connect(t.Context(), config)
	clustertest.RequireNoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func newCommitResponse(request *sheafv1.WriteRequest) *sheafv1.WriteResponse {
	response := &sheafv1.WriteResponse{Outcome: sheafv1.WriteOutcome_WRITE_OUTCOME_COMMITTED}
	for range request.Writes {
		response.Results = append(response.Results, &sheafv1.WriteResult{Version: &sheafv1.Version{Origin: "depot", Timestamp: 1}})
	}
	return response
}

// simulateCancelledBacklog expects at most a producer's window of calls to start after their cancellation. The node takes 10 ms
// for each request. Without the trigger the calls have preconditions, and are not merged.
func simulateCancelledBacklog(t *testing.T, hasTrigger bool) (failure string) {
	const callCount, earlyRequestCount, producerWindow = 5000, 10, 128
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var requestCount, lateCount atomic.Int64
		store := connectToFakeNode(t, func(request *sheafv1.WriteRequest) *sheafv1.WriteResponse {
			if time.Sleep(10 * time.Millisecond); ctx.Err() != nil {
				lateCount.Add(int64(len(request.Writes)))
			} else if requestCount.Add(1) == earlyRequestCount {
				cancel()
			}
			return newCommitResponse(request)
		})
		var unfinished sync.WaitGroup
		for index := range int64(callCount) {
			write := client.Put("depot", "position", "train", client.Integer(index))
			if !hasTrigger {
				write.Precondition = client.IfUnchanged(nil)
			}
			unfinished.Add(1)
			store.WriteAsync(ctx, "depot", []*sheafv1.Write{write}, func([]*sheafv1.WriteResult, error) { unfinished.Done() })
		}
		unfinished.Wait()
		time.Sleep(time.Minute)
		if count := lateCount.Load(); count > producerWindow {
			failure = fmt.Sprintf("%d calls started after their cancellation, expected at most %d", count, producerWindow)
		}
	})
	return failure
}
