package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// The node refuses every request that writes the key "refused", and the first merged attempt may have an unknown outcome.
func TestTransientRefusalOfOneMemberFailsNoOther(t *testing.T) {
	const count, refusedIndex = 20, 7
	for name, test := range map[string]struct {
		refusal           fault
		losesFirstAttempt bool
		refusedStrip      string
	}{
		"memory limit":                          {faultRefuse, false, "strip"},
		"memory limit after an unknown outcome": {faultRefuse, true, "strip"},
		"strip":                                 {faultRefuseStrip, false, "border"},
		"strip after an unknown outcome":        {faultRefuseStrip, true, "border"},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				node, mergedAttemptCount, recoveryTime := startFakeNode(t), 0, time.Now().Add(5*time.Second)
				var lateKeys []string
				outcomes := node.startBacklog(t, count, func(request *sheafv1.WriteRequest) fault {
					if len(request.Writes) > 1 {
						mergedAttemptCount++
					}
					switch {
					case time.Now().After(recoveryTime):
						for _, write := range request.Writes {
							lateKeys = append(lateKeys, write.Key)
						}
					case test.losesFirstAttempt && mergedAttemptCount == 1:
						return faultFailBeforeApply
					case slices.ContainsFunc(request.Writes, func(write *sheafv1.Write) bool { return write.Key == "refused" }):
						return test.refusal
					}
					return faultNone
				}, func(index int64) (context.Context, *sheafv1.Write) {
					switch index {
					case 0:
						return t.Context(), newWrite("k", 0)
					case refusedIndex:
						return t.Context(), client.Delete(test.refusedStrip, "position", "refused")
					}
					return t.Context(), client.Delete("strip", "position", fmt.Sprint(index))
				})
				if err := errors.Join(outcomes...); err != nil || mergedAttemptCount == 0 {
					t.Errorf("the error is %v after %d merged attempts, expected none after some", err, mergedAttemptCount)
				}
				if !slices.Equal(lateKeys, []string{"refused"}) {
					t.Errorf("the keys %q waited for the end of the refusal, expected only the refused one", lateKeys)
				}
			})
		})
	}
}

// The calls wait in a connection that is being dialed, some of them merged. Every third is cancelled there, or all expire.
func TestCallThatExpiresInItsConnectionIsNotSent(t *testing.T) {
	const count, dialDuration = 200, 50 * time.Millisecond
	for name, retryTimeout := range map[string]time.Duration{"context": time.Minute, "RetryTimeout": dialDuration / 2} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				node := startFakeNode(t)
				node.acceptsUpgrades.Store(true)
				var isDialSlow atomic.Bool
				store := node.connect(t, client.Config{RetryTimeout: retryTimeout, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
					if isDialSlow.Load() {
						time.Sleep(dialDuration)
					}
					return memnet.Dial(ctx, network, address)
				}})
				isDialSlow.Store(true)
				cancelledContext, cancel := context.WithCancel(t.Context())
				var unfinished sync.WaitGroup
				var expected []int64
				for value := range int64(count) {
					ctx, isExpired := t.Context(), value%3 == 1 || retryTimeout < dialDuration
					if value%3 == 1 && retryTimeout > dialDuration {
						ctx = cancelledContext
					}
					if !isExpired {
						expected = append(expected, value)
					}
					unfinished.Add(1)
					store.WriteAsync(ctx, tileName, []*sheafv1.Write{newWrite("k", value)}, func(_ []*sheafv1.WriteResult, err error) {
						defer unfinished.Done()
						if errors.Is(err, client.ErrRefused) != isExpired || errors.Is(err, client.ErrUnknownOutcome) {
							t.Errorf("write %d has the error %v, expected a refusal: %t", value, err, isExpired)
						}
					})
				}
				time.Sleep(dialDuration / 5)
				cancel()
				unfinished.Wait()
				if actual := node.getHistory("k"); !slices.Equal(actual, expected) {
					t.Errorf("the history is %v, expected %v", actual, expected)
				}
			})
		})
	}
}

// Three tiles offer an upgraded connection six times what its node takes, so their calls keep expiring in it.
func TestRecalledTilesKeepTheirSharesAndTheirOrder(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const requestDuration, tickCount, tickInterval = 4 * time.Millisecond, 5000, 2 * time.Millisecond
		tiles, node, padding := []string{tileName, "east", "north"}, startFakeNode(t), strings.Repeat("x", 3000)
		node.acceptsUpgrades.Store(true)
		node.update(func() {
			for _, tile := range tiles[1:] {
				node.topology.Tiles = append(node.topology.Tiles, &sheafv1.TileRoute{Name: tile, Node: node.name, Replicas: []string{node.name}})
			}
			node.chooseFault = func(request *sheafv1.WriteRequest) fault {
				request.ProducerId += request.Tile // The fake node has one table of producers.
				time.Sleep(requestDuration)
				return faultNone
			}
		})
		store := node.connect(t, client.Config{RetryTimeout: 2 * time.Second})
		var mutex sync.Mutex
		var unfinished sync.WaitGroup
		committedValues := map[string][]int64{}
		for tick := range int64(tickCount) {
			for _, tile := range tiles {
				unfinished.Add(1)
				store.WriteAsync(t.Context(), tile, []*sheafv1.Write{client.Put("strip", padding, tile, client.Integer(tick))}, func(_ []*sheafv1.WriteResult, err error) {
					defer unfinished.Done()
					mutex.Lock()
					defer mutex.Unlock()
					if err == nil {
						committedValues[tile] = append(committedValues[tile], tick)
					}
				})
			}
			time.Sleep(tickInterval)
		}
		unfinished.Wait()
		fairCount := int(tickCount * tickInterval / requestDuration / 3)
		for _, tile := range tiles {
			if actual := node.getHistory(tile); !slices.Equal(actual, slices.Sorted(slices.Values(committedValues[tile]))) || len(actual) < fairCount {
				t.Errorf("tile %s has %d values, expected the %d acknowledged ones in order, and at least %d", tile, len(actual), len(committedValues[tile]), fairCount)
			}
		}
	})
}
