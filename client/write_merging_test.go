package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// The busiest overlap of the national load has 19,000 writes/s, of which its busiest key has a quarter.
func TestBusiestKeyDoesNotBlockItsTile(t *testing.T) {
	const keyCount, writesPerMillisecond, tickCount = 25, 19, 1500
	for _, commitLatency := range []time.Duration{30 * time.Millisecond, 150 * time.Millisecond} {
		t.Run(commitLatency.String(), func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				node := startFakeNode(t)
				node.acceptsUpgrades.Store(true)
				node.commitLatency = commitLatency
				store, keys := node.connect(t, withoutTimeouts), rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, keyCount-1)
				var unfinished sync.WaitGroup
				latencies, histories := make([]time.Duration, writesPerMillisecond*tickCount), map[string][]int64{}
				for index := range latencies {
					key, startTime := fmt.Sprint(keys.Uint64()), time.Now()
					histories[key] = append(histories[key], int64(index))
					unfinished.Add(1)
					store.WriteAsync(t.Context(), tileName, []*sheafv1.Write{newWrite(key, int64(index))}, func(results []*sheafv1.WriteResult, err error) {
						defer unfinished.Done()
						latencies[index] = time.Since(startTime)
						if len(results) != 1 || results[0].Version.Origin != key || results[0].Version.Timestamp != uint64(index) {
							t.Errorf("write %d to key %s has the results %v and the error %v, expected its own result", index, key, results, err)
						}
					})
					time.Sleep(time.Millisecond / writesPerMillisecond)
				}
				unfinished.Wait()
				if actual, expected := slices.Max(latencies), commitLatency*3/2; actual > expected {
					t.Errorf("the slowest write took %v, expected at most %v", actual, expected)
				}
				for key, expected := range histories {
					if actual := node.getHistory(key); !slices.Equal(actual, expected) {
						t.Errorf("key %s has %d values, expected its %d in call order", key, len(actual), len(expected))
					}
				}
				node.update(func() {
					if len(node.commits) != 1 || node.commitCount > len(latencies)/4 {
						t.Errorf("%d writes took %d requests of %d producers, expected a quarter and one", len(latencies), node.commitCount, len(node.commits))
					}
				})
			})
		})
	}
}

// startBacklog makes the calls 1 to count while the node refuses call 0, so that they wait in the tile's queue. choose applies afterwards.
func (n *fakeNode) startBacklog(
	t *testing.T, count int, choose func(*sheafv1.WriteRequest) fault, getCall func(int64) (context.Context, *sheafv1.Write),
) (outcomes []error) {
	n.acceptsUpgrades.Store(true)
	store, isRefused := n.connect(t, withoutTimeouts), make(chan struct{})
	n.update(func() {
		n.chooseFault = func(*sheafv1.WriteRequest) fault {
			n.chooseFault = choose
			close(isRefused)
			return faultRefuse
		}
	})
	var unfinished sync.WaitGroup
	outcomes = make([]error, count+1)
	for index := range outcomes {
		ctx, write := getCall(int64(index))
		unfinished.Add(1)
		store.WriteAsync(ctx, tileName, []*sheafv1.Write{write}, func(_ []*sheafv1.WriteResult, err error) {
			outcomes[index] = err
			unfinished.Done()
		})
		if index == 0 {
			<-isRefused
			time.Sleep(2 * time.Millisecond)
		}
	}
	unfinished.Wait()
	return outcomes
}

func listValues(count int, omitted ...int64) (values []int64) {
	for value := range int64(count) {
		if !slices.Contains(omitted, value) {
			values = append(values, value)
		}
	}
	return values
}

// As a real node does for a wrong type, this one refuses the content before it looks up the sequence.
func TestInvalidMemberFailsAlone(t *testing.T) {
	const count, invalidValue = 20, 7
	for name, losesFirstAttempt := range map[string]bool{"refused at once": false, "after an unknown outcome": true} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				node, mergedAttemptCount := startFakeNode(t), 0
				outcomes := node.startBacklog(t, count, func(request *sheafv1.WriteRequest) fault {
					if len(request.Writes) > 1 {
						mergedAttemptCount++
					}
					switch {
					case losesFirstAttempt && mergedAttemptCount == 1:
						return faultFailBeforeApply
					case slices.ContainsFunc(request.Writes, func(write *sheafv1.Write) bool { return write.Value.GetInteger() == invalidValue }):
						return faultInvalid
					}
					return faultNone
				}, func(value int64) (context.Context, *sheafv1.Write) { return t.Context(), newWrite("k", value) })
				checkWriteError(t, outcomes[invalidValue], client.ErrRefused, connect.CodeInvalidArgument)
				if err := errors.Join(slices.Delete(outcomes, invalidValue, invalidValue+1)...); err != nil || mergedAttemptCount == 0 {
					t.Errorf("the other writes have the error %v after %d merged attempts, expected none after some", err, mergedAttemptCount)
				}
				if actual, expected := node.getHistory("k"), listValues(count+1, invalidValue); !slices.Equal(actual, expected) {
					t.Errorf("the history is %v, expected %v", actual, expected)
				}
			})
		})
	}
}

