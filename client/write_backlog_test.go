package client_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// The node declines the upgrade, as a proxy does, so a batch leaves only when the previous one has been answered.
func TestWriteBehindAnUnansweredBatchIsNotSentAfterRetryTimeout(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const retryTimeout = 300 * time.Millisecond
		node, received, released := startFakeNode(t), make(chan struct{}), make(chan struct{})
		delayFirstResponse := sync.OnceFunc(func() {
			close(received)
			<-released
		})
		node.update(func() {
			node.chooseFault = func(*sheafv1.WriteRequest) fault {
				delayFirstResponse()
				return faultNone
			}
		})
		store := node.connect(t, client.Config{RetryTimeout: retryTimeout, ResponseTimeout: time.Minute})
		startWrite := func(value int64) <-chan error {
			outcome := make(chan error, 1)
			store.WriteAsync(t.Context(), tileName, []*sheafv1.Write{newWrite("k", value)}, func(_ []*sheafv1.WriteResult, err error) { outcome <- err })
			return outcome
		}
		first := startWrite(1)
		<-received
		second := startWrite(2)
		time.Sleep(2 * retryTimeout)
		close(released)
		if err := <-second; !errors.Is(err, client.ErrRefused) {
			t.Errorf("the expired write ended with %v, expected ErrRefused", err)
		}
		if err := errors.Join(<-first, <-startWrite(3)); err != nil {
			t.Error(err)
		}
		if actual, expected := node.getHistory("k"), []int64{1, 3}; !slices.Equal(actual, expected) {
			t.Errorf("the history is %v, expected %v", actual, expected)
		}
	})
}

// K66. The repetition of a write of unknown outcome waits behind the unanswered batch of another tile.
func TestRepeatedAttemptIsNotSentAfterItsCancellation(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node, received := startFakeNode(t), make(chan struct{})
		node.update(func() {
			node.topology.Tiles = append(node.topology.Tiles, &sheafv1.TileRoute{Name: "east", Node: node.name, Replicas: []string{node.name}})
			requestCount := 0
			node.chooseFault = func(request *sheafv1.WriteRequest) fault {
				request.ProducerId += request.Tile // The fake node has one table of producers.
				switch requestCount++; requestCount {
				case 1:
					close(received)
					time.Sleep(time.Second)
					return faultFailBeforeApply
				case 2:
					time.Sleep(2 * time.Second)
				}
				return faultNone
			}
		})
		store, outcomes := node.connect(t, client.Config{ResponseTimeout: time.Minute}), make(chan error, 2)
		recordOutcome := func(_ []*sheafv1.WriteResult, err error) { outcomes <- err }
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		store.WriteAsync(ctx, tileName, []*sheafv1.Write{newWrite("k", 1)}, recordOutcome)
		<-received
		store.WriteAsync(t.Context(), "east", []*sheafv1.Write{newWrite("other", 1)}, recordOutcome)
		if err := errors.Join(<-outcomes, <-outcomes); !errors.Is(err, client.ErrUnknownOutcome) {
			t.Errorf("the errors are %v, expected an unknown outcome of the cancelled write", err)
		}
		if _, err := store.Write(t.Context(), tileName, newWrite("k", 2)); err != nil {
			t.Error(err)
		}
		if actual, expected := node.getHistory("k"), []int64{2}; !slices.Equal(actual, expected) {
			t.Errorf("the history is %v, expected %v", actual, expected)
		}
	})
}

// Three tiles offer a node that answers slowly six times what it takes, and a fourth offers little.
func TestBackloggedTilesShareAConnectionAndKeepTheirTimeouts(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const retryTimeout, requestDuration, tickCount, tickInterval = 2 * time.Second, 4 * time.Millisecond, 5000, 2 * time.Millisecond
		// A batch holds about 20 requests.
		const maxLateness = 50 * requestDuration
		tiles, node := []string{tileName, "east", "north", "quiet"}, startFakeNode(t)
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
		store, padding := node.connect(t, client.Config{RetryTimeout: retryTimeout}), strings.Repeat("x", 3000)
		var mutex sync.Mutex
		var unfinished sync.WaitGroup
		committedValues, lateCommitCounts := map[string][]int64{}, map[string]int{}
		startWrite := func(tile string, value int64) {
			startTime := time.Now()
			unfinished.Add(1)
			writes := []*sheafv1.Write{client.Put("strip", padding, tile, client.Integer(value))}
			store.WriteAsync(t.Context(), tile, writes, func(_ []*sheafv1.WriteResult, err error) {
				defer unfinished.Done()
				mutex.Lock()
				defer mutex.Unlock()
				duration := time.Since(startTime)
				if duration > retryTimeout+maxLateness || errors.Is(err, client.ErrUnknownOutcome) || tile == "quiet" && duration > maxLateness {
					t.Errorf("write %d to tile %s ended after %v with the error %v", value, tile, duration, err)
				}
				if err == nil {
					committedValues[tile] = append(committedValues[tile], value)
				}
				if err == nil && value >= tickCount/2 {
					lateCommitCounts[tile]++
				}
			})
		}
		for tick := int64(0); tick < tickCount && !t.Failed(); tick++ {
			for _, tile := range tiles {
				if tile != "quiet" || tick%100 == 99 {
					startWrite(tile, tick)
				}
			}
			time.Sleep(tickInterval)
		}
		unfinished.Wait()
		fairCount := int(tickCount / 2 * tickInterval / requestDuration / 3)
		for _, tile := range tiles {
			if actual := node.getHistory(tile); !slices.Equal(actual, committedValues[tile]) {
				t.Errorf("tile %s has %d values, expected the %d acknowledged ones in order", tile, len(actual), len(committedValues[tile]))
			}
			if actual := lateCommitCounts[tile]; tile != "quiet" && actual < fairCount*3/4 {
				t.Errorf("the commits of the second half are %v, expected about %d for each busy tile", lateCommitCounts, fairCount)
			}
		}
	})
}
