package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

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

// K511. The second write goes to the tile's ordinary writer.
func TestClaimsKeepTheirOrderWhenAnExclusiveFieldIsAddedAgain(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		node.acceptsUpgrades.Store(true)
		store := node.connect(t, client.Config{})
		node.declareExclusiveFields(t, store, "position")
		if _, err := store.Write(t.Context(), tileName, newWrite("other", 1)); err != nil {
			t.Fatal(err)
		}
		node.declareExclusiveFields(t, store)
		deliver := node.abandonWrites(t, store, listWrites(1))
		node.declareExclusiveFields(t, store, "position")
		for _, write := range listWrites(2) {
			if _, err := store.Write(t.Context(), tileName, write); err != nil {
				t.Fatal(err)
			}
		}
		deliver()
		node.checkHistories(t, listWrites(2))
	})
}

// K511. The client cannot tell whether a field that its topology lacks is exclusive again.
func TestRequestIsRefusedIfAClaimFromBeforeTheRemovalOfItsFieldMayOverwriteIt(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		store := node.connect(t, client.Config{})
		node.declareExclusiveFields(t, store, "position")
		node.abandonWrites(t, store, []*sheafv1.Write{newWrite("abandoned", 1)})
		for _, exclusiveFields := range [][]string{nil, {"position"}} {
			node.declareExclusiveFields(t, store, exclusiveFields...)
			if _, err := store.Write(t.Context(), tileName, newWrite("other", 2)); err != nil {
				t.Fatal(err)
			}
			_, err := store.Write(t.Context(), tileName, newWrite("abandoned", 2))
			checkWriteError(t, err, client.ErrRefused, connect.CodeAborted)
		}
	})
}

func (n *fakeNode) checkHistories(t *testing.T, writes []*sheafv1.Write) {
	t.Helper()
	for _, write := range writes {
		if actual, expected := n.getHistory(write.Key), []int64{write.Value.GetInteger()}; !slices.Equal(actual, expected) {
			t.Fatalf("key %s has the history %v, expected %v", write.Key, actual, expected)
		}
	}
}

// K248.
func TestForwardedClaimFencesNoOtherRequest(t *testing.T) {
	for name, expiresProducer := range map[string]bool{"commit": false, "expiry": true} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				node := startFakeNode(t)
				store := node.connect(t, client.Config{})
				deliver := node.abandonWrites(t, store, listWrites(1))
				node.update(func() {
					node.forwardedField = "holder"
					node.chooseFault = func(request *sheafv1.WriteRequest) fault {
						if expiresProducer && len(node.expiredClaimants) == 0 {
							node.expiredClaimants = []string{request.ProducerId}
						}
						return faultNone
					}
				})
				for _, writes := range [][]*sheafv1.Write{{client.Claim("strip", "holder", "block", client.Integer(1), nil)}, listWrites(2)} {
					if _, err := store.Write(t.Context(), tileName, writes...); err != nil {
						t.Fatal(err)
					}
				}
				deliver()
				node.checkHistories(t, listWrites(2))
			})
		})
	}
}

func TestOtherRequestFencesNoClaimOfAFieldThatIsNotKnownToBeExclusive(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		store := node.connect(t, client.Config{})
		node.update(func() { node.forwardedField = "position" })
		deliver := node.abandonWrites(t, store, listWrites(1))
		// The notes in flight together reach every producer.
		var notes sync.WaitGroup
		node.update(func() {
			for _, write := range listWrites(1) {
				notes.Add(1)
				note := client.Put("strip", "note", "note-"+write.Key, client.Integer(1))
				store.WriteAsync(t.Context(), tileName, []*sheafv1.Write{note}, func([]*sheafv1.WriteResult, error) { notes.Done() })
			}
		})
		notes.Wait()
		for _, write := range listWrites(2) {
			if _, err := store.Write(t.Context(), tileName, write); err != nil {
				t.Fatal(err)
			}
		}
		deliver()
		node.checkHistories(t, listWrites(2))
	})
}

