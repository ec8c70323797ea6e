package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

type writeTransport struct {
	send    func(*sheafv1.Write)
	receive func() *sheafv1.WriteResponse
}

var writeTransportsByName = map[string]func(*testing.T, *testNode) writeTransport{
	"stream": func(t *testing.T, n *testNode) writeTransport {
		stream, err := n.client.WriteStream(t.Context())
		requireNoError(t, err)
		return writeTransport{func(write *sheafv1.Write) { requireNoError(t, stream.Send(newWestRequest(write))) }, func() *sheafv1.WriteResponse {
			response, err := stream.Receive()
			requireNoError(t, err)
			return response
		}}
	},
	"multiplexed": func(t *testing.T, n *testNode) writeTransport {
		connection := n.upgradeConnection(t)
		return writeTransport{
			func(write *sheafv1.Write) { connection.sendBytes(t, encodeRequest(t, write)) },
			func() *sheafv1.WriteResponse { return connection.receiveResponse(t) },
		}
	},
}

// K345. The event loop stands still, so the last request waits in the connection's buffers behind a full pipeline.
func TestWriteBehindAFullPipelineDoesNotStartLate(t *testing.T) {
	for name, open := range writeTransportsByName {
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

// The event loop runs only every 380 ms, so the node keeps reading, but needs more than the write timeout for what it has admitted.
func TestFlowControlRefusesNoWrite(t *testing.T) {
	for name, open := range writeTransportsByName {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				west := startCluster(t).west
				stream, startTime := open(t, west), time.Now()
				var isDone atomic.Bool
				var tasks sync.WaitGroup
				defer tasks.Wait()
				defer isDone.Store(true)
				west.server.limits.pendingWriteBytes.Usage.Add(sharedPendingBytes) // as by other streams
				defer west.server.limits.pendingWriteBytes.Usage.Add(-sharedPendingBytes)
				tasks.Go(func() {
					for !isDone.Load() {
						resume := west.pauseEventLoop(t)
						time.Sleep(380 * time.Millisecond)
						resume()
						time.Sleep(time.Microsecond)
					}
				})
				const writeCount = 9000
				tasks.Go(func() {
					for index := range writeCount {
						stream.send(newPositionWrite("train", int64(index)))
					}
				})
				var failures []error
				for range writeCount {
					if response := stream.receive(); response.Error != nil {
						failures = append(failures, errors.New(response.Error.String()))
					}
				}
				if len(failures) > 0 {
					t.Errorf("%d writes have failed, the first with %v; expected none", len(failures), failures[0])
				}
				if duration := time.Since(startTime); duration < west.server.getWriteTimeout() {
					t.Errorf("the backlog took %v, expected more than %v", duration, west.server.getWriteTimeout())
				}
			})
		})
	}
}

// openSmallWindowStream has the default window of grpc-go.
func openSmallWindowStream(t *testing.T, n *testNode) writeTransport {
	transport := n.grpcClient.Transport.(*http.Transport).Clone()
	t.Cleanup(transport.CloseIdleConnections)
	transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
	n.client = sheafv1connect.NewSheafServiceClient(&http.Client{Transport: transport}, n.url, connect.WithGRPC())
	return writeTransportsByName["stream"](t, n)
}

// K345, K247. The client's window updates stop for longer than the write timeout, as behind the queue of a slow uplink. Each write
// that has left the client must start meanwhile, and flow control must keep the others there.
func TestStalledResponsesDelayNoWriteThatHasArrived(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const writeCount, responsesPerStall = 80_000, 25_000
		west := startCluster(t).west
		stream := openSmallWindowStream(t, west)
		var sentCount atomic.Int64
		var sender sync.WaitGroup
		defer sender.Wait()
		sender.Go(func() {
			for index := range writeCount {
				stream.send(newPositionWrite("train", int64(index+1)))
				sentCount.Add(1)
			}
		})
		failureCount := 0
		for index := range writeCount {
			if index%responsesPerStall == 0 {
				time.Sleep(min(west.server.getWriteTimeout()+time.Second, transferTimeout-time.Second))
				// The client's transport buffers one frame.
				committed, sent := west.readLocalCells(t)[0].Value.GetInteger(), sentCount.Load()
				if committed < sent-maxFrameBytes/16 || index == 0 && sent == writeCount {
					t.Errorf("%d of %d writes are sent and %d committed, expected the client to wait with all sent ones committed", sent, writeCount, committed)
				}
			}
			if stream.receive().Error != nil {
				failureCount++
			}
		}
		if failureCount > 0 {
			t.Errorf("%d of %d writes have failed, expected none", failureCount, writeCount)
		}
	})
}

// K345. The client reads slowly, as on a slow link, so the results of a full pipeline need more than the write timeout to leave.
func TestSlowReaderOfResponsesHasNoWriteRefused(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const writeCount = 40_000
		west := startCluster(t).west
		stream := openSmallWindowStream(t, west)
		var sender sync.WaitGroup
		defer sender.Wait()
		sender.Go(func() {
			for index := range writeCount {
				stream.send(newPositionWrite("train", int64(index)))
			}
		})
		failureCount := 0
		for index := range writeCount {
			if index%250 == 0 {
				time.Sleep(west.server.getWriteTimeout() / 36)
			}
			if stream.receive().Error != nil {
				failureCount++
			}
		}
		if failureCount > 0 {
			t.Errorf("%d of %d writes have failed, expected none", failureCount, writeCount)
		}
	})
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
