package client_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestWriteDoesNotReachAnotherClusterAtTheOwnersAddress(t *testing.T) {
	for name, isMultiplexed := range map[string]bool{"multiplexed": true, "batches": false} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				node, other, otherID := startFakeNode(t), startFakeNode(t), "other"
				node.update(func() { node.topology.ClusterId = "own" })
				other.update(func() { other.topology.ClusterId = otherID })
				other.clusterID.Store(&otherID)
				other.acceptsUpgrades.Store(isMultiplexed)
				store := node.connect(t, client.Config{RetryTimeout: 300 * time.Millisecond})
				_ = node.server.Close()
				other.startNodeAt(t, "n0", node.address)
				if _, err := store.Write(t.Context(), tileName, newWrite("k", 1)); err == nil || len(other.getHistory("k")) > 0 {
					t.Errorf("error is %v and the other cluster has %v, expected a failure and no write", err, other.getHistory("k"))
				}
			})
		})
	}
}

// The other cluster's node is of a release without ClusterIDHeader.
func TestTopologyOfAnotherClusterIsNotAdopted(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node, other := startFakeNode(t), startFakeNode(t)
		node.update(func() { node.topology.ClusterId = "own" })
		other.update(func() {
			other.topology.ClusterId, other.topology.Generation = "other", 2
			other.topology.Tiles = append(other.topology.Tiles, &sheafv1.TileRoute{Name: "east", Node: "n0"})
		})
		store := node.connect(t, client.Config{})
		_ = node.server.Close()
		other.startNodeAt(t, "n0", node.address)
		for range 3 {
			if address, err := store.GetAddress(t.Context(), "east"); err == nil {
				t.Fatalf("the other cluster's tile has the address %q, expected an error", address)
			}
		}
	})
}

func TestClientStaysWithTheFirstOrigin(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node, other := startFakeNode(t), startFakeNode(t)
		node.clusterOrigin.Store(new("1"))
		other.clusterOrigin.Store(new("3"))
		store := node.connect(t, client.Config{RetryTimeout: 300 * time.Millisecond})
		_ = node.server.Close()
		other.startNodeAt(t, "n0", node.address)
		if _, err := store.Write(t.Context(), tileName, newWrite("k", 1)); err == nil || len(other.getHistory("k")) > 0 {
			t.Errorf("error is %v and the other cluster has %v, expected a failure and no write", err, other.getHistory("k"))
		}
	})
}

func TestUnknownTileIsUnavailableAtANodeThatIsCutOff(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		for isIsolated, expected := range map[bool]connect.Code{false: connect.CodeNotFound, true: connect.CodeUnavailable} {
			node := startFakeNode(t)
			node.isIsolated.Store(isIsolated)
			if _, err := node.connect(t, client.Config{}).Write(t.Context(), "new", newWrite("k", 1)); connect.CodeOf(err) != expected {
				t.Errorf("isIsolated is %t and error is %v, expected %v", isIsolated, err, expected)
			}
		}
	})
}