// K513. No answer has shown that the abandoned request is a claim, which the deciding tile still accepts under the expired ID.
func TestExpiryAtTheCalledTileFencesNoClaimOfAFieldThatIsNotKnownToBeExclusive(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		store := node.connect(t, client.Config{})
		node.update(func() { node.forwardedField = "position" })
		deliver := node.abandonWrites(t, store, []*sheafv1.Write{newWrite("block", 1)})
		node.update(func() { node.watermark = uint64(time.Now().UnixMilli()) })
		if _, err := store.Write(t.Context(), tileName, client.Put("strip", "note", "note", client.Integer(1))); err != nil {
			t.Fatal(err)
		}
		node.update(func() { node.watermark = 0 })
		if _, err := store.Write(t.Context(), tileName, newWrite("block", 2)); err != nil {
			t.Fatal(err)
		}
		deliver()
		node.checkHistories(t, []*sheafv1.Write{newWrite("block", 2)})
	})
}

// K514. A tile expires an ID for the ordinary requests that begin with a formerly exclusive field, with the mark of a claim.
func TestExpiryForOneFieldFencesNoAbandonedWriteOfAnother(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		store := node.connect(t, client.Config{})
		deliver := node.abandonWrites(t, store, []*sheafv1.Write{newWrite("train", 1)})
		node.update(func() {
			node.forwardedField = "holder"
			node.chooseFault = func(request *sheafv1.WriteRequest) fault {
				if len(node.expiredClaimants) == 0 {
					node.expiredClaimants = []string{request.ProducerId}
				}
				return faultNone
			}
		})
		if _, err := store.Write(t.Context(), tileName, client.Put("strip", "holder", "block", client.Integer(1)), newWrite("train", 2)); err != nil {
			t.Fatal(err)
		}
		deliver()
		node.checkHistories(t, []*sheafv1.Write{newWrite("train", 2)})
	})
}

// checkClaimAfterExpiryOfSecondField abandons a claim of "position", and then sends one that the called tile expires for "route".
func (n *fakeNode) checkClaimAfterExpiryOfSecondField(t *testing.T, store *client.Client, addField func()) {
	t.Helper()
	deliver := n.abandonWrites(t, store, []*sheafv1.Write{newWrite("block", 1)})
	addField()
	n.update(func() {
		n.forwardedField = "position"
		n.chooseFault = func(request *sheafv1.WriteRequest) fault {
			if len(n.expiredRoutes) == 0 {
				n.expiredRoutes = []string{request.ProducerId}
			}
			return faultNone
		}
	})
	if _, err := store.Write(t.Context(), tileName, newWrite("block", 2), client.Put("strip", "route", "exit", client.Integer(1))); err != nil {
		t.Fatal(err)
	}
	deliver()
	n.checkHistories(t, []*sheafv1.Write{newWrite("block", 2)})
}

// K593.
func TestExpiryOfAClaimOfTwoFieldsFencesNoAbandonedClaimOfOne(t *testing.T) {
	for name, knownFields := range map[string][]string{"writer of claims": {"position", "route"}, "ordinary writer": nil} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				node := startFakeNode(t)
				store := node.connect(t, client.Config{})
				node.declareExclusiveFields(t, store, knownFields...)
				node.checkClaimAfterExpiryOfSecondField(t, store, func() { node.declareExclusiveFields(t, store, "position", "route") })
			})
		})
	}
}

// K630. The client's topology lacks the field that an apply has added, or both fields.
func TestExpiryFencesNoAbandonedClaimIfTheTopologyIsStale(t *testing.T) {
	for name, knownFields := range map[string][]string{"writer of claims": {"position"}, "ordinary writer": nil} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				node := startFakeNode(t)
				store := node.connect(t, client.Config{})
				node.declareExclusiveFields(t, store, knownFields...)
				node.checkClaimAfterExpiryOfSecondField(t, store, func() {})
			})
		})
	}
}

// K631. The client's topology lacks the exclusive field "route".
func TestClaimWithAnUnknownFieldKeepsItsOrder(t *testing.T) {
	route := client.Put("strip", "route", "exit", client.Integer(1))
	t.Run("after an abandoned claim of the ordinary writer", func(t *testing.T) {
		memnet.RunOnFakeClock(t, func(t *testing.T) {
			node := startFakeNode(t)
			store := node.connect(t, client.Config{})
			deliver := node.abandonWrites(t, store, []*sheafv1.Write{newWrite("block", 1)})
			node.declareExclusiveFields(t, store, "position")
			if _, err := store.Write(t.Context(), tileName, newWrite("block", 2), route); err != nil {
				t.Fatal(err)
			}
			deliver()
			node.checkHistories(t, []*sheafv1.Write{newWrite("block", 2)})
		})
	})
	t.Run("with fields of different writers", func(t *testing.T) {
		memnet.RunOnFakeClock(t, func(t *testing.T) {
			node := startFakeNode(t)
			store := node.connect(t, client.Config{})
			node.declareExclusiveFields(t, store, "position")
			for _, write := range []*sheafv1.Write{route, newWrite("block", 1)} {
				if _, err := store.Write(t.Context(), tileName, write); err != nil {
					t.Fatal(err)
				}
			}
			_, err := store.Write(t.Context(), tileName, newWrite("block", 2), route)
			checkWriteError(t, err, client.ErrRefused, connect.CodeInvalidArgument)
		})
	})
}

