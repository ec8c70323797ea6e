package client_test

import (
	"errors"
	"slices"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestDelayedCopyOfAFailedPreconditionMatchesTheOutcome(t *testing.T) {
	for name, arrivesFirst := range map[string]bool{"copy before the withdrawal": true, "copy after the withdrawal": false} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				node := startFakeNode(t)
				_ = node.server.Close()
				var delayed *sheafv1.WriteRequest
				node.update(func() {
					node.chooseFault = func(request *sheafv1.WriteRequest) fault {
						if delayed != nil {
							return faultNone
						}
						if delayed = request; arrivesFirst {
							node.applyWrite(delayed)
						}
						return faultFailPrecondition
					}
				})
				write := newWrite("k", 1)
				write.Precondition = client.IfUnchanged(nil)
				_, err := node.startNode(t, "proxy").connect(t, client.Config{}).Write(t.Context(), tileName, write)
				node.update(func() { node.applyWrite(delayed) })
				history := node.getHistory("k")
				if arrivesFirst && (err != nil || !slices.Equal(history, []int64{1})) {
					t.Errorf("error is %v and history is %v, expected one commit", err, history)
				}
				if !arrivesFirst && (!errors.Is(err, client.ErrRefused) || connect.CodeOf(err) != connect.CodeFailedPrecondition || len(history) > 0) {
					t.Errorf("error is %v and history is %v, expected a refusal as failed_precondition and no commit", err, history)
				}
			})
		})
	}
}

func TestProxiedWriteGetsANewProducerOnlyIfItIsNewerThanTheExpiry(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		_ = node.server.Close()
		store := node.startNode(t, "proxy").connect(t, client.Config{})
		node.update(func() {
			// The first delivery commits, and the second reaches a successor of the tile.
			node.chooseFault = func(request *sheafv1.WriteRequest) fault {
				if node.watermark == 0 {
					node.applyWrite(request)
					node.watermark = 1e14
					clear(node.commits)
				}
				return faultNone
			}
		})
		_, err := store.Write(t.Context(), tileName, newWrite("k", 1))
		if history := node.getHistory("k"); !errors.Is(err, client.ErrUnknownOutcome) || !slices.Equal(history, []int64{1}) {
			t.Fatalf("error is %v and history is %v, expected an unknown outcome and one commit", err, history)
		}
		if _, err := store.Write(t.Context(), tileName, newWrite("k", 2)); err != nil {
			t.Fatal(err)
		}
		node.update(func() {
			node.watermark, node.expiryAgeMs = 2e14, 3_600_000
			clear(node.commits)
		})
		_, err = store.Write(t.Context(), tileName, newWrite("k", 3))
		if history := node.getHistory("k"); err != nil || !slices.Equal(history, []int64{1, 2, 3}) {
			t.Errorf("error is %v and history is %v, expected one commit of each write", err, history)
		}
	})
}