func TestCancelledMemberDoesNotFailTheOthers(t *testing.T) {
	const count = 20
	for name, test := range map[string]struct {
		fault   fault
		omitted []int64
	}{"refused": {faultRefuse, []int64{0}}, "unknown outcome": {faultFailAfterApply, nil}} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				node := startFakeNode(t)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				outcomes := node.startBacklog(t, count, func(request *sheafv1.WriteRequest) fault {
					if len(request.Writes) <= 1 || ctx.Err() != nil {
						return faultNone
					}
					cancel()
					return test.fault
				}, func(value int64) (context.Context, *sheafv1.Write) {
					if value == 0 {
						return ctx, newWrite("k", value)
					}
					return t.Context(), newWrite("k", value)
				})
				if err := errors.Join(outcomes[1:]...); err != nil || ctx.Err() == nil || errors.Is(outcomes[0], client.ErrRefused) != (test.omitted != nil) {
					t.Errorf("the cancelled write has the error %v, and the others %v", outcomes[0], err)
				}
				if actual, expected := node.getHistory("k"), listValues(count+1, test.omitted...); !slices.Equal(actual, expected) {
					t.Errorf("the history is %v, expected %v", actual, expected)
				}
			})
		})
	}
}

// A tile without free memory accepts only deletes.
func TestDeletesDoNotMergeWithPuts(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node, sizes := startFakeNode(t), []int(nil)
		node.startBacklog(t, 8, func(request *sheafv1.WriteRequest) fault {
			sizes = append(sizes, len(request.Writes))
			return faultNone
		}, func(value int64) (context.Context, *sheafv1.Write) {
			if value/3 == 1 {
				return t.Context(), client.Delete("strip", "position", "k")
			}
			return t.Context(), newWrite("k", value)
		})
		if expected := []int{3, 3, 3}; !slices.Equal(sizes, expected) {
			t.Errorf("the requests have %v writes, expected %v", sizes, expected)
		}
	})
}

func TestInvalidMemberFailsAloneAtTheStartOfAFullWindow(t *testing.T) {
	const count, invalidValue, outageDuration = 6000, 1500, 900 * time.Millisecond
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node, recoveryTime := startFakeNode(t), time.Time{}
		node.acceptsUpgrades.Store(true)
		store := node.connect(t, withoutTimeouts)
		isInvalid := func(write *sheafv1.Write) bool { return write.Value.GetInteger() == invalidValue }
		node.update(func() {
			node.commitLatency = 100 * time.Millisecond
			node.chooseFault = func(request *sheafv1.WriteRequest) fault {
				hasInvalidWrite := slices.ContainsFunc(request.Writes, isInvalid)
				if hasInvalidWrite && recoveryTime.IsZero() {
					recoveryTime = time.Now().Add(outageDuration)
				}
				if recoveryTime.IsZero() {
					return faultNone
				}
				if node.commitLatency = max(time.Until(recoveryTime), 0); node.commitLatency > 0 {
					return faultFailBeforeApply
				} else if hasInvalidWrite {
					return faultInvalid
				}
				return faultNone
			}
		})
		var unfinished sync.WaitGroup
		var failedCount atomic.Int64
		var expected []int64
		for value := range int64(count) {
			write := newWrite("k", value)
			if !isInvalid(write) {
				expected = append(expected, value)
			}
			unfinished.Add(1)
			store.WriteAsync(t.Context(), tileName, []*sheafv1.Write{write}, func(_ []*sheafv1.WriteResult, err error) {
				if err != nil && !isInvalid(write) {
					failedCount.Add(1)
				}
				unfinished.Done()
			})
			time.Sleep(time.Second / count)
		}
		unfinished.Wait()
		if actual := node.getHistory("k"); failedCount.Load() > 0 || !slices.Equal(actual, expected) {
			t.Errorf("%d valid writes failed and %d were applied, expected 0 and %d in order", failedCount.Load(), len(actual), len(expected))
		}
	})
}

// At this rate the window stays below minPacedWindow, and each batch of the connection has several requests.
func TestRequestsOfOneBatchAreMerged(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const writeCount, commitLatency = 1000, 24 * time.Millisecond
		node := startFakeNode(t)
		node.acceptsUpgrades.Store(true)
		node.commitLatency = commitLatency
		store, latencies := node.connect(t, withoutTimeouts), make([]time.Duration, writeCount)
		var unfinished sync.WaitGroup
		var expected []int64
		for index := range int64(writeCount) {
			startTime := time.Now()
			expected = append(expected, index)
			unfinished.Add(1)
			store.WriteAsync(t.Context(), tileName, []*sheafv1.Write{newWrite("key", index)}, func([]*sheafv1.WriteResult, error) {
				latencies[index] = time.Since(startTime)
				unfinished.Done()
			})
			time.Sleep(600 * time.Microsecond)
		}
		unfinished.Wait()
		if actual, limit := slices.Max(latencies), commitLatency*7/6; actual > limit || !slices.Equal(node.getHistory("key"), expected) {
			t.Errorf("the slowest write took %v, expected at most %v and all values in call order", actual, limit)
		}
		node.update(func() {
			if node.commitCount > writeCount/2 {
				t.Errorf("%d writes took %d requests, expected at most half as many", writeCount, node.commitCount)
			}
		})
	})
}

