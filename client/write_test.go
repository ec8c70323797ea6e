package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func newWrite(key string, value int64) *sheafv1.Write {
	return client.Put("strip", "position", key, client.Integer(value))
}

func checkWriteError(t *testing.T, err, expectedOutcome error, expectedCode connect.Code) {
	t.Helper()
	if !errors.Is(err, expectedOutcome) || errors.Is(err, client.ErrRefused) == errors.Is(err, client.ErrUnknownOutcome) || connect.CodeOf(err) != expectedCode {
		t.Fatalf("error is %v, expected only %q with code %v", err, expectedOutcome, expectedCode)
	}
}

// Every key's history must equal its requests in call order: nothing refused, lost, duplicated or reordered.
func TestPipelinedWritesApplyOnceAndInOrderUnderFaults(t *testing.T) {
	const requestCount = 4000
	for seed, keyCount := range []int{3, 200, 100_000, 3, 200, 100_000, 3, 200, 100_000} {
		isMultiplexed, refusesOwnStrip := seed >= 3, seed >= 6
		t.Run(fmt.Sprintf("%d keys, multiplexed %t, refuses own strip %t", keyCount, isMultiplexed, refusesOwnStrip), func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				nodes := startFakeCluster(t, 3)
				node := nodes[0]
				node.acceptsUpgrades.Store(isMultiplexed)
				faults, keys := rand.New(rand.NewPCG(uint64(seed), 1)), rand.New(rand.NewPCG(uint64(seed), 2))
				node.update(func() {
					if refusesOwnStrip {
						node.refusedStrip = "strip"
					}
					node.chooseFault = func(*sheafv1.WriteRequest) fault {
						if faults.IntN(400) == 0 {
							go nodes[faults.IntN(len(nodes))].takeOwnership()
						}
						if faults.IntN(600) == 0 {
							return faultRefuseStrip
						}
						if faults.IntN(150) > 0 {
							return faultNone
						}
						return faultRefuse + fault(faults.IntN(4))
					}
				})
				store := node.connect(t, client.Config{RetryTimeout: time.Minute, ResponseTimeout: time.Minute})
				requests, outcomes := make([][]*sheafv1.Write, requestCount), make([]error, requestCount)
				var unfinished sync.WaitGroup
				for index := range requests {
					for range 1 + keys.IntN(5)/4 {
						requests[index] = append(requests[index], newWrite(fmt.Sprint(keys.IntN(keyCount)), int64(index)))
					}
					unfinished.Add(1)
					store.WriteAsync(t.Context(), tileName, requests[index], func(_ []*sheafv1.WriteResult, err error) {
						outcomes[index] = err
						unfinished.Done()
					})
				}
				unfinished.Wait()

				expected := map[string][]int64{}
				for index, writes := range requests {
					if outcomes[index] != nil {
						t.Fatalf("request %d failed: %v", index, outcomes[index])
					}
					for _, write := range writes {
						expected[write.Key] = append(expected[write.Key], int64(index))
					}
				}
				for _, write := range slices.Concat(requests...) {
					if actual := node.getHistory(write.Key); !slices.Equal(actual, expected[write.Key]) {
						t.Fatalf("key %s has history %v, expected %v", write.Key, actual, expected[write.Key])
					}
				}
			})
		})
	}
}

// The watermark is far ahead of the client's clock, and rises each time.
func TestExpiredProducerIsReplacedUnlessItsRequestMayHaveCommitted(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeCluster(t, 1)[0]
		store := node.connect(t, client.Config{})
		forgetProducers := func() {
			node.watermark = max(2*node.watermark, 1e14)
			clear(node.commits)
		}
		var expected []int64
		for range 3 {
			var unfinished sync.WaitGroup
			for range 200 {
				expected = append(expected, int64(len(expected)))
				unfinished.Add(1)
				store.WriteAsync(t.Context(), tileName, []*sheafv1.Write{newWrite("train", int64(len(expected)-1))}, func(_ []*sheafv1.WriteResult, err error) {
					if err != nil {
						t.Error(err)
					}
					unfinished.Done()
				})
			}
			unfinished.Wait()
			node.update(forgetProducers)
		}
		_, err := store.Write(t.Context(), tileName, newWrite("other", 1))
		if err != nil {
			t.Fatal(err)
		}

		attemptCount := 0
		node.update(func() {
			node.chooseFault = func(*sheafv1.WriteRequest) fault {
				if attemptCount++; attemptCount == 1 {
					return faultFailAfterApply
				} else if attemptCount == 2 {
					forgetProducers()
				}
				return faultNone
			}
		})
		_, err = store.Write(t.Context(), tileName, newWrite("train", -1))
		checkWriteError(t, err, client.ErrUnknownOutcome, connect.CodeOutOfRange)
		if _, err = store.Write(t.Context(), tileName, newWrite("train", -2)); err != nil {
			t.Fatal(err)
		}
		if actual := node.getHistory("train"); !slices.Equal(actual, append(expected, -1, -2)) {
			t.Fatalf("history is %v, expected each write once and in order", actual)
		}
	})
}

