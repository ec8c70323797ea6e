package client_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/testing/protocmp"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

const (
	agreed    = sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED
	unsettled = sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED
	backlog   = sheafv1.UnsettledReason_UNSETTLED_REASON_BACKLOG
)

func TestReadTileMergesPages(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		node.update(func() {
			node.pages = map[string]*sheafv1.ReadTileResponse{
				"": {NextPageToken: "second", Cells: []*sheafv1.Cell{{Key: "a"}}, Overlaps: []*sheafv1.OverlapState{
					{Overlap: "same", Status: agreed, Version: 4, ConflictCount: 1},
					{Overlap: "changed", Status: agreed, Version: 4},
					{Overlap: "unsettled", Status: unsettled, Reason: backlog},
				}},
				"second": {Cells: []*sheafv1.Cell{{Key: "b"}}, Overlaps: []*sheafv1.OverlapState{
					{Overlap: "same", Status: agreed, Version: 4, ConflictCount: 2},
					{Overlap: "changed", Status: agreed, Version: 5},
					{Overlap: "unsettled", Status: agreed, Version: 9},
				}},
			}
		})
		actual, err := node.connect(t, client.Config{}).ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: tileName})
		if err != nil {
			t.Fatal(err)
		}
		expected := &sheafv1.ReadTileResponse{Cells: []*sheafv1.Cell{{Key: "a"}, {Key: "b"}}, Overlaps: []*sheafv1.OverlapState{
			{Overlap: "same", Status: agreed, Version: 4, ConflictCount: 3},
			{Overlap: "changed", Status: agreed},
			{Overlap: "unsettled", Status: unsettled, Reason: backlog},
		}}
		if difference := cmp.Diff(expected, actual, protocmp.Transform()); difference != "" {
			t.Errorf("result differs (-expected +actual):\n%s", difference)
		}
	})
}

// K340.
func TestReadTileIsUnconfirmedIfAnyPageIs(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		store := node.connect(t, client.Config{})
		for _, isUnconfirmed := range [][2]bool{{false, false}, {true, false}, {false, true}} {
			node.update(func() {
				node.pages = map[string]*sheafv1.ReadTileResponse{
					"": {NextPageToken: "second", OwnerUnconfirmed: isUnconfirmed[0]}, "second": {OwnerUnconfirmed: isUnconfirmed[1]},
				}
			})
			actual, err := store.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: tileName})
			if expected := isUnconfirmed[0] || isUnconfirmed[1]; err != nil || actual.OwnerUnconfirmed != expected {
				t.Errorf("pages %v give %v and error %v, expected OwnerUnconfirmed %t", isUnconfirmed, actual, err, expected)
			}
		}
	})
}

func TestConcurrentReadsNeverShareAnEarlierCall(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		var version atomic.Uint64
		node.update(func() {
			node.serveRead = func() *sheafv1.ReadOverlapResponse {
				defer time.Sleep(time.Millisecond)
				return &sheafv1.ReadOverlapResponse{Status: agreed, Version: version.Load()}
			}
		})
		store := node.connect(t, client.Config{})
		var readers sync.WaitGroup
		for range 16 {
			readers.Go(func() {
				for range 30 {
					minVersion := version.Add(1)
					response, err := store.ReadOverlap(t.Context(), &sheafv1.ReadOverlapRequest{Tile: tileName, Overlap: "border"})
					if response.GetVersion() < minVersion {
						t.Errorf("version is %d (error %v), expected at least %d", response.GetVersion(), err, minVersion)
					}
				}
			})
		}
		readers.Wait()
	})
}

// checkWatchEvents watches until as many events as expected have arrived, and calls notify after each.
func checkWatchEvents(t *testing.T, store *client.Client, expected []*sheafv1.WatchEvent, notify func(*sheafv1.WatchEvent)) {
	t.Helper()
	var actual []*sheafv1.WatchEvent
	errComplete := errors.New("received all expected events")
	err := store.Watch(t.Context(), &sheafv1.WatchRequest{Tile: tileName}, func(event *sheafv1.WatchEvent) error {
		if actual = append(actual, event); len(actual) == len(expected) {
			return errComplete
		}
		notify(event)
		return nil
	})
	if !errors.Is(err, errComplete) {
		t.Fatal(err)
	}
	if difference := cmp.Diff(expected, actual, protocmp.Transform()); difference != "" {
		t.Errorf("events differ (-expected +actual):\n%s", difference)
	}
}

