//go:build knownbugs

package knownbugs

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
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
func connectToFakeNode(t *testing.T, servesTopology bool, handleWrite func(*sheafv1.WriteRequest) *sheafv1.WriteResponse) *client.Client {
	listener, handler := memnet.Listen(t, "127.0.0.1:0"), http.NewServeMux()
	address := listener.Addr().String()
	config := client.Config{Routes: map[string]string{"depot": address}, DialContext: memnet.Dial}
	if servesTopology {
		handler.Handle(sheafv1connect.NewSheafServiceHandler(topologyService{address: address}))
		config.Routes, config.Seeds = nil, []string{address}
	}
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
		store := connectToFakeNode(t, true, func(request *sheafv1.WriteRequest) *sheafv1.WriteResponse {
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

// simulateAbandonedClaims expects no abandoned claim to commit after an acknowledged release of its key. The claims are in flight
// together, and so use several producers. With the trigger one request releases all keys; otherwise each key has its own.
func simulateAbandonedClaims(t *testing.T, hasTrigger bool) (failure string) {
	const keyCount = 200
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		// abandonedClaims are still on their way to the deciding tile, which refuses those up to the producer's entry in decidedSequences.
		abandonedClaims, decidedSequences := map[string]*sheafv1.WriteRequest{}, map[string]uint64{}
		store := connectToFakeNode(t, false, func(request *sheafv1.WriteRequest) *sheafv1.WriteResponse {
			time.Sleep(time.Millisecond)
			mutex.Lock()
			defer mutex.Unlock()
			response := newCommitResponse(request)
			switch {
			case len(request.Writes) == 0: // The called tile commits a fence, and only its commits have a session.
				response.Session = "00000001"
			case request.Writes[0].Delete:
				decidedSequences[request.ProducerId] = max(decidedSequences[request.ProducerId], request.GetSequence())
			default:
				abandonedClaims[request.Writes[0].Key] = request
				timeout := &sheafv1.WriteError{Code: "unavailable", Message: "the deciding tile does not answer", ForwardedClaim: true}
				response = &sheafv1.WriteResponse{Outcome: sheafv1.WriteOutcome_WRITE_OUTCOME_UNKNOWN, Error: timeout}
			}
			return response
		})
		var unfinished sync.WaitGroup
		var releases []*sheafv1.Write
		for index := range keyCount {
			claim := client.Put("border", "holder", fmt.Sprint(index), client.Text("train-7"))
			releases = append(releases, &sheafv1.Write{Strip: claim.Strip, Field: claim.Field, Key: claim.Key, Delete: true})
			unfinished.Add(1)
			store.WriteAsync(t.Context(), "depot", []*sheafv1.Write{claim}, func([]*sheafv1.WriteResult, error) { unfinished.Done() })
		}
		unfinished.Wait()
		keysPerRequest := 1
		if hasTrigger {
			keysPerRequest = keyCount
		}
		for writes := range slices.Chunk(releases, keysPerRequest) {
			_, err := store.Write(t.Context(), "depot", writes...)
			if hasTrigger && errors.Is(err, client.ErrRefused) {
				return
			}
			clustertest.RequireNoError(t, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		lateCount := 0
		for _, claim := range abandonedClaims {
			if claim.GetSequence() > decidedSequences[claim.ProducerId] {
				lateCount++
			}
		}
		if lateCount > 0 {
			failure = fmt.Sprintf("%d of %d abandoned claims can commit after the acknowledged release of their keys", lateCount, len(abandonedClaims))
		}
	})
	return failure
}
