package server

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// startLargeOverlap returns a node whose overlap takes several MiB, and whose limits on responses admit it once.
func startLargeOverlap(t *testing.T) *testNode {
	west := startCluster(t).west
	west.commitIncompressibleNotes(t, 100)
	for _, memory := range []*quota.Memory{west.server.limits.responseBytes, west.server.limits.watchEventBytes} {
		memory.Usage.Add(memory.Capacity - 20<<20)
	}
	return west
}

func TestWatchersThatStopReadingGiveWay(t *testing.T) {
	for name, startStalledWatch := range map[string]func(*testing.T, *testNode){
		"ordinary": func(t *testing.T, west *testNode) {
			_, err := west.client.Watch(t.Context(), &sheafv1.WatchRequest{Tile: "west"})
			requireNoError(t, err)
		},
		"multiplexed": func(t *testing.T, west *testNode) {
			west.upgradeConnection(t).sendFrame(t, multiplex.KindWatch, 1, &sheafv1.WatchRequest{Tile: "west"})
		},
		"paused": func(t *testing.T, west *testNode) {
			connection := west.upgradeConnection(t)
			resume := west.pauseEventLoop(t)
			connection.sendFrame(t, multiplex.KindWatch, 1, &sheafv1.WatchRequest{Tile: "west"})
			connection.sendFrame(t, multiplex.KindPauseWatch, 1, nil)
			connection.sendFrame(t, multiplex.KindPing, 0, nil)
			connection.receiveFrame(t, multiplex.KindPing, 0, new(sheafv1.WatchResponse))
			resume()
		},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				west := startLargeOverlap(t)
				memory := west.server.limits.watchEventBytes
				for memory.Usage.Load() <= memory.Capacity {
					usage := memory.Usage.Load()
					startStalledWatch(t, west)
					waitUntil(t, "the snapshot is queued", func() bool { return memory.Usage.Load() > usage })
				}
				west.watchWest(t, &sheafv1.WatchRequest{TimeoutMs: testTimeoutMs})
				if memory.RefusalCount.Load() == 0 {
					t.Error("the last watch had its snapshot although no other was evicted")
				}
			})
		})
	}
}

func TestReadersThatStopReadingGiveWay(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startLargeOverlap(t)
		memory, request := west.server.limits.responseBytes, &sheafv1.ReadOverlapRequest{Tile: "west", Overlap: "west-central"}
		usage := memory.Usage.Load()
		west.upgradeConnection(t).sendFrame(t, multiplex.KindReadOverlap, 1, request)
		waitUntil(t, "the response waits", func() bool { return memory.Usage.Load() > usage })
		startTime := time.Now()
		waitUntil(t, "another client's read succeeds", func() bool {
			_, err := west.client.ReadOverlap(t.Context(), request)
			return err == nil
		})
		if memory.RefusalCount.Load() < 2 || time.Since(startTime) >= transferTimeout {
			t.Errorf("%d refusals and evictions, expected that the read was refused and then evicted the stalled one", memory.RefusalCount.Load())
		}
	})
}

func TestCompressedRequestsCountAtTheirExpandedSize(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		limit := west.server.limits.receivingBytes
		small, large := newWestRequest(newNoteWrite("k", "t")), newWestRequest()
		for index := range 6 {
			large.Writes = append(large.Writes, newNoteWrite(fmt.Sprint(index), strings.Repeat("t", 64<<10)))
		}
		for _, protocol := range []connect.ClientOption{connect.WithGRPC(), connect.WithProtoJSON()} {
			client := sheafv1connect.NewSheafServiceClient(west.grpcClient, west.url, protocol, connect.WithSendGzip())
			stream, err := client.WriteStream(t.Context())
			requireNoError(t, err)
			for _, request := range []*sheafv1.WriteRequest{large, small} {
				_, err := client.Write(t.Context(), request)
				requireNoError(t, errors.Join(err, stream.Send(request)))
				if response, err := stream.Receive(); err != nil || len(response.Results) != len(request.Writes) {
					t.Fatalf("response %.100v and error %v, expected %d results", response, err, len(request.Writes))
				}
			}

			requireNoError(t, limit.Reserve(maxReceivingBytes-200<<10))
			_, err = client.Write(t.Context(), large)
			checkGRPCRefusal(t, err, connect.CodeResourceExhausted, limit.Name)
			requireNoError(t, stream.Send(large))
			if _, err := stream.Receive(); connect.CodeOf(err) != connect.CodeResourceExhausted {
				t.Errorf("the stream ended with %v, expected resource_exhausted", err)
			}
			requireNoError(t, stream.CloseRequest())
			limit.Release(maxReceivingBytes - 200<<10)
			west.waitUntilIdle(t)
		}
		west.callJSON(t, "Write", formatRequest(validWrite), "Content-Encoding", "gzip").checkRefusal(t, connect.CodeInvalidArgument, "decompress")
	})
}

func TestForwardedSnapshotWaitsForMemory(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithOptions(t, clusterOptions{hasSpare: true})
		cluster.west.commitWrites(t, newNoteWrite("large", strings.Repeat("t", 64<<10)))
		memory, isEvicted := cluster.spare.server.limits.watchEventBytes, make(chan struct{})
		stalled := memory.NewAccount(func() uint64 { return 0 }, func() { close(isEvicted) })
		stalled.Add(maxWatchEventBytes + 1)
		go func() {
			<-isEvicted
			stalled.Close()
		}()
		cluster.spare.watchWest(t, &sheafv1.WatchRequest{TimeoutMs: testTimeoutMs})
		if memory.RefusalCount.Load() != 1 {
			t.Errorf("the snapshot arrived after %d evictions, expected 1", memory.RefusalCount.Load())
		}
		waitUntil(t, "the memory is released", func() bool { return memory.Usage.Load() == 0 })
	})
}

func TestLimitsOnBytesShareAThirdOfTheMemoryLimit(t *testing.T) {
	for memoryLimit, expected := range map[int64]int64{0: 448 << 20, math.MaxInt64: 448 << 20, 210 << 20: 70 << 20} {
		l := newLimits(1024, memoryLimit)
		if actual := l.pendingWriteBytes.Capacity + l.receivingBytes.Capacity + l.responseBytes.Capacity + l.watchEventBytes.Capacity; actual != expected {
			t.Errorf("a memory limit of %d leaves clients %d bytes, expected %d", memoryLimit, actual, expected)
		}
	}
}
