package server

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/platform/envelope"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// sendMessage sends a gRPC message on the last call, in frames within the default size.
func (c *rawConnection) sendMessage(t *testing.T, message any, endsStream bool) {
	data, err := codec.Binary{}.Marshal(message)
	requireNoError(t, err)
	for data = append(envelope.AppendPrefix(nil, 0, len(data)), data...); len(data) > 0; {
		size := min(len(data), maxFrameBytes)
		requireNoError(t, c.framer.WriteData(c.streamID, endsStream && size == len(data), data[:size]))
		data = data[size:]
	}
}

// checkEviction uses memory up, and expects that the only call which holds a part of it ends.
func (n *testNode) checkEviction(t *testing.T, memory *quota.Memory) {
	t.Helper()
	waitUntil(t, memory.Name+" counts the call", func() bool { return memory.Usage.Load() >= minCountedBytes })
	startTime, other := time.Now(), memory.NewAccount(new(quota.Progress).Load, nil)
	other.Add(int(memory.Capacity))
	waitUntil(t, "the call is evicted", func() bool { return !other.CheckExhausted() })
	if other.Close(); time.Since(startTime) > transferTimeout/2 {
		t.Errorf("the call ended after %v, expected an eviction before its deadline", time.Since(startTime))
	}
	n.waitUntilIdle(t)
}

func TestUnreadWriteStreamIsCountedAndEvicted(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		connection := west.dialRawConnection(t)
		requireNoError(t, connection.startCall("POST", sheafv1connect.SheafServiceWriteStreamProcedure, "Content-Type", "application/grpc"))
		request := newWestRequest()
		for index := range 1000 { // The response has about 20 KiB.
			request.Writes = append(request.Writes, newNoteWrite(strconv.Itoa(index), "t"))
		}
		connection.sendMessage(t, request, false)
		time.Sleep(time.Second)
		west.checkEviction(t, west.server.limits.responseBytes)
	})
}

// The event loop stands still, so the request stays in the pipeline and the stream has no response to count.
func TestPendingWriteOfAStreamIsCountedUntilItsResult(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const requestBytes = 20 << 10
		west := startCluster(t).west
		memory, resume := west.server.limits.responseBytes, west.pauseEventLoop(t)
		defer resume()
		connection := west.dialRawConnection(t)
		requireNoError(t, connection.startCall("POST", sheafv1connect.SheafServiceWriteStreamProcedure, "Content-Type", "application/grpc"))
		connection.sendMessage(t, newWestRequest(newNoteWrite("k", strings.Repeat("t", requestBytes))), false)
		time.Sleep(10 * time.Millisecond)
		if actual := memory.Usage.Load(); actual < requestBytes {
			t.Errorf("%s is %d while the request is pending, expected at least %d", memory.Name, actual, requestBytes)
		}
		resume()
		time.Sleep(time.Second)
		if actual := memory.Usage.Load(); actual >= requestBytes {
			t.Errorf("%s is %d after the commit, expected less than %d", memory.Name, actual, requestBytes)
		}
	})
}

func TestUnfinishedSmallRequestIsCountedAndEvicted(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		for _, path := range []string{sheafv1connect.SheafServiceWriteProcedure, sheafv1connect.SheafServiceWriteStreamProcedure} {
			connection := west.dialRawConnection(t)
			requireNoError(t, connection.startCall("POST", path, "Content-Type", "application/grpc"))
			requireNoError(t, connection.framer.WriteData(connection.streamID, false, append(envelope.AppendPrefix(nil, 0, 1<<20), make([]byte, 12<<10)...)))
			requireNoError(t, connection.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20}))
			west.checkEviction(t, west.server.limits.receivingBytes)
		}
	})
}

func TestStalledForwardedWatchIsCountedAndEvicted(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		spare := startClusterWithOptions(t, clusterOptions{hasSpare: true}).spare
		connection := spare.dialRawConnection(t)
		requireNoError(t, connection.startCall("POST", sheafv1connect.SheafServiceWatchProcedure, "Content-Type", "application/grpc"))
		connection.sendMessage(t, &sheafv1.WatchRequest{Tile: "west"}, true)
		spare.checkEviction(t, spare.server.limits.watchEventBytes)
	})
}

