package server

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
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
