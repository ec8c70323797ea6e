package server

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// The replaced tokens stay valid throughout.
func TestClientUsesOnlyItsPresentNamedToken(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startSecuredCluster(t)
		var bearer atomic.Value
		bearer.Store(c.createToken(&sheafv1.Token{Name: "whole", Role: "write"}))
		store := c.connect(client.Config{GetToken: func(context.Context) (string, error) { return bearer.Load().(string), nil }})
		writeWith := func(next string) error {
			bearer.Store(next)
			time.Sleep(2 * time.Second)
			_, err := store.Write(t.Context(), "west", newPositionWrite("k", 1))
			return err
		}
		requireNoError(t, writeWith(bearer.Load().(string)))
		checkCode(t, "a narrower scope", writeWith(c.createToken(&sheafv1.Token{Name: "east", Role: "write", Tiles: []string{"east"}})), connect.CodePermissionDenied)
		wider := c.createToken(&sheafv1.Token{Name: "wider", Role: "write", Tiles: []string{"east", "west"}})
		requireNoError(t, writeWith(wider))
		checkCode(t, "a lower role", writeWith(c.createToken(&sheafv1.Token{Name: "reader", Role: "read"})), connect.CodePermissionDenied)
		requireNoError(t, writeWith(wider))
		revoked := c.createToken(&sheafv1.Token{Name: "revoked", Role: "write", Tiles: []string{"east", "west"}})
		c.revokeToken("revoked")
		checkCode(t, "a revoked token", writeWith(revoked), connect.CodeUnauthenticated)
	})
}
