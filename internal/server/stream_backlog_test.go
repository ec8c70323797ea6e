package server

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// K345. The event loop stands still, so the last request waits in the connection's buffers behind a full pipeline.
func TestWriteBehindAFullPipelineDoesNotStartLate(t *testing.T) {
	type transport struct {
		send    func(*sheafv1.Write)
		receive func() *sheafv1.WriteResponse
	}
	for name, open := range map[string]func(*testing.T, *testNode) transport{
		"stream": func(t *testing.T, n *testNode) transport {
			stream, err := n.client.WriteStream(t.Context())
			requireNoError(t, err)
			return transport{func(write *sheafv1.Write) { requireNoError(t, stream.Send(newWestRequest(write))) }, func() *sheafv1.WriteResponse {
				response, err := stream.Receive()
				requireNoError(t, err)
				return response
			}}
		},
		"multiplexed": func(t *testing.T, n *testNode) transport {
			connection := n.upgradeConnection(t)
			return transport{
				func(write *sheafv1.Write) { connection.sendBytes(t, encodeRequest(t, write)) },
				func() *sheafv1.WriteResponse { return connection.receiveResponse(t) },
			}
		},
	} {
		for delay, expectsCommit := range map[time.Duration]bool{-600 * time.Millisecond: true, 400 * time.Millisecond: false} {
			t.Run(fmt.Sprint(name, " ", delay), func(t *testing.T) {
				memnet.RunOnFakeClock(t, func(t *testing.T) {
					west := startCluster(t).west
					stream, resume := open(t, west), sync.OnceFunc(west.pauseEventLoop(t))
					defer resume()
					time.AfterFunc(west.server.getWriteTimeout()+delay, resume)
					const noteBytes = 60 << 10
					const backlogCount = maxStreamPendingBytes/noteBytes + 2
					for range backlogCount {
						stream.send(newNoteWrite("large", strings.Repeat("t", noteBytes)))
					}
					stream.send(newPositionWrite("last", 1))
					for range backlogCount {
						stream.receive()
					}
					if last := stream.receive(); (last.Error == nil) != expectsCommit || !expectsCommit && last.Outcome != sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED {
						t.Errorf("the last response is %v, expected a commit (%t) or else a refusal", last, expectsCommit)
					}
					resume()
					time.Sleep(time.Second)
					stream.send(newPositionWrite("fresh", 2))
					if fresh := stream.receive(); fresh.Error != nil {
						t.Errorf("a later write fails with %v, expected a commit", fresh.Error)
					}
				})
			})
		}
	}
}

// A relay's own node may have become the owner while the write waited.
func TestRelayedWriteKeepsItsDeadlineAtItsOwnNode(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		data, err := proto.Marshal(newWestRequest(newPositionWrite("train", 1)))
		requireNoError(t, err)
		ctx := context.WithValue(t.Context(), callContextKey{}, new(call))
		write := &forward.Write{Data: data, Deadline: west.Now() + 50*time.Millisecond}
		time.AfterFunc(100*time.Millisecond, west.pauseEventLoop(t))
		_ = west.server.newForwardCall(ctx, west.getTileOwner("west")).Write(ctx, []*forward.Write{write}, west.server.runRelayedWrites) // write has the error.
		time.Sleep(time.Second)
		if cells := west.readLocalCells(t); write.Err == nil || len(cells) > 0 {
			t.Errorf("the error is %v and the cells are %v, expected a failure and none", write.Err, cells)
		}
	})
}
