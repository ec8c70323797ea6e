package server

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// connectClient returns a Go client without retries that sends every tile's calls to n.
func (n *testNode) connectClient(t testing.TB) *client.Client {
	address := n.local.Self.ClientAddress
	store, err := client.Connect(t.Context(), client.Config{
		Routes: map[string]string{"west": address, "central": address}, DisableRetries: true, ResponseTimeout: time.Minute,
		DialContext: memnet.Dial,
	})
	requireNoError(t, err)
	t.Cleanup(store.Close)
	return store
}

// testConnection is a multiplexed connection on which a test sends frames itself.
type testConnection struct {
	io.ReadWriteCloser
	frames *multiplex.Reader
	// writeResponses holds those that have arrived, by the index of their request.
	writeResponses map[uint64]*sheafv1.WriteResponse
	nextWriteIndex uint64
}

// upgradeConnection opens a multiplexed connection. headers alternates names and values.
func (n *testNode) upgradeConnection(t testing.TB, headers ...string) *testConnection {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, n.url+multiplex.Path, nil)
	requireNoError(t, err)
	for pair := range slices.Chunk(append([]string{"Connection", "Upgrade", "Upgrade", multiplex.Protocol}, headers...), 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := n.httpClient.Do(request)
	requireNoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	return newTestConnection(response.Body.(io.ReadWriteCloser))
}

func newTestConnection(socket io.ReadWriteCloser) *testConnection {
	return &testConnection{ReadWriteCloser: socket, frames: multiplex.NewReader(socket, 16<<20), writeResponses: map[uint64]*sheafv1.WriteResponse{}}
}

func (c *testConnection) sendFrame(t testing.TB, kind multiplex.Kind, callID uint64, message proto.Message) {
	payload, err := proto.Marshal(message)
	requireNoError(t, err)
	_, err = c.Write(multiplex.AppendFrame(nil, multiplex.Frame{Kind: kind, CallID: callID, Payload: payload}))
	requireNoError(t, err)
}

func (c *testConnection) receiveFrame(t testing.TB, expectedKind multiplex.Kind, expectedCallID uint64, message proto.Message) {
	t.Helper()
	frame, err := c.frames.ReadResponse()
	requireNoError(t, err)
	if frame.Kind != expectedKind || frame.CallID != expectedCallID {
		t.Fatalf("a frame of kind %d for call %d, expected kind %d for call %d", frame.Kind, frame.CallID, expectedKind, expectedCallID)
	}
	requireNoError(t, proto.Unmarshal(frame.Payload, message))
}

func TestMultiplexedReadsEqualOrdinaryOnes(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		west.commitWrites(t, newPositionWrite("train", 2000), newNoteWrite("large", strings.Repeat("t", 60<<10)))
		store, request := west.connectClient(t), &sheafv1.ReadTileRequest{Tile: "west", TimeoutMs: testTimeoutMs}
		expectedTile, err := west.client.ReadTile(t.Context(), request)
		requireNoError(t, err)
		expectedOverlap := west.readAgreed(t)
		var group sync.WaitGroup
		for index := range uint32(50) {
			group.Go(func() {
				tile, tileErr := store.ReadTile(t.Context(), request)
				overlap, overlapErr := store.ReadOverlap(t.Context(), &sheafv1.ReadOverlapRequest{Tile: "west", Overlap: "west-central", TimeoutMs: testTimeoutMs + index})
				if !proto.Equal(tile, expectedTile) || !proto.Equal(overlap, expectedOverlap) {
					t.Errorf("responses %.200v and %.200v with errors %v and %v differ from those of ordinary calls", tile, overlap, tileErr, overlapErr)
				}
			})
		}
		group.Wait()
		var failure sheafv1.WriteError
		connection := west.upgradeConnection(t)
		connection.sendFrame(t, multiplex.KindReadTile, 1, &sheafv1.ReadTileRequest{Tile: "central"})
		if connection.receiveFrame(t, multiplex.KindError, 1, &failure); !failure.NotOwner || failure.OwnerAddress != west.local.Nodes[1].ClientAddress {
			t.Errorf("a read of another node's tile failed with %v, expected not_owner and the owner", &failure)
		}
		requireNoError(t, connection.Close())
		store.Close()
		west.waitUntilIdle(t)
	})
}

