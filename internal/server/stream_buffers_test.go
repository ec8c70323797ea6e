package server

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/platform/envelope"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// leaveBufferBytes uses up all of the node's buffer_bytes except freeBytes, until the result is called.
func (n *testNode) leaveBufferBytes(freeBytes int64) (getUsedBytes func() int64, release func()) {
	limit := n.server.limits.bufferBytes
	takenBytes := limit.Capacity - freeBytes
	limit.Usage.Add(takenBytes)
	return func() int64 { return limit.Usage.Load() - takenBytes }, func() { limit.Usage.Add(-takenBytes) }
}

func TestUnreadStreamBuffersStayWithinTheirLimit(t *testing.T) {
	const connectionCount, frameCount, freeBytes = 4, 32, 256 << 10
	for name, directory := range map[string]string{"plain": "", "TLS": t.TempDir()} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				cluster, headers := startClusterWithCredentials(t, directory), []string{"Content-Type", "application/grpc"}
				if directory != "" {
					headers = append(headers, cluster.readAuthorization(t, "write.token")...)
				}
				west := cluster.west
				getUsedBytes, release := west.leaveBufferBytes(freeBytes)
				resume := sync.OnceFunc(west.pauseEventLoop(t))
				defer resume()
				west.server.limits.pendingWriteBytes.Usage.Add(sharedPendingBytes) // as by other streams
				defer west.server.limits.pendingWriteBytes.Usage.Add(-sharedPendingBytes)
				data, err := codec.Binary{}.Marshal(newWestRequest(newNoteWrite("k", strings.Repeat("t", 16_000))))
				requireNoError(t, err)
				data = append(envelope.AppendPrefix(nil, 0, len(data)), data...)
				var senders sync.WaitGroup
				for range connectionCount {
					connection := west.dialRawConnection(t)
					requireNoError(t, connection.startCall("POST", sheafv1connect.SheafServiceWriteStreamProcedure, headers...))
					senders.Go(func() { _, _ = io.Copy(io.Discard, connection) })
					// The stream takes minStreamPendingBytes, and the rest is within its window. The pauses let the node keep up until then.
					senders.Go(func() {
						for count := 0; count < frameCount && connection.framer.WriteData(connection.streamID, false, data) == nil; count++ {
							time.Sleep(time.Millisecond)
						}
					})
				}
				var peakBytes int64
				for range 1000 {
					peakBytes = max(peakBytes, getUsedBytes())
					time.Sleep(time.Millisecond)
				}
				if peakBytes <= freeBytes || peakBytes > freeBytes+connectionCount*maxFrameBytes {
					t.Errorf("the buffers reached %d bytes, expected at most one frame for each connection above %d", peakBytes, freeBytes)
				}
				waitUntil(t, "the paused connections are closed", func() bool { return getUsedBytes() <= freeBytes })
				release()
				resume()
				requireNoError(t, west.server.httpServer.Close())
				senders.Wait()
			})
		})
	}
}

func TestClientThatReadsIsServedWhileTheBuffersAreUsedUp(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		_, release := west.leaveBufferBytes(-1)
		request := newWestRequest()
		for index := range 60 {
			request.Writes = append(request.Writes, newNoteWrite(fmt.Sprint(index), strings.Repeat("t", 50_000)))
		}
		_, err := west.client.Write(t.Context(), request)
		requireNoError(t, err)
		release()
		west.waitUntilIdle(t)
	})
}

func TestPlainRequestToATLSListenerGetsAnExplanation(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startClusterWithCredentials(t, t.TempDir()).west
		transport := &http.Transport{DialContext: memnet.Dial}
		defer transport.CloseIdleConnections()
		request, err := http.NewRequestWithContext(t.Context(), "GET", strings.Replace(west.url, "https", "http", 1)+"/livez", nil)
		requireNoError(t, err)
		response, err := transport.RoundTrip(request)
		requireNoError(t, err)
		body, _ := io.ReadAll(response.Body) // The closed connection ends it.
		requireNoError(t, response.Body.Close())
		if response.StatusCode != http.StatusBadRequest || !strings.Contains(string(body), "HTTPS") {
			t.Errorf("the answer is %d %q, expected 400 and a mention of HTTPS", response.StatusCode, body)
		}
	})
}
