package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

type inputCountingConnection struct {
	net.Conn
	byteCount *atomic.Int64
}

func (c inputCountingConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.byteCount.Add(int64(size))
	return size, err
}

// connectCountingClient is connectClient, and also returns the number of bytes that the client has received.
func (n *testNode) connectCountingClient(t *testing.T) (*client.Client, *atomic.Int64) {
	byteCount := new(atomic.Int64)
	store, err := client.Connect(t.Context(), client.Config{
		Routes: map[string]string{"west": n.local.Self.ClientAddress}, DisableRetries: true, ResponseTimeout: time.Minute,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := memnet.Dial(ctx, network, address)
			return inputCountingConnection{connection, byteCount}, err
		},
	})
	requireNoError(t, err)
	t.Cleanup(store.Close)
	return store, byteCount
}

func TestRepeatedReadTransfersOnlyItsChanges(t *testing.T) { checkRepeatedReads(t, 100) }

// Such a response is sent by a goroutine of its own, and at first in fragments.
func TestRepeatedLargeReadTransfersOnlyItsChanges(t *testing.T) { checkRepeatedReads(t, 3000) }

func checkRepeatedReads(t *testing.T, cellCount int) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const maxDeltaBytes = 400
		west := startCluster(t).west
		var writes []*sheafv1.Write
		for index := range cellCount {
			writes = append(writes, newNoteWrite(fmt.Sprint("note-", index), fmt.Sprint(rand.Uint64())))
		}
		west.commitWrites(t, writes...)
		store, byteCount := west.connectCountingClient(t)
		tileRequest := &sheafv1.ReadTileRequest{Tile: "west", TimeoutMs: testTimeoutMs}
		for round := range 6 {
			// Each write gives the client's reads another session.
			_, err := store.Write(t.Context(), "west", newNoteWrite(fmt.Sprint("note-", 17*round), "changed"), newNoteWrite(fmt.Sprint("note-5-", round), "added"))
			requireNoError(t, err)
			hasLostBases := round == 3
			if hasLostBases {
				clear(west.server.limits.deltaBases.indexes)
			}
			expectedOverlap := west.readAgreed(t)
			expectedTile, err := west.client.ReadTile(t.Context(), tileRequest)
			requireNoError(t, err)
			byteCount.Store(0)
			tile, tileErr := store.ReadTile(t.Context(), tileRequest)
			overlap, overlapErr := store.ReadOverlap(t.Context(), &sheafv1.ReadOverlapRequest{Tile: "west", Overlap: "west-central", TimeoutMs: testTimeoutMs})
			if !proto.Equal(tile, expectedTile) || !proto.Equal(overlap, expectedOverlap) {
				t.Fatalf("round %d: the responses, with errors %v and %v, differ from those of ordinary calls", round, tileErr, overlapErr)
			}
			if round > 0 && !hasLostBases && byteCount.Load() > 2*maxDeltaBytes {
				t.Errorf("round %d: two reads of %d cells took %d bytes, expected at most %d", round, cellCount, byteCount.Load(), 2*maxDeltaBytes)
			}
		}
		if actual := len(west.server.limits.deltaBases.indexes); actual != 2 {
			t.Errorf("the node has %d bases, expected one for each of 2 requests", actual)
		}
	})
}

func TestDeltaBasesAreBoundedAndPrivate(t *testing.T) {
	const maxBytes = 20_000
	bases, message := newDeltaBases(maxBytes), bytes.Repeat([]byte("\x0a\x08abcdefgh"), 100)
	_, checksum, err := multiplex.ApplyDelta(new([]byte), nil, bases.encodeDelta(bytes.Clone(message), 0, deltaBaseKey{}))
	requireNoError(t, err)
	for connectionID := range uint64(100) {
		if delta := bases.encodeDelta(bytes.Clone(message), 0, deltaBaseKey{connectionID + 1, checksum}); len(delta) < len(message) {
			t.Fatalf("connection %d got a delta of %d bytes from the base of another", connectionID+1, len(delta))
		}
	}
	heldBytes := 0
	for _, index := range bases.indexes {
		heldBytes += deltaBaseOverheadBytes + index.GetSize()
	}
	if heldBytes != bases.byteCount || heldBytes > maxBytes {
		t.Errorf("%d bytes are counted and %d held, expected equal amounts of at most %d", bases.byteCount, heldBytes, maxBytes)
	}
}