func TestBadFramesFailOnlyTheirCall(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		west.sendHTTP(t, multiplex.Path, "").checkRefusal(t, connect.CodeInvalidArgument, multiplex.Protocol)
		connection := west.upgradeConnection(t)
		for expectedText, frame := range map[string]multiplex.Frame{
			"unimplemented: a request frame has the unknown kind 99": {Kind: 99, CallID: 1},
			"invalid_argument: decode sheaf.v1.ReadTileRequest":      {Kind: multiplex.KindReadTile, CallID: 2, Payload: []byte{0xff}},
			"not_found:": {Kind: multiplex.KindWatch, CallID: 3, Payload: []byte("\x0a\x01x")},
		} {
			_, err := connection.Write(multiplex.AppendFrame(nil, frame))
			requireNoError(t, err)
			var failure sheafv1.WriteError
			connection.receiveFrame(t, multiplex.KindError, frame.CallID, &failure)
			if actual := failure.Code + ": " + failure.Message; !strings.HasPrefix(actual, expectedText) {
				t.Errorf("error %q, expected %q", actual, expectedText)
			}
		}
		connection.sendFrame(t, multiplex.KindCancelWatch, 4, nil)
		connection.sendFrame(t, multiplex.KindPing, 0, nil)
		connection.receiveFrame(t, multiplex.KindPing, 0, new(sheafv1.WriteError))
	})
}

func TestClosedConnectionReleasesItsCalls(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		connection, resume := west.upgradeConnection(t), west.pauseEventLoop(t)
		connection.sendFrame(t, multiplex.KindWatch, 1, &sheafv1.WatchRequest{Tile: "west"})
		connection.sendFrame(t, multiplex.KindReadTile, 2, &sheafv1.ReadTileRequest{Tile: "west"})
		waitUntil(t, "both calls wait for the node", func() bool { return west.server.limits.nodeCalls.Usage.Load() == 2 })
		requireNoError(t, connection.Close())
		waitUntil(t, "the connection has ended", func() bool { return west.server.limits.streams.Usage.Load() == 0 })
		resume()
		west.waitUntilIdle(t)
		if actual := west.countWatches(t); actual != 0 {
			t.Errorf("the node has %d watches, expected 0", actual)
		}
	})
}

func TestMultiplexedEventThatExpiresDuringEncodingIsUnsettled(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		west.commitWrites(t, newPositionWrite("train", 1))
		west.readAgreed(t)
		connection := west.upgradeConnection(t)
		// The event is fresh at the reading before its encoding, and has expired at the one after.
		west.serverClockStep.Store(int64(testTimeoutMs * time.Millisecond * 2 / 5))
		connection.sendFrame(t, multiplex.KindWatch, 7, &sheafv1.WatchRequest{Tile: "west", TimeoutMs: testTimeoutMs})
		var response sheafv1.WatchResponse
		connection.receiveFrame(t, multiplex.KindResponse, 7, &response)
		if event := response.Events[0]; event.Reason != sheafv1.UnsettledReason_UNSETTLED_REASON_TIMEOUT || event.Version != 0 || len(event.Cells) != 1 {
			t.Errorf("event %v, expected a timeout with one cell and no version", event)
		}
	})
}

// runWithAndWithoutHeartbeats runs check with the default heartbeat interval, which 0 selects, and with one that outlasts the test.
func runWithAndWithoutHeartbeats(t *testing.T, check func(t *testing.T, heartbeatIntervalMs uint32)) {
	t.Parallel()
	t.Run("default heartbeats", func(t *testing.T) {
		memnet.RunOnFakeClock(t, func(t *testing.T) { check(t, 0) })
	})
	t.Run("no heartbeats", func(t *testing.T) {
		memnet.RunOnFakeClock(t, func(t *testing.T) { check(t, testTimeoutMs) })
	})
}

// followNote watches the tile west, and sends each version of a note without its padding.
func followNote(ctx context.Context, store *client.Client, heartbeatIntervalMs uint32, notes chan<- string) error {
	request := &sheafv1.WatchRequest{Tile: "west", TimeoutMs: testTimeoutMs, HeartbeatIntervalMs: heartbeatIntervalMs}
	sendNotes := func(event *sheafv1.WatchEvent) error {
		for _, content := range event.Cells {
			select {
			case notes <- strings.TrimRight(content.Value.GetText(), "t"):
			case <-ctx.Done():
			}
		}
		return nil
	}
	return store.Watch(ctx, request, sendNotes)
}

func TestSlowMultiplexedWatchIsCoalescedAndBlocksNoOther(t *testing.T) {
	runWithAndWithoutHeartbeats(t, checkSlowMultiplexedWatch)
}

