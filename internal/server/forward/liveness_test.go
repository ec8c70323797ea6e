package forward

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
)

// countCalls returns a node like newFakeOwner, whose every answer takes delay.
func countCalls(callCount *atomic.Int64, delay time.Duration) http.Handler {
	owner := newFakeOwner(0)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		callCount.Add(1)
		time.Sleep(delay)
		owner.ServeHTTP(writer, request)
	})
}

// K226
func TestCallsThatWaitForOneNodeShareTheirProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probeCount atomic.Int64
		c := newTestCall(t, map[string]http.Handler{"n0": countCalls(&probeCount, 300*time.Millisecond)})
		var probes sync.WaitGroup
		for index := range 80 {
			probes.Go(func() {
				// The first probe ends before its answer, which must not fail the others.
				timeout := 100*time.Millisecond + time.Duration(min(index, 1))*time.Second
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if actual := c.probeNode(ctx, c.Owners.Topology().NodesByName["n0"]); actual != (index > 0) {
					t.Errorf("the probe with a timeout of %v returned %v", timeout, actual)
				}
			})
			time.Sleep(time.Millisecond)
		}
		if probes.Wait(); probeCount.Load() != 2 {
			t.Errorf("the node got %d probes, expected 2", probeCount.Load())
		}
	})
}

// K226
func TestTilesOfOneOwnerShareTheirSearchesForASuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var searchCount atomic.Int64
		c := newTestCall(t, map[string]http.Handler{"n1": countCalls(&searchCount, 0)})
		calls := make([]Call, 80)
		for index := range calls {
			calls[index] = Call{Forwarder: c.Forwarder, Tile: &owners.Tile{Name: c.Tile.Name}}
			calls[index].Tile.Route.Store(c.Tile.Route.Load())
			calls[index].Tile.View.Store(c.Tile.View.Load())
		}
		for index := range 10_000 {
			calls[index%len(calls)].FindSuccessor()
			time.Sleep(time.Millisecond)
		}
		if actual := searchCount.Load(); actual < 10 || actual > 20 {
			t.Errorf("the backup got %d searches in 10 s, expected 10 to 20", actual)
		}
	})
}

// A distant owner's calls all outlast the suspicion delay. They must leave the budget for its failure.
func TestOnlyANewSilenceIsUrgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, urgentCount := newTestCall(t, nil), 0
		c.ReportSilence = func(_ *owners.Tile, priority directory.Priority) {
			if priority == directory.PriorityUrgent {
				urgentCount++
			}
		}
		waitForOwner := func(duration time.Duration) (count int) {
			urgentCount = 0
			time.Sleep(c.suspicionDelay)
			c.WaitForChange(t.Context(), c.Tile, c.Tile.View.Load(), duration-c.suspicionDelay)
			c.recordAnswer(c.Tile.View.Load().Node)
			return urgentCount
		}
		totalCount := 0
		for range 250 {
			totalCount += waitForOwner(40 * time.Millisecond)
		}
		if totalCount > 12 {
			t.Errorf("calls of 40 ms caused %d urgent suspicions in 10 s, expected at most 12", totalCount)
		}
		if actual := waitForOwner(2 * c.suspicionDelay); actual != 1 {
			t.Errorf("the next silence caused %d urgent suspicions within %v, expected 1", actual, 2*c.suspicionDelay)
		}
		if actual := waitForOwner(time.Minute); actual > int(urgentDuration/c.suspicionDelay) {
			t.Errorf("a silence of a minute caused %d urgent suspicions, expected only those of %v", actual, urgentDuration)
		}
	})
}