func TestRefusedStripDoesNotBlockOtherWrites(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node, isRefusing, attemptCount := startFakeNode(t), true, 0
		node.update(func() {
			node.chooseFault = func(request *sheafv1.WriteRequest) fault {
				// The unknown outcome makes each retry round repeat the sequence.
				if attemptCount++; attemptCount == 1 {
					return faultFailBeforeApply
				} else if isRefusing && request.Writes[0].Key == "refused" {
					return faultRefuseStrip
				}
				return faultNone
			}
		})
		store, outcomes := node.connect(t, client.Config{RetryTimeout: time.Minute}), make(chan error, 3)
		for value := range int64(3) {
			store.WriteAsync(t.Context(), tileName, []*sheafv1.Write{newWrite("refused", value)}, func(_ []*sheafv1.WriteResult, err error) { outcomes <- err })
			for range 3 {
				if _, err := store.Write(t.Context(), tileName, newWrite("other", value)); err != nil {
					t.Fatal(err)
				}
			}
		}
		node.update(func() { isRefusing = false })
		if err := errors.Join(<-outcomes, <-outcomes, <-outcomes); err != nil || !slices.Equal(node.getHistory("refused"), []int64{0, 1, 2}) {
			t.Errorf("the refused key has the history %v and the error %v, expected [0 1 2] and none", node.getHistory("refused"), err)
		}
	})
}

func TestRetryAppliesWriteOnce(t *testing.T) {
	for name, injected := range map[string]fault{
		"refusal": faultRefuse, "failure before commit": faultFailBeforeApply, "failure after commit": faultFailAfterApply,
		"lost response": faultDisconnectAfterApply, "silent node": faultStall,
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				node := startFakeNode(t)
				node.injectFaults(injected)
				if _, err := node.connect(t, client.Config{ResponseTimeout: time.Second}).Write(t.Context(), tileName, newWrite("k", 7)); err != nil {
					t.Fatal(err)
				}
				if actual := node.getHistory("k"); !slices.Equal(actual, []int64{7}) {
					t.Errorf("history is %v, expected [7]", actual)
				}
			})
		})
	}
}

func TestSequentialWritesUseOneProducer(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		store := node.connect(t, client.Config{})
		for index := range 300 {
			if _, err := store.Write(t.Context(), tileName, newWrite(fmt.Sprint(index), 1)); err != nil {
				t.Fatal(err)
			}
		}
		node.update(func() {
			if len(node.commits) != 1 {
				t.Errorf("the node has %d producers, expected 1", len(node.commits))
			}
		})
	})
}

func TestDisableRetriesReportsEachOutcome(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		store := node.connect(t, client.Config{DisableRetries: true})
		node.injectFaults(faultRefuse, faultFailAfterApply, faultDisconnectAfterApply)
		_, err := store.Write(t.Context(), tileName, newWrite("k", 1))
		checkWriteError(t, err, client.ErrRefused, connect.CodeResourceExhausted)
		for value := range int64(2) {
			_, err = store.Write(t.Context(), tileName, newWrite("k", 2+value))
			checkWriteError(t, err, client.ErrUnknownOutcome, connect.CodeUnavailable)
		}
		if actual := node.getHistory("k"); !slices.Equal(actual, []int64{2, 3}) {
			t.Errorf("history is %v, expected [2 3]", actual)
		}
	})
}

