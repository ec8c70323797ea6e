package server

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestDistrictWatchNeedsEveryTileInTheScope(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c, ctx := startSecuredCluster(t), t.Context()
		c.setWestLabels(map[string]string{"line": "red"})
		bearer := c.createToken(&sheafv1.Token{Name: "red", Role: "read", Tiles: []string{"central"}, Labels: []string{"line=red"}})
		for _, request := range []*sheafv1.WatchRequest{
			{Tiles: []string{"central", "east"}}, {Tile: "central", Tiles: []string{"east"}}, {Tile: "east", Tiles: []string{"central"}},
		} {
			stream, err := c.spare.newService(formatBearer(bearer)...).Watch(ctx, request)
			requireNoError(t, err)
			if stream.Receive() {
				t.Fatalf("the watch %v delivered %v, expected a refusal", request, stream.Msg())
			}
			checkCode(t, "the watch "+request.String(), stream.Err(), connect.CodePermissionDenied)
		}

		store := c.connect(client.Config{GetToken: func(context.Context) (string, error) { return bearer, nil }})
		result, agreedTiles := make(chan error, 1), make(chan string, 1024)
		go func() {
			result <- store.Watch(ctx, &sheafv1.WatchRequest{Tiles: []string{"west", "central"}}, func(event *sheafv1.WatchEvent) error {
				if event.Status == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED {
					agreedTiles <- event.Tile
				}
				return nil
			})
		}()
		for isAgreed := map[string]bool{}; !isAgreed["west"] || !isAgreed["central"]; {
			select {
			case tile := <-agreedTiles:
				isAgreed[tile] = true
			case err := <-result:
				t.Fatalf("the watch within the scope ended with %v", err)
			case <-time.After(5 * time.Second):
				t.Fatalf("the tiles with an agreed event are %v, expected west and central", isAgreed)
			}
		}
		c.setWestLabels(nil)
		select {
		case err := <-result:
			checkCode(t, "the watch of a tile that left the scope", err, connect.CodePermissionDenied)
		case <-time.After(revocationTimeout):
			t.Fatalf("the watch is open %v after west left the scope", revocationTimeout)
		}
	})
}
