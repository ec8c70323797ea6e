package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestEndedContextGivesItsCode(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		store := startFakeNode(t).connect(t, client.Config{})
		expired, cancel := context.WithDeadline(t.Context(), time.Time{})
		defer cancel()
		canceled, cancelWithCause := context.WithCancelCause(t.Context())
		cancelWithCause(errors.New("the gateway stops"))

		for expected, ctx := range map[connect.Code]context.Context{connect.CodeDeadlineExceeded: expired, connect.CodeCanceled: canceled} {
			errorsByCall := map[string]error{
				"Watch": store.Watch(ctx, &sheafv1.WatchRequest{Tile: "west"}, func(*sheafv1.WatchEvent) error { return nil }),
				"Drain": store.Drain(ctx, "m0", nil),
			}
			_, errorsByCall["Write"] = store.Write(ctx, "west", client.Delete("strip", "field", "key"))
			_, errorsByCall["ReadOverlap"] = store.ReadOverlap(ctx, &sheafv1.ReadOverlapRequest{Tile: "west"})
			_, errorsByCall["ReadTile"] = store.ReadTile(ctx, &sheafv1.ReadTileRequest{Tile: "west"})
			_, errorsByCall["GetClusterStatus"] = store.GetClusterStatus(ctx, nil)
			_, errorsByCall["GetAddress"] = store.GetAddress(ctx, "unknown")
			for call, err := range errorsByCall {
				if connect.CodeOf(err) != expected || !errors.Is(err, context.Cause(ctx)) {
					t.Errorf("%s gave %v with the code %v, expected %v and the context's cause", call, err, connect.CodeOf(err), expected)
				}
			}
		}
	})
}