func TestRequestsOfATileWithOneUnansweredRequestAreMerged(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const burstCount, burstLength, commitLatency = 100, 4, 24 * time.Millisecond
		node := startFakeNode(t)
		node.acceptsUpgrades.Store(true)
		node.commitLatency = commitLatency
		store := node.connect(t, withoutTimeouts)
		for burst := range int64(burstCount) {
			var unfinished sync.WaitGroup
			for index := range int64(burstLength) {
				unfinished.Add(1)
				store.WriteAsync(t.Context(), tileName, []*sheafv1.Write{newWrite("key", burst*burstLength+index)}, func([]*sheafv1.WriteResult, error) { unfinished.Done() })
				time.Sleep(100 * time.Microsecond)
			}
			unfinished.Wait()
		}
		// The first write of a burst leaves at once, and the others share the next batch.
		node.update(func() {
			if expected := burstCount * 5 / 2; node.commitCount > expected {
				t.Errorf("%d bursts of %d writes took %d requests, expected at most %d", burstCount, burstLength, node.commitCount, expected)
			}
		})
	})
}

func TestTileSendsFewRequestsWhileItsNodeHasABacklog(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const writeInterval, backlogDelay, backlogWriteCount = 4 * time.Millisecond, 600 * time.Millisecond, 750
		node := startFakeNode(t)
		node.acceptsUpgrades.Store(true)
		store := node.connect(t, withoutTimeouts)
		var expected []int64
		// writeAt returns the number of requests that the writes have taken, and the latency of the slowest.
		writeAt := func(commitLatency time.Duration, writeCount int) (requestCount int, maxLatency time.Duration) {
			node.update(func() { node.commitLatency, requestCount = commitLatency, -node.commitCount })
			var unfinished sync.WaitGroup
			latencies := make([]time.Duration, writeCount)
			for index := range latencies {
				startTime, value := time.Now(), int64(len(expected))
				expected = append(expected, value)
				unfinished.Add(1)
				store.WriteAsync(t.Context(), tileName, []*sheafv1.Write{newWrite("key", value)}, func([]*sheafv1.WriteResult, error) {
					latencies[index] = time.Since(startTime)
					unfinished.Done()
				})
				time.Sleep(writeInterval)
			}
			unfinished.Wait()
			node.update(func() { requestCount += node.commitCount })
			return requestCount, slices.Max(latencies)
		}
		writeAt(10*time.Millisecond, 10)
		if requestCount, maxLatency := writeAt(backlogDelay, backlogWriteCount); requestCount > backlogWriteCount/10 || maxLatency > 2*backlogDelay {
			t.Errorf("%d writes took %d requests and up to %v, expected at most %d and %v", backlogWriteCount, requestCount, maxLatency, backlogWriteCount/10, 2*backlogDelay)
		}
		if _, maxLatency := writeAt(10*time.Millisecond, 100); maxLatency > 40*time.Millisecond || !slices.Equal(node.getHistory("key"), expected) {
			t.Errorf("after the backlog a write took %v, expected at most 40ms and all values in call order", maxLatency)
		}
	})
}

// K402
func TestOneDelayedRequestIsNoBacklog(t *testing.T) {
	for name, injected := range map[string]fault{"refused": faultRefuseStrip, "unanswered": faultNone} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				const commitLatency, maxLatency = 10 * time.Millisecond, 30 * time.Millisecond
				node := startFakeNode(t)
				node.acceptsUpgrades.Store(true)
				node.update(func() {
					node.chooseFault = func(request *sheafv1.WriteRequest) fault {
						if node.commitLatency = commitLatency; len(request.Writes) == 0 || request.Writes[0].Strip != "border" {
							return faultNone
						}
						if injected == faultNone {
							node.commitLatency = 400 * time.Millisecond
						}
						return injected
					}
				})
				store := node.connect(t, withoutTimeouts)
				// The window stays below the length from which it paces requests.
				for index := range 40 {
					if index == 1 {
						store.WriteAsync(t.Context(), tileName, []*sheafv1.Write{client.Put("border", "position", "delayed", client.Integer(0))}, func([]*sheafv1.WriteResult, error) {})
						time.Sleep(2 * commitLatency)
					}
					startTime := time.Now()
					_, err := store.Write(t.Context(), tileName, client.Put("private", "position", "key", client.Integer(int64(index))))
					if latency := time.Since(startTime); err != nil || index > 0 && latency > maxLatency {
						t.Fatalf("write %d to another strip returned %v after %v, expected nil within %v", index, err, latency, maxLatency)
					}
					time.Sleep(commitLatency)
				}
			})
		})
	}
}