func checkSlowMultiplexedWatch(t *testing.T, heartbeatIntervalMs uint32) {
	west := startCluster(t).west
	store, slowNotes, fastNotes, results := west.connectClient(t), make(chan string), make(chan string), make(chan error, 2)
	go func() { results <- followNote(t.Context(), store, heartbeatIntervalMs, slowNotes) }()
	go func() { results <- followNote(t.Context(), store, heartbeatIntervalMs, fastNotes) }()
	waitUntil(t, "both watches have started", func() bool { return west.countWatches(t) == 2 })
	// This is several times what the client and the sink hold together.
	const writeCount = 120
	receiveNote := func(notes <-chan string) (note string) {
		select {
		case err := <-results:
			t.Fatalf("a watch ended with %v before the last note", err)
		case note = <-notes:
		}
		return note
	}
	for index := range writeCount {
		west.commitWrites(t, newNoteWrite("k", fmt.Sprint(index, strings.Repeat("t", 60<<10))))
		if actual := receiveNote(fastNotes); actual != fmt.Sprint(index) {
			t.Fatalf("the fast watch received note %q, expected %d", actual, index)
		}
	}
	changeCount := 1
	for receiveNote(slowNotes) != fmt.Sprint(writeCount-1) {
		changeCount++
	}
	if changeCount > writeCount*3/4 {
		t.Errorf("the slow watch received %d of %d changes, expected it to be paused", changeCount, writeCount)
	}
	west.server.endLifetime(errShuttingDown)
	for range 2 {
		if err := <-results; connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), errShuttingDown.Error()) {
			t.Errorf("the watch ended with %v, expected unavailable and %q", err, errShuttingDown)
		}
	}
	waitUntil(t, "the node has no watch", func() bool { return west.countWatches(t) == 0 })
	store.Close()
	west.waitUntilIdle(t)
}

func TestMultiplexedSnapshotArrivesInParts(t *testing.T) {
	runWithAndWithoutHeartbeats(t, checkMultiplexedSnapshot)
}

func checkMultiplexedSnapshot(t *testing.T, heartbeatIntervalMs uint32) {
	west := startCluster(t).west
	const cellCount = 40
	for index := range cellCount {
		west.commitWrites(t, newNoteWrite(fmt.Sprint(index), strings.Repeat("t", 64<<10)))
	}
	var actual []string
	errAgreed := errors.New("agreed")
	recordEvent := func(event *sheafv1.WatchEvent) error {
		if actual = append(actual, fmt.Sprint(event.Snapshot, len(event.Cells))); event.Version != 0 {
			return errAgreed
		}
		return nil
	}
	store, request := west.connectClient(t), &sheafv1.WatchRequest{Tile: "west", TimeoutMs: testTimeoutMs, HeartbeatIntervalMs: heartbeatIntervalMs}
	err := store.Watch(t.Context(), request, recordEvent)
	if expected := "true 40, false 0"; !errors.Is(err, errAgreed) || strings.Join(actual, ", ") != expected {
		t.Errorf("snapshot flags and cell counts are %q with error %v, expected %q", actual, err, expected)
	}
	waitUntil(t, "the node has no watch", func() bool { return west.countWatches(t) == 0 })
}

// commitIncompressibleNotes writes texts of 64 KiB, which fill the socket buffers of a client that does not read.
func (n *testNode) commitIncompressibleNotes(t *testing.T, count int) {
	random, data := rand.NewChaCha8([32]byte{}), make([]byte, 32<<10)
	for index := range count {
		_, _ = random.Read(data)
		n.commitWrites(t, newNoteWrite(fmt.Sprint(index), hex.EncodeToString(data)))
	}
}

func TestLargeReadDoesNotDelayASmallResult(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const cellCount = 100
		west := startCluster(t).west
		west.commitIncompressibleNotes(t, cellCount)
		connection, request := west.upgradeConnection(t), &sheafv1.ReadOverlapRequest{Tile: "west", Overlap: "west-central"}
		connection.sendFrame(t, multiplex.KindReadOverlap, 1, request)
		var payload []byte
		bytesBeforeResult := math.MaxInt
		for frame := (multiplex.Frame{}); frame.Kind != multiplex.KindResponse; {
			var err error
			frame, err = connection.frames.ReadResponse()
			if requireNoError(t, err); frame.Kind == multiplex.KindWrite {
				bytesBeforeResult = len(payload)
				continue
			}
			if payload == nil {
				committedCount := west.server.metrics.writeLatency.getCounts()
				connection.sendBytes(t, encodeRequest(t, newPositionWrite("train", 1)))
				waitUntil(t, "the result is encoded", func() bool { return !slices.Equal(west.server.metrics.writeLatency.getCounts(), committedCount) })
			}
			payload = append(payload, frame.Payload...)
		}
		var response sheafv1.ReadOverlapResponse
		if requireNoError(t, proto.Unmarshal(payload, &response)); len(response.Cells) != cellCount || bytesBeforeResult > len(payload)/2 {
			t.Errorf("%d cells, and the write's result after %d of %d bytes, expected %d cells and the result in the first half", len(response.Cells), bytesBeforeResult, len(payload), cellCount)
		}

		// A client of the first protocol knows neither fragments nor compression.
		connection = west.upgradeConnection(t, "Upgrade", multiplex.FirstProtocol)
		connection.sendFrame(t, multiplex.KindReadOverlap, 1, request)
		if frame, err := connection.frames.ReadFrame(); frame.Kind != multiplex.KindResponse || len(frame.Payload) < len(payload) {
			t.Errorf("a frame of kind %d with %d bytes and error %v, expected the whole response", frame.Kind, len(frame.Payload), err)
		}
	})
}
