package server

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestRequestsThatWaitedTooLongAreRefused(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		store := west.connectClient(t)
		_, err := store.Write(t.Context(), "west", newPositionWrite("early", 1))
		requireNoError(t, err)
		time.AfterFunc(maxQueueDelay+100*time.Millisecond, west.pauseEventLoop(t))
		var calls sync.WaitGroup
		calls.Go(func() {
			_, err := store.Write(t.Context(), "west", newPositionWrite("late", 1))
			if !errors.Is(err, client.ErrRefused) || connect.CodeOf(err) != connect.CodeResourceExhausted {
				t.Errorf("the write ended with %v, expected a refusal with resource_exhausted", err)
			}
		})
		calls.Go(func() {
			if _, err := store.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: "west"}); connect.CodeOf(err) != connect.CodeResourceExhausted {
				t.Errorf("the read ended with %v, expected resource_exhausted", err)
			}
		})
		west.callJSON(t, "ReadTile", `{"tile": "west"}`).checkError(t, connect.CodeResourceExhausted, "for its turn")
		calls.Wait()
		if cells := west.readLocalCells(t); len(cells) != 1 || west.server.queue.refusalCount.Load() != 3 {
			t.Errorf("the tile holds %v after %d refusals, expected the early write after 3", cells, west.server.queue.refusalCount.Load())
		}
	})
}

// K403, K410. The event loop reports no lag, but each request waits 300 ms for it.
func TestOwnerWhoseRequestsWaitHandsItsTileOver(t *testing.T) {
	for name, sendRequest := range map[string]func(*testing.T, *testNode){
		"reads": func(t *testing.T, n *testNode) {
			_, _ = n.client.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: "west"})
		},
		"writes": func(t *testing.T, n *testNode) {
			_, _ = n.client.Write(t.Context(), newWestRequest(newPositionWrite("train", 1)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				const delay = 300 * time.Millisecond
				cluster := startCluster(t)
				west := cluster.west
				var calls sync.WaitGroup
				defer calls.Wait()
				for step := time.Duration(1); west.owners.IsSelf(west.getTileOwner("west").View.Load().Ownership); step++ {
					if step*delay > 3*time.Second {
						t.Fatal("the owner has kept its tile for 3 s, expected a handover")
					}
					for member, percent := range map[*testNode]time.Duration{west: 40, cluster.central: 5, cluster.east: 5} {
						member.Submit(func(n *node.Node) { n.SetUsage(controller.Usage{CoreCount: 1, CPUTime: step * delay * percent / 100}) })
					}
					resume := west.pauseEventLoop(t)
					synctest.Wait()                           // A request in the paused iteration would be admitted at that iteration's node time.
					calls.Go(func() { sendRequest(t, west) }) // Only its wait matters.
					time.Sleep(delay)
					resume()
					time.Sleep(10 * time.Millisecond)
				}
			})
		})
	}
}

// steppedBackend runs its queue only when the test says so.
type steppedBackend struct {
	Backend
	now       time.Duration
	functions []func(*node.Node)
}

func (b *steppedBackend) Now() time.Duration { return b.now }

func (b *steppedBackend) Submit(function func(*node.Node)) {
	b.functions = append(b.functions, function)
}

func TestReadsLeaveALongQueueToTheWrites(t *testing.T) {
	const readCount, iterationDuration = 5000, 2 * longQueueDelay
	backend, machine := new(steppedBackend), node.New(node.NewConfig(loadExampleTopology(t)))
	queue, startedCount, refusedCount := requestQueue{backend: backend}, 0, 0
	for range readCount {
		queue.submitRead(queuedRead{
			start: func(*node.Node, func(readResult, error)) { startedCount++ },
			done:  func(readResult, error) { refusedCount++ },
		})
	}
	for limit := maxQueuedReadCount; len(backend.functions) > 0; limit = overloadedReadCount {
		if len(backend.functions) != limit {
			t.Fatalf("%d reads are in the queue after %v, expected %d", len(backend.functions), backend.now, limit)
		}
		functions := backend.functions
		backend.now, backend.functions = backend.now+iterationDuration, nil
		for _, function := range functions {
			function(machine)
		}
	}
	if startedCount+refusedCount != readCount || startedCount < maxQueuedReadCount || backend.now != maxQueueDelay {
		t.Errorf("%d reads were started and %d refused after %v, expected %d after %v", startedCount, refusedCount, backend.now, readCount, maxQueueDelay)
	}
}

func TestStreamStopsReadingWhileItsWritesWaitLong(t *testing.T) {
	backend := new(steppedBackend)
	server := New(Config{Backend: backend, Owners: owners.NewTable(loadExampleTopology(t))})
	pipeline := &writePipeline{server: server, memory: server.limits.responseBytes.NewAccount(func() uint64 { return 0 }, func() {})}
	pipeline.pendingBytes.Store(minStreamPendingBytes)
	pipeline.queuedBytes.Store(minStreamPendingBytes)
	for _, delay := range []time.Duration{0, longQueueDelay, longQueueDelay - 1} {
		requireNoError(t, server.queue.admit(nil, -delay, -delay, 1))
		if actual := pipeline.isFull(); actual != (delay == longQueueDelay) {
			t.Errorf("the pipeline is full: %t after a delay of %v", actual, delay)
		}
	}
}

func TestConnectionWritesAgainAfterItsQueuedWritesExpired(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const requestCount = 10
		west := startCluster(t).west
		west.server.forwarder.OwnerTimeout = forward.MinOwnerTimeout
		connection, request := west.upgradeConnection(t), encodeRequest(t, newNoteWrite("k", strings.Repeat("t", 30<<10)))
		defer time.AfterFunc(time.Minute, func() { _ = connection.Close() }).Stop()
		time.AfterFunc(writeTimeout+500*time.Millisecond, west.pauseEventLoop(t))
		west.server.queue.isLong.Store(true)
		connection.sendBytes(t, bytes.Repeat(request, requestCount))
		for range requestCount {
			connection.receiveResponse(t)
		}
		connection.sendBytes(t, request)
		connection.checkResponse(t, "", 1)
	})
}

func TestBusyConnectionDoesNotDelayAnother(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const requestCount, writesPerRequest = 40, 128
		west := startCluster(t).west
		busy, quiet := west.upgradeConnection(t), west.upgradeConnection(t)
		resume := west.pauseEventLoop(t)
		for request := range requestCount {
			busy.sendBytes(t, encodeRequest(t, slices.Repeat([]*sheafv1.Write{newPositionWrite("train", int64(request))}, writesPerRequest)...))
		}
		synctest.Wait()
		quiet.sendBytes(t, encodeRequest(t, newPositionWrite("train", requestCount)))
		synctest.Wait()
		resume()
		// The timestamps of one key rise in the order in which its writes have started.
		quietTimestamp, earlierCount, lastTimestamp := quiet.receiveResponse(t).Results[0].Version.Timestamp, 0, uint64(0)
		for request := range requestCount {
			timestamp := busy.receiveResponse(t).Results[0].Version.Timestamp
			if timestamp <= lastTimestamp {
				t.Fatalf("request %d has the timestamp %d, expected one above its predecessor's %d", request, timestamp, lastTimestamp)
			}
			if lastTimestamp = timestamp; timestamp < quietTimestamp {
				earlierCount += writesPerRequest
			}
		}
		if limit := maxQueuedWriteCount + node.MaxPrefetchCount; earlierCount > limit {
			t.Errorf("%d writes of the busy connection started before the other's, expected at most %d", earlierCount, limit)
		}
	})
}