func TestOpenWatchCountsAsACallAndNotAsInput(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		const nameBytes = 100 << 10
		west.watchWest(t, &sheafv1.WatchRequest{TimeoutMs: testTimeoutMs, ResumeDigests: map[string]uint64{strings.Repeat("x", nameBytes): 1}})
		limits := &west.server.limits
		if receiving, calls := limits.receivingBytes.Usage.Load(), limits.callBytes.Usage.Load(); receiving != 0 || calls < nameBytes {
			t.Errorf("receiving_bytes is %d and call_bytes %d, expected 0 and at least %d", receiving, calls, nameBytes)
		}
		limits.callBytes.Usage.Add(limits.callBytes.Capacity)
		west.callJSON(t, "GetTopology", "{}").checkRefusal(t, connect.CodeResourceExhausted, "call_bytes")
	})
}

func TestOnlyResponseStaysWithinTheMemoryLimit(t *testing.T) {
	for memoryLimit, isAdmitted := range map[int64]bool{0: true, 256 << 20: false, 8 << 30: true} {
		if err := newLimits(1024, memoryLimit).responseBytes.Reserve(300 << 20); (err == nil) != isAdmitted {
			t.Errorf("under a memory limit of %d, a response of 300 MiB gave %v, expected isAdmitted = %v", memoryLimit, err, isAdmitted)
		}
	}
}

func TestLongListsAreRefusedBeforeTheyAreDecoded(t *testing.T) {
	var request sheafv1.ReadTileRequest
	for _, err := range []error{
		codec.Binary{}.Unmarshal(bytes.Repeat([]byte("\x1a\x00"), 1<<20), &request),
		codec.JSON{}.Unmarshal(fmt.Appendf(nil, `{"keys": [%s{}]}`, strings.Repeat("{},", 1<<20)), &request),
	} {
		if err == nil || len(request.Keys) > 0 {
			t.Errorf("%d keys were decoded with error %v, expected a refusal and none", len(request.Keys), err)
		}
	}
}

// startPipeServer returns the client's end of an upgraded net.Pipe.
func startPipeServer(t *testing.T, server *Server) net.Conn {
	clientEnd, serverEnd := net.Pipe()
	t.Cleanup(func() { _ = clientEnd.Close() })
	connection := &clientConnection{quota: server.limits.connectionPool.Add(serverEnd), plaintext: new(quota.BufferMeter)}
	request := httptest.NewRequestWithContext(context.WithValue(t.Context(), connectionContextKey{}, connection), http.MethodGet, "http://localhost"+multiplex.Path, nil)
	request.Header.Set("Upgrade", multiplex.Protocol)
	go server.httpServer.Handler.ServeHTTP(pipeResponseWriter{httptest.NewRecorder(), serverEnd}, request)
	response, err := http.ReadResponse(bufio.NewReader(clientEnd), request)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	return clientEnd
}

func TestUnfinishedSmallFrameHasADeadline(t *testing.T) {
	local := loadExampleTopology(t)
	for _, kind := range []multiplex.Kind{multiplex.KindWrite, multiplex.KindReadTile} {
		synctest.Test(t, func(t *testing.T) {
			socket, startTime := startPipeServer(t, New(Config{Backend: new(testNode), Owners: owners.NewTable(local)})), time.Now()
			requireNoError(t, socket.SetDeadline(startTime.Add(2*transferTimeout)))
			_, err := socket.Write(encodeHeader(kind, 100))
			requireNoError(t, err)
			if _, err := io.ReadAll(socket); err != nil || time.Since(startTime) != transferTimeout {
				t.Errorf("kind %d: the connection ended after %v with %v, expected its end after %v", kind, time.Since(startTime), err, transferTimeout)
			}
		})
	}
}

