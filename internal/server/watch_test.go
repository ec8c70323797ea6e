package server

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

type watchStream = connect.ServerStreamForClient[sheafv1.WatchResponse]

// startWatch watches the overlap "west-central" and consumes its snapshot.
func (n *testNode) startWatch(t testing.TB, timeoutMs uint32) *watchStream {
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	stream, err := n.client.Watch(ctx, &sheafv1.WatchRequest{
		Tile: n.tile, Overlaps: []string{"west-central", "west-central"}, TimeoutMs: timeoutMs,
	})
	requireNoError(t, err)
	if !stream.Receive() || !stream.Msg().Events[0].Snapshot {
		t.Fatalf("the watch began with %v and error %v, expected a snapshot", stream.Msg(), stream.Err())
	}
	return stream
}

// receiveUntil consumes responses until one has an event that satisfies isLast.
func receiveUntil(t testing.TB, stream *watchStream, isLast func(*sheafv1.WatchEvent) bool) {
	t.Helper()
	for isFound := false; !isFound; {
		if !stream.Receive() {
			t.Fatalf("the watch ended with %v", stream.Err())
		}
		for _, event := range stream.Msg().Events {
			if isAgreed := event.Status == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED; isAgreed != (event.Version != 0) || event.Snapshot {
				t.Errorf("status %s with version %d and snapshot %t", event.Status, event.Version, event.Snapshot)
			}
			isFound = isLast(event) || isFound
		}
	}
}

// countCells covers all events, because a response may hold several of one overlap.
func countCells(response *sheafv1.WatchResponse) (cellCount int) {
	for _, event := range response.Events {
		cellCount += len(event.Cells)
	}
	return cellCount
}

func checkWatchEnd(t testing.TB, stream *watchStream, expectedText string) {
	t.Helper()
	for stream.Receive() {
		continue
	}
	if err := stream.Err(); connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("the watch ended with %v, expected unavailable and %q", err, expectedText)
	}
}

func (n *testNode) countWatches(t testing.TB) uint64 {
	count, err := callNode(t.Context(), n.server, func(machine *node.Node, done func(uint64, error)) { done(machine.Summarize().WatchCount, nil) })
	requireNoError(t, err)
	return count
}

func TestWatchReportsChangesAndSilence(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		stream := cluster.central.startWatch(t, 0)
		cluster.west.commitWrites(t, newPositionWrite("train", 2000))
		var position int64
		receiveUntil(t, stream, func(event *sheafv1.WatchEvent) bool {
			for _, content := range event.Cells {
				position = content.Value.GetInteger()
			}
			return position == 50000 && event.Status == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED
		})
		cluster.west.isIsolated.Store(true)
		receiveUntil(t, stream, func(event *sheafv1.WatchEvent) bool {
			return event.Reason == sheafv1.UnsettledReason_UNSETTLED_REASON_NEIGHBOUR_UNREACHABLE
		})
		cluster.central.server.endLifetime(errShuttingDown)
		checkWatchEnd(t, stream, errShuttingDown.Error())
		waitUntil(t, "the node has no watch", func() bool { return cluster.central.countWatches(t) == 0 })
	})
}

func TestEventDatesTheLastCheckBetweenLongHeartbeats(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		cluster.central.readAgreed(t)
		stream, err := cluster.central.client.Watch(t.Context(), &sheafv1.WatchRequest{
			Tile: "central", Overlaps: []string{"west-central"}, HeartbeatIntervalMs: 60_000,
		})
		requireNoError(t, err)
		receiveEvent := func() *sheafv1.WatchEvent {
			if !stream.Receive() || len(stream.Msg().Events) != 1 {
				t.Fatalf("the response is %v and the error %v, expected one event", stream.Msg(), stream.Err())
			}
			return stream.Msg().Events[0]
		}
		if event := receiveEvent(); event.PreviousAgreedAgeMs != 0 {
			t.Errorf("the first event is {%v}, expected no previous_agreed_age_ms", event)
		}
		time.Sleep(3 * time.Second)
		cluster.west.commitWrites(t, newPositionWrite("train", 2000))
		if event := receiveEvent(); len(event.Cells) != 1 || event.PreviousAgreedAgeMs == 0 || event.PreviousAgreedAgeMs > 350 {
			t.Errorf("the write's event is {%v}, expected previous_agreed_age_ms from 1 to 350", event)
		}
		cluster.west.isIsolated.Store(true)
		unsettled := receiveEvent()
		time.Sleep(time.Second)
		cluster.west.isIsolated.Store(false)
		if event := receiveEvent(); unsettled.Version != 0 || event.PreviousAgreedAgeMs != 0 {
			t.Errorf("the event after {%v} is {%v}, expected no previous_agreed_age_ms", unsettled, event)
		}
	})
}

func TestAgreedEventHasItsExpiryOnlyOnRequest(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		cluster.central.readAgreed(t)
		for role, called := range map[string]*testNode{"owner": cluster.central, "forwarder": cluster.west} {
			for _, includesExpiry := range []bool{false, true} {
				stream, err := called.client.Watch(t.Context(), &sheafv1.WatchRequest{
					Tile: "central", Overlaps: []string{"west-central"}, TimeoutMs: 1000, IncludeExpiry: includesExpiry,
				})
				requireNoError(t, err)
				if !stream.Receive() {
					t.Fatal(stream.Err())
				}
				event := stream.Msg().Events[0]
				if includesExpiry && (event.ExpiresInMs < 900 || event.ExpiresInMs > 1000) || !includesExpiry && event.ExpiresInMs != 0 {
					t.Errorf("with include_expiry %t the %s sent {%v}, expected expires_in_ms from 900 to 1000 only if it is true", includesExpiry, role, event)
				}
				requireNoError(t, stream.Close())
			}
		}
	})
}