func TestRefusedRetriesLeaveOutcomeUnknown(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		node.injectFaults(append([]fault{faultFailAfterApply}, slices.Repeat([]fault{faultRefuse}, 1000)...)...)
		_, err := node.connect(t, client.Config{RetryTimeout: 100 * time.Millisecond}).Write(t.Context(), tileName, newWrite("k", 1))
		if !errors.Is(err, client.ErrUnknownOutcome) {
			t.Fatalf("error is %v, expected an unknown outcome", err)
		}
	})
}

func TestWriteToStoppedNodeIsRefused(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		store := node.connect(t, client.Config{RetryTimeout: 50 * time.Millisecond})
		_ = node.server.Close()
		_, err := store.Write(t.Context(), tileName, newWrite("k", 1))
		checkWriteError(t, err, client.ErrRefused, connect.CodeUnavailable)
	})
}

func TestWriteFollowsMovedNode(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		seed := startFakeNode(t)
		first := seed.startNode(t, "n0")
		publishGeneration := func(generation uint64, node *fakeNode) {
			seed.update(func() {
				seed.topology = &sheafv1.GetTopologyResponse{Generation: generation, Tiles: seed.topology.Tiles, Nodes: []*sheafv1.NodeRoute{
					{Name: "n0", ClientAddress: node.address}, {Name: "seed", ClientAddress: seed.address},
				}}
			})
			node.takeOwnership()
		}
		publishGeneration(2, first)
		store := seed.connect(t, client.Config{})
		checkWriteSucceeds(t, store, 1)
		_ = first.server.Close()
		second := seed.startNode(t, "n0")
		publishGeneration(3, second)
		checkWriteSucceeds(t, store, 2)
		checkAddress(t, store, second.address)
	})
}

func TestConditionalWritesDoNotWaitForEachOther(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		node.update(func() {
			node.chooseFault = func(request *sheafv1.WriteRequest) fault {
				if len(request.AfterSequences) > 0 {
					t.Errorf("sequence %d must follow %v, expected no predecessor", request.GetSequence(), request.AfterSequences)
				}
				return faultNone
			}
		})
		store, write := node.connect(t, client.Config{}), newWrite("k", 1)
		write.Precondition = &sheafv1.Precondition{}
		var unfinished sync.WaitGroup
		for range 50 {
			unfinished.Add(1)
			store.WriteAsync(t.Context(), tileName, []*sheafv1.Write{write}, func([]*sheafv1.WriteResult, error) { unfinished.Done() })
		}
		unfinished.Wait()
	})
}

func TestReusedSequenceIsNotRetried(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		node.injectFaults(faultReusedSequence)
		_, err := node.connect(t, client.Config{}).Write(t.Context(), tileName, newWrite("k", 1))
		checkWriteError(t, err, client.ErrRefused, connect.CodeAlreadyExists)
	})
}

func TestInvalidWritesAreRefusedLocally(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		store := startFakeNode(t).connect(t, client.Config{})
		_, err := store.Write(t.Context(), "nowhere", newWrite("k", 1))
		checkWriteError(t, err, client.ErrRefused, connect.CodeNotFound)
		_, err = store.Write(t.Context(), tileName, newWrite("\xff", 1))
		checkWriteError(t, err, client.ErrRefused, connect.CodeInvalidArgument)
		_, err = store.Write(t.Context(), tileName, newWrite(strings.Repeat("k", 4<<20), 1))
		checkWriteError(t, err, client.ErrRefused, connect.CodeInvalidArgument)
	})
}

func TestQueueLimitAndClose(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startFakeNode(t)
		node.injectFaults(faultStall)
		store := node.connect(t, client.Config{MaxQueuedWrites: 200, ResponseTimeout: time.Minute})
		outcomes := make(chan error, 201)
		for range cap(outcomes) {
			store.WriteAsync(context.Background(), tileName, []*sheafv1.Write{newWrite("k", 1)}, func(_ []*sheafv1.WriteResult, err error) { outcomes <- err })
		}
		checkWriteError(t, <-outcomes, client.ErrRefused, connect.CodeResourceExhausted)
		store.Close()
		for range 200 {
			if err := <-outcomes; !errors.Is(err, client.ErrClosed) {
				t.Fatalf("error is %v, expected ErrClosed", err)
			}
		}
	})
}
