package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestQueuedWritesDoNotStartLate(t *testing.T) {
	const requestCount, retryTimeout = 1000, 100 * time.Millisecond
	for name, isCancelled := range map[string]bool{"after cancellation": true, "after RetryTimeout": false} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				node, config := startFakeNode(t), client.Config{RetryTimeout: retryTimeout, ResponseTimeout: time.Minute}
				if isCancelled {
					config.RetryTimeout = time.Minute
				}
				store, outcomes := node.connect(t, config), make(chan error, requestCount)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				// The node answers nothing meanwhile.
				node.update(func() {
					for range requestCount {
						store.WriteAsync(ctx, tileName, []*sheafv1.Write{newWrite("k", 1)}, func(_ []*sheafv1.WriteResult, err error) { outcomes <- err })
					}
					if time.Sleep(retryTimeout + time.Microsecond); isCancelled {
						cancel()
					}
				})
				refusedCount := 0
				for range requestCount {
					if errors.Is(<-outcomes, client.ErrRefused) {
						refusedCount++
					}
				}
				if actual := len(node.getHistory("k")); actual > resultWindow || actual+refusedCount != requestCount {
					t.Errorf("%d requests were applied and %d refused, expected at most %d and the rest of %d", actual, refusedCount, resultWindow, requestCount)
				}
			})
		})
	}
}

func TestBacklogOfARefusingStripDoesNotBlockOtherStrips(t *testing.T) {
	const requestCount = 6000
	for _, keyCount := range []int{1, 200, requestCount} {
		t.Run(fmt.Sprint(keyCount, " keys"), func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				node, isRefusing := startFakeNode(t), true
				node.acceptsUpgrades.Store(true)
				node.update(func() {
					node.chooseFault = func(request *sheafv1.WriteRequest) fault {
						if isRefusing && slices.ContainsFunc(request.Writes, func(write *sheafv1.Write) bool { return write.Strip == "border" }) {
							return faultRefuseStrip
						}
						return faultNone
					}
				})
				store, expected := node.connect(t, withoutTimeouts), map[string][]int64{}
				var unfinished sync.WaitGroup
				submit := func(writes ...*sheafv1.Write) {
					unfinished.Add(1)
					for _, write := range writes {
						expected[write.Key] = append(expected[write.Key], write.Value.GetInteger())
					}
					store.WriteAsync(t.Context(), tileName, writes, func(_ []*sheafv1.WriteResult, err error) {
						if err != nil {
							t.Error(err)
						}
						unfinished.Done()
					})
				}
				for index := range requestCount {
					submit(client.Put("border", "position", fmt.Sprint(index%keyCount), client.Integer(int64(index))))
				}
				// The second request shares only a key with the first, and must wait with it.
				submit(client.Put("border", "position", "0", client.Integer(-1)), newWrite("shared", 1))
				submit(newWrite("shared", 2))
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				for value := range int64(20) {
					if _, err := store.Write(ctx, tileName, newWrite("other", value)); err != nil {
						t.Errorf("the write to another strip failed: %v", err)
						break
					}
				}
				node.update(func() { isRefusing = false })
				unfinished.Wait()
				for key, values := range expected {
					if actual := node.getHistory(key); !slices.Equal(actual, values) {
						t.Fatalf("key %s has the history %v, expected %v", key, actual, values)
					}
				}
			})
		})
	}
}
