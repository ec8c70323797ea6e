package client_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// slowSuccessor is the backup of many tiles whose owner is dead. It owns them from electionTime on.
type slowSuccessor struct {
	topology         *sheafv1.GetTopologyResponse
	owners           *sheafv1.WatchOwnersResponse
	electionTime     time.Time
	gatewayCallCount atomic.Int64
}

func (s *slowSuccessor) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case sheafv1connect.SheafServiceGetTopologyProcedure:
		data, _ := proto.Marshal(s.topology)
		writer.Header().Set("Content-Type", "application/proto")
		_, _ = writer.Write(data)
	case multiplex.Path:
		s.serveFrames(writer)
	default:
		s.gatewayCallCount.Add(1)
		_ = wait.Sleep(request.Context(), time.Until(s.electionTime)+10*time.Millisecond)
		writer.Header().Set("Content-Type", "application/proto")
	}
}

func (s *slowSuccessor) serveFrames(writer http.ResponseWriter) {
	connection, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer connection.Close()
	var writeLock wait.Lock
	sendAfter := func(delay time.Duration, callID uint64, message proto.Message) {
		payload, _ := proto.Marshal(message)
		time.AfterFunc(delay, func() {
			writeLock.Lock()
			defer writeLock.Unlock()
			_, _ = connection.Write(multiplex.AppendFrame(nil, multiplex.Frame{Kind: multiplex.KindResponse, CallID: callID, Payload: payload}))
		})
	}
	_, err = fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", multiplex.Protocol)
	for frames := multiplex.NewReader(buffers, multiplex.MaxRequestBytes); err == nil; {
		var frame multiplex.Frame
		frame, err = frames.ReadFrame()
		sendAfter(10*time.Millisecond, frame.CallID, &sheafv1.WatchOwnersResponse{})
		if frame.Kind == multiplex.KindWatchOwners {
			sendAfter(time.Until(s.electionTime), frame.CallID, s.owners)
		}
	}
}

func TestTilesOfADeadOwnerShareOneProbeDuringTheElection(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const tileCount, electionDuration, deadAddress = 80, 1200 * time.Millisecond, "dead:1"
		successor := &slowSuccessor{owners: &sheafv1.WatchOwnersResponse{}, electionTime: time.Now().Add(electionDuration)}
		address := startHTTPServer(t, successor)
		successor.topology = &sheafv1.GetTopologyResponse{
			Generation: 1, Nodes: []*sheafv1.NodeRoute{{Name: "n0", ClientAddress: deadAddress}, {Name: "n1", ClientAddress: address}},
		}
		for index := range tileCount {
			tile := &sheafv1.TileRoute{Name: fmt.Sprint(index), Node: "n0", Owner: "n0", Epoch: 1, Replicas: []string{"n0", "n1"}}
			successor.topology.Tiles = append(successor.topology.Tiles, tile)
			successor.owners.Owners = append(successor.owners.Owners, &sheafv1.TileOwner{Tile: tile.Name, ClientAddress: address, Epoch: 2})
		}
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != deadAddress {
				return memnet.Dial(ctx, network, address)
			}
			return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		}
		store, err := client.Connect(t.Context(), client.Config{Seeds: []string{address}, DialContext: dial})
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		var calls sync.WaitGroup
		for index := range tileCount {
			calls.Go(func() {
				if _, err := store.ReadOverlap(t.Context(), &sheafv1.ReadOverlapRequest{Tile: fmt.Sprint(index), Overlap: "o"}); err != nil {
					t.Error(err)
				}
			})
		}
		calls.Wait()
		if delay := time.Since(successor.electionTime); delay > 50*time.Millisecond {
			t.Errorf("the reads ended %v after the election, expected at most 50ms", delay)
		}
		if actual, limit := successor.gatewayCallCount.Load(), int64(2); actual == 0 || actual > limit {
			t.Errorf("the tiles made %d calls through the gateway, expected 1 to %d", actual, limit)
		}
	})
}