// K631: the invalid request left "position" with the ordinary writer, which cannot order a claim that also has "route".
func TestInvalidRequestBlocksNoLaterClaim(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		note, route := client.Put("strip", "note", "text", client.Integer(1)), client.Put("strip", "route", "exit", client.Integer(1))
		node := startFakeNode(t)
		store := node.connect(t, client.Config{})
		node.declareExclusiveFields(t, store, "position", "route")
		for _, write := range []*sheafv1.Write{note, route} {
			if _, err := store.Write(t.Context(), tileName, write); err != nil {
				t.Fatal(err)
			}
		}
		_, err := store.Write(t.Context(), tileName, newWrite("block", 1), note)
		checkWriteError(t, err, client.ErrRefused, connect.CodeInvalidArgument)
		if _, err := store.Write(t.Context(), tileName, newWrite("block", 2), route); err != nil {
			t.Fatal(err)
		}
	})
}

// K594: the field may be exclusive again without the client knowing.
func TestOrdinaryWriteIsRefusedIfAClaimFromBeforeTheRemovalOfItsFieldMayOverwriteIt(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		store := node.connect(t, client.Config{})
		node.declareExclusiveFields(t, store, "position")
		deliver := node.abandonWrites(t, store, []*sheafv1.Write{newWrite("abandoned", 1)})
		node.update(func() {
			node.topology = proto.CloneOf(node.topology)
			node.topology.Generation++
			node.topology.Fields[0].Exclusive, node.forwardedField = false, "position"
		})
		if err := store.RefreshTopology(t.Context()); err != nil {
			t.Fatal(err)
		}
		_, err := store.Write(t.Context(), tileName, newWrite("abandoned", 2))
		if deliver(); err == nil {
			t.Fatalf("the write was acknowledged, and its key has the history %v", node.getHistory("abandoned"))
		}
		checkWriteError(t, err, client.ErrRefused, connect.CodeAborted)
	})
}

func TestClaimIsRefusedIfItsAbandonedAttemptsHaveDifferentProducers(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		store := node.connect(t, client.Config{})
		node.abandonWrites(t, store, listWrites(1))
		node.declareExclusiveFields(t, store, "position")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := store.Write(ctx, tileName, listWrites(2)...)
		checkWriteError(t, err, client.ErrRefused, connect.CodeAborted)
	})
}

// K248.
func TestRequestWithAnUnknownFieldReliesOnNoFenceOfTheCalledTile(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		node.update(func() { node.topology.Fields, node.forwardedField = nil, "position" })
		store := node.connect(t, client.Config{})
		deliver := node.abandonWrites(t, store, listWrites(1))
		_, err := store.Write(t.Context(), tileName, listWrites(2)...)
		checkWriteError(t, err, client.ErrRefused, connect.CodeAborted)
		for _, write := range listWrites(2) {
			if _, err := store.Write(t.Context(), tileName, write); err != nil {
				t.Fatal(err)
			}
		}
		deliver()
		node.checkHistories(t, listWrites(2))
	})
}

// K248. The client cannot tell this ordinary request from a claim.
func TestOrdinaryRequestWithoutTheFieldsIsAbortedAfterAbandonedWritesOfSeveralProducers(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		node.update(func() { node.topology.Fields = nil })
		store := node.connect(t, client.Config{})
		deliver := node.abandonWrites(t, store, listWrites(1))
		_, err := store.Write(t.Context(), tileName, listWrites(2)...)
		checkWriteError(t, err, client.ErrRefused, connect.CodeAborted)
		for _, write := range listWrites(2) {
			if _, err := store.Write(t.Context(), tileName, write); err != nil {
				t.Fatal(err)
			}
		}
		deliver()
		node.checkHistories(t, listWrites(2))
	})
}
