package client_test

import (
	"slices"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// declareExclusiveFields applies a topology with those fields, and makes store fetch it.
func (n *fakeNode) declareExclusiveFields(t *testing.T, store *client.Client, names ...string) {
	t.Helper()
	n.update(func() {
		n.topology = &sheafv1.GetTopologyResponse{Generation: n.topology.Generation + 1, Nodes: n.topology.Nodes, Tiles: n.topology.Tiles}
		for _, name := range names {
			n.topology.Fields = append(n.topology.Fields, &sheafv1.FieldDefinition{Name: name, Exclusive: true})
		}
	})
	if err := store.RefreshTopology(t.Context()); err != nil {
		t.Fatal(err)
	}
}

func TestClaimsKeepTheirOrderWhenTheClientLearnsThatTheFieldIsExclusive(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		store := node.connect(t, client.Config{})
		deliver := node.abandonWrites(t, store, listWrites(1))
		node.declareExclusiveFields(t, store, "position")
		for _, write := range listWrites(2) {
			if _, err := store.Write(t.Context(), tileName, write); err != nil {
				t.Fatal(err)
			}
		}
		deliver()
		for _, write := range listWrites(2) {
			if actual := node.getHistory(write.Key); !slices.Equal(actual, []int64{2}) {
				t.Fatalf("key %s has the history %v, expected [2]", write.Key, actual)
			}
		}
	})
}

// A commit of the same producer may have gone to another tile than the abandoned claim, and so does not fence it.
func TestClaimUsesTheProducerOfItsAbandonedAttempt(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		store := node.connect(t, client.Config{})
		deliver := node.abandonWrites(t, store, listWrites(1))
		node.declareExclusiveFields(t, store, "position")
		var producerIDs []string
		node.update(func() {
			node.chooseFault = func(request *sheafv1.WriteRequest) fault {
				producerIDs = append(producerIDs, request.ProducerId)
				return faultNone
			}
		})
		for _, key := range []string{"0", "199", "198"} {
			if _, err := store.Write(t.Context(), tileName, newWrite(key, 2)); err != nil {
				t.Fatal(err)
			}
		}
		deliver()
		if producerIDs[0] == producerIDs[1] || producerIDs[2] != producerIDs[1] {
			t.Errorf("the producers are %q, expected one for the first key and another for both others", producerIDs)
		}
	})
}

func TestClaimIsRefusedIfItsFieldsHaveDifferentWriters(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		store := node.connect(t, client.Config{})
		holder := client.Put("strip", "holder", "block", client.Integer(1))
		node.declareExclusiveFields(t, store, "holder")
		for _, write := range []*sheafv1.Write{holder, newWrite("block", 1)} {
			if _, err := store.Write(t.Context(), tileName, write); err != nil {
				t.Fatal(err)
			}
		}
		node.declareExclusiveFields(t, store, "holder", "position")
		_, err := store.Write(t.Context(), tileName, holder, newWrite("block", 2))
		checkWriteError(t, err, client.ErrRefused, connect.CodeAborted)
	})
}