func TestWatchReportsSilenceAndTrustsNoLateEvent(t *testing.T) {
	newEvent := func(version uint64, isSnapshot bool) *sheafv1.WatchEvent {
		return &sheafv1.WatchEvent{Overlap: "a", Status: agreed, Version: version, Snapshot: isSnapshot}
	}
	newResponse := func(version, elapsedMs uint64) *sheafv1.WatchResponse {
		return &sheafv1.WatchResponse{Events: []*sheafv1.WatchEvent{newEvent(version, false)}, ElapsedMs: elapsedMs}
	}
	unreachable := &sheafv1.WatchEvent{Overlap: "a", Status: unsettled, Reason: sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE}
	timedOut := &sheafv1.WatchEvent{Overlap: "a", Status: unsettled, Reason: sheafv1.UnsettledReason_UNSETTLED_REASON_TIMEOUT}
	const timelyElapsedMs = 3_600_000 // later than any arrival
	for name, test := range map[string]struct {
		retryTimeout time.Duration
		// responses follow the first snapshot once the client has reported the silence.
		responses         []*sheafv1.WatchResponse
		expectedAfterward []*sheafv1.WatchEvent
	}{
		"a paused node keeps its stream": {
			time.Minute, []*sheafv1.WatchResponse{newResponse(7, timelyElapsedMs)}, []*sheafv1.WatchEvent{newEvent(7, false)},
		},
		"responses that waited in transit are unsettled": {
			time.Minute, []*sheafv1.WatchResponse{newResponse(7, 1), newResponse(8, 2), newResponse(9, timelyElapsedMs)},
			[]*sheafv1.WatchEvent{timedOut, timedOut, newEvent(9, false)},
		},
		"a long silence replaces the stream": {500 * time.Millisecond, nil, []*sheafv1.WatchEvent{newEvent(2, true)}},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				node := startFakeNode(t)
				var streamCount atomic.Uint64
				isSilenceReported := make(chan struct{}, 1)
				node.update(func() {
					node.serveWatch = func(ctx context.Context, stream *connect.ServerStream[sheafv1.WatchResponse]) error {
						version := streamCount.Add(1)
						err := stream.Send(&sheafv1.WatchResponse{Events: []*sheafv1.WatchEvent{newEvent(version, true)}})
						if version == 1 {
							<-isSilenceReported
							for _, response := range test.responses {
								err = errors.Join(err, stream.Send(response))
							}
						}
						<-ctx.Done()
						return err
					}
				})
				expected := append([]*sheafv1.WatchEvent{newEvent(1, true), unreachable}, test.expectedAfterward...)
				checkWatchEvents(t, node.connect(t, client.Config{RetryTimeout: test.retryTimeout}), expected, func(event *sheafv1.WatchEvent) {
					if event.Reason == unreachable.Reason {
						isSilenceReported <- struct{}{}
					}
				})
			})
		})
	}
}

func TestWatchTrustsNoEventThatWaitedForASlowHandler(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		// Each event waits less than a heartbeat interval longer than the one before, and the queue grows.
		const eventCount, handlerDuration = 6, 100 * time.Millisecond
		node := startFakeNode(t)
		node.update(func() {
			node.serveWatch = func(ctx context.Context, stream *connect.ServerStream[sheafv1.WatchResponse]) (err error) {
				for index := range uint64(eventCount) {
					elapsedMs := index
					if index == eventCount-1 {
						elapsedMs = 3_600_000 // later than any arrival
					}
					event := &sheafv1.WatchEvent{Overlap: "a", Status: agreed, Version: index + 1, Digest: index + 1}
					err = errors.Join(err, stream.Send(&sheafv1.WatchResponse{Events: []*sheafv1.WatchEvent{event}, ElapsedMs: elapsedMs}))
				}
				<-ctx.Done()
				return err
			}
		})
		var statuses []sheafv1.OverlapStatus
		errComplete := errors.New("received all events")
		err := node.connect(t, client.Config{}).Watch(t.Context(), &sheafv1.WatchRequest{Tile: tileName}, func(event *sheafv1.WatchEvent) error {
			if event.Digest == 0 {
				return nil // The client reports an expiry, because the host has prolonged a sleep.
			}
			if statuses = append(statuses, event.Status); len(statuses) == eventCount {
				return errComplete
			}
			time.Sleep(handlerDuration)
			return nil
		})
		if !errors.Is(err, errComplete) {
			t.Fatal(err)
		}
		if expected := []sheafv1.OverlapStatus{unsettled, unsettled, agreed}; !cmp.Equal(statuses[3:], expected) {
			t.Errorf("the statuses are %v, expected them to end with %v", statuses, expected)
		}
	})
}

func TestWatchTrustsNoDelayedFirstResponse(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const delay = 300 * time.Millisecond
		node := startFakeNode(t)
		isDelivered := make(chan struct{})
		node.update(func() {
			node.serveWatch = func(ctx context.Context, stream *connect.ServerStream[sheafv1.WatchResponse]) error {
				time.Sleep(delay)
				err := stream.Send(&sheafv1.WatchResponse{Events: []*sheafv1.WatchEvent{{Overlap: "a", Status: agreed, Version: 1, Snapshot: true}}})
				<-isDelivered
				time.Sleep(delay)
				timely := &sheafv1.WatchResponse{Events: []*sheafv1.WatchEvent{{Overlap: "a", Status: agreed, Version: 2}}, ElapsedMs: 3_600_000}
				err = errors.Join(err, stream.Send(timely))
				<-ctx.Done()
				return err
			}
		})
		var events []*sheafv1.WatchEvent
		errComplete := errors.New("received an agreed event")
		err := node.connect(t, client.Config{}).Watch(t.Context(), &sheafv1.WatchRequest{Tile: tileName}, func(event *sheafv1.WatchEvent) error {
			if events = append(events, event); len(events) == 1 {
				close(isDelivered)
			}
			if event.Status == agreed {
				return errComplete
			}
			return nil
		})
		if !errors.Is(err, errComplete) || !events[0].Snapshot || events[len(events)-1].Version != 2 {
			t.Errorf("error is %v and the events are %v, expected an unsettled snapshot and then version 2", err, events)
		}
	})
}

