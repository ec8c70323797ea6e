package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// The node sends three events in one response, and the handler takes handleDuration for each.
func TestWatchWithMaxAgeReportsTheAgeAndUnsettlesOlderEvents(t *testing.T) {
	const maxAge, handleDuration = 350 * time.Millisecond, 200 * time.Millisecond
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		node.update(func() {
			node.serveWatch = func(ctx context.Context, stream *connect.ServerStream[sheafv1.WatchResponse]) error {
				event := &sheafv1.WatchEvent{Overlap: "a", Status: agreed, Version: 1}
				err := stream.Send(&sheafv1.WatchResponse{Events: []*sheafv1.WatchEvent{event, event, event}})
				<-ctx.Done()
				return err
			}
		})
		store, request := node.connect(t, client.Config{}), &sheafv1.WatchRequest{Tile: tileName, HeartbeatIntervalMs: 60_000}
		errUnsettled := errors.New("received an unsettled event")
		var ages []time.Duration
		handleEvent := func(event *sheafv1.WatchEvent, getAge func() time.Duration) error {
			if event.Status != agreed {
				return errUnsettled
			}
			ages = append(ages, getAge().Truncate(handleDuration))
			time.Sleep(handleDuration)
			return nil
		}
		err := store.WatchWithMaxAge(t.Context(), request, maxAge, handleEvent)
		if expected := []time.Duration{0, handleDuration}; !errors.Is(err, errUnsettled) || !slices.Equal(ages, expected) {
			t.Errorf("the error is %v and the agreed events' ages are %v, expected %v and %v", err, ages, errUnsettled, expected)
		}
		if err := store.WatchWithMaxAge(t.Context(), request, 0, handleEvent); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("the error for maxAge 0 is %v, expected invalid_argument", err)
		}
	})
}