func TestPausedWatchWithUnreadEventsExpires(t *testing.T) {
	local := loadExampleTopology(t)
	synctest.Test(t, func(t *testing.T) {
		server := New(Config{Backend: new(testNode), Owners: owners.NewTable(local)})
		clientEnd, serverEnd := net.Pipe()
		defer clientEnd.Close()
		ctx := context.WithValue(t.Context(), connectionContextKey{}, &clientConnection{quota: server.limits.connectionPool.Add(serverEnd), plaintext: new(quota.BufferMeter)})
		m := server.newMultiplexer(newUpgradedConnection(serverEnd, httptest.NewRequestWithContext(ctx, http.MethodGet, multiplex.Path, nil)))
		requireNoError(t, m.startWatch(ctx, multiplex.Frame{CallID: 1, Payload: []byte("\x0a\x04west")}))
		watch := m.watches[1]
		m.setWatchPaused(1, true)
		for _, expectedCount := range []int64{1, 0} {
			if time.Sleep(transferTimeout + time.Second); server.limits.streams.Usage.Load() != expectedCount {
				t.Errorf("%d watches are open with %d bytes unread, expected %d", server.limits.streams.Usage.Load(), watch.queuedBytes.Load(), expectedCount)
			}
			watch.queuedBytes.Store(largeMessageBytes)
		}
	})
}

// deadlineRecorder records whether a read deadline is set.
type deadlineRecorder struct {
	http.ResponseWriter
	connect.StreamingHandlerConn
	deadline, receiveDeadline time.Time
}

func (r *deadlineRecorder) SetReadDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

func (r *deadlineRecorder) Receive(any) error {
	r.receiveDeadline = r.deadline
	return nil
}

func TestUnfinishedStreamMessageHasADeadline(t *testing.T) {
	stream := new(deadlineRecorder)
	body := &meteredBody{source: io.NopCloser(bytes.NewReader(envelope.AppendPrefix(nil, 0, 100))), writer: &corkedWriter{ResponseWriter: stream}}
	requireNoError(t, body.receiveMessage(stream, nil))
	if stream.receiveDeadline.IsZero() || !stream.deadline.IsZero() {
		t.Errorf("the deadline is %v during the message and %v after it, expected only the first to be set", stream.receiveDeadline, stream.deadline)
	}
}

func TestLargeRequestDoesNotWaitForDecodingBeyondItsDeadline(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		for range cap(west.server.decodingSlots) {
			west.server.decodingSlots <- struct{}{}
		}
		ctx, cancel := context.WithTimeout(t.Context(), transferTimeout)
		defer cancel()
		_, err := west.client.Write(ctx, newWestRequest(newNoteWrite("k", strings.Repeat("t", largeMessageBytes))))
		checkGRPCRefusal(t, err, connect.CodeResourceExhausted, "decoding")
	})
}

func TestIdleMultiplexedConnectionKeepsNoLargeBuffer(t *testing.T) {
	local := loadExampleTopology(t)
	synctest.Test(t, func(t *testing.T) {
		socket := startPipeServer(t, New(Config{Backend: new(testNode), Owners: owners.NewTable(local)}))
		go func() { _, _ = io.Copy(io.Discard, socket) }()
		measureHeap := func() int64 {
			synctest.Wait()
			runtime.GC()
			runtime.GC() // The second one empties the pools.
			var statistics runtime.MemStats
			runtime.ReadMemStats(&statistics)
			return int64(statistics.HeapAlloc)
		}
		const payloadBytes = 240 << 10
		initialBytes := measureHeap()
		_, err := socket.Write(append(encodeHeader(multiplex.KindWrite, payloadBytes), make([]byte, payloadBytes)...))
		requireNoError(t, err)
		if growth := measureHeap() - initialBytes; growth > payloadBytes*3/4 {
			t.Errorf("the heap has grown by %d bytes, expected that the frame of %d bytes is freed", growth, payloadBytes)
		}
	})
}