func TestWatchIsAgreedAgainAfterItsNodeClockStops(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		var streamCount atomic.Uint64
		node.update(func() {
			node.serveWatch = func(_ context.Context, stream *connect.ServerStream[sheafv1.WatchResponse]) (err error) {
				event := &sheafv1.WatchEvent{Overlap: "a", Status: agreed, Version: streamCount.Add(1)}
				for ; err == nil; time.Sleep(20 * time.Millisecond) {
					err = stream.Send(&sheafv1.WatchResponse{Events: []*sheafv1.WatchEvent{event}})
				}
				return err
			}
		})
		errComplete := errors.New("received an agreed event of a later stream")
		err := node.connect(t, client.Config{RetryTimeout: time.Hour}).Watch(t.Context(), &sheafv1.WatchRequest{Tile: tileName}, func(event *sheafv1.WatchEvent) error {
			if event.Version > 1 {
				return errComplete
			}
			return nil
		})
		if !errors.Is(err, errComplete) {
			t.Fatal(err)
		}
	})
}

func TestWatchJoinsPartialEvents(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		node.update(func() {
			node.serveWatch = func(_ context.Context, stream *connect.ServerStream[sheafv1.WatchResponse]) (err error) {
				for index, key := range []string{"a", "b", "c"} {
					part := &sheafv1.WatchEvent{Overlap: "large", Status: unsettled, Cells: []*sheafv1.Cell{{Key: key}}, Snapshot: index == 0, Partial: index < 2}
					err = errors.Join(err, stream.Send(&sheafv1.WatchResponse{Events: []*sheafv1.WatchEvent{part}}))
				}
				return err
			}
		})
		expected := &sheafv1.WatchEvent{Overlap: "large", Status: unsettled, Cells: []*sheafv1.Cell{{Key: "a"}, {Key: "b"}, {Key: "c"}}, Snapshot: true}
		checkWatchEvents(t, node.connect(t, client.Config{}), []*sheafv1.WatchEvent{expected}, nil)
	})
}

func TestWatchDropsThePartsOfAnInterruptedEvent(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const unreachable = sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE
		part := &sheafv1.WatchEvent{Overlap: "large", Status: unsettled, Cells: []*sheafv1.Cell{{Key: "purged"}}, Partial: true}
		other := &sheafv1.WatchEvent{Overlap: "a", Status: unsettled, Reason: unreachable}
		snapshot := &sheafv1.WatchEvent{Overlap: "large", Status: unsettled, Cells: []*sheafv1.Cell{{Key: "live"}}, Snapshot: true}
		node := startFakeNode(t)
		node.update(func() {
			node.serveWatch = func(_ context.Context, stream *connect.ServerStream[sheafv1.WatchResponse]) (err error) {
				interruption := &sheafv1.WatchEvent{Overlap: "large", Status: unsettled, Reason: unreachable, Partial: true}
				for _, events := range [][]*sheafv1.WatchEvent{{part}, {other, interruption}, {snapshot}, {part}, {snapshot}} {
					err = errors.Join(err, stream.Send(&sheafv1.WatchResponse{Events: events}))
				}
				return err
			}
		})
		expected := []*sheafv1.WatchEvent{other, {Overlap: "large", Status: unsettled, Reason: unreachable}, snapshot, snapshot}
		checkWatchEvents(t, node.connect(t, client.Config{}), expected, func(*sheafv1.WatchEvent) {})
	})
}

func TestWatchReturnsRejection(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		node.update(func() {
			node.serveWatch = func(context.Context, *connect.ServerStream[sheafv1.WatchResponse]) error {
				return connect.NewError(connect.CodeNotFound, errors.New("unknown overlap"))
			}
		})
		err := node.connect(t, client.Config{}).Watch(t.Context(), &sheafv1.WatchRequest{Tile: tileName}, func(event *sheafv1.WatchEvent) error {
			return errors.New("unexpected event " + event.String())
		})
		if connect.CodeOf(err) != connect.CodeNotFound {
			t.Errorf("error is %v, expected not_found", err)
		}
	})
}

func TestWatchDoesNotRetryUnencodableRequest(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		request := &sheafv1.WatchRequest{Tile: tileName, Overlaps: []string{"\xff"}}
		err := startFakeNode(t).connect(t, client.Config{}).Watch(t.Context(), request, func(event *sheafv1.WatchEvent) error {
			return errors.New("unexpected event " + event.String())
		})
		if !errors.Is(err, proto.Error) {
			t.Errorf("error is %v, expected an encoding error", err)
		}
	})
}
