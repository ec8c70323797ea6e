package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// abandonWrites makes each of writes a request that ends with an unknown outcome. It returns a function that
// delivers their attempts late.
func (n *fakeNode) abandonWrites(t *testing.T, store *client.Client, writes []*sheafv1.Write) (deliver func()) {
	t.Helper()
	// All requests must be in flight together, each with a sequence of its own.
	store.DisableMerging()
	n.acceptsUpgrades.Store(true)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	attemptsByKey := map[string]*sheafv1.WriteRequest{}
	n.update(func() {
		n.chooseFault = func(request *sheafv1.WriteRequest) fault {
			if attemptsByKey[request.Writes[0].Key] = request; len(attemptsByKey) == len(writes) {
				cancel()
			}
			return faultFailBeforeApply
		}
	})
	var unfinished sync.WaitGroup
	unfinished.Add(len(writes))
	// The node answers nothing until all requests are queued.
	n.update(func() {
		for _, write := range writes {
			store.WriteAsync(ctx, tileName, []*sheafv1.Write{write}, func(_ []*sheafv1.WriteResult, err error) {
				if !errors.Is(err, client.ErrUnknownOutcome) {
					t.Errorf("error is %v, expected an unknown outcome", err)
				}
				unfinished.Done()
			})
		}
	})
	unfinished.Wait()
	n.injectFaults()
	return func() {
		n.update(func() {
			for _, request := range attemptsByKey {
				n.applyWrite(request)
			}
		})
	}
}

// listWrites returns more keys than one producer takes.
func listWrites(value int64) (writes []*sheafv1.Write) {
	for index := range 200 {
		writes = append(writes, newWrite(fmt.Sprint(index), value))
	}
	return writes
}

func TestAbandonedWritesDoNotOverwriteALaterBatch(t *testing.T) {
	for name, test := range map[string]struct {
		config client.Config
		faults []fault
	}{
		"default":        {},
		"failing fences": {faults: []fault{faultRefuse, faultRefuse, faultFailBeforeApply, faultFailAfterApply}},
		"DisableRetries": {config: client.Config{DisableRetries: true}},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				node := startFakeNode(t)
				store := node.connect(t, test.config)
				deliver := node.abandonWrites(t, store, listWrites(1))
				node.injectFaults(test.faults...)
				if _, err := store.Write(t.Context(), tileName, listWrites(2)...); err != nil {
					t.Fatal(err)
				}
				deliver()
				for _, write := range listWrites(2) {
					if actual := node.getHistory(write.Key); !slices.Equal(actual, []int64{2}) {
						t.Fatalf("key %s has the history %v, expected [2]", write.Key, actual)
					}
				}
			})
		})
	}
}

func TestBatchIsRefusedIfTheNodeRejectsFences(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		store := node.connect(t, client.Config{})
		node.abandonWrites(t, store, listWrites(1))
		node.update(func() {
			node.chooseFault = func(request *sheafv1.WriteRequest) fault {
				if len(request.Writes) == 0 {
					return faultInvalid
				}
				return faultNone
			}
		})
		_, err := store.Write(t.Context(), tileName, listWrites(2)...)
		checkWriteError(t, err, client.ErrRefused, connect.CodeAborted)
		for _, write := range listWrites(2) {
			if _, err := store.Write(t.Context(), tileName, write); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := store.Write(t.Context(), tileName, listWrites(3)...); err != nil {
			t.Fatal(err)
		}
	})
}

func TestTransientRefusalThroughAProxyProvesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		config          client.Config
		faults          []fault
		expectedError   error
		expectedHistory []int64
	}{
		"retry":               {client.Config{}, []fault{faultRefuseAfterApply}, nil, []int64{1}},
		"DisableRetries":      {client.Config{DisableRetries: true}, []fault{faultRefuseAfterApply}, client.ErrUnknownOutcome, []int64{1}},
		"old topology":        {client.Config{}, []fault{faultNotFoundAfterApply}, client.ErrUnknownOutcome, []int64{1}},
		"failed precondition": {client.Config{}, []fault{faultRefuse, faultFailPrecondition}, client.ErrRefused, nil},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				node := startFakeNode(t)
				_ = node.server.Close()
				node.injectFaults(test.faults...)
				_, err := node.startNode(t, "proxy").connect(t, test.config).Write(t.Context(), tileName, newWrite("k", 1))
				if actual := node.getHistory("k"); !errors.Is(err, test.expectedError) || !slices.Equal(actual, test.expectedHistory) {
					t.Errorf("error is %v and history is %v, expected %v and %v", err, actual, test.expectedError, test.expectedHistory)
				}
			})
		})
	}
}

func TestUnconditionalWriteIsNotOvertakenAroundAFailedRequest(t *testing.T) {
	for name, test := range map[string]struct {
		fault     fault
		isProxied bool
	}{
		"refused":         {faultInvalid, false},
		"unknown outcome": {faultNotFoundAfterApply, true},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				node := startFakeNode(t)
				if test.isProxied {
					_ = node.server.Close()
					node = node.startNode(t, "proxy")
				}
				store, random := node.connect(t, client.Config{RetryTimeout: time.Minute}), rand.New(rand.NewPCG(1, 1))
				isFailing := func(value int64) bool { return value%3 == 1 }
				node.update(func() {
					node.chooseFault = func(request *sheafv1.WriteRequest) fault {
						switch {
						case slices.ContainsFunc(request.Writes, func(write *sheafv1.Write) bool { return isFailing(write.Value.GetInteger()) }):
							return test.fault
						case random.IntN(60) == 0:
							return faultRefuse + fault(random.IntN(3))
						}
						return faultNone
					}
				})
				var unfinished sync.WaitGroup
				historiesByKey := map[string][]int64{}
				for value := range int64(1500) {
					var writes []*sheafv1.Write
					for _, key := range [][]string{{"a"}, {"a"}, {"b"}, {"a", "b"}, {"b"}}[value%5] {
						if writes = append(writes, newWrite(key, value)); !isFailing(value) {
							historiesByKey[key] = append(historiesByKey[key], value)
						}
					}
					unfinished.Add(1)
					store.WriteAsync(t.Context(), tileName, writes, func(_ []*sheafv1.WriteResult, err error) {
						if (err != nil) != isFailing(value) {
							t.Errorf("request %d has the error %v, expected failure %t", value, err, isFailing(value))
						}
						unfinished.Done()
					})
				}
				unfinished.Wait()
				for key, expected := range historiesByKey {
					if actual := node.getHistory(key); !slices.IsSorted(actual) || !slices.Equal(slices.DeleteFunc(slices.Clone(actual), isFailing), expected) {
						t.Errorf("key %s has the history %v, expected call order and the acknowledged values %v", key, actual, expected)
					}
				}
			})
		})
	}
}

func TestWriteFollowsAnUnansweredRequestAfterALaterOneHasFailed(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		node.acceptsUpgrades.Store(true) // The responses arrive in a random order.
		store := node.connect(t, client.Config{})
		for index := range 100 {
			key, outcomes := fmt.Sprint(index), make(chan error, 2)
			reportOutcome := func(_ []*sheafv1.WriteResult, err error) { outcomes <- err }
			node.injectFaults(faultRefuse, faultInvalid)
			node.update(func() {
				store.WriteAsync(t.Context(), tileName, []*sheafv1.Write{newWrite(key, 1)}, reportOutcome)
				store.WriteAsync(t.Context(), tileName, []*sheafv1.Write{newWrite(key, 2)}, func([]*sheafv1.WriteResult, error) {
					store.WriteAsync(t.Context(), tileName, []*sheafv1.Write{newWrite(key, 3)}, reportOutcome)
				})
			})
			if err := errors.Join(<-outcomes, <-outcomes); err != nil || !slices.Equal(node.getHistory(key), []int64{1, 3}) {
				t.Fatalf("the history is %v and the error is %v, expected [1 3] and none", node.getHistory(key), err)
			}
		}
	})
}