func TestEventThatExpiresDuringEncodingIsSentOnceAsUnsettled(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		west.commitWrites(t, newPositionWrite("train", 1))
		west.readAgreed(t)
		// The event is fresh at the reading before its encoding, and has expired at the one after.
		west.serverClockStep.Store(int64(testTimeoutMs * time.Millisecond * 2 / 3))
		stream := west.startWatch(t, testTimeoutMs)
		if event := stream.Msg().Events[0]; event.Reason != sheafv1.UnsettledReason_UNSETTLED_REASON_TIMEOUT || event.Version != 0 || len(event.Cells) != 1 {
			t.Errorf("event %v, expected a timeout with one cell and no version", event)
		}
		receiveUntil(t, stream, func(*sheafv1.WatchEvent) bool { return true }) // fails on a second snapshot
	})
}

func TestBadWatchesAreNamed(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		for expectedText, request := range map[string]*sheafv1.WatchRequest{
			`not_found: overlaps[0]: tile "west" has no overlap "x"`: {Tile: "west", Overlaps: []string{"x"}},
			"invalid_argument: heartbeatIntervalMs is 1":             {Tile: "west", HeartbeatIntervalMs: 1},
		} {
			stream, err := west.client.Watch(t.Context(), request)
			requireNoError(t, err)
			if stream.Receive() || !strings.Contains(fmt.Sprint(stream.Err()), expectedText) {
				t.Errorf("error %v, expected %q", stream.Err(), expectedText)
			}
		}
	})
}

func TestSlowWatcherGetsCoalescedEventsAndDelaysNoWrite(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		stream := west.startWatch(t, testTimeoutMs)
		queuedBytes := &west.server.limits.watchEventBytes.Usage
		// The client reads nothing, so the events fill its window and then the sink.
		padding, writeCount := strings.Repeat("t", 16<<10), 0
		const coalescedCount = 100
		for fullCount := 0; fullCount < coalescedCount; writeCount++ {
			west.commitWrites(t, newNoteWrite("k", fmt.Sprint(writeCount, padding)))
			west.readAgreed(t)
			if west.countWatches(t) == 0 {
				t.Fatalf("the watch has ended after %d writes", writeCount)
			}
			if queuedBytes.Load() >= maxSinkBytes {
				fullCount++
			}
			if queued := queuedBytes.Load(); queued > 2*maxSinkBytes {
				t.Fatalf("%d bytes are queued, expected about %d at most", queued, maxSinkBytes)
			}
		}
		changeCount := 0
		receiveUntil(t, stream, func(event *sheafv1.WatchEvent) bool {
			changeCount += len(event.Cells)
			return len(event.Cells) == 1 && event.Cells[0].Value.GetText() == fmt.Sprint(writeCount-1, padding)
		})
		if changeCount > writeCount-coalescedCount/2 {
			t.Errorf("the watcher got %d changes for %d writes, expected the last %d coalesced", changeCount, writeCount, coalescedCount)
		}
		requireNoError(t, stream.Close())
		waitUntil(t, "the node has no watch", func() bool { return west.countWatches(t) == 0 })
		west.waitUntilIdle(t)
	})
}

func TestLargeSnapshotIsSplitAndFollowedByAgreement(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		const cellCount, grpcLimitBytes = 40, 4 << 20
		for index := range cellCount {
			west.commitWrites(t, newNoteWrite(fmt.Sprint(index), strings.Repeat("t", 64<<10)))
		}
		west.readAgreed(t)
		// No heartbeat is due during the test, so the agreed event must come from the repeated check.
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
		defer cancel()
		stream, err := west.client.Watch(ctx, &sheafv1.WatchRequest{Tile: "west", TimeoutMs: testTimeoutMs, HeartbeatIntervalMs: 60_000})
		requireNoError(t, err)
		var actual []string
		keys := map[string]bool{}
		for stream.Receive() {
			if size := proto.Size(stream.Msg()); size > grpcLimitBytes {
				t.Errorf("a response has %d bytes, expected at most %d", size, grpcLimitBytes)
			}
			event := stream.Msg().Events[0]
			for _, content := range event.Cells {
				keys[content.Key] = true
			}
			actual = append(actual, fmt.Sprint(event.Snapshot, event.Partial, event.Version != 0))
			if event.Status == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED {
				break
			}
		}
		if expected := []string{"true true false", "false false false", "false false true"}; !slices.Equal(actual, expected) || len(keys) != cellCount {
			t.Errorf("snapshot, partial and agreed are %q with %d keys (error %v), expected %q with %d", actual, len(keys), stream.Err(), expected, cellCount)
		}
	})
}

func TestClosingAWatchLeavesTheOthersOfItsOverlap(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		var streams []*watchStream
		for range 4 {
			streams = append(streams, west.startWatch(t, 0))
		}
		for _, index := range []int{0, 2, 0} {
			requireNoError(t, streams[index].Close())
			streams = slices.Delete(streams, index, index+1)
			waitUntil(t, "the watch has ended", func() bool { return west.countWatches(t) == uint64(len(streams)) })
			west.commitWrites(t, newPositionWrite("train", 1))
			for _, stream := range streams {
				receiveUntil(t, stream, func(event *sheafv1.WatchEvent) bool { return len(event.Cells) > 0 })
			}
		}
	})
}