func TestDeltaReadWithoutChecksumFails(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		connection := startCluster(t).west.upgradeConnection(t)
		connection.sendFrame(t, multiplex.KindReadTile|multiplex.DeltaFlag, 1, &sheafv1.ReadTileRequest{Tile: "west"})
		var failure sheafv1.WriteError
		if connection.receiveFrame(t, multiplex.KindError, 1, &failure); failure.Code != connect.CodeInvalidArgument.String() {
			t.Errorf("the read failed with %v, expected invalid_argument", &failure)
		}
	})
}

func TestHeartbeatTakesOneByte(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		// A response also has two tags, a length and elapsed_ms. The overlap's probe, whose time is random, adds an age of two bytes.
		const heartbeatCount, maxResponseBytes = 8, multiplex.HeaderBytes + 9
		west := startCluster(t).west
		west.commitWrites(t, newPositionWrite("train", 2000))
		west.readAgreed(t)
		store, byteCount := west.connectCountingClient(t)
		var expected *sheafv1.WatchEvent
		var sizes []int64
		errDone := errors.New("the watch has had all its events")
		err := store.Watch(t.Context(), &sheafv1.WatchRequest{Tile: "west", Overlaps: []string{"west-central"}}, func(event *sheafv1.WatchEvent) error {
			sizes, event.PreviousAgreedAgeMs = append(sizes, byteCount.Swap(0)), 0
			if expected == nil {
				expected = proto.CloneOf(event)
				expected.Cells, expected.Snapshot = nil, false
			} else if !proto.Equal(event, expected) || event.Status != sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED {
				t.Errorf("a heartbeat is %v, expected the agreed event %v", event, expected)
			}
			if len(sizes) > heartbeatCount {
				return errDone
			}
			return nil
		})
		// The client's watch of the owners starts during the first heartbeats.
		if !errors.Is(err, errDone) || slices.Max(sizes[heartbeatCount/2:]) > maxResponseBytes {
			t.Errorf("the events took %v bytes and ended with %v, expected at most %d for a heartbeat", sizes, err, maxResponseBytes)
		}
	})
}

// steppingBackend advances its clock by a second at each reading.
type steppingBackend struct {
	Backend
	now time.Duration
}

func (b *steppingBackend) Now() time.Duration {
	b.now += time.Second
	return b.now
}

func TestHeartbeatDoesNotReferToADiscardedEncoding(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		m := &multiplexer{server: &Server{backend: new(steppingBackend), metrics: startCluster(t).west.server.metrics}}
		events := make([]codec.WatchEvent, 2)
		for index, expiry := range []time.Duration{time.Hour, time.Second} {
			overlap := &topology.LocalOverlap{Name: fmt.Sprint("overlap-", index), Index: index}
			events[index].OverlapState = node.OverlapState{Overlap: overlap, Status: node.StatusAgreed, Version: 7, HasResidual: true}
			events[index].Expiry = expiry
		}
		var response sheafv1.WatchResponse
		output := &frameBuffer{Message: new(codec.Message), write: func(frames []byte) error {
			frame, _ := multiplex.CutFrame(frames)
			requireNoError(t, proto.Unmarshal(frame.Payload, &response))
			return net.ErrClosed
		}}
		_ = m.sendWatchResponses(output, []watchResponse{{sink: new(watchSink), events: events, heartbeats: new(codec.HeartbeatEncoder)}})
		if len(response.Events) != 2 || response.Events[0].Version != 7 || response.Events[1].Status != sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED {
			t.Errorf("the response is %v, expected a whole agreed event and an expired one", &response)
		}
	})
}
