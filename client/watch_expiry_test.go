package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/platform/bootclock/clocktest"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// connectToWatchScript returns a client of a node that runs script for each stream, and then leaves it open.
func connectToWatchScript(t *testing.T, script func(send func(...*sheafv1.WatchEvent) bool)) *client.Client {
	node := startFakeNode(t)
	node.update(func() {
		node.serveWatch = func(ctx context.Context, stream *connect.ServerStream[sheafv1.WatchResponse]) error {
			script(func(events ...*sheafv1.WatchEvent) bool {
				return stream.Send(&sheafv1.WatchResponse{Events: events}) == nil && ctx.Err() == nil
			})
			<-ctx.Done()
			return nil
		}
	})
	return node.connect(t, client.Config{})
}

// watchUntil returns the first event that satisfies isLast.
func watchUntil(t *testing.T, store *client.Client, request *sheafv1.WatchRequest, isLast func(*sheafv1.WatchEvent) bool) (last *sheafv1.WatchEvent) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	errComplete := errors.New("received the expected event")
	request.Tile = tileName
	err := store.Watch(ctx, request, func(event *sheafv1.WatchEvent) error {
		if last = event; isLast(event) {
			return errComplete
		}
		return nil
	})
	if !errors.Is(err, errComplete) {
		t.Fatalf("the watch ended with %v before the expected event; its last was %v", err, last)
	}
	return last
}

func isQuietOverlapUnsettled(event *sheafv1.WatchEvent) bool {
	return event.Overlap == "quiet" && event.Status == unsettled
}

func TestOverlapWithoutHeartbeatsExpiresOnABusyStream(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		var hasSentQuiet atomic.Bool
		store := connectToWatchScript(t, func(send func(...*sheafv1.WatchEvent) bool) {
			if !hasSentQuiet.Swap(true) {
				send(&sheafv1.WatchEvent{Overlap: "quiet", Status: agreed})
			}
			for send(&sheafv1.WatchEvent{Overlap: "busy", Status: agreed}) {
				time.Sleep(10 * time.Millisecond)
			}
		})
		watchUntil(t, store, &sheafv1.WatchRequest{TimeoutMs: 60_000}, isQuietOverlapUnsettled)
	})
}

func TestLongTimeoutDoesNotDelayTheReportOfSilence(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		store := connectToWatchScript(t, func(send func(...*sheafv1.WatchEvent) bool) {
			send(&sheafv1.WatchEvent{Overlap: "quiet", Status: agreed})
		})
		watchUntil(t, store, &sheafv1.WatchRequest{TimeoutMs: 60_000}, isQuietOverlapUnsettled)
	})
}

func TestOverlapExpiresDuringAPauseWithinAResponse(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		store := connectToWatchScript(t, func(send func(...*sheafv1.WatchEvent) bool) {
			send(&sheafv1.WatchEvent{Overlap: "quiet", Status: agreed}, &sheafv1.WatchEvent{Overlap: "other", Status: agreed})
		})
		machine := new(clocktest.Machine)
		store.SetClockSource(machine)
		actual := watchUntil(t, store, &sheafv1.WatchRequest{HeartbeatIntervalMs: 60_000}, func(event *sheafv1.WatchEvent) bool {
			machine.Suspend(time.Hour)
			return event.Status == unsettled
		})
		if actual.Overlap != "quiet" {
			t.Errorf("the first event after the pause is %v, expected one of the overlap that was agreed", actual)
		}
	})
}

func TestWatchKeepsThePartsAroundAReportOfSilence(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		store := connectToWatchScript(t, func(send func(...*sheafv1.WatchEvent) bool) {
			send(&sheafv1.WatchEvent{Overlap: "large", Status: unsettled, Cells: []*sheafv1.Cell{{Key: "a"}}, Snapshot: true, Partial: true})
			send(&sheafv1.WatchEvent{Overlap: "large", Status: unsettled, Reason: sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE, Partial: true})
			send(&sheafv1.WatchEvent{Overlap: "large", Status: unsettled, Cells: []*sheafv1.Cell{{Key: "b"}}})
		})
		actual := watchUntil(t, store, &sheafv1.WatchRequest{}, func(event *sheafv1.WatchEvent) bool { return len(event.Cells) > 0 })
		if len(actual.Cells) != 2 || !actual.Snapshot {
			t.Errorf("the event is %v, expected a snapshot of two cells", actual)
		}
	})
}

func TestConnectionSetupDoesNotAgeEvents(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node, machine := startFakeNode(t), new(clocktest.Machine)
		node.update(func() {
			node.serveWatch = func(ctx context.Context, stream *connect.ServerStream[sheafv1.WatchResponse]) (err error) {
				for ; err == nil && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					err = stream.Send(&sheafv1.WatchResponse{Events: []*sheafv1.WatchEvent{{Overlap: "quiet", Status: agreed}}})
				}
				return err
			}
		})
		store := connectInMemory(t, client.Config{Routes: map[string]string{tileName: node.address}})
		store.SetClockSource(machine)
		store.DelayConnections(func() { machine.Suspend(time.Hour) })
		watchUntil(t, store, &sheafv1.WatchRequest{HeartbeatIntervalMs: 60_000}, func(event *sheafv1.WatchEvent) bool { return event.Status == agreed })
	})
}
