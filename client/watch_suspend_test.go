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

// The node sends the versions 1 to 3 at once, and 4 after the client's machine has resumed.
func TestWatchTrustsNoEventThatAgedInASuspend(t *testing.T) {
	// The heartbeat interval is so long that only the suspend makes an event late.
	const suspendDuration, heartbeatIntervalMs, freshVersion = time.Hour, 60_000, 4
	for name, handledCount := range map[string]int{"before the first response": 0, "between responses": 1} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				node, machine := startFakeNode(t), new(clocktest.Machine)
				var streamCount atomic.Int32
				node.update(func() {
					node.serveWatch = func(ctx context.Context, stream *connect.ServerStream[sheafv1.WatchResponse]) (err error) {
						send := func(version uint64, elapsed time.Duration) {
							event := &sheafv1.WatchEvent{Overlap: "a", Status: agreed, Version: version}
							err = errors.Join(err, stream.Send(&sheafv1.WatchResponse{Events: []*sheafv1.WatchEvent{event}, ElapsedMs: uint64(elapsed.Milliseconds())}))
						}
						var elapsed time.Duration
						if streamCount.Add(1) == 1 {
							if elapsed = suspendDuration; handledCount == 0 {
								machine.Suspend(suspendDuration)
							}
							for version := uint64(1); version < freshVersion; version++ {
								send(version, 0)
							}
						}
						send(freshVersion, elapsed)
						<-ctx.Done()
						return err
					}
				})
				store, eventCount := node.connect(t, client.Config{}), 0
				store.SetClockSource(machine)
				errComplete := errors.New("received the fresh event")
				err := store.Watch(t.Context(), &sheafv1.WatchRequest{Tile: tileName, HeartbeatIntervalMs: heartbeatIntervalMs}, func(event *sheafv1.WatchEvent) error {
					switch eventCount++; {
					case eventCount == handledCount:
						machine.Suspend(suspendDuration)
					case event.Version == freshVersion:
						return errComplete
					case event.Status == agreed:
						t.Errorf("version %d is agreed, expected it to be unsettled after a suspend of %v", event.Version, suspendDuration)
					}
					return nil
				})
				if !errors.Is(err, errComplete) {
					t.Error(err)
				}
			})
		})
	}
}
